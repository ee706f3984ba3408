package dev.anabranch.simulator;

import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getCreateScheduleMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getListWorkflowExecutionsMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getQueryWorkflowMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getResetWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getSignalWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getStartWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod;

import com.google.protobuf.Message;
import com.google.protobuf.util.Durations;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.api.frontend.CallHeaders;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.client.HistoryPages;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.environment.Scheduler;
import dev.anabranch.simulator.ledger.RunEvent;
import dev.anabranch.simulator.ledger.WorkflowTree;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.worker.Commands;
import io.grpc.MethodDescriptor;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.common.v1.RetryPolicy;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.HistoryEventFilterType;
import io.temporal.api.enums.v1.ScheduleOverlapPolicy;
import io.temporal.api.enums.v1.WorkflowIdConflictPolicy;
import io.temporal.api.errordetails.v1.NamespaceNotActiveFailure;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.CreateScheduleRequest;
import io.temporal.api.workflowservice.v1.ResetStickyTaskQueueRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Clients at all sites that act on a few workflow IDs, some far busier than others. */
public final class Workload {
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(4);

  /** Outlasts a lease. */
  private static final Duration LONG_ATTEMPT_TIMEOUT = Duration.ofSeconds(15);

  /** A client that follows the next run ID gets close events as they are stored. */
  private static final CallHeaders HEADERS = new CallHeaders("temporal-java", true, "", true);

  private static final int MAX_ATTEMPT_COUNT = 4;
  private static final int SCHEDULE_ACTION_COUNT = 3;
  private static final RetryPolicy RETRY_POLICY =
      RetryPolicy.newBuilder().setMaximumAttempts(2).build();

  private final Scenario scenario;
  private final Scheduler scheduler;
  private final RequestFactory requests;
  private final SplittableRandom random;
  private final ScriptGenerator scriptGenerator;
  private final List<String> workflowIds;
  private final List<ApiChannel> channels;
  private final WeightedChoice<Operation> operations;
  private final long meanIntervalNanos;
  private final Duration retryPeriod;
  private ApiChannel activeChannel;
  private boolean isStopped;
  private int inFlightWriteCount;

  /** Each seed enables the common operations and a random subset of the others. */
  private enum Operation {
    START(12, true),
    SIGNAL(30, true),
    SIGNAL_WITH_START(8, false),
    READ_HISTORY(10, true),
    FOLLOW_HISTORY(2, false),
    AWAIT_RESULT(2, false),
    DESCRIBE(6, false),
    QUERY(6, false),
    QUERY_AROUND_SIGNAL(10, false),
    LIST(4, false),
    UPDATE(8, false),
    CANCEL(1, false),
    TERMINATE(2, false),
    RESET(2, false),
    DELETE(2, false),
    CREATE_SCHEDULE(1, false);

    private final int weight;
    private final boolean isAlwaysEnabled;

    Operation(int weight, boolean isAlwaysEnabled) {
      this.weight = weight;
      this.isAlwaysEnabled = isAlwaysEnabled;
    }
  }

  /** No retry begins later than {@code retryPeriod} after the first attempt. */
  public Workload(Scenario scenario, String namespace, Duration retryPeriod) {
    this.retryPeriod = retryPeriod;
    this.scenario = scenario;
    this.scheduler = scenario.getScheduler();
    this.requests = scenario.getContext(namespace).requests();
    this.random = scheduler.splitRandom();
    this.workflowIds =
        IntStream.range(0, random.nextInt(2, 10))
            .mapToObj(index -> namespace + "-" + index)
            .toList();
    this.scriptGenerator = new ScriptGenerator(random, workflowIds);
    this.channels =
        scenario.getSites().stream().map(site -> site.getBalancer().openChannel(HEADERS)).toList();
    this.activeChannel = channels.getFirst();
    this.operations =
        new WeightedChoice<>(
            random,
            List.of(Operation.values()),
            operation -> operation.isAlwaysEnabled || random.nextBoolean() ? operation.weight : 0);
    this.meanIntervalNanos = Duration.ofMillis(random.nextInt(80, 400)).toNanos();
  }

  void start() {
    scheduler.scheduleNanos(
        random.nextLong(2 * meanIntervalNanos),
        () -> {
          if (!isStopped) {
            runOperation(operations.drawItem(), drawWorkflowId());
            start();
          }
        });
  }

  /** Ends new operations and retries. */
  public void stop() {
    isStopped = true;
  }

  boolean hasWriteInFlight() {
    return inFlightWriteCount > 0;
  }

  boolean isStopped() {
    return isStopped;
  }

  /** Runs {@code operation} after {@code delay}, unless the workload has stopped by then. */
  void scheduleOperation(Duration delay, Runnable operation) {
    scheduler.schedule(
        delay,
        () -> {
          if (!isStopped) {
            operation.run();
          }
        });
  }

  String getBusiestWorkflowId() {
    return workflowIds.getFirst();
  }

