package dev.anabranch.engine.child;

import static dev.anabranch.engine.testing.Commands.cancelWorkflow;
import static dev.anabranch.engine.testing.Commands.completeRun;
import static dev.anabranch.engine.testing.Commands.signalWorkflow;
import static dev.anabranch.engine.testing.Commands.startChild;
import static dev.anabranch.engine.testing.Commands.toPayloads;
import static io.temporal.api.enums.v1.ParentClosePolicy.PARENT_CLOSE_POLICY_ABANDON;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.engine.testing.TestBranch;
import io.temporal.api.command.v1.Command;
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
