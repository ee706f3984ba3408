package dev.anabranch.engine.child;

import static dev.anabranch.engine.testing.Commands.completeRun;
import static dev.anabranch.engine.testing.Commands.continueAsNew;
import static dev.anabranch.engine.testing.Commands.startChild;
import static dev.anabranch.protocol.transition.ChildMode.CHILD_MODE_RUNNING;
import static dev.anabranch.protocol.transition.ChildMode.CHILD_MODE_SUSPENDED;
import static io.temporal.api.enums.v1.ParentClosePolicy.PARENT_CLOSE_POLICY_ABANDON;
import static io.temporal.api.enums.v1.ParentClosePolicy.PARENT_CLOSE_POLICY_TERMINATE;
import static io.temporal.api.enums.v1.WorkflowIdReusePolicy.WORKFLOW_ID_REUSE_POLICY_REJECT_DUPLICATE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.engine.message.Outbox;
import dev.anabranch.engine.run.DeletionHandler;
import dev.anabranch.engine.run.TerminateHandler;
import dev.anabranch.engine.state.RollbackTermination;
import dev.anabranch.engine.testing.TestBranch;
import dev.anabranch.protocol.transition.ChildMode;
import dev.anabranch.protocol.transition.ChildModeMessage;
import dev.anabranch.protocol.transition.ChildOrphaned;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowMessage;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.workflowservice.v1.TerminateWorkflowExecutionRequest;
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
  void orphanIsTerminatedWhateverItsPolicy() {
    child.startTask();

    reportLoss();

    assertTerminatedAsOrphan(child);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedStartGetsANewChildWhateverTheReusePolicy(boolean isOrphanClosed) {
    String orphanRunId = child.getRun().getRunId();
    if (isOrphanClosed) {
      child.completeTask(completeRun("arrived"));
    }
    reportLoss();
    Command.Builder start = START_CHILD.toBuilder();
    start
        .getStartChildWorkflowExecutionCommandAttributesBuilder()
        .setWorkflowIdReusePolicy(WORKFLOW_ID_REUSE_POLICY_REJECT_DUPLICATE);

    winner.completeTask(start.build());
    deliverMessages(child, winner);
    deliverMessages(winner, child);

    assertThat(child.getTasks()).hasSize(1);
    assertThat(winner.getRun().getChildren(0).getRunId())
        .isEqualTo(child.getRun().getRunId())
        .isNotEqualTo(orphanRunId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orphanReleasesItsWorkflowIdToAnotherChild(boolean isLossKnownFirst) {
    Command.Builder otherStart = START_CHILD.toBuilder();
    otherStart
        .getStartChildWorkflowExecutionCommandAttributesBuilder()
        .getWorkflowTypeBuilder()
        .setName("OtherType");
    if (isLossKnownFirst) {
      winner.reinjectFrom(loser);
    }

    winner.completeTask(otherStart.build());
    winner.reinjectFrom(loser);
    winner.deliverMessagesTo(child);
    deliverMessages(winner, child);

    assertThat(child.getRun().getStart().getWorkflowType().getName()).isEqualTo("OtherType");
    assertThat(winner.getRun().getChildren(0).getRunId()).isEqualTo(child.getRun().getRunId());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void descendantsAreTerminatedWhateverTheirPolicy(boolean isChildClosed) {
    startGrandchild();
    if (isChildClosed) {
      child.completeTask(completeRun("arrived"));
    }

    reportLoss();
    deliverMessages(child, grandchild);

    assertTerminatedAsOrphan(grandchild);
  }

  @Test
  void deletedOrphanForwardsItsTermination() {
    startGrandchild();
    child.execute(decision -> DeletionHandler.deleteRun(decision, ""));

    reportLoss();
    deliverMessages(child, grandchild);

    assertTerminatedAsOrphan(grandchild);
  }

  @Test
  void terminationReachesAGrandchildWhoseCloseRolledBackAfterItsResultArrived() {
    startGrandchild();
    TestBranch winningGrandchild = grandchild.fork();
    grandchild.completeTask(completeRun("arrived"));
    deliverMessages(grandchild, child);

    reportLoss();
    deliverMessages(child, winningGrandchild);

    assertTerminatedAsOrphan(winningGrandchild);
  }

  enum GrandchildEnd {
    ADOPTED_RESULT,
    REINJECTED_RESULT,
    PARENT_CLOSE_POLICY
  }

  @ParameterizedTest
  @EnumSource
  void terminationReachesAnAbandonedDescendantWithoutAResultMessage(GrandchildEnd end) {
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

    assertTerminatedAsOrphan(descendant);
  }

  @Test
  void terminationReachesTheAbandonedChildOfACompletedGrandchild() {
    TestBranch descendant = new TestBranch("scan");
    child.completeTask(START_GRANDCHILD);
    deliverMessages(child, grandchild);
    grandchild.completeTask(startChild("scan", PARENT_CLOSE_POLICY_ABANDON), completeRun("done"));
    grandchild.deliverMessagesTo(descendant);
    deliverMessages(grandchild, child);

    reportLoss();
    deliverMessages(child, grandchild);
    deliverMessages(grandchild, descendant);

    assertTerminatedAsOrphan(descendant);
  }

  @Test
  void terminationReachesTheAbandonedChildOfAScheduledWorkflowThatContinuedAsNew() {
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

    assertTerminatedAsOrphan(grandchild);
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
  void parentWhoseStartWinsAgainLearnsOfTheTermination() {
    reportLoss();

    deliverMessages(child, loser);

    assertThat(loser.getEventTypes(1)).containsOnlyOnce("ChildWorkflowExecutionTerminated");
  }

  @Test
  void replacementThatRollsBackIsReplacedToo() {
    TestBranch nextWinner = winner.fork();
    reportLoss();
    winner.completeTask(START_CHILD);
    deliverMessages(winner, child);
    String replacementRunId = child.getRun().getRunId();
    nextWinner.reinjectFrom(winner);
    deliverMessages(nextWinner, child);
    assertTerminatedAsOrphan(child);

    nextWinner.completeTask(START_CHILD);
    deliverMessages(nextWinner, child);

    assertThat(child.getTasks()).hasSize(1);
    assertThat(child.getRun().getRunId()).isNotEqualTo(replacementRunId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storedSuspensionEndsWhenTheParentRepeatsTheStart(boolean isChildClosed) {
    storeSuspensions(isChildClosed);

    winner.completeTask(START_CHILD);
    deliverMessages(winner, child);
    deliverMessages(child, grandchild);

    assertThat(child.getState().getSuspendedStartIdsList()).isEmpty();
    assertThat(grandchild.getTasks()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storedSuspensionEndsWhenTheParentCloses(boolean isChildClosed) {
    storeSuspensions(isChildClosed);

    winner.completeTask(completeRun("done"));
    deliverMessages(winner, child);
    deliverMessages(child, grandchild);

    assertThat(child.getState().getSuspendedStartIdsList()).isEmpty();
    assertThat(grandchild.getState().getSuspendedStartIdsList()).isEmpty();
    assertTerminatedAsOrphan(grandchild);
  }

  @Test
  void storedSuspensionEndsWhenTheBranchThatStartedTheChildWinsAgain() {
    storeSuspensions(/* isChildClosed= */ false);
    storeReport(CHILD_MODE_SUSPENDED);

    deliverMessages(child, loser);
    deliverMessages(loser, child);

    assertThat(child.getTasks()).hasSize(1);
  }

  @Test
  void orphanWhoseStoredAdoptionRolledBackIsTerminated() {
    storeSuspensions(/* isChildClosed= */ false);
    TestBranch nextWinner = winner.fork();
    winner.completeTask(START_CHILD);
    deliverMessages(winner, child);
    storeReport(CHILD_MODE_RUNNING);

    deliverMessages(child, nextWinner);
    deliverMessages(nextWinner, child);

    assertTerminatedAsOrphan(child);
  }

  /** Writes the records with which release 0.3.0 suspends the child and its grandchild. */
  private void storeSuspensions(boolean isChildClosed) {
    String startId = child.getRun().getRunId();
    startGrandchild();
    if (isChildClosed) {
      child.completeTask(completeRun("arrived"));
    }
    winner.execute(
        decision -> {
          decision.appendRecord(
              TransitionRecord.newBuilder()
                  .setChildOrphaned(
                      ChildOrphaned.newBuilder().setMessageId(startId).setWorkflowId("leg")));
          ChildModes.sendCommand(decision, "leg", startId, CHILD_MODE_SUSPENDED);
        });
    deliverMessages(winner, child);
    deliverMessages(child, grandchild);
    assertThat(grandchild.getTasks()).isEmpty();
    TestBranch.assertFailsWith(Code.FAILED_PRECONDITION, () -> child.reset(4));
  }

  private void storeReport(ChildMode mode) {
    String startId = child.getRun().getRunId();
    WorkflowMessage.Builder report =
        WorkflowMessage.newBuilder()
            .setId(startId + "/mode-report")
            .setTarget(child.getRun().getStart().getParentWorkflowExecution())
            .setChildMessageId(startId)
            .setChildModeReport(ChildModeMessage.newBuilder().setMode(mode));
    child.execute(decision -> Outbox.enqueueMessage(decision, report));
  }

  private static void assertTerminatedAsOrphan(TestBranch orphan) {
    assertThat(RollbackTermination.ORPHAN.matchesEvent(orphan.getRun().getCloseEvent())).isTrue();
    assertThat(orphan.getTasks()).isEmpty();
  }

  private void startGrandchild() {
    child.completeTask(START_GRANDCHILD);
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

  private void reportLoss() {
    winner.reinjectFrom(loser);
    deliverMessages(winner, child);
  }

  private static void deliverMessages(TestBranch sender, TestBranch target) {
    sender.deliverMessagesTo(target);
    sender.confirmMessages();
  }
}
