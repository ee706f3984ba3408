package dev.anabranch.server.api.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.frontend.ManualClock;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Release 0.4.0 stored durations that no client can print as JSON. */
final class StoredDurationTest {
  @Test
  void readReturnsTheNearestValidDuration() throws IOException {
    ApiDispatcher dispatcher = new ApiDispatcher(new SimpleMeterRegistry());
    dispatcher.register(
        WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(),
        (_, _) -> CompletableFuture.completedFuture(createHistory(Long.MAX_VALUE)));

    try (var server = LoopbackServer.startServer(dispatcher, new ManualClock(), 1)) {
      assertThat(
              WorkflowServiceGrpc.newBlockingStub(server.channel())
                  .getWorkflowExecutionHistory(
                      GetWorkflowExecutionHistoryRequest.getDefaultInstance()))
          .isEqualTo(createHistory(Durations.toSeconds(Durations.MAX_VALUE)));
    }
  }

  private static GetWorkflowExecutionHistoryResponse createHistory(long timerSeconds) {
    var response = GetWorkflowExecutionHistoryResponse.newBuilder();
    response
        .getHistoryBuilder()
        .addEventsBuilder()
        .setEventId(5)
        .getTimerStartedEventAttributesBuilder()
        .getStartToFireTimeoutBuilder()
        .setSeconds(timerSeconds);
    return response.build();
  }
}
