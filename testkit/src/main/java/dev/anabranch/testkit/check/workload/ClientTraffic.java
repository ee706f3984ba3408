package dev.anabranch.testkit.check.workload;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.anabranch.protocol.admin.DescribeNamespaceRequest;
import dev.anabranch.testkit.check.record.SdkPayloads;
import dev.anabranch.testkit.check.workload.CheckedWorkflow.Parameters;
import dev.anabranch.testkit.client.PeriodicTasks;
import dev.anabranch.testkit.client.SiteClient;
import dev.anabranch.testkit.client.Zipf;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.WorkflowServiceBlockingStub;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Open-loop reads and writes with Zipf-distributed workflow IDs. Every site gets the same traffic,
 * whatever its role, so a site that wrongly accepts writes is caught at once.
 *
 * <p>Long-lived IDs run until the end of the check. Short-lived IDs complete by themselves or are
 * terminated, and are started again by signal-with-start, which causes rival starts and late
 * signals.
 */
final class ClientTraffic implements AutoCloseable {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration RETRY_DELAY = Duration.ofMillis(300);
  private static final int MAX_ATTEMPTS = 4;
  private static final long CONFIRMATION_SAMPLE_MILLIS = 500;
  private static final Parameters SHORT_LIVED_PARAMETERS = new Parameters(2, 300, -1);

  private final SiteConnections connections;
  private final RunIndex runs;
  private final WriteRequests requests;
  private final List<String> longLivedIds;
  private final DeletedWorkflows deletedWorkflows;
  private final Set<String> resetWorkflowIds = ConcurrentHashMap.newKeySet();
  private final Multiset<String> unexpectedErrors = ConcurrentHashMultiset.create();
  private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();
  private final ExecutorService calls = Executors.newVirtualThreadPerTaskExecutor();

  /** Confined to the scheduler's thread, like {@link #operationCount}. */
  private final SplittableRandom random;

  private long operationCount;

  ClientTraffic(
      SiteConnections connections,
      RunIndex runs,
      WriteRequests requests,
      List<String> longLivedIds,
      DeletedWorkflows deletedWorkflows,
      long seed) {
    this.connections = connections;
    this.runs = runs;
    this.requests = requests;
    this.longLivedIds = longLivedIds;
    this.deletedWorkflows = deletedWorkflows;
    random = new SplittableRandom(seed);
  }

  void start(double operationsPerSecondPerSite) {
    PeriodicTasks.scheduleTask(
        scheduler,
        Duration.ofNanos((long) (1e9 / operationsPerSecondPerSite)),
        () -> connections.getSites().forEach(site -> calls.execute(createOperation(site))));
    PeriodicTasks.scheduleTask(
        scheduler,
        Duration.ofMillis(CONFIRMATION_SAMPLE_MILLIS),
        () ->
            connections
                .getSites()
                .forEach(site -> calls.execute(() -> runCalls(site, this::describePartitions))));
  }

  /** Returns the responses that no fault explains, such as INTERNAL. */
  Multiset<String> getUnexpectedErrors() {
    return unexpectedErrors;
  }

  /** Stops the traffic and waits for the calls in progress. */
  @Override
  public void close() {
    scheduler.close();
    calls.close();
  }

  private Runnable createOperation(String site) {
    String longLivedId = longLivedIds.get(Zipf.sampleIndex(random, longLivedIds.size()));
    String shortLivedId =
        requests.taskQueue() + "-short-" + Zipf.sampleIndex(random, longLivedIds.size());
    String anyId = random.nextBoolean() ? longLivedId : shortLivedId;
    String inputId = requests.taskQueue() + "-input-" + operationCount++;
    int percentile = random.nextInt(100);
    if (percentile < 40) {
      var request = requests.createSignal(percentile < 30 ? longLivedId : shortLivedId, inputId);
      return () -> sendWrite(site, service -> service.signalWorkflowExecution(request));
    } else if (percentile < 55) {
      var request = requests.createSignalWithStart(shortLivedId, inputId, SHORT_LIVED_PARAMETERS);
      return () -> sendWrite(site, service -> service.signalWithStartWorkflowExecution(request));
    } else if (percentile < 60) {
      return () -> runCalls(site, client -> sendUpdate(site, client, longLivedId, inputId));
    } else if (percentile < 61) {
      return () -> runCalls(site, client -> resetOnce(client, longLivedId));
    } else if (percentile < 64) {
      var request = requests.createTermination(shortLivedId);
      return () -> runCalls(site, client -> getService(client).terminateWorkflowExecution(request));
    } else if (percentile < 69) {
      Runnable operation = deletedWorkflows.createOperation(site, inputId, random);
      return () -> runCalls(site, _ -> operation.run());
    } else if (percentile < 72) {
      return () -> runCalls(site, client -> listRuns(client, anyId));
    } else if (percentile < 84) {
      return () -> runCalls(site, client -> describeRecentRuns(client, anyId));
    }
    return () ->
        runCalls(site, client -> client.readHistory(anyId, describeRun(client, anyId, "")));
  }

