package dev.anabranch.engine.child;

import static dev.anabranch.engine.testing.Commands.completeRun;
import static dev.anabranch.engine.testing.Commands.continueAsNew;
import static dev.anabranch.engine.testing.Commands.startChild;
import static dev.anabranch.protocol.transition.ChildMode.CHILD_MODE_RUNNING;
import static io.temporal.api.enums.v1.ParentClosePolicy.PARENT_CLOSE_POLICY_ABANDON;
import static io.temporal.api.enums.v1.ParentClosePolicy.PARENT_CLOSE_POLICY_TERMINATE;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.engine.run.DeletionHandler;
import dev.anabranch.engine.run.TerminateHandler;
import dev.anabranch.engine.state.RollbackTermination;
import dev.anabranch.engine.task.StartedWorkflowTask;
import dev.anabranch.engine.task.WorkflowTaskHandler;
import dev.anabranch.engine.testing.TestBranch;
import dev.anabranch.protocol.transition.WorkflowMessage;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.workflowservice.v1.TerminateWorkflowExecutionRequest;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code loser} starts {@code child} after {@code winner} has forked from it. */
class OrphansTest {
  private static final Command START_CHILD = startChild("leg", PARENT_CLOSE_POLICY_ABANDON);
  private static final Command START_GRANDCHILD = startChild("stop", PARENT_CLOSE_POLICY_ABANDON);

  private final TestBranch loser = TestBranch.createStarted();
  private final TestBranch winner = loser.fork();
  private final TestBranch child = new TestBranch("leg");
  private final TestBranch grandchild = new TestBranch("stop");

  @BeforeEach
  void startChildOnTheLosingBranch() {
    loser.completeTask(START_CHILD);
    deliverMessages(loser, child);
  }

  @Test
  void orphanDispatchesNothingUntilItIsAdopted() {
    suspendChild();

    assertThat(child.getTasks()).isEmpty();
    Optional<StartedWorkflowTask> task =
        child.decide(decision -> WorkflowTaskHandler.startTask(decision, "worker", "", false));
    assertThat(task).isEmpty();

    winner.completeTask(START_CHILD);
    deliverMessages(winner, child);

    assertThat(child.getTasks()).hasSize(1);
  }

