package dev.anabranch.simulator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.anabranch.engine.activity.Activities;
import dev.anabranch.engine.state.DispatchableTask;
import dev.anabranch.engine.state.DispatchableTasks;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.simulator.ledger.RunEvent;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.WorkflowTree;
import dev.anabranch.simulator.scenario.Scenario;
import io.temporal.api.enums.v1.TaskQueueType;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * No task waits beside an idle poller, unless a limit of its queue holds it. It samples the winning
 * states, and holds only without faults, which can delay a task for as long as they last.
 */
final class IdlePollerInvariant {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);

  /** Covers a change of the limits, a confirmation, and the next start at a rate of 1. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(2);

  private final Scenario scenario;
  private final WorkerPool workers;
  private final Supplier<QueueLimits> limits;
  private final Coverage coverage;
  private Map<WaitingTask, Long> idleSinceNanosByTask = Map.of();

  private record WaitingTask(String workflowId, String runId, DispatchableTask task) {}

  IdlePollerInvariant(
      Scenario scenario, WorkerPool workers, Supplier<QueueLimits> limits, Coverage coverage) {
    this.scenario = scenario;
    this.workers = workers;
    this.limits = limits;
    this.coverage = coverage;
  }

  void checkPeriodically() {
    List<WorkflowState> states =
        scenario.getLedger().getTrees().stream()
            .filter(tree -> tree.getWorkflowId().startsWith(Scenario.NAMESPACE))
            .filter(tree -> tree.getWinningTip().isOpen())
            .map(scenario::getWinningState)
            .toList();
    Multiset<String> runningKeys = HashMultiset.create();
    states.stream()
        .flatMap(state -> state.getRun().getActivitiesList().stream())
        .filter(Activities::isRunning)
        .map(PendingActivity::getAttributes)
        .forEach(attributes -> runningKeys.add(attributes.getPriority().getFairnessKey()));
    Set<String> startedKeys = listStartedKeys();
    Map<WaitingTask, Long> idleTasks = new HashMap<>();
    for (WorkflowState state : states) {
      for (DispatchableTask task :
          DispatchableTasks.getTasks(state, state.getTipId().getFailoverVersion())) {
        if (canStart(task, runningKeys, startedKeys)) {
          var waiting = new WaitingTask(state.getWorkflowId(), state.getRun().getRunId(), task);
          idleTasks.put(waiting, checkWait(waiting));
        }
      }
    }
    idleSinceNanosByTask = idleTasks;
    scenario.getScheduler().schedule(SAMPLE_INTERVAL, this::checkPeriodically);
  }

  /** Returns the time since which {@code task} has waited beside an idle poller. */
  private long checkWait(WaitingTask task) {
    long nowNanos = scenario.getScheduler().getNowNanos();
    long sinceNanos = idleSinceNanosByTask.getOrDefault(task, nowNanos);
    if (nowNanos - sinceNanos > MAX_WAIT.toNanos()) {
      String description =
          "IdlePollerInvariant: %s has waited for %s beside an idle poller, with %s and %s"
              .formatted(task.workflowId(), MAX_WAIT, task.task(), limits.get());
      scenario.getScheduler().reportFailure(description, null);
    }
    return sinceNanos;
  }

  private boolean canStart(
      DispatchableTask task, Multiset<String> runningKeys, Set<String> startedKeys) {
    if (!task.stickyQueue().isEmpty()) {
      return false;
    }
    if (task.type() == TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY
        && isLimited(task.priority().getFairnessKey(), runningKeys, startedKeys)) {
      coverage.addCount("tasks.samples-at-a-limit", 1);
      return false;
    }
    return workers.hasPollSince(scenario.getSites().getFirst(), task.type(), getLastSampleNanos());
  }

  /** Returns the fairness keys of the attempts that have started since the last sample. */
  private Set<String> listStartedKeys() {
    Set<String> keys = new HashSet<>();
    for (WorkflowTree tree : scenario.getLedger().getTrees()) {
      for (StoredTransition transition = tree.getWinningTip();
          transition != null && transition.getCommitNanos() >= getLastSampleNanos();
          transition = transition.findParent()) {
        for (int index = 0; index < transition.getRecords().size(); index++) {
          TransitionRecord record = transition.getRecords().get(index);
          if (record.hasActivityAttemptStarted()) {
            RunEvent scheduled =
                requireNonNull(transition.findEventBefore(index))
                    .getEventById(record.getActivityAttemptStarted().getScheduledEventId());
            var attributes = scheduled.getEvent().getActivityTaskScheduledEventAttributes();
            keys.add(attributes.getPriority().getFairnessKey());
          }
        }
      }
    }
    return keys;
  }

  private long getLastSampleNanos() {
    return scenario.getScheduler().getNowNanos() - SAMPLE_INTERVAL.toNanos();
  }

  /** A start since the last sample can have exhausted each limit that covers it. */
  private boolean isLimited(
      String fairnessKey, Multiset<String> runningKeys, Set<String> startedKeys) {
    QueueLimits current = limits.get();
    return current.rate() == 0
        || current.keyRate() == 0
        || isReached(current.concurrency(), runningKeys.size())
        || isReached(current.getKeyConcurrency(fairnessKey), runningKeys.count(fairnessKey))
        || (current.hasQueueLimit() && !startedKeys.isEmpty())
        || (current.hasKeyLimit(fairnessKey) && startedKeys.contains(fairnessKey));
  }

  private static boolean isReached(int limit, int count) {
    return limit != QueueLimits.UNLIMITED && count >= limit;
  }
}
