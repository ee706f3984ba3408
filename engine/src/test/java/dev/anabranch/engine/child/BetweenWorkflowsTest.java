package dev.anabranch.engine.child;

import static dev.anabranch.engine.testing.Commands.cancelWorkflow;
import static dev.anabranch.engine.testing.Commands.completeRun;
import static dev.anabranch.engine.testing.Commands.continueAsNew;
import static dev.anabranch.engine.testing.Commands.signalWorkflow;
import static dev.anabranch.engine.testing.Commands.startChild;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_DELIVERED;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_DISCARDED;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_REFUSED;
import static io.temporal.api.enums.v1.ParentClosePolicy.PARENT_CLOSE_POLICY_ABANDON;
import static io.temporal.api.enums.v1.ParentClosePolicy.PARENT_CLOSE_POLICY_REQUEST_CANCEL;
import static io.temporal.api.enums.v1.ParentClosePolicy.PARENT_CLOSE_POLICY_TERMINATE;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_COMPLETED;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.engine.message.MessageReceiver;
import dev.anabranch.engine.message.Outbox;
import dev.anabranch.engine.run.DeletionHandler;
import dev.anabranch.engine.run.StopMarkers;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.testing.TestBranch;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.transition.WorkflowMessage;
import io.temporal.api.command.v1.Command;
import io.temporal.api.enums.v1.ParentClosePolicy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BetweenWorkflowsTest {
  private static final Command START_CHILD = startChild("leg", PARENT_CLOSE_POLICY_TERMINATE);

  private final TestBranch parent = TestBranch.createStarted();
  private final TestBranch child = new TestBranch("leg");

  @Test
  void givesTheParentTheResultOfTheChildsLastRunOnce() {
    parent.completeTask(START_CHILD);
    parent.deliverMessagesTo(child);
    child.completeTask(continueAsNew());
    child.completeTask(completeRun("arrived"));
    child.deliverMessagesTo(parent);
    child.deliverMessagesTo(parent);
    parent.deliverMessagesTo(child);

    assertThat(parent.getEventTypes(6))
        .containsExactly(
            "ChildWorkflowExecutionStarted",
            "WorkflowTaskScheduled",
            "ChildWorkflowExecutionCompleted");
    assertThat(
            parent
                .getEvent(8)
                .getChildWorkflowExecutionCompletedEventAttributes()
                .getStartedEventId())
        .isEqualTo(6);
  }

  @Test
  void failsTheTaskForAnUnknownParentClosePolicy() {
    Command.Builder command = START_CHILD.toBuilder();
    command.getStartChildWorkflowExecutionCommandAttributesBuilder().setParentClosePolicyValue(99);

    assertThat(parent.completeTask(command.build()).rejection())
        .hasMessageContaining("ParentClosePolicy 99 is unknown");
    assertThat(parent.getEventTypes(4)).containsExactly("WorkflowTaskFailed");
  }

  @Test
  void adoptsAChildWhoseInitiationRolledBack() {
    TestBranch winner = parent.fork();
    parent.completeTask(START_CHILD);
    parent.deliverMessagesTo(child);
    child.completeTask(completeRun("arrived"));
    child.deliverMessagesTo(winner);
    winner.signal("shifts the event IDs");
    winner.completeTask(START_CHILD);
    winner.deliverMessagesTo(child);

    assertThat(winner.getEventTypes(7))
        .startsWith("ChildWorkflowExecutionStarted", "ChildWorkflowExecutionCompleted");
    assertThat(child.getRun().getStatus()).isEqualTo(WORKFLOW_EXECUTION_STATUS_COMPLETED);
  }

  @Test
  void createsAChildAgainWhoseStartIsStranded() {
    parent.completeTask(START_CHILD);
    TestBranch winningChild = child.fork();
    parent.deliverMessagesTo(child);
    TestBranch winner = parent.fork();
    winner.deliverMessagesTo(winningChild);

    assertThat(winningChild.getRun().getRunId()).isEqualTo(child.getRun().getRunId());
    assertThat(winner.getHistory()).isEqualTo(parent.getHistory());
  }

  @Test
  void keepsTheLosersChildFromCompletingTheWinners() {
    TestBranch winner = parent.fork();
    parent.completeTask(START_CHILD);
    parent.deliverMessagesTo(child);
    winner.completeTask(startChild("other-leg", PARENT_CLOSE_POLICY_ABANDON));
    child.completeTask(completeRun("arrived"));
    child.deliverMessagesTo(winner);

    assertThat(winner.getEventTypes(6)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "PARENT_CLOSE_POLICY_TERMINATE",
        "PARENT_CLOSE_POLICY_ABANDON",
        "PARENT_CLOSE_POLICY_REQUEST_CANCEL"
      })
  void terminatesAndForgetsTheLosersChild(ParentClosePolicy policy) {
    TestBranch winner = parent.fork();
    parent.completeTask(startChild("leg", policy));
    parent.deliverMessagesTo(child);
    winner.reinjectFrom(parent);
    winner.deliverMessagesTo(child);

    assertThat(child.getRun().getStatus()).isEqualTo(WORKFLOW_EXECUTION_STATUS_TERMINATED);
    assertThat(winner.getState().getOrphanedChildrenList()).isEmpty();
  }

  @Test
  void asksAChildToCancelWhenItsParentCloses() {
    parent.completeTask(startChild("leg", PARENT_CLOSE_POLICY_REQUEST_CANCEL), completeRun("done"));
    parent.deliverMessagesTo(child);

    assertThat(child.getRun().getCancelRequested()).isTrue();
  }

  @Test
  void repeatedCancellationThatWroteAStopMarkerDoesNotReachALaterRun() {
    parent.completeTask(cancelWorkflow("leg"));
    String inputId = InputIds.forMessage(parent.getState().getOutbox(0).getId());
    child.execute(decision -> StopMarkers.recordStopWithReceipt(decision, inputId));
    child.start(_ -> {});

    parent.deliverMessagesTo(child);

    assertThat(child.getRun().getCancelRequested()).isFalse();
    assertThat(parent.getEventTypes(6)).startsWith("ExternalWorkflowExecutionCancelRequested");
  }

  @Test
  void failsTheStartOfAChildWhoseIdIsInUse() {
    child.start(_ -> {});
    parent.completeTask(START_CHILD);
    parent.deliverMessagesTo(child);

    assertThat(parent.getEventTypes(6)).startsWith("StartChildWorkflowExecutionFailed");
  }

  @Test
  void keepsAPendingChildAcrossAReset() {
    parent.completeTask(START_CHILD);
    parent.deliverMessagesTo(child);
    parent.completeTask();
    parent.reset(9);
    parent.deliverMessagesTo(child);
    child.completeTask(completeRun("arrived"));
    child.deliverMessagesTo(parent);

    assertThat(parent.getEventTypes(11)).containsExactly("ChildWorkflowExecutionCompleted");
  }

  @Test
  void deliversASignalOnceWhenItsSenderRollsBack() {
    child.start(_ -> {});
    TestBranch winner = parent.fork();
    parent.completeTask(signalWorkflow("leg", "depart"));
    parent.deliverMessagesTo(child);
    winner.completeTask(
        signalWorkflow("leg", "load"),
        signalWorkflow("leg", "depart"),
        signalWorkflow("leg", "depart"));
    winner.deliverMessagesTo(child);

    assertThat(child.getSignalNames()).containsExactly("depart", "load", "depart");
    assertThat(winner.getRun().getExternalRequestsList()).isEmpty();
  }

  @Test
  void failsRequestsToAnUnknownWorkflow() {
    parent.completeTask(signalWorkflow("leg", "depart"), cancelWorkflow("leg"));
    parent.deliverMessagesTo(child);

    assertThat(parent.getEventTypes(7))
        .containsExactly(
            "SignalExternalWorkflowExecutionFailed",
            "WorkflowTaskScheduled",
            "RequestCancelExternalWorkflowExecutionFailed");
  }

  @Test
  void neverStartsADeletedChildAgain() {
    parent.completeTask(START_CHILD);
    parent.deliverMessagesTo(child);
    child.execute(decision -> DeletionHandler.deleteRun(decision, ""));
    parent.deliverMessagesTo(child);

    assertThat(child.getState().hasRun()).isFalse();
    assertThat(parent.getEventTypes(8)).containsExactly("ChildWorkflowExecutionTerminated");
  }

  @Test
  void doesNotStartAForgottenChildAgainAfterAReset() {
    parent.completeTask(START_CHILD);
    parent.deliverMessagesTo(child);
    parent.execute(decision -> Outbox.confirmMessage(decision, parent.getState().getOutbox(0)));
    parent.completeTask();
    parent.reset(9);
    TestBranch forgottenChild = new TestBranch("leg");
    parent.deliverMessagesTo(forgottenChild);

    assertThat(forgottenChild.getTransitions()).isEmpty();
    assertThat(parent.getEventTypes(11)).containsExactly("ChildWorkflowExecutionTerminated");
  }

  @Test
  void discardsALostResultAndAcceptsItsRepetition() {
    parent.completeTask(START_CHILD);
    parent.deliverMessagesTo(child);
    TestBranch winner = parent.fork();
    child.completeTask(completeRun("arrived"));
    child.deliverMessagesTo(parent);

    assertThat(winner.reinjectFrom(parent)).containsExactly(INPUT_DISPOSITION_DISCARDED);
    child.deliverMessagesTo(winner);

    assertThat(winner.getEventTypes(8)).containsExactly("ChildWorkflowExecutionCompleted");
  }

  @Test
  void reinjectsAResultOfAnEarlierReleaseThatReachedAParentWhoseCloseRollsBack() {
    parent.setFormatVersion(FormatVersions.VERSION_3);
    parent.completeTask(START_CHILD);
    parent.deliverMessagesTo(child);
    TestBranch winner = parent.fork();
    parent.completeTask(completeRun("done"));
    parent.deliverMessagesTo(child);
    parent.execute(
        decision -> MessageReceiver.recordUnawaitedResult(decision, child.getState().getOutbox(0)));

    assertThat(winner.reinjectFrom(parent)).containsExactly(INPUT_DISPOSITION_DELIVERED);
    assertThat(winner.getEventTypes(8)).containsExactly("ChildWorkflowExecutionTerminated");
  }

  @Test
  void withdrawsTheStartOfAChildWhoseResultHasArrived() {
    parent.completeTask(START_CHILD);
    WorkflowMessage start = parent.getState().getOutbox(0);
    parent.deliverMessagesTo(child);
    child.completeTask(continueAsNew());
    child.execute(decision -> DeletionHandler.deleteRun(decision, ""));
    child.deliverMessagesTo(parent);
    child.execute(decision -> MessageReceiver.receiveMessage(decision, start, _ -> null));

    assertThat(parent.getState().getOutboxList()).isEmpty();
    assertThat(child.getState().hasRun()).isFalse();
  }

  @Test
  void tellsTheParentWhenTheStartOfItsChildLosesToAnotherRun() {
    TestBranch rival = child.fork();
    parent.completeTask(START_CHILD);
    parent.deliverMessagesTo(child);
    rival.start(_ -> {});

    assertThat(rival.reinjectAfterLoss(child)).containsExactly(INPUT_DISPOSITION_REFUSED);
    rival.deliverMessagesTo(parent);
    assertThat(parent.getEventTypes(8)).containsExactly("ChildWorkflowExecutionTerminated");
  }
}
