package dev.anabranch.engine.child;

import static dev.anabranch.engine.testing.Commands.completeRun;
import static dev.anabranch.engine.testing.Commands.signalWorkflow;
import static dev.anabranch.engine.testing.Commands.startChild;
import static io.temporal.api.enums.v1.ParentClosePolicy.PARENT_CLOSE_POLICY_ABANDON;
import static io.temporal.api.enums.v1.ParentClosePolicy.PARENT_CLOSE_POLICY_TERMINATE;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.engine.run.DeletionHandler;
import dev.anabranch.engine.testing.TestBranch;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.Payloads;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ResetWithChildrenTest {
  /** Ends the parent's second workflow task, at which the child is open. */
  private static final long PARENT_RESET_EVENT_ID = 9;

  private static final long CHILD_RESET_EVENT_ID = 4;

  private final TestBranch parent = TestBranch.createStarted();
  private final TestBranch child = new TestBranch("leg");

  @BeforeEach
  void startChildAndCompleteOneTaskOfEach() {
    parent.completeTask(startChild("leg", PARENT_CLOSE_POLICY_TERMINATE));
    parent.deliverMessagesTo(child);
    parent.confirmMessages();
    parent.completeTask();
    child.completeTask();
  }

  @Test
  void resetParentGetsTheResultOfADeletedChild() {
    completeChild();
    Payloads result =
        parent.getEvent(10).getChildWorkflowExecutionCompletedEventAttributes().getResult();
    child.execute(decision -> DeletionHandler.deleteRun(decision, ""));

    parent.reset(PARENT_RESET_EVENT_ID);
    parent.deliverMessagesTo(child);

    assertThat(parent.getEventTypes(11)).containsExactly("ChildWorkflowExecutionCompleted");
    assertThat(parent.getEvent(11).getChildWorkflowExecutionCompletedEventAttributes().getResult())
        .isEqualTo(result);
  }

  @Test
  void resetParentGetsAResultThatIsStillInTheOutboxOfADeletedChild() {
    child.signal("schedules a task");
    child.completeTask(completeRun("arrived"));
    child.execute(decision -> DeletionHandler.deleteRun(decision, ""));

    parent.reset(PARENT_RESET_EVENT_ID);
    parent.deliverMessagesTo(child);

    assertThat(parent.getEventTypes(11)).containsExactly("ChildWorkflowExecutionCompleted");
  }

  @Test
  void resetParentWaitsForAChildThatWasResetAfterItsResult() {
    completeChild();
    child.reset(CHILD_RESET_EVENT_ID);

    parent.reset(PARENT_RESET_EVENT_ID);
    parent.deliverMessagesTo(child);
    assertThat(parent.getEventTypes(11)).isEmpty();
    completeChild();

    assertThat(parent.getEventTypes(11)).containsExactly("ChildWorkflowExecutionCompleted");
  }

  @Test
  void parentClosePolicyAppliesAgainAfterBothAreReset() {
    parent.terminate();
    parent.deliverMessagesTo(child);
    child.reset(CHILD_RESET_EVENT_ID);
    parent.reset(PARENT_RESET_EVENT_ID);

    parent.terminate();
    parent.deliverMessagesTo(child);

    assertThat(child.getRun().getStatus()).isEqualTo(WORKFLOW_EXECUTION_STATUS_TERMINATED);
  }

  @Test
  void signalToTheFirstRunIdReachesAResetChild() {
    Command.Builder signal = signalWorkflow("leg", "depart").toBuilder();
    signal
        .getSignalExternalWorkflowExecutionCommandAttributesBuilder()
        .setChildWorkflowOnly(true)
        .getExecutionBuilder()
        .setRunId(child.getRun().getRunId());
    child.reset(CHILD_RESET_EVENT_ID);

    parent.signal("schedules a task");
    parent.completeTask(signal.build());
    parent.deliverMessagesTo(child);

    assertThat(child.getSignalNames()).containsExactly("depart");
  }

  @Test
  void secondResetDoesNotStartAReclaimedChildAgain() {
    parent.reset(PARENT_RESET_EVENT_ID);
    parent.reset(PARENT_RESET_EVENT_ID);
    TestBranch reclaimedChild = new TestBranch("leg");

    parent.deliverMessagesTo(reclaimedChild);

    assertThat(reclaimedChild.getTransitions()).isEmpty();
  }

  @Test
  void childThatALosingResetStartedIsTerminated() {
    parent.signal("schedules a task");
    parent.completeTask(startChild("other-leg", PARENT_CLOSE_POLICY_ABANDON));
    parent.signal("schedules another task");
    parent.completeTask();
    int resetEventId = parent.getHistory().size();
    // The first start fails, so the reset run starts a new child.
    TestBranch otherChild = new TestBranch("other-leg");
    otherChild.start(_ -> {});
    parent.deliverMessagesTo(otherChild);
    parent.confirmMessages();
    otherChild.terminate();
    TestBranch winner = parent.fork();
    parent.reset(resetEventId);
    parent.deliverMessagesTo(otherChild);
    assertThat(otherChild.getTasks()).hasSize(1);

    winner.reinjectFrom(parent);
    winner.deliverMessagesTo(otherChild);

    assertThat(otherChild.getRun().getStatus()).isEqualTo(WORKFLOW_EXECUTION_STATUS_TERMINATED);
  }

  private void completeChild() {
    child.signal("schedules a task");
    child.completeTask(completeRun("arrived"));
    child.deliverMessagesTo(parent);
    child.confirmMessages();
  }
}
