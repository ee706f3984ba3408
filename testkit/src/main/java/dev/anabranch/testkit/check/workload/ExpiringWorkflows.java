package dev.anabranch.testkit.check.workload;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.util.Durations;
import dev.anabranch.protocol.admin.CreateNamespaceRequest;
import dev.anabranch.protocol.admin.DescribeNamespaceRequest;
import dev.anabranch.protocol.admin.FailoverNamespaceRequest;
import dev.anabranch.protocol.admin.SiteRole;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.testkit.check.record.Call;
import dev.anabranch.testkit.check.record.PublishedReports;
import dev.anabranch.testkit.check.record.RetentionRecord;
import dev.anabranch.testkit.check.record.RetentionRecord.RunView;
import dev.anabranch.testkit.check.workload.CheckedWorkflow.Parameters;
import dev.anabranch.testkit.client.DeploymentReports;
import dev.anabranch.testkit.client.Parallel;
import dev.anabranch.testkit.client.PeriodicTasks;
import dev.anabranch.testkit.client.SiteClient;
import dev.anabranch.testkit.client.Zipf;
import dev.anabranch.testkit.cluster.Polling;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.CountWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionRequest;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;

/**
 * Workflows that are started, terminated, deleted by retention and started again. They have their
 * own namespace, because expiry would remove the evidence that the other rules need. It follows the
 * checked namespace from site to site by forced failovers, so that deletions roll back too.
 */
final class ExpiringWorkflows implements AutoCloseable {
  private static final String NAMESPACE = "check-retention";
  private static final Duration RETENTION = Duration.ofSeconds(3);
  private static final Duration EXPIRY_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration ROLE_TIMEOUT = Duration.ofSeconds(2);
  private static final int WORKFLOW_COUNT = 16;
  private static final int INTERVAL_MILLIS = 100;
  private static final int DESCRIBED_RUN_COUNT = 4;
  private static final int CONCURRENCY = 32;

  private final String checkedNamespace;
  private final SiteConnections connections;

  private final WriteRequests requests;
  private final RunIndex runs = new RunIndex();
  private final Queue<RunView> views = new ConcurrentLinkedQueue<>();
  private final Map<String, Long> closeMillisByRunId = new ConcurrentHashMap<>();
  private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();
  private final ExecutorService calls = Executors.newVirtualThreadPerTaskExecutor();
  private DeploymentReports reports;

  /** No worker polls the task queue of these workflows. */
  ExpiringWorkflows(Deployment deployment, Duration timeout) {
    checkedNamespace = deployment.namespace();
    connections =
        new SiteConnections(
            new Deployment(NAMESPACE, deployment.addressesBySite()), _ -> List.of());
    reports = new DeploymentReports(deployment.getSites(), connections::pickClient, timeout);
    requests =
        new WriteRequests(NAMESPACE, "expiring-" + UUID.randomUUID().toString().substring(0, 6));
  }

  /** Creates the namespace if it does not exist, and starts the traffic at every site. */
  void start(String activeSite, long seed) throws IOException {
    createNamespace(activeSite);
    reports.waitForActiveSite(connections.getSites());
    SplittableRandom random = new SplittableRandom(seed);
    for (String site : connections.getSites()) {
      scheduleCalls(
          INTERVAL_MILLIS,
          () -> {
            String workflowId = getWorkflowId(Zipf.sampleIndex(random, WORKFLOW_COUNT));
            boolean isWrite = random.nextInt(3) == 0;
            return isWrite
                ? () -> startOrTerminate(site, workflowId)
                : () -> describeRecentRuns(site, workflowId);
          });
      scheduleCalls(10 * INTERVAL_MILLIS, () -> () -> followCheckedNamespace(site));
    }
  }

  void removeSite(String site) {
    connections.removeSite(site);
    reports = reports.withSites(connections.getSites());
  }

  /** Stops the traffic, and terminates the open runs once the sites have converged. */
  void closeRuns() throws IOException {
    scheduler.close();
    calls.close();
    reports.waitForActiveSite(connections.getSites());
    reports.waitUntilReconciled();
    String activeSite = reports.waitForActiveSite(connections.getSites());
    for (int index = 0; index < WORKFLOW_COUNT; index++) {
      String workflowId = getWorkflowId(index);
      connections.findAtSite(activeSite, client -> terminateOpenRun(client, workflowId));
    }
  }

  /** Waits until no site lists a run, and describes each run at each site until it is gone. */
  RetentionRecord collectRecord(Instant startTime) throws IOException {
    for (String site : connections.getSites()) {
      Polling.waitUntil(
          "retention to delete the runs of " + requests.taskQueue() + " at " + site,
          EXPIRY_TIMEOUT,
          () -> connections.callSite(site, this::countListedRuns) == 0);
    }
    reports.waitUntilReconciled();
    // A run whose start rolled back is in no list, and can be read until its rows are freed.
    long deadlineNanos = System.nanoTime() + EXPIRY_TIMEOUT.toNanos();
    for (String site : connections.getSites()) {
      Parallel.runForEach(
          runs.getWorkflowIds(),
          CONCURRENCY,
          workflowId -> describeUntilGone(site, workflowId, deadlineNanos));
    }
    return new RetentionRecord(
        RETENTION,
        views.stream().filter(view -> connections.getSites().contains(view.call().site())).toList(),
        Map.copyOf(closeMillisByRunId),
        PublishedReports.readRollbacks(reports, startTime));
  }

