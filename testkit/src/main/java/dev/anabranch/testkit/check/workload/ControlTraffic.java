package dev.anabranch.testkit.check.workload;

import static java.util.Objects.requireNonNull;

import dev.anabranch.testkit.check.record.ControlRecord;
import dev.anabranch.testkit.check.record.ControlRecord.StepExecution;
import dev.anabranch.testkit.check.record.FinalRun;
import dev.anabranch.testkit.check.record.Outage;
import dev.anabranch.testkit.check.record.StepText;
import dev.anabranch.testkit.client.Parallel;
import dev.anabranch.testkit.client.PeriodicTasks;
import dev.anabranch.testkit.cluster.Polling;
import io.temporal.activity.Activity;
import io.temporal.activity.ActivityInfo;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.worker.WorkerFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Starts {@link ControlSession}s at a fixed rate, and runs their workers at every site. */
final class ControlTraffic implements AutoCloseable {
  private static final Duration SESSION_INTERVAL = Duration.ofMillis(400);
  private static final Duration COMPLETION_TIMEOUT = Duration.ofMinutes(1);
  private static final int CONCURRENCY = 32;

  private final SiteConnections connections;
  private final WriteRequests requests;
  private final ControlClient client;
  private final Queue<StepExecution> executions = new ConcurrentLinkedQueue<>();
  private final List<WorkerFactory> workers = new ArrayList<>();
  private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();
  private final ExecutorService sessions = Executors.newVirtualThreadPerTaskExecutor();

  ControlTraffic(SiteConnections connections, WriteRequests requests) {
    this.connections = connections;
    this.requests = requests;
    client = new ControlClient(connections);
  }

  void start(long seed) {
    for (String site : connections.getSites()) {
      workers.add(
          CheckWorkload.startWorker(
              connections.pickClient(site),
              requests.taskQueue(),
              ControlledWorkflowRunner.class,
              new RecordedStep()));
    }
    SplittableRandom random = new SplittableRandom(seed);
    AtomicLong sessionCount = new AtomicLong();
    PeriodicTasks.scheduleTask(
        scheduler,
        SESSION_INTERVAL,
        () ->
            sessions.execute(
                new ControlSession(client, requests, sessionCount.getAndIncrement(), random.split())
                    ::sendRequests));
  }

  /** Starts no further session. Those in progress continue. */
  void stopSessions() {
    scheduler.close();
    client.limitRetries();
  }

  /** Waits for the sessions and their runs to end. The rules report a run that stays open. */
  ControlRecord collectRecord(String activeSite, @Nullable Outage outage) throws IOException {
    sessions.close();
    long deadlineNanos = System.nanoTime() + COMPLETION_TIMEOUT.toNanos();
    List<WorkflowExecutionInfo> listedRuns = connections.listRuns(activeSite, requests.taskQueue());
    while (listedRuns.stream().anyMatch(Recorder::isOpen)
        && System.nanoTime() - deadlineNanos < 0) {
      Polling.sleepFor(Duration.ofMillis(500));
      listedRuns = connections.listRuns(activeSite, requests.taskQueue());
    }
    Queue<FinalRun> runs = new ConcurrentLinkedQueue<>();
    Parallel.runForEach(
        listedRuns, CONCURRENCY, info -> runs.add(readRun(activeSite, info.getExecution())));
    return new ControlRecord(
        client.getOperations(), List.copyOf(executions), List.copyOf(runs), outage);
  }

  @Override
  public void close() {
    scheduler.close();
    sessions.shutdownNow();
    workers.forEach(WorkerFactory::shutdownNow);
  }

  private FinalRun readRun(String site, WorkflowExecution run) {
    return new FinalRun(
        run.getWorkflowId(),
        run.getRunId(),
        connections.callSite(
            site, connection -> connection.readHistory(run.getWorkflowId(), run.getRunId())));
  }

  private final class RecordedStep implements CheckedWorkflow.Step {
    @Override
    public String executeStep(String input) {
      ActivityInfo info = Activity.getExecutionContext().getInfo();
      executions.add(
          new StepExecution(
              requireNonNull(info.getWorkflowId()),
              requireNonNull(info.getWorkflowRunId()),
              input,
              info.getScheduledTimestamp(),
              info.getStartedTimestamp()));
      return StepText.formatResult(input, ThreadLocalRandom.current().nextLong());
    }
  }
}
