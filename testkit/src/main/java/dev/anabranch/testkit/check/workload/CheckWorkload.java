package dev.anabranch.testkit.check.workload;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multiset;
import dev.anabranch.testkit.check.record.ControlRecord;
import dev.anabranch.testkit.check.record.FinalRun;
import dev.anabranch.testkit.check.record.Observation;
import dev.anabranch.testkit.check.record.Outage;
import dev.anabranch.testkit.check.record.RetentionRecord;
import dev.anabranch.testkit.check.record.StepText;
import dev.anabranch.testkit.check.record.TerminationIdentity;
import dev.anabranch.testkit.check.workload.CheckedWorkflow.Parameters;
import dev.anabranch.testkit.client.Parallel;
import dev.anabranch.testkit.client.SiteClient;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionRequest;
import io.temporal.worker.Worker;
import io.temporal.worker.WorkerFactory;
import io.temporal.worker.WorkerFactoryOptions;
import io.temporal.worker.WorkerOptions;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs SDK workers and clients at every site, and records their calls. */
public final class CheckWorkload implements AutoCloseable {
  private static final int CONCURRENCY = 32;
  private static final int STEPS_PER_RUN = 12;
  private static final int MAX_STEP_MILLIS = 200;

  /** Slow steps outlast their timeout or a failover, and then report with a stale token. */
  private static final int MAX_SLOW_STEP_MILLIS = 10_000;

  private static final double SLOW_STEP_SHARE = 0.04;
  private static final int POLLER_COUNT = 4;

  private final Recorder recorder = new Recorder();
  private final SiteConnections clients;
  private final SiteConnections workerConnections;
  private final SiteConnections unrecordedClients;
  private final List<WorkerFactory> workers = new ArrayList<>();
  private final WriteRequests requests;
  private final List<String> longLivedIds;
  private final ScheduleRequests schedule;
  private final ControlTraffic controlTraffic;
  private final DeletedWorkflows deletedWorkflows;
  private final ClientTraffic traffic;
  private final Deployment deployment;
  private final long seed;
  private @Nullable ExpiringWorkflows expiringWorkflows;

  /** Each of the {@code workflowCount} long-lived workflows runs about one step per second. */
  public CheckWorkload(Deployment deployment, int workflowCount, long seed) {
    this.deployment = deployment;
    this.seed = seed;
    String prefix = "check-" + UUID.randomUUID().toString().substring(0, 6);
    clients =
        new SiteConnections(
            deployment, site -> List.of(new RecordingInterceptor(recorder, site, false)));
    workerConnections =
        new SiteConnections(
            deployment, site -> List.of(new RecordingInterceptor(recorder, site, true)));
    unrecordedClients = new SiteConnections(deployment, _ -> List.of());
    requests = new WriteRequests(deployment.namespace(), prefix);
    longLivedIds =
        IntStream.range(0, workflowCount).mapToObj(index -> prefix + "-" + index).toList();
    schedule = new ScheduleRequests(deployment.namespace(), prefix + FinalRun.SCHEDULED_ID_MARKER);
    controlTraffic =
        new ControlTraffic(
            unrecordedClients, new WriteRequests(deployment.namespace(), "controlled-" + prefix));
    deletedWorkflows =
        new DeletedWorkflows(
            unrecordedClients, new WriteRequests(deployment.namespace(), "deleted-" + prefix));
    traffic =
        new ClientTraffic(
            clients, recorder.getRuns(), requests, longLivedIds, deletedWorkflows, seed);
  }

  /** Returns connections for calls that the rules are not to judge. */
  public SiteConnections getUnrecordedClients() {
    return unrecordedClients;
  }

  public boolean ownsWorkflow(String workflowId) {
    return workflowId.startsWith(requests.taskQueue());
  }

  public WriteProbe startWriteProbe() {
    return new WriteProbe(unrecordedClients, requests.namespace());
  }

  public List<Observation> getObservations() {
    return recorder.getObservations();
  }

  public long getUnstoredEventCount() {
    return recorder.getUnstoredEventCount();
  }

