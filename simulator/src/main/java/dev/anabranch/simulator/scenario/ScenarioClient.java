package dev.anabranch.simulator.scenario;

import com.google.protobuf.Message;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.DescribeNamespaceRequest;
import dev.anabranch.protocol.admin.DescribeNamespaceResponse;
import dev.anabranch.protocol.admin.FailoverNamespaceRequest;
import dev.anabranch.protocol.admin.ListRepeatedStepsRequest;
import dev.anabranch.protocol.admin.ListRollbacksRequest;
import dev.anabranch.protocol.admin.SiteRole;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.reconciliation.ListRepeatedStepsResponse;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.client.HistoryPages;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.environment.Scheduler;
import dev.anabranch.simulator.worker.ScriptRegistry;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.simulator.worker.WorkerContext;
import dev.anabranch.testkit.client.ReportPages;
import io.grpc.MethodDescriptor;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A client for scripts. Each method runs the simulation until its call ends, and throws the call's
 * {@link ApiException}. All methods but {@link #callOnce} retry as an SDK does.
 */
public final class ScenarioClient {
  private static final int LIST_PAGE_SIZE = 20;
  private static final Duration LONG_CALL_TIMEOUT = Duration.ofSeconds(70);
  private static final Duration POLLING_INTERVAL = Duration.ofMillis(100);

  private final Scheduler scheduler;
  private final ScriptRegistry scripts;
  private final RequestFactory requests;
  private final ApiChannel channel;

  public ScenarioClient(WorkerContext context, ApiChannel channel) {
    this.scheduler = context.scheduler();
    this.scripts = context.scripts();
    this.requests = context.requests();
    this.channel = channel;
  }

  /** Returns the channel, for calls that stay in flight while the script continues. */
  public ApiChannel getChannel() {
    return channel;
  }

  public <Q extends Message, R extends Message> R call(MethodDescriptor<Q, R> method, Q request) {
    return scheduler.awaitResult(channel.callWithRetries(method, request));
  }

  /** Makes one attempt, with the timeout of a long poll. */
  public <Q extends Message, R extends Message> R callOnce(
      MethodDescriptor<Q, R> method, Q request) {
    return scheduler.awaitResult(channel.call(method, request, LONG_CALL_TIMEOUT));
  }

  /** Starts a workflow that runs {@code steps}, and returns its run ID. */
  public String startWorkflow(String workflowId, Step... steps) {
    var request = requests.createStart(workflowId, scripts.registerScript(List.of(steps)));
    return call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), request).getRunId();
  }

  /** Returns the accepted request, which {@link #sendSignal} can repeat. */
  public SignalWorkflowExecutionRequest signalWorkflow(String workflowId, String signalName) {
    SignalWorkflowExecutionRequest request = requests.createSignal(workflowId, signalName);
    sendSignal(request);
    return request;
  }

  public void sendSignal(SignalWorkflowExecutionRequest request) {
    call(WorkflowServiceGrpc.getSignalWorkflowExecutionMethod(), request);
  }

  public void terminateWorkflow(String workflowId) {
    call(
        WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod(),
        requests.createTerminate(workflowId));
  }

  /** Returns the comma-separated request IDs of the signals that the current run has received. */
  public String queryWorkflow(String workflowId) {
    return TextPayloads.decodeText(
        call(WorkflowServiceGrpc.getQueryWorkflowMethod(), requests.createQuery(workflowId))
            .getQueryResult());
  }

  /** An empty {@code runId} names the current run. */
  public DescribeWorkflowExecutionResponse describeRun(String workflowId, String runId) {
    return call(
        WorkflowServiceGrpc.getDescribeWorkflowExecutionMethod(),
        requests.createDescribe(RequestFactory.createExecution(workflowId, runId)));
  }

  /** An empty {@code runId} names the current run. */
  public List<HistoryEvent> getHistory(String workflowId, String runId) {
    var request = requests.createHistoryRequest(RequestFactory.createExecution(workflowId, runId));
    return scheduler.awaitResult(HistoryPages.readEvents(channel, request));
  }

  /** Waits until the current run has at least {@code count} events of {@code type} at this site. */
  public List<HistoryEvent> awaitEvents(String workflowId, EventType type, int count) {
    return pollUntil(
        count + " of " + type + " in " + workflowId,
        () -> getHistory(workflowId, ""),
        history -> history.stream().filter(event -> event.getEventType() == type).count() >= count);
  }

  /** Waits until the current run has completed. Returns the same list as {@link #queryWorkflow}. */
  public String awaitResult(String workflowId) {
    HistoryEvent lastEvent =
        awaitEvents(workflowId, EventType.EVENT_TYPE_WORKFLOW_EXECUTION_COMPLETED, 1).getLast();
    return TextPayloads.decodeText(
        lastEvent.getWorkflowExecutionCompletedEventAttributes().getResult());
  }

  public List<WorkflowExecutionInfo> listRuns() {
    List<WorkflowExecutionInfo> runs = new ArrayList<>();
    var request = requests.createList().toBuilder().setPageSize(LIST_PAGE_SIZE);
    do {
      var page = call(WorkflowServiceGrpc.getListWorkflowExecutionsMethod(), request.build());
      runs.addAll(page.getExecutionsList());
      request.setNextPageToken(page.getNextPageToken());
    } while (!request.getNextPageToken().isEmpty());
    return runs;
  }

  public List<RollbackRecord> listRollbacks() {
    List<RollbackRecord> rollbacks = new ArrayList<>();
    var request =
        ListRollbacksRequest.newBuilder()
            .setNamespace(requests.getNamespace())
            .setPageSize(LIST_PAGE_SIZE);
    while (true) {
      var page = call(AdminServiceGrpc.getListRollbacksMethod(), request.build());
      rollbacks.addAll(page.getRollbacksList());
      if (!page.getHasMore()) {
        return rollbacks;
      }
      request.setCursor(page.getCursor());
    }
  }

  /** Returns all pages of the report as one. */
  public ListRepeatedStepsResponse listRepeatedSteps() {
    return ReportPages.readRepeatedSteps(
        ListRepeatedStepsRequest.newBuilder().setNamespace(requests.getNamespace()).build(),
        request -> call(AdminServiceGrpc.getListRepeatedStepsMethod(), request));
  }

  /** Returns the site's role, lag and windows, with the status of each partition. */
  public DescribeNamespaceResponse describeNamespace() {
    return call(
        AdminServiceGrpc.getDescribeNamespaceMethod(),
        DescribeNamespaceRequest.newBuilder()
            .setNamespace(requests.getNamespace())
            .setIncludePartitions(true)
            .build());
  }

  /** Waits until every partition of this site accepts writes. */
  public void awaitActive() {
    pollUntil(
        "activation of " + channel.getSite(),
        this::describeNamespace,
        status ->
            status.getRole() == SiteRole.SITE_ROLE_ACTIVE
                && status.getWritablePartitionCount() == status.getPartitionCount());
  }

  /** Moves the namespace to this site gracefully, and waits until it accepts writes. */
  public FailoverRecord failOverGracefully() {
    return failOver(false);
  }

  /** Moves the namespace to this site by force, and waits until it accepts writes. */
  public FailoverRecord failOverByForce() {
    return failOver(true);
  }

  /** Repeats {@code read} until its result matches, for two minutes. NOT_FOUND does not match. */
  public <T> T pollUntil(String description, Supplier<T> read, Predicate<T> condition) {
    long deadlineNanos = scheduler.getNowNanos() + Scheduler.DEFAULT_TIMEOUT.toNanos();
    while (scheduler.getNowNanos() < deadlineNanos) {
      try {
        T result = read.get();
        if (condition.test(result)) {
          return result;
        }
      } catch (ApiException error) {
        if (error.getCode() != Code.NOT_FOUND) {
          throw error;
        }
      }
      scheduler.runFor(POLLING_INTERVAL);
    }
    throw scheduler.createFailure("timeout waiting for: " + description, null);
  }

  private FailoverRecord failOver(boolean isForced) {
    FailoverNamespaceRequest request = requests.createFailover(channel.getSite(), isForced);
    FailoverRecord failover =
        callOnce(AdminServiceGrpc.getFailoverNamespaceMethod(), request).getFailover();
    awaitActive();
    return failover;
  }
}