  private void runOperation(Operation operation, String workflowId) {
    switch (operation) {
      case START -> sendWrite(getStartWorkflowExecutionMethod(), drawStart(workflowId));
      case SIGNAL ->
          sendWrite(
              getSignalWorkflowExecutionMethod(),
              requests.createSignal(workflowId, drawSignalName()));
      case SIGNAL_WITH_START ->
          sendWrite(
              getSignalWithStartWorkflowExecutionMethod(),
              requests.createSignalWithStart(workflowId, drawInput(), drawSignalName()));
      case READ_HISTORY -> readHistory(workflowId, false);
      case FOLLOW_HISTORY -> readHistory(workflowId, true);
      case AWAIT_RESULT -> awaitResult(workflowId);
      case DESCRIBE ->
          describeRun(WeightedChoice.drawUniformly(random, channels), drawExecution(workflowId));
      case QUERY -> Futures.logUnexpectedFailure(sendQuery(workflowId));
      case QUERY_AROUND_SIGNAL -> queryAroundSignal(workflowId);
      case LIST ->
          drawChannel()
              .sendCall(getListWorkflowExecutionsMethod(), requests.createList(), ATTEMPT_TIMEOUT);
      case UPDATE -> {
        String name = random.nextInt(4) == 0 ? Commands.REJECTED_UPDATE_NAME : "amend";
        var update = requests.createUpdate(workflowId, name).toBuilder();
        // Sites free the arguments of a rejected update only from this size.
        update
            .getRequestBuilder()
            .getInputBuilder()
            .getHeaderBuilder()
            .putFields("padding", TextPayloads.encodeText("0".repeat(256)).getPayloads(0));
        sendWrite(getUpdateWorkflowExecutionMethod(), update.build());
      }
      case CANCEL ->
          sendWrite(getRequestCancelWorkflowExecutionMethod(), requests.createCancel(workflowId));
      case TERMINATE ->
          sendWrite(getTerminateWorkflowExecutionMethod(), requests.createTerminate(workflowId));
      case RESET -> resetWorkflow(workflowId);
      case CREATE_SCHEDULE -> sendWrite(getCreateScheduleMethod(), drawSchedule(workflowId));
      case DELETE ->
          sendWrite(
              getDeleteWorkflowExecutionMethod(), requests.createDelete(drawExecution(workflowId)));
    }
  }

  private void describeRun(ApiChannel channel, WorkflowExecution execution) {
    channel.sendCall(
        WorkflowServiceGrpc.getDescribeWorkflowExecutionMethod(),
        requests.createDescribe(execution),
        ATTEMPT_TIMEOUT);
  }

  private CompletableFuture<?> sendQuery(String workflowId) {
    return drawChannel()
        .call(getQueryWorkflowMethod(), requests.createQuery(workflowId), LONG_ATTEMPT_TIMEOUT);
  }

  /** Races a query that needs a replay against a signal, and then queries the worker's cache. */
  private void queryAroundSignal(String workflowId) {
    var reset =
        ResetStickyTaskQueueRequest.newBuilder()
            .setNamespace(requests.getNamespace())
            .setExecution(RequestFactory.createExecution(workflowId, ""));
    scheduler.handleOutcome(
        activeChannel.call(
            WorkflowServiceGrpc.getResetStickyTaskQueueMethod(), reset.build(), ATTEMPT_TIMEOUT),
        _ -> {
          scheduler.handleOutcome(
              sendQuery(workflowId),
              _ -> Futures.logUnexpectedFailure(sendQuery(workflowId)),
              _ -> {});
          runOperation(Operation.SIGNAL, workflowId);
        },
        _ -> {});
  }

  /** Reads the current run or any earlier one, in pages of random size. */
  private void readHistory(String workflowId, boolean waitsForClose) {

    var request =
        requests.createHistoryRequest(drawExecution(workflowId)).toBuilder()
            .setMaximumPageSize(random.nextBoolean() ? 0 : random.nextInt(3, 20))
            .setWaitNewEvent(waitsForClose);
    Futures.logUnexpectedFailure(
        HistoryPages.readEvents(channels.get(random.nextInt(channels.size())), request.build()));
  }

  private void awaitResult(String workflowId) {
    var request =
        requests.createHistoryRequest(drawExecution(workflowId)).toBuilder()
            .setHistoryEventFilterType(HistoryEventFilterType.HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT)
            .setWaitNewEvent(true);
    Futures.logUnexpectedFailure(
        HistoryPages.readEvents(WeightedChoice.drawUniformly(random, channels), request.build()));
  }

  void resetWorkflow(String workflowId) {
    RunEvent event = drawEvent(workflowId, HistoryEvent::hasWorkflowTaskCompletedEventAttributes);
    if (event != null) {
      WorkflowExecution execution = RequestFactory.createExecution(workflowId, event.getRunId());
      sendWrite(
          getResetWorkflowExecutionMethod(),
          requests.createReset(execution, event.getEvent().getEventId()));
    }
  }