  public Multiset<String> getUnexpectedErrors() {
    return traffic.getUnexpectedErrors();
  }

  /** Starts the workers, the long-lived workflows and the client traffic. */
  public void start() throws IOException {
    for (SiteClient client : workerConnections.getAllClients()) {
      workers.add(
          startWorker(
              client, requests.taskQueue(), CheckedWorkflowRunner.class, new UniqueResultStep()));
    }
    Parallel.runForRange(
        longLivedIds.size(),
        CONCURRENCY,
        index -> {
          // Unequal pauses leave some workflows untouched during a short failover.
          Parameters parameters = new Parameters(STEPS_PER_RUN, 200 << (index % 6), 0);
          var request = requests.createStart(longLivedIds.get(index), parameters);
          clients.callActiveSite(
              client -> client.getWorkflowService().startWorkflowExecution(request));
        });
    var creation =
        schedule.createCreation(
            requests.createStart(schedule.scheduleId(), new Parameters(1, 0, -1)));
    unrecordedClients.callActiveSite(
        client -> client.getWorkflowService().createSchedule(creation));
    traffic.start(longLivedIds.size());
  }

  public void startExpiringWorkflows(String activeSite, Duration timeout) throws IOException {
    expiringWorkflows = new ExpiringWorkflows(deployment, timeout);
    expiringWorkflows.start(activeSite, seed);
  }

  public RetentionRecord collectRetentionRecord(Instant startTime) throws IOException {
    return expiringWorkflows == null
        ? RetentionRecord.EMPTY
        : expiringWorkflows.collectRecord(startTime);
  }

  public void startControlTraffic() {
    controlTraffic.start(seed);
  }

  public ControlRecord collectControlRecord(String activeSite, @Nullable Outage outage)
      throws IOException {
    return controlTraffic.collectRecord(activeSite, outage);
  }

  /** Ends the calls to {@code site}, which never returns. */
  public void removeSite(String site) {
    clients.removeSite(site);
    unrecordedClients.removeSite(site);
    if (expiringWorkflows != null) {
      expiringWorkflows.removeSite(site);
    }
  }

  public void stopTraffic() {
    controlTraffic.stopSessions();
    traffic.close();
  }

  public void finishWorkflows(String activeSite) throws IOException {
    if (expiringWorkflows != null) {
      expiringWorkflows.closeRuns();
    }
    unrecordedClients.callActiveSite(
        client -> client.getWorkflowService().patchSchedule(schedule.createPause()));
    Parallel.runForEach(
        longLivedIds,
        CONCURRENCY,
        workflowId -> {
          var request = requests.createFinishSignal(workflowId);
          // A run that has closed too early fails the rules, with better evidence than an error.
          clients.findAtSite(
              activeSite, client -> client.getWorkflowService().signalWorkflowExecution(request));
        });
  }

  /** Returns the deleted and restarted workflow IDs on which the sites disagree. */
  public List<String> findDivergentDeletedIds() {
    return deletedWorkflows.findDivergentIds();
  }

  /** Returns the workflow IDs whose current run is open at {@code site}. */
  public List<String> findOpenWorkflows(String site) throws IOException {
    Queue<String> openIds = new ConcurrentLinkedQueue<>();
    Parallel.runForEach(
        recorder.getRuns().getWorkflowIds(),
        CONCURRENCY,
        workflowId ->
            describeCurrentRun(site, workflowId)
                .filter(Recorder::isOpen)
                .ifPresent(_ -> openIds.add(workflowId)));
    return List.copyOf(openIds);
  }

  /** Reads, at every site, each run that has been named, except those that rolled back. */
  public ImmutableListMultimap<String, FinalRun> readFinalRuns() throws IOException {
    ImmutableListMultimap.Builder<String, FinalRun> runsBySite = ImmutableListMultimap.builder();
    clients.getSites().forEach(this::indexListedRuns);
    List<String> workflowIds = recorder.getRuns().getWorkflowIds();
    for (String site : clients.getSites()) {
      Queue<FinalRun> runs = new ConcurrentLinkedQueue<>();
      Parallel.runForEach(workflowIds, CONCURRENCY, id -> runs.addAll(readRuns(site, id)));
      runsBySite.putAll(site, runs);
    }
    return runsBySite.build();
  }

