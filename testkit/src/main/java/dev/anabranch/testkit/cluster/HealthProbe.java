package dev.anabranch.testkit.cluster;

import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.netty.NettyChannelBuilder;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.concurrent.TimeUnit;

/** Asks a server's gRPC health service whether it serves Temporal's API. */
public final class HealthProbe implements AutoCloseable {
  private static final int TIMEOUT_SECONDS = 5;

  private final ManagedChannel channel;

  public HealthProbe(String address) {
    channel = NettyChannelBuilder.forTarget("dns:///" + address).usePlaintext().build();
  }

  public boolean isServing() {
    channel.resetConnectBackoff();
    try {
      HealthCheckRequest request =
          HealthCheckRequest.newBuilder().setService(WorkflowServiceGrpc.SERVICE_NAME).build();
      return HealthGrpc.newBlockingStub(channel)
              .withDeadlineAfter(TIMEOUT_SECONDS, TimeUnit.SECONDS)
              .check(request)
              .getStatus()
          == ServingStatus.SERVING;
    } catch (StatusRuntimeException _) {
      return false;
    }
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }
}
