package dev.anabranch.server.partition.context;

import static java.util.Objects.requireNonNull;

import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.state.DispatchableTask;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.partition.metrics.NamespaceCounter;
import dev.anabranch.server.partition.metrics.PhaseMetrics;
import dev.anabranch.server.partition.metrics.SlowStepLog;
import dev.anabranch.server.partition.metrics.SlowStepLog.Stage;
import dev.anabranch.server.partition.metrics.StepPhase;
import dev.anabranch.server.partition.metrics.TaskQueueMetrics;
import dev.anabranch.server.partition.metrics.WorkflowOutcomes;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.micrometer.core.instrument.MeterRegistry;
import io.temporal.api.enums.v1.TaskQueueType;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Records the waits, stages and outcomes in the partitions that a node leads. Thread-safe. */
public final class StepMetrics {
  private static final String WORKFLOW_POLL = "PollWorkflowTaskQueue";
  private static final String ACTIVITY_POLL = "PollActivityTaskQueue";

  private final NodeClock clock;
  private final PhaseMetrics phases;
  private final NamespaceDirectory directory;
  private final TaskQueueMetrics taskQueues;
  private final WorkflowOutcomes outcomes;
  private final NamespaceCounter unknownWorkflowCalls;
  private final Map<Stage, SlowStepLog> slowStepLogs = new EnumMap<>(Stage.class);

  StepMetrics(MeterRegistry registry, NodeClock clock, NamespaceDirectory directory) {
    this.clock = clock;
    this.directory = directory;
    this.phases = new PhaseMetrics(registry);
    this.taskQueues = new TaskQueueMetrics(registry, this::getNameOrId);
    this.outcomes = new WorkflowOutcomes(registry, this::getNameOrId);
    this.unknownWorkflowCalls =
        new NamespaceCounter(registry, "anabranch.failover.unknown.workflow.calls");
    for (Stage stage : Stage.values()) {
      slowStepLogs.put(stage, new SlowStepLog(clock, stage));
    }
  }

  public TaskQueueMetrics getTaskQueues() {
    return taskQueues;
  }

  /** Counts a call that fails because its workflow's start can be stranded. */
  public void countUnknownWorkflowCall(String namespace) {
    unknownWorkflowCalls.incrementCount(namespace);
  }

  /** Reports that a poll has taken {@code task}. */
  public void recordTaskStart(WorkflowKey workflow, DispatchableTask task) {
    long waitMillis = Math.max(0, clock.getWallClockMillis() - task.scheduledTimeMillis());
    long waitNanos = TimeUnit.MILLISECONDS.toNanos(waitMillis);
    boolean isActivity = task.type() == TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY;
    taskQueues
        .getMeters(workflow.namespaceId(), task.taskQueue(), isActivity)
        .scheduleToStart()
        .record(waitNanos, TimeUnit.NANOSECONDS);
    getLog(Stage.SCHEDULE_TO_START).recordDuration(workflow, waitNanos);
    phases.recordPhase(isActivity ? ACTIVITY_POLL : WORKFLOW_POLL, StepPhase.MATCHING, waitNanos);
  }

  /** Runs {@code read}, which reads the history of a started workflow task, and times it. */
  public <T> CompletableFuture<T> timeTaskHistoryRead(Supplier<CompletableFuture<T>> read) {
    long startNanos = clock.getMonotonicNanos();
    return read.get()
        .whenComplete(
            (_, _) ->
                phases.recordPhase(
                    WORKFLOW_POLL, StepPhase.HISTORY_READ, clock.getMonotonicNanos() - startNanos));
  }

  /** Reports that {@code stage} of a step, which began at {@code startNanos}, ends now. */
  public void recordStage(Stage stage, WorkflowKey workflow, long startNanos) {
    getLog(stage).recordDuration(workflow, clock.getMonotonicNanos() - startNanos);
  }

  /** Counts the runs that {@code change} closes, if this site has decided it. */
  public void recordOutcomes(StateChange change) {
    if (change.cause() == StateChange.Cause.DECISION) {
      for (StateChange.RunChange run : change.runChanges()) {
        outcomes.recordChange(change.key().namespaceId(), run.before(), run.after());
      }
    }
  }

  private SlowStepLog getLog(Stage stage) {
    return requireNonNull(slowStepLogs.get(stage));
  }

  private String getNameOrId(String namespaceId) {
    NamespaceRecord namespace = directory.findById(namespaceId);
    return namespace == null ? namespaceId : namespace.getName();
  }
}
