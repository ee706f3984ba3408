package dev.anabranch.server.api.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.runtime.ThreadedRuntime;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.frontend.ManualClock;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.temporal.api.workflowservice.v1.GetSystemInfoRequest;
import io.temporal.api.workflowservice.v1.GetSystemInfoResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ConnectionProbeTest {
  private final ManualClock clock = new ManualClock();
  private final ApiDispatcher dispatcher = new ApiDispatcher(new SimpleMeterRegistry());

  @AutoClose
  private final ThreadedRuntime runtime =
      ThreadedRuntime.start(
          ThreadedRuntime.Settings.forDataLoops(1), new SimpleMeterRegistry(), (_, _) -> {});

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
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (GrpcListener listener =
        GrpcListener.start(
            address, runtime.startSocketLoops("grpc", 1), null, dispatcher, clock, List.of())) {
      ManagedChannel channel =
          ManagedChannelBuilder.forAddress(address.getHostString(), listener.getPort())
              .usePlaintext()
              .build();
      try {
        var stub = WorkflowServiceGrpc.newBlockingStub(channel);
        for (int index = 0; index < callCount; index++) {
          assertThat(stub.getSystemInfo(GetSystemInfoRequest.getDefaultInstance())).isNotNull();
        }
      } finally {
        channel.shutdownNow();
      }
    }
  }
}