  @Override
  public void close() {
    traffic.close();
    controlTraffic.close();
    if (expiringWorkflows != null) {
      expiringWorkflows.close();
    }
    workers.forEach(WorkerFactory::shutdownNow);
    workerConnections.close();
    clients.close();
    unrecordedClients.close();
  }

  /** Finds the runs that closed before any worker or client saw them. */
  private void indexListedRuns(String site) {
    for (WorkflowExecutionInfo info : clients.listRuns(site, requests.taskQueue())) {
      recorder
          .getRuns()
          .addRun(info.getExecution().getWorkflowId(), info.getExecution().getRunId());
    }
  }

  /** Also reads the runs that no worker has seen but that another run's history names. */
  private List<FinalRun> readRuns(String site, String workflowId) {
    RunIndex index = recorder.getRuns();
    List<FinalRun> runs = new ArrayList<>();
    for (int position = 0; position < index.getRunIds(workflowId).size(); position++) {
      String runId = index.getRunIds(workflowId).get(position);
      List<HistoryEvent> events =
          clients
              .findAtSite(site, client -> client.readHistory(workflowId, runId))
              .orElse(List.of());
      if (!events.isEmpty() && !TerminationIdentity.LOST_START.matchesEvent(events.getLast())) {
        runs.add(new FinalRun(workflowId, runId, events));
        var started = events.getFirst().getWorkflowExecutionStartedEventAttributes();
        var continued = events.getLast().getWorkflowExecutionContinuedAsNewEventAttributes();
        index.addRun(workflowId, started.getContinuedExecutionRunId());
        index.addRun(workflowId, continued.getNewExecutionRunId());
      }
    }
    return runs;
  }

  private Optional<WorkflowExecutionInfo> describeCurrentRun(String site, String workflowId) {
    DescribeWorkflowExecutionRequest request =
        DescribeWorkflowExecutionRequest.newBuilder()
            .setNamespace(requests.namespace())
            .setExecution(ClientTraffic.createExecution(workflowId, ""))
            .build();
    return clients.findAtSite(
        site,
        client ->
            client
                .getWorkflowService()
                .describeWorkflowExecution(request)
                .getWorkflowExecutionInfo());
  }

  static WorkerFactory startWorker(
      SiteClient client, String taskQueue, Class<?> workflowType, CheckedWorkflow.Step step) {
    WorkerFactory factory =
        WorkerFactory.newInstance(
            client.getWorkflowClient(),
            WorkerFactoryOptions.newBuilder().setUsingVirtualWorkflowThreads(true).build());
    Worker worker =
        factory.newWorker(
            taskQueue,
            WorkerOptions.newBuilder()
                .setUsingVirtualThreads(true)
                .setMaxConcurrentWorkflowTaskPollers(POLLER_COUNT)
                .setMaxConcurrentActivityTaskPollers(POLLER_COUNT)
                .setStickyQueueScheduleToStartTimeout(Duration.ofSeconds(2))
                .setDefaultDeadlockDetectionTimeout(Duration.ofMinutes(1).toMillis())
                .build());
    worker.registerWorkflowImplementationTypes(workflowType);
    worker.registerActivitiesImplementations(step);
    factory.start();
    return factory;
  }

  /** Takes a random time, so that steps are running whenever a fault occurs. */
  private static final class UniqueResultStep implements CheckedWorkflow.Step {
    @Override
    public String executeStep(String input) {
      boolean isSlow = ThreadLocalRandom.current().nextDouble() < SLOW_STEP_SHARE;
      int durationMillis =
          ThreadLocalRandom.current().nextInt(isSlow ? MAX_SLOW_STEP_MILLIS : MAX_STEP_MILLIS);
      LockSupport.parkNanos(Duration.ofMillis(durationMillis).toNanos());
      return StepText.formatResult(input, ThreadLocalRandom.current().nextLong());
    }
  }
}
