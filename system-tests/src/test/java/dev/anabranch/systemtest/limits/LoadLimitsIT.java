package dev.anabranch.systemtest.limits;

import static dev.anabranch.simulator.client.RequestFactory.createExecution;
import static io.grpc.Status.Code.OK;
import static io.grpc.Status.Code.RESOURCE_EXHAUSTED;
import static io.grpc.Status.Code.UNAVAILABLE;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getCountWorkflowExecutionsMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getDescribeNamespaceMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getDescribeWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getListWorkflowExecutionsMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getPollActivityTaskQueueMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getQueryWorkflowMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getRespondQueryTaskCompletedMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getStartWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getUpdateTaskQueueConfigMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.testkit.link.LinkFault;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.HistoryEventFilterType;
import io.temporal.api.enums.v1.QueryResultType;
import io.temporal.api.enums.v1.TaskQueueType;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.CountWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.DescribeNamespaceRequest;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondQueryTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.UpdateTaskQueueConfigRequest;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One namespace exceeds the limits of docs/limits.md on concurrent calls, and another works. */
final class LoadLimitsIT extends LimitsFixture {
  private static final int CALLS_PER_CONNECTION = 5_000;

  private final List<ApiClient> clients = new ArrayList<>();
  private final List<String> workflowIds = new ArrayList<>();

  @AfterEach
  void releaseCalls() {
    clients.forEach(ApiClient::close);
    // A leader holds a cancelled wait until its timeout, or until the workflow closes.
    for (String workflowId : workflowIds) {
      grpc.callMethod(getTerminateWorkflowExecutionMethod(), REQUESTS.createTerminate(workflowId));
    }
  }

  @Test
  void limitsOpenPolls() throws IOException {
    var poll =
        PollActivityTaskQueueRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setIdentity("w".repeat(1_000));

    exceedLimit(
        Transport.GRPC,
        30_000,
        getPollActivityTaskQueueMethod(),
        index -> poll.setTaskQueue(TaskQueue.newBuilder().setName("q".repeat(990) + index)).build(),
        RESOURCE_EXHAUSTED,
        "of this namespace's");
  }

  @ParameterizedTest
  @EnumSource
  void limitsHistoryWaits(Transport transport) throws IOException {
    String workflowId = startAwaitedWorkflow((createId() + "w".repeat(1_000)).substring(0, 1_000));
    var request =
        REQUESTS.createHistoryRequest(createExecution(workflowId, "")).toBuilder()
            .setWaitNewEvent(true)
            .setHistoryEventFilterType(HistoryEventFilterType.HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT)
            .build();

    exceedLimit(
        transport,
        transport == Transport.GRPC ? 35_000 : 1_100,
        getGetWorkflowExecutionHistoryMethod(),
        _ -> request,
        RESOURCE_EXHAUSTED,
        "limit");
  }

  /** The lookup of an earlier attempt is refused too, so the refusal is not a definite one. */
  @ParameterizedTest
  @EnumSource
  void limitsBytesOfWaitingUpdates(Transport transport) throws IOException {
    Payloads arguments = createPayloads(MIB / 2);

    exceedLimit(
        transport,
        80,
        getUpdateWorkflowExecutionMethod(),
        _ -> {
          var update = REQUESTS.createUpdate(startAwaitedWorkflow(createId()), "a").toBuilder();
          update.getRequestBuilder().getInputBuilder().setArgs(arguments);
          return update.build();
        },
        UNAVAILABLE,
        "bytes");
  }

  @ParameterizedTest
  @EnumSource
  void limitsQueriesOfOneWorkflow(Transport transport) throws IOException {
    var query = REQUESTS.createQuery(startAwaitedWorkflow(createId()));

    exceedLimit(transport, 101, getQueryWorkflowMethod(), _ -> query, RESOURCE_EXHAUSTED, "100");
  }

