package dev.anabranch.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.state.PendingChild;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.ChildStart;
import dev.anabranch.protocol.transition.Transition;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The state of a run that an earlier release has closed lists no unstarted child. */
class UnstartedChildrenTest {
  private final Transition.Builder transition = Transition.newBuilder().setRunId("parent");
  private final List<HistoryEvent> events = new ArrayList<>();

  @Test
  void closedRunGetsTheLastStartOfEachUnansweredChild() {
    initiateChild(5, "started");
    initiateChild(6, "failed");
    initiateChild(7, "replaced");
    enqueueStart(7, "replacement");
    HistoryEvent.Builder started = transition.addRecordsBuilder().getEventBuilder();
    started.getChildWorkflowExecutionStartedEventAttributesBuilder().setInitiatedEventId(5);
    events.add(started.build());
    transition
        .addRecordsBuilder()
        .getEventBuilder()
        .getStartChildWorkflowExecutionFailedEventAttributesBuilder()
        .setInitiatedEventId(6);
    transition.addRecordsBuilder().getRunStartedBuilder().setRunId("successor");
    enqueueStart(7, "child of the successor");
    RunState run =
        RunState.newBuilder()
            .setRunId("parent")
            .setStatus(WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_CONTINUED_AS_NEW)
            .setCloseEvent(HistoryEvent.getDefaultInstance())
            .build();

    RunState completedRun =
        UnstartedChildren.completeRun(
            run, events, visitor -> assertThat(visitor.test(transition.build())).isFalse());

    assertThat(completedRun.getUnstartedChildrenList())
        .containsExactly(
            PendingChild.newBuilder().setInitiatedEventId(7).setMessageId("replacement").build());
  }

  private void initiateChild(long eventId, String messageId) {
    HistoryEvent.Builder event =
        transition.addRecordsBuilder().getEventBuilder().setEventId(eventId);
    event.getStartChildWorkflowExecutionInitiatedEventAttributesBuilder().setWorkflowId(messageId);
    events.add(event.build());
    enqueueStart(eventId, messageId);
  }

  private void enqueueStart(long eventId, String messageId) {
    transition
        .addRecordsBuilder()
        .getMessageEnqueuedBuilder()
        .setId(messageId)
        .setInitiatedEventId(eventId)
        .setChildStart(ChildStart.getDefaultInstance());
  }
}
