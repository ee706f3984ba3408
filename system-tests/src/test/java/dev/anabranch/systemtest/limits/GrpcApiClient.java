package dev.anabranch.systemtest.limits;

import static com.google.common.util.concurrent.Futures.getUnchecked;

import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Sends all calls over one connection. */
final class GrpcApiClient implements ApiClient {
  private final ManagedChannel channel;

  GrpcApiClient(String address, Map<String, String> headers) {
    Metadata metadata = new Metadata();
    headers.forEach(
        (name, value) ->
            metadata.put(Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER), value));
    channel =
        NettyChannelBuilder.forTarget(address)
            // An adaptive window would grow until it holds a whole unread response.
            .flowControlWindow(1 << 20)
            .usePlaintext()
            .directExecutor()
            .intercept(MetadataUtils.newAttachHeadersInterceptor(metadata))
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

  ManagedChannel getChannel() {
    return channel;
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }
}