  /** HTTP allows a namespace only 1,000 calls, so it sends just the query beyond the limit. */
  @Test
  void limitsQueriesOfOnePartition() throws IOException {
    List<String> ids = createIdsOfFirstPartition(NAMESPACE, 101);
    ids.forEach(this::startAwaitedWorkflow);
    String otherId = createIdsOfFirstPartition("other", 1).getFirst();
    assertOk(
        callUntilAdmitted(
            grpc,
            getStartWorkflowExecutionMethod(),
            createStart(otherId).setNamespace("other").build()));

    completeTask("other", otherId, List.of());

    var queries =
        startCalls(
            Transport.GRPC,
            10_001,
            getQueryWorkflowMethod(),
            index -> REQUESTS.createQuery(ids.get(index % ids.size())));
    var first = CompletableFuture.anyOf(queries.toArray(CompletableFuture[]::new)).join();

    assertRefusal((Status) first, RESOURCE_EXHAUSTED, "10000 unanswered queries");
    assertRefusal(
        http.getStatus(getQueryWorkflowMethod(), REQUESTS.createQuery(ids.getLast())).join(),
        RESOURCE_EXHAUSTED,
        "10000 unanswered queries");
    var otherQuery = grpc.getStatus(getQueryWorkflowMethod(), OTHER_REQUESTS.createQuery(otherId));

    var answer =
        RespondQueryTaskCompletedRequest.newBuilder()
            .setNamespace("other")
            .setTaskToken(pollTask("other", otherId).getTaskToken())
            .setCompletedType(QueryResultType.QUERY_RESULT_TYPE_ANSWERED);
    grpc.callMethod(getRespondQueryTaskCompletedMethod(), answer.build());
    assertOk(otherQuery.join());
    assertHealthyDeployment();
  }

  /** A message waits for a second site, so its sender keeps running while replication is held. */
  @Test
  void deliversTheMessagesOfMoreWorkflowsThanAPartitionHasSenders() throws IOException {
    int senderCount = 1_024 + 64;
    String targetId = startWorkflow();
    var signal =
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_SIGNAL_EXTERNAL_WORKFLOW_EXECUTION);
    signal
        .getSignalExternalWorkflowExecutionCommandAttributesBuilder()
        .setExecution(createExecution(targetId, ""))
        .setSignalName("a");
    TaskQueue queue = TaskQueue.newBuilder().setName(createId()).build();
    List<String> ids = createIdsOfFirstPartition(NAMESPACE, senderCount);
    runConcurrently(
        ids,
        id ->
            assertOk(
                callUntilAdmitted(
                    grpc,
                    getStartWorkflowExecutionMethod(),
                    createStart(id).setTaskQueue(queue).build())));

    getCluster()
        .addFaults(new LinkFault(LinkFault.Kind.HELD_REPLICATION, "east", LinkFault.OTHERS));
    var describe = REQUESTS.createDescribe(createExecution(targetId, ""));
    LongSupplier countSignals =
        () ->
            grpc.callMethod(getDescribeWorkflowExecutionMethod(), describe)
                    .getWorkflowExecutionInfo()
                    .getHistoryLength()
                - 2;
    try {
      runConcurrently(ids, _ -> completeTask(NAMESPACE, queue.getName(), List.of(signal.build())));
      assertThat(countSignals.getAsLong()).isZero();
    } finally {
      getCluster().heal();
    }

