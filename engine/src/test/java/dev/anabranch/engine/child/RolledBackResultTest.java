package dev.anabranch.engine.child;

import static dev.anabranch.engine.testing.Commands.completeRun;
import static dev.anabranch.engine.testing.Commands.startChild;
import static io.temporal.api.enums.v1.ParentClosePolicy.PARENT_CLOSE_POLICY_TERMINATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.engine.testing.TestBranch;
import org.junit.jupiter.api.Test;

/** A loss of confirmed history rolls back a parent's receipt of its child's start and result. */
class RolledBackResultTest {
  @Test
  void parentSeesTheStartOnceAndThenTheResultOfTheWinningBranch() {
    TestBranch losingParent = TestBranch.createStarted();
    TestBranch losingChild = new TestBranch("leg");
    losingParent.completeTask(startChild("leg", PARENT_CLOSE_POLICY_TERMINATE));
    TestBranch parent = losingParent.fork();
    int firstEventId = Math.toIntExact(parent.getRun().getNextEventId());
    losingParent.deliverMessagesTo(losingChild);
    TestBranch child = losingChild.fork();
    losingChild.completeTask(completeRun("arrived"));
    losingChild.deliverMessagesTo(losingParent);
    child.terminate();

    parent.reinjectAfterLoss(losingParent);
    parent.deliverMessagesTo(child);

    assertThat(parent.getEventTypes(firstEventId))
        .containsExactly(
            "ChildWorkflowExecutionStarted",
            "WorkflowTaskScheduled",
            "ChildWorkflowExecutionTerminated");
  }
}