  /** Retries a write whose outcome is unknown at the next site, with the same request ID. */
  private void sendWrite(String firstSite, Consumer<WorkflowServiceBlockingStub> write) {
    List<String> sites = connections.getSites();
    boolean isOutcomeUnknown = false;
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      String site = sites.get((sites.indexOf(firstSite) + attempt) % sites.size());
      try {
        write.accept(getService(connections.pickClient(site)));
        return;
      } catch (StatusRuntimeException failure) {
        recordIfUnexpected(failure);
        isOutcomeUnknown |= SiteConnections.isTransient(failure);
        if (!isOutcomeUnknown || scheduler.isShutdown()) {
          return;
        }
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
      }
    }
  }

  private void runCalls(String site, Consumer<SiteClient> operation) {
    try {
      operation.accept(connections.pickClient(site));
    } catch (StatusRuntimeException failure) {
      recordIfUnexpected(failure);
    }
  }

  /** An update ID is unique only within a run, so a retry must name the same run. */
  private void sendUpdate(String site, SiteClient client, String workflowId, String inputId) {
    WorkflowExecution run = createExecution(workflowId, describeRun(client, workflowId, ""));
    var request = requests.createUpdate(run, inputId);
    sendWrite(
        site,
        service -> {
          var outcome = service.updateWorkflowExecution(request).getOutcome();
          if (outcome.hasSuccess()
              && !SdkPayloads.decodeText(outcome.getSuccess()).equals(inputId)) {
            unexpectedErrors.add(
                "update " + inputId + " returned " + SdkPayloads.decodeText(outcome.getSuccess()));
          }
        });
  }

  /** A second reset of the same ID could rightly discard the inputs of the first reset's run. */
  private void resetOnce(SiteClient client, String workflowId) {
    String runId = describeRun(client, workflowId, "");
    List<HistoryEvent> completedTasks =
        client.readHistory(workflowId, runId).stream()
            .filter(HistoryEvent::hasWorkflowTaskCompletedEventAttributes)
            .toList();
    if (!completedTasks.isEmpty() && resetWorkflowIds.add(workflowId)) {
      long eventId = completedTasks.get(completedTasks.size() / 2).getEventId();
      getService(client)
          .resetWorkflowExecution(
              requests.createReset(createExecution(workflowId, runId), eventId));
    }
  }

  private void describePartitions(SiteClient client) {
    client
        .getAdminService()
        .withDeadlineAfter(CALL_TIMEOUT)
        .describeNamespace(
            DescribeNamespaceRequest.newBuilder()
                .setNamespace(requests.namespace())
                .setIncludePartitions(true)
                .build());
  }

  private void listRuns(SiteClient client, String workflowId) {
    getService(client)
        .listWorkflowExecutions(
            ListWorkflowExecutionsRequest.newBuilder()
                .setNamespace(requests.namespace())
                .setQuery("WorkflowId = '" + workflowId + "' AND ExecutionStatus = 'Running'")
                .build());
  }

  /** Describes the current run before and after each of the most recent runs. */
  private void describeRecentRuns(SiteClient client, String workflowId) {
    String currentRunId = describeRun(client, workflowId, "");
    for (String runId : runs.getRunIds(workflowId).reversed().stream().limit(3).toList()) {
      if (!runId.equals(currentRunId)) {
        // The rule orders calls by millisecond.
        LockSupport.parkNanos(Duration.ofMillis(2).toNanos());
        describeRun(client, workflowId, runId);
      }
    }
    LockSupport.parkNanos(Duration.ofMillis(2).toNanos());
    describeRun(client, workflowId, currentRunId);
  }

  /** Returns the ID of the described run. */
  private String describeRun(SiteClient client, String workflowId, String runId) {
    return getService(client)
        .describeWorkflowExecution(
            DescribeWorkflowExecutionRequest.newBuilder()
                .setNamespace(requests.namespace())
                .setExecution(createExecution(workflowId, runId))
                .build())
        .getWorkflowExecutionInfo()
        .getExecution()
        .getRunId();
  }

  private void recordIfUnexpected(StatusRuntimeException failure) {
    Status.Code code = failure.getStatus().getCode();
    if (code == Status.Code.INTERNAL || code == Status.Code.DATA_LOSS) {
      unexpectedErrors.add(String.valueOf(failure.getMessage()));
    }
  }

  static WorkflowExecution createExecution(String workflowId, String runId) {
    return WorkflowExecution.newBuilder().setWorkflowId(workflowId).setRunId(runId).build();
  }

  static WorkflowServiceBlockingStub getService(SiteClient client) {
    return client.getWorkflowService().withDeadlineAfter(CALL_TIMEOUT);
  }
}