  <Q extends Message> void sendWrite(MethodDescriptor<Q, ? extends Message> method, Q request) {
    long retryDeadlineNanos = scheduler.getNowNanos() + retryPeriod.toNanos();
    sendAttempt(method, request, drawChannel(), MAX_ATTEMPT_COUNT, retryDeadlineNanos);
  }

  /** Retries at any site with the same request ID, as a client does across a failover. */
  private <Q extends Message> void sendAttempt(
      MethodDescriptor<Q, ? extends Message> method,
      Q request,
      ApiChannel channel,
      int attemptCount,
      long retryDeadlineNanos) {
    inFlightWriteCount++;
    scheduler.handleOutcome(
        channel.call(
            method, request, random.nextBoolean() ? ATTEMPT_TIMEOUT : LONG_ATTEMPT_TIMEOUT),
        response -> {
          inFlightWriteCount--;
          activeChannel = channel;
          if (request instanceof StartWorkflowExecutionRequest start
              && response instanceof StartWorkflowExecutionResponse started) {
            WorkflowExecution execution =
                RequestFactory.createExecution(start.getWorkflowId(), started.getRunId());
            // A standby lacks the new run. If it forwards writes, it asks the active site.
            channels.forEach(each -> describeRun(each, execution));
          }
        },
        failure -> {
          inFlightWriteCount--;
          boolean isRetryable =
              ApiChannel.isRetryable(failure)
                  || ApiException.fromFailure(failure).hasDetail(NamespaceNotActiveFailure.class);
          if (isRetryable && attemptCount > 1) {
            ApiChannel nextChannel = channels.get(random.nextInt(channels.size()));
            scheduler.schedule(
                Duration.ofMillis(random.nextInt(1500)),
                () -> {
                  if (!isStopped && scheduler.getNowNanos() <= retryDeadlineNanos) {
                    sendAttempt(method, request, nextChannel, attemptCount - 1, retryDeadlineNanos);
                  }
                });
          }
        });
  }

  private CreateScheduleRequest drawSchedule(String workflowId) {
    Duration interval = Duration.ofSeconds(random.nextInt(1, 5));
    var request =
        requests
            .createSchedule(workflowId + "-schedule", drawInput(), interval, SCHEDULE_ACTION_COUNT)
            .toBuilder();
    request
        .getScheduleBuilder()
        .getPoliciesBuilder()
        .setOverlapPolicyValue(
            random.nextInt(ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_ALLOW_ALL_VALUE + 1));
    return request.build();
  }

  private StartWorkflowExecutionRequest drawStart(String workflowId) {
    var request = requests.createStart(workflowId, drawInput()).toBuilder();
    switch (random.nextInt(12)) {
      case 0 -> request.setWorkflowStartDelay(Durations.fromMillis(random.nextInt(1, 3000)));
      case 1 -> request.setWorkflowExecutionTimeout(Durations.fromSeconds(random.nextInt(3, 12)));
      case 2 ->
          request
              .setWorkflowRunTimeout(Durations.fromSeconds(random.nextInt(3, 12)))
              .setRetryPolicy(RETRY_POLICY);
      case 3 -> request.setRetryPolicy(RETRY_POLICY);
      case 4 ->
          request.setWorkflowIdConflictPolicy(
              WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_USE_EXISTING);
      case 5 ->
          request.setWorkflowIdConflictPolicy(
              WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING);
      default -> {}
    }
    return request.build();
  }

  /** Names the current run, or a run of any branch. */
  WorkflowExecution drawExecution(String workflowId) {
    RunEvent event = random.nextBoolean() ? null : drawEvent(workflowId, _ -> true);
    return RequestFactory.createExecution(workflowId, event == null ? "" : event.getRunId());
  }

  /** Draws an event of any branch, at any site. */
  private @Nullable RunEvent drawEvent(String workflowId, Predicate<HistoryEvent> filter) {
    WorkflowTree tree = scenario.getLedger().findTree(workflowId);
    if (tree == null) {
      return null;
    }
    List<RunEvent> events =
        tree.getTransitions().stream()
            .flatMap(transition -> transition.getEvents().stream())
            .filter(event -> filter.test(event.getEvent()))
            .toList();
    return events.isEmpty() ? null : events.get(random.nextInt(events.size()));
  }

  private ApiChannel drawChannel() {
    return random.nextInt(5) > 0 ? activeChannel : channels.get(random.nextInt(channels.size()));
  }

  private String drawWorkflowId() {
    return workflowIds.get(random.nextInt(1 + random.nextInt(workflowIds.size())));
  }

  private String drawSignalName() {
    return random.nextInt(6) == 0 ? ScriptGenerator.AWAITED_SIGNAL_NAME : "tracking";
  }

  private Payloads drawInput() {
    return scenario.getScripts().registerScript(scriptGenerator.generateScript());
  }
}