  @Override
  public void close() {
    scheduler.close();
    calls.shutdownNow();
    connections.close();
  }

  private void createNamespace(String site) {
    CreateNamespaceRequest request =
        CreateNamespaceRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setSettings(
                SettingsUpdate.newBuilder()
                    .setRetention(Durations.fromMillis(RETENTION.toMillis())))
            .build();
    try {
      connections.callSite(site, client -> client.getAdminService().createNamespace(request));
    } catch (StatusRuntimeException failure) {
      if (failure.getStatus().getCode() != Status.Code.ALREADY_EXISTS) {
        throw failure;
      }
    }
  }

  private void scheduleCalls(int intervalMillis, Supplier<Runnable> operationFactory) {
    PeriodicTasks.scheduleTask(
        scheduler,
        Duration.ofMillis(intervalMillis),
        () -> {
          Runnable operation = operationFactory.get();
          calls.execute(
              () -> {
                try {
                  operation.run();
                } catch (StatusRuntimeException _) {
                  // The site is on standby or has a fault. The rule judges the calls that succeed.
                }
              });
        });
  }

  private void followCheckedNamespace(String site) {
    SiteClient client = connections.pickClient(site);
    if (getRole(client, checkedNamespace) == SiteRole.SITE_ROLE_ACTIVE
        && getRole(client, NAMESPACE) == SiteRole.SITE_ROLE_STANDBY) {
      client
          .getAdminService()
          .failoverNamespace(
              FailoverNamespaceRequest.newBuilder()
                  .setNamespace(NAMESPACE)
                  .setTargetSite(site)
                  .setForce(true)
                  .setReason("check")
                  .build());
    }
  }

  private static SiteRole getRole(SiteClient client, String namespace) {
    return client
        .getAdminService()
        .withDeadlineAfter(ROLE_TIMEOUT)
        .describeNamespace(DescribeNamespaceRequest.newBuilder().setNamespace(namespace).build())
        .getRole();
  }

  private void startOrTerminate(String site, String workflowId) {
    SiteClient client = connections.pickClient(site);
    if (!terminateOpenRun(client, workflowId)) {
      var request =
          requests.createStart(workflowId, new Parameters(0, 0, -1)).toBuilder()
              .setRequestId(UUID.randomUUID().toString())
              .build();
      runs.addRun(
          workflowId, ClientTraffic.getService(client).startWorkflowExecution(request).getRunId());
      describeRecentRuns(site, workflowId);
    }
  }

  /** Returns false if the workflow ID has no open run. */
  private boolean terminateOpenRun(SiteClient client, String workflowId) {
    Optional<WorkflowExecutionInfo> openRun =
        findRun(client, workflowId, "").filter(Recorder::isOpen);
    if (openRun.isPresent()) {
      WorkflowExecution run = openRun.get().getExecution();
      runs.addRun(workflowId, run.getRunId());
      closeMillisByRunId.merge(run.getRunId(), System.currentTimeMillis(), Math::min);
      ClientTraffic.getService(client)
          .terminateWorkflowExecution(
              requests.createTermination(workflowId).toBuilder().setWorkflowExecution(run).build());
    }
    return openRun.isPresent();
  }

  private void describeRecentRuns(String site, String workflowId) {
    SiteClient client = connections.pickClient(site);
    runs.getRunIds(workflowId).reversed().stream()
        .limit(DESCRIBED_RUN_COUNT)
        .forEach(runId -> describeRun(site, client, workflowId, runId));
  }

  private void describeUntilGone(String site, String workflowId, long deadlineNanos)
      throws IOException {
    for (String runId : runs.getRunIds(workflowId)) {
      while (connections
              .callSite(site, client -> describeRun(site, client, workflowId, runId))
              .exists()
          && System.nanoTime() - deadlineNanos < 0) {
        Polling.sleepFor(Duration.ofSeconds(1));
      }
    }
  }

  @CanIgnoreReturnValue
  private RunView describeRun(String site, SiteClient client, String workflowId, String runId) {
    long startMillis = System.currentTimeMillis();
    boolean exists = findRun(client, workflowId, runId).isPresent();
    RunView view =
        new RunView(
            new Call(site, startMillis, System.currentTimeMillis()), workflowId, runId, exists);
    views.add(view);
    return view;
  }

  private static Optional<WorkflowExecutionInfo> findRun(
      SiteClient client, String workflowId, String runId) {
    DescribeWorkflowExecutionRequest request =
        DescribeWorkflowExecutionRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setExecution(ClientTraffic.createExecution(workflowId, runId))
            .build();
    return SiteConnections.callUnlessNotFound(
        () ->
            ClientTraffic.getService(client)
                .describeWorkflowExecution(request)
                .getWorkflowExecutionInfo());
  }

  private long countListedRuns(SiteClient client) {
    return ClientTraffic.getService(client)
        .countWorkflowExecutions(
            CountWorkflowExecutionsRequest.newBuilder()
                .setNamespace(NAMESPACE)
                .setQuery("WorkflowId STARTS_WITH '" + requests.taskQueue() + "'")
                .build())
        .getCount();
  }

  private String getWorkflowId(int index) {
    return requests.taskQueue() + "-" + index;
  }
}
