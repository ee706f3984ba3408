package dev.anabranch.tools.sdk;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.anabranch.server.matching.CacheEvictions;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;

/** Connects one worker to one site at a time, and drops the first eviction tasks of each run. */
final class WorkerProxy implements AutoCloseable {
  private static final int DROPPED_EVICTIONS_PER_RUN = 4;

  private final Multiset<String> evictionsByRunId = ConcurrentHashMultiset.create();
  private final Server server;
  private volatile ManagedChannel channel;

  WorkerProxy(String siteAddress) throws IOException {
    channel = openChannel(siteAddress);
    var service = ServerServiceDefinition.builder(WorkflowServiceGrpc.getServiceDescriptor());
    WorkflowServiceGrpc.getServiceDescriptor()
        .getMethods()
        .forEach(method -> addMethod(service, method));
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server = NettyServerBuilder.forAddress(address).addService(service.build()).build().start();
  }

  String getAddress() {
    return "127.0.0.1:" + server.getPort();
  }

  /** Fails the open calls, and sends later ones to {@code siteAddress}. */
  void moveToSite(String siteAddress) {
    ManagedChannel previous = channel;
    channel = openChannel(siteAddress);
    evictionsByRunId.clear();
    previous.shutdownNow();
  }

  /** Returns the number of eviction tasks since the last move, dropped ones included. */
  int getEvictionCount() {
    return evictionsByRunId.size();
  }

  @Override
  public void close() {
    server.shutdownNow();
    channel.shutdownNow();
  }

  private static ManagedChannel openChannel(String address) {
    return Grpc.newChannelBuilder(address, InsecureChannelCredentials.create()).build();
  }

  private <Q, R> void addMethod(
      ServerServiceDefinition.Builder service, MethodDescriptor<Q, R> method) {
    service.addMethod(method, this::forwardCall);
  }

  private <Q, R> ServerCall.Listener<Q> forwardCall(ServerCall<Q, R> call, Metadata headers) {
    ClientCall<Q, R> upstream = channel.newCall(call.getMethodDescriptor(), CallOptions.DEFAULT);
    upstream.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(R response) {
            call.sendHeaders(new Metadata());
            call.sendMessage(filterResponse(response));
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            call.close(status, trailers);
          }
        },
        headers);
    upstream.request(1);
    call.request(1);
    return new ServerCall.Listener<>() {
      @Override
      public void onMessage(Q request) {
        upstream.sendMessage(request);
        upstream.halfClose();
      }
    };
  }

  @SuppressWarnings("unchecked") // The replacement has the type of the response.
  private <R> R filterResponse(R response) {
    boolean isDropped =
        response instanceof PollWorkflowTaskQueueResponse task
            && CacheEvictions.isEvictionToken(task.getTaskToken().toStringUtf8())
            && evictionsByRunId.add(task.getWorkflowExecution().getRunId(), 1)
                < DROPPED_EVICTIONS_PER_RUN;
    return isDropped ? (R) PollWorkflowTaskQueueResponse.getDefaultInstance() : response;
  }
}
