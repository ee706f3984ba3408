package dev.anabranch.server.api.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.frontend.ManualClock;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.temporal.api.workflowservice.v1.GetSystemInfoRequest;
import io.temporal.api.workflowservice.v1.GetSystemInfoResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ConnectionProbeTest {
  private final ManualClock clock = new ManualClock();
  private final ApiDispatcher dispatcher = new ApiDispatcher(new SimpleMeterRegistry());

  @Test
  void startOfAnAcknowledgedProbeBoundsTheSendTimeOfLaterCallsOnly() throws IOException {
    List<CallContext> contexts = new CopyOnWriteArrayList<>();
    dispatcher.register(
        WorkflowServiceGrpc.getGetSystemInfoMethod(),
        (_, context) -> {
          contexts.add(context);
          var probe = context.probeClient();
          clock.advanceTime(Duration.ofSeconds(1));
          return probe.thenApply(_ -> GetSystemInfoResponse.getDefaultInstance());
        });
    long probeStartNanos = clock.getMonotonicNanos();

    sendCalls(2);

    assertThat(contexts.getFirst().getMinSendNanos()).isEmpty();
    assertThat(contexts.getLast().getMinSendNanos()).hasValue(probeStartNanos);
  }

  private void sendCalls(int callCount) throws IOException {
    try (LoopbackServer server = LoopbackServer.startServer(dispatcher, clock, 1)) {
      var stub = WorkflowServiceGrpc.newBlockingStub(server.channel());
      for (int index = 0; index < callCount; index++) {
        assertThat(stub.getSystemInfo(GetSystemInfoRequest.getDefaultInstance())).isNotNull();
      }
    }
  }
}
