package dev.anabranch.systemtest.limits;

import static com.google.common.util.concurrent.Futures.getUnchecked;

import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.MethodDescriptor;
import io.grpc.stub.ClientCalls;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Sends all calls over one connection. */
final class GrpcApiClient implements ApiClient {
  private final ManagedChannel channel;

  GrpcApiClient(String address) {
    channel =
        ManagedChannelBuilder.forTarget(address)
            .usePlaintext()
            .directExecutor()
            .maxInboundMessageSize(128 << 20)
            .build();
  }

  @Override
  public <Q, R> CompletableFuture<R> sendCall(MethodDescriptor<Q, R> method, Q request) {
    CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(2, TimeUnit.MINUTES);
    var call = ClientCalls.futureUnaryCall(channel.newCall(method, options), request);
    return CompletableFuture.supplyAsync(
        () -> getUnchecked(call), task -> call.addListener(task, Runnable::run));
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }
}