  @Test
  void suspensionFailsTheStartedWorkflowTask() {
    child.startTask();
    suspendChild();

    assertThat(child.getEventTypes(4)).startsWith("WorkflowTaskFailed");
    assertThat(child.getTasks()).isEmpty();
    TestBranch.assertFailsWith(Code.FAILED_PRECONDITION, () -> child.reset(4));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void grandchildIsSuspendedAndResumedWithTheOrphan(boolean isChildClosed) {
    startAndSuspendGrandchild(isChildClosed);
    assertThat(grandchild.getTasks()).isEmpty();

    winner.completeTask(START_CHILD);
    deliverMessages(winner, child);
    deliverMessages(child, grandchild);

    assertThat(grandchild.getTasks()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void descendantsAreTerminatedWhenTheParentClosesWhateverTheirPolicy(boolean isChildClosed) {
    startAndSuspendGrandchild(isChildClosed);

    winner.completeTask(completeRun("done"));
    deliverMessages(winner, child);
    deliverMessages(child, grandchild);

    assertThat(child.getRun().hasCloseEvent()).isTrue();
    assertThat(grandchild.getRun().getStatus()).isEqualTo(WORKFLOW_EXECUTION_STATUS_TERMINATED);
    assertThat(child.getState().getSuspendedStartIdsList()).isEmpty();
  }

  @Test
  void grandchildWhoseCloseRolledBackIsResumedAlthoughItsResultArrived() {
    child.completeTask(START_GRANDCHILD);
    deliverMessages(child, grandchild);
    TestBranch winningGrandchild = grandchild.fork();
    grandchild.completeTask(completeRun("arrived"));
    suspendChild();
    deliverMessages(child, winningGrandchild);
    deliverMessages(grandchild, child);

    winner.completeTask(START_CHILD);
    deliverMessages(winner, child);
    deliverMessages(child, winningGrandchild);

    assertThat(winningGrandchild.getTasks()).hasSize(1);
  }

  @Test
  void grandchildWhoseCloseRolledBackIsResumedAlthoughItsResultWasReinjected() {
    child.completeTask(START_GRANDCHILD);
    deliverMessages(child, grandchild);
    TestBranch winningChild = child.fork();
    TestBranch winningGrandchild = grandchild.fork();
    grandchild.completeTask(completeRun("arrived"));
    deliverMessages(grandchild, child);
    winner.reinjectFrom(loser);
    deliverMessages(winner, winningChild);
    winningChild.deliverMessagesTo(winningGrandchild);
    winningChild.reinjectFrom(child);
    // The report equals the unconfirmed command, so it causes no correction.
    deliverMessages(winningGrandchild, winningChild);
    assertThat(winningGrandchild.getTasks()).isEmpty();

    winner.completeTask(START_CHILD);
    deliverMessages(winner, winningChild);
    deliverMessages(winningChild, winningGrandchild);

    assertThat(winningGrandchild.getTasks()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commandsReachAGrandchildWhoseCloseRolledBackAfterItsResultArrived(boolean isAdopted) {
    child.completeTask(START_GRANDCHILD);
    deliverMessages(child, grandchild);
    TestBranch winningGrandchild = grandchild.fork();
    grandchild.completeTask(completeRun("arrived"));
    deliverMessages(grandchild, child);

    suspendChild();
    deliverMessages(child, winningGrandchild);

    assertSuspendedUntilParentDecides(winningGrandchild, isAdopted);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commandsReachAReopenedGrandchildThatTheStateHasDropped(boolean isAdopted) {
    child.completeTask(START_GRANDCHILD);
    deliverMessages(child, grandchild);
    TestBranch winningGrandchild = grandchild.fork();
    grandchild.completeTask(completeRun("arrived"));
    deliverMessages(grandchild, child);
    for (int index = 0; index < 2 * Suspensions.MAX_RETAINED_CLOSED_COUNT; index++) {
      TestBranch sibling = new TestBranch("stop-" + index);
      child.completeTask(startChild("stop-" + index, PARENT_CLOSE_POLICY_ABANDON));
      deliverMessages(child, sibling);
      sibling.completeTask(completeRun("arrived"));
      deliverMessages(sibling, child);
    }
    assertThat(child.getState().getDetachedChildrenList())
        .hasSize(Suspensions.MAX_RETAINED_CLOSED_COUNT);

    winner.reinjectFrom(loser);
    WorkflowMessage command = winner.getState().getOutbox(0);
    deliverMessages(winner, child);
    assertThat(TrimmedChildren.requiresRestoration(child.getState(), command)).isTrue();
    var children =
        child.getTransitions().stream()
            .flatMap(transition -> TrimmedChildren.groupChildren(transition).values().stream())
            .flatMap(List::stream)
            .toList();
    child.execute(decision -> TrimmedChildren.restoreChildren(decision, command, children));
    deliverMessages(child, winningGrandchild);

    assertSuspendedUntilParentDecides(winningGrandchild, isAdopted);
  }

  @Test
  void suspensionOfAGrandchildEndsAlthoughAnOperatorTerminatedTheOrphan() {
    child.completeTask(startChild("stop", PARENT_CLOSE_POLICY_TERMINATE));
    suspendChild();
    child.terminate();
    deliverMessages(child, grandchild);

    winner.completeTask(completeRun("done"));
    deliverMessages(winner, child);
    deliverMessages(child, grandchild);

    assertThat(grandchild.getState().getSuspendedStartIdsList()).isEmpty();
  }

  @Test
  void suspensionReachesTheAbandonedChildOfACompletedGrandchild() {
    TestBranch descendant = new TestBranch("scan");
    child.completeTask(START_GRANDCHILD);
    deliverMessages(child, grandchild);
    grandchild.completeTask(startChild("scan", PARENT_CLOSE_POLICY_ABANDON), completeRun("done"));
    grandchild.deliverMessagesTo(descendant);
    deliverMessages(grandchild, child);

    suspendChild();
    deliverMessages(child, grandchild);
    deliverMessages(grandchild, descendant);

    assertThat(Suspensions.isSuspended(descendant.getState())).isTrue();
  }

  enum GrandchildEnd {
    ADOPTED_RESULT,
    REINJECTED_RESULT,
    PARENT_CLOSE_POLICY
  }

  @ParameterizedTest
  @EnumSource
  void suspensionReachesAnAbandonedDescendantWithoutAResultMessage(GrandchildEnd end) {
    TestBranch descendant = new TestBranch("scan");
    child.completeTask(startChild("stop", PARENT_CLOSE_POLICY_TERMINATE));
    child.deliverMessagesTo(grandchild);
    TestBranch winningChild = child.fork();
    grandchild.completeTask(startChild("scan", PARENT_CLOSE_POLICY_ABANDON), completeRun("done"));
    grandchild.deliverMessagesTo(descendant);
    deliverMessages(grandchild, child);
    switch (end) {
      case ADOPTED_RESULT -> deliverMessages(winningChild, grandchild);
      case REINJECTED_RESULT -> winningChild.reinjectFrom(child);
      case PARENT_CLOSE_POLICY -> winningChild.terminate();
    }

    winner.reinjectFrom(loser);
    deliverMessages(winner, winningChild);
    deliverMessages(winningChild, grandchild);
    deliverMessages(grandchild, descendant);

    assertThat(Suspensions.isSuspended(descendant.getState())).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletedOrphanPassesCommandsToItsSuspendedChildren(boolean isAdopted) {
    startAndSuspendGrandchild(/* isChildClosed= */ true);

    child.execute(decision -> DeletionHandler.deleteRun(decision, ""));
    deliverMessages(child, grandchild);

    assertSuspendedUntilParentDecides(grandchild, isAdopted);
    assertThat(child.getState().getSuspendedStartIdsList()).isEmpty();
    assertThat(child.getState().getDetachedChildrenList()).isEmpty();
  }

  @Test
  void orphanReleasesItsWorkflowIdToAnotherChildAndIsNotAdoptedAfterwards() {
    suspendChild();
    Command.Builder otherStart = START_CHILD.toBuilder();
    otherStart
        .getStartChildWorkflowExecutionCommandAttributesBuilder()
        .getWorkflowTypeBuilder()
        .setName("OtherType");

    winner.completeTask(otherStart.build());
    deliverMessages(winner, child);
    assertThat(child.getRun().getStart().getWorkflowType().getName()).isEqualTo("OtherType");
    child.completeTask(completeRun("arrived"));
    deliverMessages(child, winner);
    winner.completeTask(START_CHILD);
    deliverMessages(winner, child);

    assertThat(child.getTasks()).hasSize(1);
  }

  @Test
  void childResumesWhenTheBranchThatStartedItWinsAgain() {
    suspendChild();

    deliverMessages(child, loser);
    deliverMessages(loser, child);

    assertThat(child.getTasks()).hasSize(1);
  }

  @Test
  void childIsSuspendedAgainWhenItsAdoptionRollsBack() {
    suspendChild();
    TestBranch nextWinner = winner.fork();
    winner.completeTask(START_CHILD);
    deliverMessages(winner, child);

    deliverMessages(child, nextWinner);
    deliverMessages(nextWinner, child);

    assertThat(child.getTasks()).isEmpty();
  }

  @Test
  void childThatAnAdoptionCreatedIsSuspendedWhenTheAdoptionRollsBack() {
    TestBranch newChild = new TestBranch("leg");
    winner.reinjectFrom(loser);
    deliverMessages(winner, newChild);
    TestBranch nextWinner = winner.fork();
    winner.completeTask(START_CHILD);
    deliverMessages(winner, newChild);

    deliverMessages(newChild, nextWinner);
    deliverMessages(nextWinner, newChild);

    assertThat(newChild.getState().hasRun()).isTrue();
    assertThat(newChild.getTasks()).isEmpty();
  }

  @Test
  void runThatAScheduleStartedAndAdoptedIsSuspendedWhenTheAdoptionRollsBack() {
    TestBranch scheduled = new TestBranch("leg");
    winner.reinjectFrom(loser);
    deliverMessages(winner, scheduled);
    TestBranch nextWinner = winner.fork();
    String startId = child.getRun().getRunId();
    scheduled.start(request -> request.setRequestId(startId));
    winner.execute(
        decision -> ChildModes.sendCommand(decision, "leg", startId, CHILD_MODE_RUNNING));
    deliverMessages(winner, scheduled);

    deliverMessages(scheduled, nextWinner);
    deliverMessages(nextWinner, scheduled);

    assertThat(scheduled.getTasks()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostOrphanIsReplacedWhetherItsReportOrTheReplyArrivesFirst(boolean isReportFirst) {
    TestBranch rival = loseChildToAClosedRun();
    winner.completeTask(START_CHILD);

    if (!isReportFirst) {
      winner.deliverMessagesTo(rival);
    }
    rival.deliverMessagesTo(winner);
    deliverMessages(winner, rival);

    assertThat(rival.getTasks()).hasSize(1);
    assertThat(winner.getRun().getChildren(0).getRunId())
        .isEqualTo(rival.getRun().getRunId())
        .isNotEqualTo(child.getRun().getRunId());
  }

  @Test
  void replacementThatRollsBackIsSuspendedAndAdopted() {
    TestBranch rival = loseChildToAClosedRun();
    TestBranch nextWinner = winner.fork();
    winner.completeTask(START_CHILD);
    winner.deliverMessagesTo(rival);
    deliverMessages(winner, rival);
    String replacementRunId = rival.getRun().getRunId();
    nextWinner.reinjectFrom(winner);
    deliverMessages(nextWinner, rival);
    assertThat(rival.getTasks()).isEmpty();

    nextWinner.completeTask(START_CHILD);
    nextWinner.deliverMessagesTo(rival);
    deliverMessages(nextWinner, rival);

    assertThat(rival.getTasks()).hasSize(1);
    assertThat(nextWinner.getRun().getChildren(0).getRunId()).isEqualTo(replacementRunId);
  }

  @ParameterizedTest
  @EnumSource
  void clientCannotTerminateWithTheIdentityOfARollback(RollbackTermination termination) {
    var request =
        TerminateWorkflowExecutionRequest.newBuilder()
            .setIdentity(termination.getIdentity())
            .build();

    TestBranch.assertFailsWith(
        Code.INVALID_ARGUMENT,
        () -> child.execute(decision -> TerminateHandler.terminateWorkflow(decision, request)));
  }

  @Test
  void suspensionReachesTheAbandonedChildOfAScheduledWorkflowThatContinuedAsNew() {
    TestBranch scheduled = new TestBranch("leg");
    scheduled.start(
        request ->
            request
                .setRequestId(child.getRun().getRunId())
                .getSearchAttributesBuilder()
                .putIndexedFields(
                    "TemporalScheduledById",
                    Payload.newBuilder().setData(ByteString.copyFromUtf8("\"nightly\"")).build()));
    scheduled.completeTask(continueAsNew());
    scheduled.completeTask(START_GRANDCHILD, completeRun("done"));
    deliverMessages(scheduled, grandchild);

    winner.reinjectFrom(loser);
    deliverMessages(winner, scheduled);
    deliverMessages(scheduled, grandchild);

    assertThat(Suspensions.isSuspended(grandchild.getState())).isTrue();
  }

  private void assertSuspendedUntilParentDecides(TestBranch descendant, boolean isAdopted) {
    assertThat(descendant.getTasks()).isEmpty();

    winner.completeTask(isAdopted ? START_CHILD : completeRun("done"));
    deliverMessages(winner, child);
    deliverMessages(child, descendant);

    if (isAdopted) {
      assertThat(descendant.getTasks()).hasSize(1);
    } else {
      assertThat(descendant.getRun().getStatus()).isEqualTo(WORKFLOW_EXECUTION_STATUS_TERMINATED);
    }
  }

  private void startAndSuspendGrandchild(boolean isChildClosed) {
    child.completeTask(START_GRANDCHILD);
    deliverMessages(child, grandchild);
    if (isChildClosed) {
      child.completeTask(completeRun("arrived"));
    }
    suspendChild();
    deliverMessages(child, grandchild);
  }

  /** Returns the winning branch of the child's workflow ID. */
  private TestBranch loseChildToAClosedRun() {
    TestBranch rival = new TestBranch("leg").fork();
    rival.start(_ -> {});
    rival.terminate();
    rival.reinjectFrom(child);
    winner.reinjectFrom(loser);
    deliverMessages(winner, rival);
    return rival;
  }

  private void suspendChild() {
    winner.reinjectFrom(loser);
    deliverMessages(winner, child);
  }

  private static void deliverMessages(TestBranch sender, TestBranch target) {
    sender.deliverMessagesTo(target);
    sender.confirmMessages();
  }
}
