package dev.anabranch.systemtest.sdk;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.server.leader.matching.CacheEvictions;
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
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondQueryTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedResponse;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskFailedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;

/** Connects one worker to one site at a time, and drops, delays or redirects chosen messages. */
final class WorkerProxy implements AutoCloseable {
  private final Multiset<String> evictionsByRunId = ConcurrentHashMultiset.create();
  private final Server server;
  private final AtomicBoolean delaysNextQuery = new AtomicBoolean();
  private final AtomicBoolean failsNextCompletion = new AtomicBoolean();
  private final Queue<String> historyAddresses = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<ByteString> delayedTaskToken = new CompletableFuture<>();
  private final CompletableFuture<Boolean> delayEnd = new CompletableFuture<>();
  private volatile boolean hasRepliedToDelayedTask;
  private volatile int droppedEvictionsPerRun;
  private volatile Duration evictionHistoryDelay = Duration.ZERO;
  private volatile boolean hasDelayedEvictionHistory;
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

  void dropFirstEvictions(int countPerRun) {
    droppedEvictionsPerRun = countPerRun;
  }

  /** Delays the response, or the error, of each request for the history of an eviction task. */
  void delayEvictionHistories(Duration delay) {
    evictionHistoryDelay = delay;
    hasDelayedEvictionHistory = false;
  }

  boolean hasDelayedEvictionHistory() {
    return hasDelayedEvictionHistory;
  }

  /** Withholds the next task that has a query, until {@link #deliverDelayedTask}. */
  void delayNextQuery() {
    delaysNextQuery.set(true);
  }

  boolean hasDelayedTask() {
    return delayedTaskToken.isDone();
  }

  void deliverDelayedTask() {
    delayEnd.complete(true);
  }

  boolean hasRepliedToDelayedTask() {
    return hasRepliedToDelayedTask;
  }

  /**
   * Reports the next accepted completion as {@code NOT_FOUND}, as its retry would be after a lost
   * response. The worker evicts the run, and has to fetch the history for its next sticky task.
   */
  void failNextCompletion() {
    failsNextCompletion.set(true);
  }

  void redirectNextHistoryRequest(String siteAddress) {
    historyAddresses.add(siteAddress);
  }

  boolean hasPendingFault() {
    return failsNextCompletion.get() || !historyAddresses.isEmpty();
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
    MethodDescriptor<Q, R> method = call.getMethodDescriptor();
    String redirectAddress =
        method.equals(WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod())
            ? historyAddresses.poll()
            : null;
    ManagedChannel target = redirectAddress == null ? channel : openChannel(redirectAddress);
    ClientCall<Q, R> upstream = target.newCall(method, CallOptions.DEFAULT);
    AtomicReference<Executor> responseExecutor = new AtomicReference<>(Runnable::run);
    upstream.start(
        new ClientCall.Listener<>() {
          private boolean hasResponse;

          @Override
          public void onMessage(R response) {
            hasResponse = true;
            responseExecutor.get().execute(() -> forwardResponse(call, response));
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            if (!hasResponse) {
              responseExecutor.get().execute(() -> call.close(status, trailers));
            }
            if (redirectAddress != null) {
              target.shutdown();
            }
          }
        },
        headers);
    upstream.request(1);
    call.request(1);
    return new ServerCall.Listener<>() {
      @Override
      public void onMessage(Q request) {
        recordReply(request);
        if (request instanceof GetWorkflowExecutionHistoryRequest read
            && CacheEvictions.isEvictionToken(read.getExecution().getWorkflowId())
            && evictionHistoryDelay.isPositive()) {
          hasDelayedEvictionHistory = true;
          responseExecutor.set(
              CompletableFuture.delayedExecutor(
                  evictionHistoryDelay.toMillis(), TimeUnit.MILLISECONDS));
        }
        upstream.sendMessage(request);
        upstream.halfClose();
      }
    };
  }

  private <R> void forwardResponse(ServerCall<?, R> call, R response) {
    Runnable delivery =
        () -> {
          call.sendHeaders(new Metadata());
          call.sendMessage(filterResponse(response));
          call.close(Status.OK, new Metadata());
        };
    if (response instanceof PollWorkflowTaskQueueResponse task
        && (task.hasQuery() || task.getQueriesCount() > 0)
        && delaysNextQuery.getAndSet(false)) {
      delayedTaskToken.complete(task.getTaskToken());
      Futures.runOnSuccess(delayEnd, delivery);
    } else if (response instanceof RespondWorkflowTaskCompletedResponse
        && failsNextCompletion.getAndSet(false)) {
      call.close(Status.NOT_FOUND, new Metadata());
    } else {
      delivery.run();
    }
  }

  private void recordReply(Object request) {
    ByteString token =
        switch (request) {
          case RespondQueryTaskCompletedRequest reply -> reply.getTaskToken();
          case RespondWorkflowTaskCompletedRequest reply -> reply.getTaskToken();
          case RespondWorkflowTaskFailedRequest reply -> reply.getTaskToken();
          default -> ByteString.EMPTY;
        };
    if (hasDelayedTask() && token.equals(delayedTaskToken.join())) {
      hasRepliedToDelayedTask = true;
    }
  }

  @SuppressWarnings("unchecked") // The replacement has the type of the response.
  private <R> R filterResponse(R response) {
    boolean isDropped =
        response instanceof PollWorkflowTaskQueueResponse task
            && CacheEvictions.isEvictionToken(task.getTaskToken().toStringUtf8())
            && evictionsByRunId.add(task.getWorkflowExecution().getRunId(), 1)
                < droppedEvictionsPerRun;
    return isDropped ? (R) PollWorkflowTaskQueueResponse.getDefaultInstance() : response;
  }
}
