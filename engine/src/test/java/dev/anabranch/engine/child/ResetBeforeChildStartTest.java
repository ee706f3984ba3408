package dev.anabranch.engine.child;

import static dev.anabranch.engine.testing.Commands.completeRun;
import static dev.anabranch.engine.testing.Commands.startChild;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.engine.run.DeletionHandler;
import dev.anabranch.engine.testing.TestBranch;
import io.temporal.api.enums.v1.ParentClosePolicy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** The reset point lies between a child's Initiated and Started events. */
@ParameterizedClass
@EnumSource(names = {"PARENT_CLOSE_POLICY_ABANDON", "PARENT_CLOSE_POLICY_TERMINATE"})
class ResetBeforeChildStartTest {
  private final TestBranch parent = TestBranch.createStarted();
  private final TestBranch child = new TestBranch("leg");
  private final long resetEventId;

  ResetBeforeChildStartTest(ParentClosePolicy policy) {
    parent.completeTask(startChild("leg", policy));
    parent.signal("schedules a task");
    parent.completeTask();
    resetEventId = parent.getHistory().size();
  }

  @Test
  void resetParentKeepsAChildThatStartedAfterTheResetPoint() {
    deliverStart();

    parent.reset(resetEventId);

    assertChildIsKept(child.getRun().getRunId());
  }

  @Test
  void secondResetKeepsThatChild() {
    deliverStart();

    parent.reset(resetEventId);
    parent.reset(resetEventId);

    assertChildIsKept(child.getRun().getRunId());
  }

  @Test
  void resetParentKeepsAChildWhoseStartIsInTheOutbox() {
    String runId = parent.getRun().getChildren(0).getMessageId();

    parent.reset(resetEventId);

    assertChildIsKept(runId);
  }

  @Test
  void resetParentGetsTheResultOfADeletedChild() {
    deliverStart();
    child.completeTask(completeRun("arrived"));
    child.deliverMessagesTo(parent);
    child.confirmMessages();
    child.execute(decision -> DeletionHandler.deleteRun(decision, ""));

    parent.reset(resetEventId);
    parent.deliverMessagesTo(child);

    assertThat(child.getState().hasRun()).isFalse();
    assertChildHasCompletedOnce();
  }

  @Test
  void resetOfAClosedParentKeepsAChildWhoseStartItNeverRecorded() {
    parent.signal("schedules another task");
    parent.completeTask(completeRun("done"));
    deliverStart();
    String runId = child.getRun().getRunId();

    parent.reset(resetEventId);

    assertThat(parent.getRun().getChildren(0).getMessageId()).isEqualTo(runId);
  }

  @Test
  void secondResetOfAClosedParentKeepsThatChild() {
    String runId = parent.getRun().getChildren(0).getMessageId();
    parent.reset(resetEventId);
    parent.terminate();
    deliverStart();

    parent.reset(resetEventId);
    deliverStart();

    assertThat(child.getRun().getRunId()).isEqualTo(runId);
    assertThat(parent.getEventTypes((int) resetEventId))
        .contains("ChildWorkflowExecutionStarted")
        .doesNotContain("StartChildWorkflowExecutionFailed");
  }

  private void deliverStart() {
    parent.deliverMessagesTo(child);
    parent.confirmMessages();
  }

  private void assertChildIsKept(String expectedRunId) {
    deliverStart();
    assertThat(child.getRun().getRunId()).isEqualTo(expectedRunId);
    child.completeTask(completeRun("arrived"));
    child.deliverMessagesTo(parent);
    assertChildHasCompletedOnce();
  }

  private void assertChildHasCompletedOnce() {
    assertThat(parent.getEventTypes((int) resetEventId))
        .filteredOn(type -> type.contains("Child"))
        .containsExactly("ChildWorkflowExecutionStarted", "ChildWorkflowExecutionCompleted");
  }
}
