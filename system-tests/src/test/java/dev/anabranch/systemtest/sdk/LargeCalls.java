package dev.anabranch.systemtest.sdk;

import static com.google.common.util.concurrent.Futures.getUnchecked;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.testkit.cluster.LocalCluster;
import io.grpc.CallOptions;
import io.grpc.Deadline;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import io.temporal.api.command.v1.ScheduleActivityTaskCommandAttributes;
import io.temporal.api.common.v1.ActivityType;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryResponse;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsResponse;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Sends many concurrent calls with large payloads over one connection, without an SDK's retries.
 */
final class LargeCalls implements AutoCloseable {
  private static final String NAMESPACE = LocalCluster.NAMESPACE;
  private static final int CALL_TIMEOUT_SECONDS = 120;

  private final ManagedChannel channel;
  private final int timeoutSeconds;

  LargeCalls(String address) {
    this(address, CALL_TIMEOUT_SECONDS);
  }

  LargeCalls(String address, int timeoutSeconds) {
    this.channel = ManagedChannelBuilder.forTarget(address).usePlaintext().directExecutor().build();
    this.timeoutSeconds = timeoutSeconds;
  }

  /** Returns incompressible data. */
  static Payloads createPayloads(int byteCount) {
    byte[] data = new byte[byteCount];
    new Random(byteCount).nextBytes(data);
    return Payloads.newBuilder()
        .addPayloads(Payload.newBuilder().setData(ByteString.copyFrom(data)))
        .build();
  }

  /** Starts {@code callCount} calls at once. The result counts their statuses. */
  static CompletableFuture<Map<Status.Code, Long>> startCalls(
      int callCount, IntFunction<CompletableFuture<?>> call) {
    List<CompletableFuture<Status.Code>> codes =
        IntStream.range(0, callCount).mapToObj(call).map(LargeCalls::getStatusCode).toList();
    return Futures.collectAll(codes)
        .thenApply(
            list ->
                list.stream().collect(Collectors.groupingBy(code -> code, Collectors.counting())));
  }

  private static CompletableFuture<Status.Code> getStatusCode(CompletableFuture<?> call) {
    return call.handle(
        (_, failure) -> failure == null ? Status.Code.OK : Status.fromThrowable(failure).getCode());
  }

  /** Starts a workflow on the task queue of the same name. */
  CompletableFuture<StartWorkflowExecutionResponse> startWorkflow(
      String workflowId, UnaryOperator<StartWorkflowExecutionRequest.Builder> customizer) {
    var request =
        new RequestFactory(NAMESPACE)
            .createStart(workflowId, Payloads.getDefaultInstance()).toBuilder()
                .setTaskQueue(createQueue(workflowId))
                .setWorkflowTaskTimeout(Durations.fromMinutes(1));
    return sendStart(customizer.apply(request).build(), Deadline.after(1, TimeUnit.MINUTES));
  }

  /**
   * Repeats {@code request} until {@code deadline} while the node refuses starts because its
   * compactions are behind, which depends on the speed of the disk. Any other failure is final.
   */
  private CompletableFuture<StartWorkflowExecutionResponse> sendStart(
      StartWorkflowExecutionRequest request, Deadline deadline) {
    return sendCall(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), request)
        .exceptionallyComposeAsync(
            failure ->
                isCompactionRefusal(Status.fromThrowable(failure)) && !deadline.isExpired()
                    ? sendStart(request, deadline)
                    : CompletableFuture.failedFuture(failure),
            CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS));
  }

  private static boolean isCompactionRefusal(Status status) {
    return status.getCode() == Status.Code.RESOURCE_EXHAUSTED
        && status.getDescription().endsWith("compactions are behind");
  }

  /** Starts a workflow whose first task schedules one activity on {@code queueName}. */
  void scheduleActivity(String workflowId, String queueName, Payloads input) {
    var task =
        startWorkflow(workflowId, start -> start.setRequestEagerExecution(true))
            .join()
            .getEagerWorkflowTask();
    var activity =
        ScheduleActivityTaskCommandAttributes.newBuilder()
            .setActivityId("step")
            .setActivityType(ActivityType.newBuilder().setName("step"))
            .setTaskQueue(createQueue(queueName))
            .setStartToCloseTimeout(Durations.fromHours(1))
            .setInput(input);
    var request =
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setTaskToken(task.getTaskToken());
    request
        .addCommandsBuilder()
        .setCommandType(CommandType.COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK)
        .setScheduleActivityTaskCommandAttributes(activity);
    sendCall(WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(), request.build()).join();
  }

  /** Completes with the task's token, which is empty if the poll got no task. */
  CompletableFuture<ByteString> pollActivity(String queueName) {
    var request =
        PollActivityTaskQueueRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setTaskQueue(createQueue(queueName));
    return sendCall(WorkflowServiceGrpc.getPollActivityTaskQueueMethod(), request.build())
        .thenApply(PollActivityTaskQueueResponse::getTaskToken);
  }

  CompletableFuture<?> completeActivity(ByteString token, Payloads result) {
    var request =
        RespondActivityTaskCompletedRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setTaskToken(token)
            .setResult(result);
    return sendCall(WorkflowServiceGrpc.getRespondActivityTaskCompletedMethod(), request.build());
  }

  CompletableFuture<GetWorkflowExecutionHistoryResponse> readHistory(String workflowId) {
    return sendCall(
        WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(),
        new RequestFactory(NAMESPACE)
            .createHistoryRequest(RequestFactory.createExecution(workflowId, "")));
  }

  CompletableFuture<?> queryWorkflow(String workflowId, Payloads arguments) {
    var request = new RequestFactory(NAMESPACE).createQuery(workflowId).toBuilder();
    request.getQueryBuilder().setQueryArgs(arguments);
    return sendCall(WorkflowServiceGrpc.getQueryWorkflowMethod(), request.build());
  }

  CompletableFuture<ListWorkflowExecutionsResponse> listWorkflows(
      String query, ByteString pageToken) {
    var request =
        new RequestFactory(NAMESPACE)
            .createList().toBuilder().setQuery(query).setNextPageToken(pageToken);
    return sendCall(WorkflowServiceGrpc.getListWorkflowExecutionsMethod(), request.build());
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }

  private static TaskQueue createQueue(String name) {
    return TaskQueue.newBuilder().setName(name).build();
  }

  private <Q, R> CompletableFuture<R> sendCall(MethodDescriptor<Q, R> method, Q request) {
    CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(timeoutSeconds, TimeUnit.SECONDS);
    var call = ClientCalls.futureUnaryCall(channel.newCall(method, options), request);
    return CompletableFuture.supplyAsync(
        () -> getUnchecked(call), task -> call.addListener(task, Runnable::run));
  }
}
