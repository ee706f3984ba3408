package dev.anabranch.server.api.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryResponse;
import org.junit.jupiter.api.Test;

class SuccessorEventsTest {
  @Test
  void failureWithARetryIsPresentedAsContinuedAsNew() {
    HistoryEvent event =
        SuccessorEvents.presentAsContinuedAsNew(createFailure("next-run"))
            .getHistory()
            .getEvents(0);

    assertThat(event.getEventType())
        .isEqualTo(EventType.EVENT_TYPE_WORKFLOW_EXECUTION_CONTINUED_AS_NEW);
    assertThat(event.getWorkflowExecutionContinuedAsNewEventAttributes().getNewExecutionRunId())
        .isEqualTo("next-run");
  }

  @Test
  void finalFailureIsUnchanged() {
    assertThat(SuccessorEvents.presentAsContinuedAsNew(createFailure("")))
        .isEqualTo(createFailure(""));
  }

  private static GetWorkflowExecutionHistoryResponse createFailure(String nextRunId) {
    var response = GetWorkflowExecutionHistoryResponse.newBuilder();
    response
        .getHistoryBuilder()
        .addEventsBuilder()
        .setEventType(EventType.EVENT_TYPE_WORKFLOW_EXECUTION_FAILED)
        .getWorkflowExecutionFailedEventAttributesBuilder()
        .setNewExecutionRunId(nextRunId);
    return response.build();
  }
}
