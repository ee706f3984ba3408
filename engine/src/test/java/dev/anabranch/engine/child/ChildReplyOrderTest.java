package dev.anabranch.engine.child;

import static dev.anabranch.engine.testing.Commands.cancelWorkflow;
import static dev.anabranch.engine.testing.Commands.completeRun;
import static dev.anabranch.engine.testing.Commands.signalWorkflow;
import static dev.anabranch.engine.testing.Commands.startChild;
import static io.temporal.api.enums.v1.ParentClosePolicy.PARENT_CLOSE_POLICY_ABANDON;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.engine.message.MessageReceiver;
import dev.anabranch.engine.testing.TestBranch;
import dev.anabranch.protocol.transition.WorkflowMessage;
import io.temporal.api.command.v1.Command;
import org.junit.jupiter.api.Test;

/**
 * A reply waits for the confirmation of its effect, so the child's own messages can overtake it.
 */
class ChildReplyOrderTest {
  private final TestBranch parent = TestBranch.createStarted();
  private final TestBranch child = new TestBranch("leg");

  @Test
  void replyToACancellationPrecedesTheResult() {
    Command.Builder cancellation = cancelWorkflow("leg").toBuilder();
    cancellation
        .getRequestCancelExternalWorkflowExecutionCommandAttributesBuilder()
        .setChildWorkflowOnly(true);
    parent.completeTask(startChild("leg", PARENT_CLOSE_POLICY_ABANDON), cancellation.build());
    deliverWithoutReplies();

    child.completeTask(completeRun("arrived"));
    child.deliverMessagesTo(parent);
    parent.deliverMessagesTo(child);

    assertThat(parent.getEventTypes(1))
        .containsOnlyOnce("ExternalWorkflowExecutionCancelRequested")
        .containsSubsequence(
            "ChildWorkflowExecutionStarted",
            "ExternalWorkflowExecutionCancelRequested",
            "ChildWorkflowExecutionCompleted");
  }

  @Test
  void replyToTheStartPrecedesASignalOfTheChild() {
    parent.completeTask(startChild("leg", PARENT_CLOSE_POLICY_ABANDON));
    deliverWithoutReplies();

    child.completeTask(signalWorkflow(parent.getState().getWorkflowId(), "ready"));
    child.deliverMessagesTo(parent);
    parent.deliverMessagesTo(child);

    assertThat(parent.getEventTypes(1))
        .containsOnlyOnce("ChildWorkflowExecutionStarted")
        .containsSubsequence("ChildWorkflowExecutionStarted", "WorkflowExecutionSignaled");
  }

  private void deliverWithoutReplies() {
    for (WorkflowMessage message : parent.getState().getOutboxList()) {
      child.execute(decision -> MessageReceiver.receiveMessage(decision, message, _ -> null));
    }
  }
}
