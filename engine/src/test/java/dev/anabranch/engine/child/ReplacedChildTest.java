package dev.anabranch.engine.child;

import static dev.anabranch.engine.testing.Commands.cancelWorkflow;
import static dev.anabranch.engine.testing.Commands.completeRun;
import static dev.anabranch.engine.testing.Commands.signalWorkflow;
import static dev.anabranch.engine.testing.Commands.startChild;
import static dev.anabranch.engine.testing.Commands.toPayloads;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_LATE;
import static io.temporal.api.enums.v1.ParentClosePolicy.PARENT_CLOSE_POLICY_ABANDON;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.engine.reconciliation.OrphanInputs;
import dev.anabranch.engine.testing.TestBranch;
import dev.anabranch.protocol.transition.WorkflowInput;
import io.temporal.api.command.v1.Command;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a parent sends on both branches reaches the child that replaces its orphan once. */
class ReplacedChildTest {
  private static final Command START_ORPHAN = startChild("leg", PARENT_CLOSE_POLICY_ABANDON);

  private final TestBranch loser = TestBranch.createStarted();
  private final TestBranch winner = loser.fork();
  private final TestBranch child = new TestBranch("leg");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacementGetsWhatTheOrphanHasReceived(boolean isOrphanClosed) {
    sendToOrphan();
    if (isOrphanClosed) {
      child.completeTask(completeRun("arrived"));
    }
    winner.reinjectFrom(loser);

    startReplacement(child);
    assertRequestsArriveOnce(child);
  }

  @Test
  void replacementGetsWhatALosingBranchOfItsWorkflowIdHasReceived() {
    TestBranch replacement = child.fork();
    sendToOrphan();
    startReplacement(replacement);
    replacement.reinjectFrom(child);

    assertRequestsArriveOnce(replacement);
  }

  @Test
  void repeatedMessageDoesNotReachTheNextChild() {
    sendToOrphan();
    child.completeTask(completeRun("arrived"));
    child.deliverMessagesTo(loser);
    loser.completeTask(START_ORPHAN);

    loser.deliverMessagesTo(child);
    loser.deliverMessagesTo(child);

    assertThat(child.getEventTypes(1))
        .containsExactly("WorkflowExecutionStarted", "WorkflowTaskScheduled");
  }

  @Test
  void replacementGetsOnlyTheSignalsOfWorkflowsWithAnotherRoot() {
    loser.completeTask(START_ORPHAN);
    loser.deliverMessagesTo(child);
    TestBranch grandchild = startChildOf(child, "stop");
    TestBranch descendant = startChildOf(grandchild, "scan");
    TestBranch outsider = new TestBranch("customs");
    outsider.start(_ -> {});
    for (TestBranch sender : List.of(grandchild, descendant, outsider)) {
      sender.completeTask(signalWorkflow("leg", sender.getState().getWorkflowId()));
      sender.deliverMessagesTo(child);
    }
    String startId = child.getRun().getRunId();
    List<WorkflowInput> received =
        child.getInputs().stream().filter(OrphanInputs::isRecoverable).toList();
    child.execute(ChildModes::terminateRun);

    received.forEach(
        input -> child.execute(decision -> OrphanInputs.recoverInput(decision, startId, input)));

    List<WorkflowInput> lateSignals =
        child.getInputs().stream()
            .filter(input -> input.getReceipt().getDisposition() == INPUT_DISPOSITION_LATE)
            .toList();
    assertThat(lateSignals)
        .map(ReplacedChildTest::getSignalName)
        .containsExactly("scan", "customs");
    assertThat(lateSignals)
        .filteredOn(signal -> OrphanInputs.isForReplacement(child.getState(), signal))
        .map(ReplacedChildTest::getSignalName)
        .containsExactly("customs");
  }

  private static String getSignalName(WorkflowInput signal) {
    return signal.getEvent().getWorkflowExecutionSignaledEventAttributes().getSignalName();
  }

  private static TestBranch startChildOf(TestBranch parent, String workflowId) {
    TestBranch started = new TestBranch(workflowId);
    parent.completeTask(startChild(workflowId, PARENT_CLOSE_POLICY_ABANDON));
    parent.deliverMessagesTo(started);
    return started;
  }

  private void sendToOrphan() {
    loser.completeTask(START_ORPHAN, signalWorkflow("leg", "depart"), cancelWorkflow("leg"));
    loser.deliverMessagesTo(child);
  }

  private void startReplacement(TestBranch target) {
    Command.Builder start = START_ORPHAN.toBuilder();
    start.getStartChildWorkflowExecutionCommandAttributesBuilder().setInput(toPayloads("other"));
    winner.completeTask(start.build());
    winner.deliverMessagesTo(target);
  }

  private void assertRequestsArriveOnce(TestBranch target) {
    winner.completeTask(signalWorkflow("leg", "depart"), cancelWorkflow("leg"));
    winner.deliverMessagesTo(target);
    winner.deliverMessagesTo(target);

    assertThat(target.getRun().getRunId()).isEqualTo(winner.getRun().getChildren(0).getRunId());
    assertThat(target.getEventTypes(1))
        .containsOnlyOnce("WorkflowExecutionSignaled", "WorkflowExecutionCancelRequested");
  }
}