    waitUntil("the signals", () -> countSignals.getAsLong() == senderCount);
  }

  @ParameterizedTest
  @EnumSource
  void servesOrRefusesABurstOfCallsToOneWorkflow(Transport transport) throws IOException {
    var describe = REQUESTS.createDescribe(createExecution(startWorkflow(), ""));

    sendBurst(
        transport,
        transport == Transport.GRPC ? 20_000 : 1_100,
        getDescribeWorkflowExecutionMethod(),
        _ -> describe);
  }

  @ParameterizedTest
  @EnumSource
  void servesOrRefusesABurstOfStarts(Transport transport) throws IOException {
    sendBurst(
        transport,
        transport == Transport.GRPC ? 20_000 : 1_100,
        getStartWorkflowExecutionMethod(),
        _ -> createStart(createId()).build());
  }

  @ParameterizedTest
  @EnumSource
  void servesOrRefusesABurstOfLargeStarts(Transport transport) throws IOException {
    Payloads input = createPayloads(MIB / 2);

    sendBurst(
        transport,
        200,
        getStartWorkflowExecutionMethod(),
        _ -> createStart(createId()).setInput(input).build());
  }

  @ParameterizedTest
  @EnumSource
  void servesOrRefusesABurstOfListsAndCounts(Transport transport) throws IOException {
    String query = "WorkflowType != 'None'";
    var list = REQUESTS.createList().toBuilder().setQuery(query).setPageSize(100).build();
    var count =
        CountWorkflowExecutionsRequest.newBuilder().setNamespace(NAMESPACE).setQuery(query).build();

    sendBurst(transport, 1_000, getListWorkflowExecutionsMethod(), _ -> list);
    sendBurst(transport, 1_000, getCountWorkflowExecutionsMethod(), _ -> count);
  }

  @ParameterizedTest
  @EnumSource
  void limitsWaitingChangesOfSettings(Transport transport) throws IOException {
    var request =
        UpdateTaskQueueConfigRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setTaskQueue("settings")
            .setTaskQueueType(TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY);

    exceedLimit(
        transport,
        1_000,
        getUpdateTaskQueueConfigMethod(),
        index -> request.putSetFairnessWeightOverrides("key" + index, index + 1).build(),
        RESOURCE_EXHAUSTED,
        "limit");
  }

  @Test
  void closesTheOldestOfTooManyHttpConnections() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() <= 2_500) {
        sockets.add(openHttpSocket());
      }

      assertHealthyDeployment();
      assertThat(sockets.getFirst().getInputStream().read()).isEqualTo(-1);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private List<String> createIdsOfFirstPartition(String namespace, int idCount) {
    var describe = DescribeNamespaceRequest.newBuilder().setNamespace(namespace).build();
    String namespaceId =
        grpc.callMethod(getDescribeNamespaceMethod(), describe).getNamespaceInfo().getId();
    return Stream.generate(LimitsFixture::createId)
        .filter(id -> new WorkflowKey(namespaceId, id).getPartitionIndex(PARTITION_COUNT) == 0)
        .limit(idCount)
        .toList();
  }

  private static void runConcurrently(List<String> ids, Consumer<String> action) {
    try (ExecutorService executor =
        Executors.newFixedThreadPool(32, Thread.ofVirtual().factory())) {
      ids.stream()
          .map(id -> CompletableFuture.runAsync(() -> action.accept(id), executor))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private PollWorkflowTaskQueueResponse pollTask(String namespace, String queueName) {
    var poll = PollWorkflowTaskQueueRequest.newBuilder().setNamespace(namespace);
    poll.getTaskQueueBuilder().setName(queueName);
    return grpc.callMethod(getPollWorkflowTaskQueueMethod(), poll.build());
  }

  private void completeTask(String namespace, String queueName, List<Command> commands) {
    var completion =
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(namespace)
            .setTaskToken(pollTask(namespace, queueName).getTaskToken())
            .addAllCommands(commands);
    grpc.callMethod(getRespondWorkflowTaskCompletedMethod(), completion.build());
  }

  private String startAwaitedWorkflow(String workflowId) {
    workflowIds.add(workflowId);
    startWorkflow(workflowId);
    return workflowId;
  }

  /** Checks the deployment after the first refusal, while the other calls are still open. */
  private <Q> void exceedLimit(
      Transport transport,
      int callCount,
      MethodDescriptor<Q, ?> method,
      IntFunction<Q> requestFactory,
      Status.Code expectedCode,
      String expectedText)
      throws IOException {
    var firstFailure = new CompletableFuture<Status>();
    for (CompletableFuture<Status> call :
        startCalls(transport, callCount, method, requestFactory)) {
      Futures.handleSuccess(
          call,
          status -> {
            if (!status.isOk()) {
              firstFailure.complete(status);
            }
          });
    }

    assertRefusal(firstFailure.join(), expectedCode, expectedText);
    assertHealthyDeployment();
  }

  private <Q> void sendBurst(
      Transport transport,
      int callCount,
      MethodDescriptor<Q, ?> method,
      IntFunction<Q> requestFactory)
      throws IOException {
    var calls = startCalls(transport, callCount, method, requestFactory);

    assertHealthyDeployment();
    assertThat(calls)
        .map(CompletableFuture::join)
        .filteredOn(status -> status.getCode() != OK)
        .allMatch(status -> status.getCode() == RESOURCE_EXHAUSTED);
  }

  private <Q> List<CompletableFuture<Status>> startCalls(
      Transport transport,
      int callCount,
      MethodDescriptor<Q, ?> method,
      IntFunction<Q> requestFactory) {
    List<CompletableFuture<Status>> calls = new ArrayList<>();
    for (int index = 0; index < callCount; index++) {
      if (index % CALLS_PER_CONNECTION == 0) {
        clients.add(transport == Transport.GRPC ? connectByGrpc() : connectByHttp());
      }
      calls.add(clients.getLast().getStatus(method, requestFactory.apply(index)));
    }
    return calls;
  }
}
