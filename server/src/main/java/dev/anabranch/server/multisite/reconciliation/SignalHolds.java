package dev.anabranch.server.multisite.reconciliation;

import dev.anabranch.cluster.runtime.ScheduledTask;
import dev.anabranch.engine.reconciliation.PrecedingSteps;
import dev.anabranch.engine.reconciliation.ReinjectionHandler;
import dev.anabranch.engine.reconciliation.ReplayProgress;
import dev.anabranch.engine.run.RunTimeouts;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.PendingTimer;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a signal pending while the winner replays what preceded it, as {@link ReplayProgress}
 * tells. The outcomes that shared the signal's task wait with it.
 *
 * <p>The winner can also be on another path, and need the signal to continue. So the signal waits
 * only for a workflow task, and for a further one only if the last has used a lost step. It never
 * waits for a timer, which can be its own deadline. Nothing is stored: a new leader starts the wait
 * again.
 */
final class SignalHolds {
  /** A signal must reach the winning branch without any worker too (R7). */
  private static final Duration TASK_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration DEADLINE_MARGIN = Duration.ofSeconds(1);
  private static final int MAX_WORKFLOW_COUNT = 16_384;

  /** Repeats a failed fetch, and notices that a tail has stalled. */
  private static final Duration TAIL_CHECK_DELAY = Duration.ofSeconds(1);

  /** Bounds the rate of those passes, because a long queue of passes stops the tail itself. */
  private static final Duration TAIL_CHECK_SPACING = Duration.ofMillis(10);

  private static final int MAX_TAIL_WAIT_COUNT = 64;
  private static final Duration LARGE_ROLLBACK_IDLE_TIME = Duration.ofSeconds(10);

  private final WorkflowStore store;
  private final Consumer<WorkflowKey> passRequester;
  private final Map<WorkflowKey, Hold> holds = new HashMap<>();
  private final Map<WorkflowKey, ScheduledTask> tailChecks = new HashMap<>();
  private boolean isLargeRollback;
  private long lastPassNanos;

  /** The progress of one workflow. It outlasts a signal, so that the next does not wait again. */
  private static final class Hold {
    final ReplayProgress progress = new ReplayProgress();
    long expiryNanos;

    /** Whether the winner has scheduled only steps that no losing branch has at that position. */
    boolean hasDiverged;

    /** Whether an arriving tail has held a due deadline, which then waits for the signals. */
    boolean holdsDeadlines;

    TransitionId salvageBoundId = PrecedingSteps.MIN_ID;

    /** Present while a signal waits. */
    @Nullable ScheduledTask wakeup;
  }

  SignalHolds(WorkflowStore store, Consumer<WorkflowKey> passRequester) {
    this.store = store;
    this.passRequester = passRequester;
  }

  /**
   * Call it before a pass decides. Returns whether it must leave the inputs and outcomes pending,
   * because others that shared their workflow tasks can be yet to arrive. If so, another pass
   * follows.
   */
  boolean tryAwaitTail(WorkflowEntry entry) {
    WorkflowKey key = entry.getKey();
    cancelWakeup(holds.get(key));
    cancelTailCheck(key);
    if ((recordPassOfLargeRollback() && !entry.hasSalvageableActivity())
        || !store.getLagWindows().awaitsLosingTail(entry)) {
      return false;
    }
    Hold hold = holds.get(key);
    if (hold != null) {
      // The workflow can use no outcome meanwhile.
      hold.expiryNanos = getNowNanos() + TASK_TIMEOUT.toNanos();
    }
    Duration delay = TAIL_CHECK_DELAY.plus(TAIL_CHECK_SPACING.multipliedBy(tailChecks.size()));
    tailChecks.put(
        key, store.getSession().getLoop().schedule(delay, () -> passRequester.accept(key)));
    return true;
  }

  /**
   * Returns whether too many workflows have waited for their tails, and passes have run ever since.
   * A site fetches only a few hundred tails a second, so only a pending outcome then waits for one.
   */
  private boolean recordPassOfLargeRollback() {
    long nowNanos = getNowNanos();
    isLargeRollback =
        tailChecks.size() >= MAX_TAIL_WAIT_COUNT
            || (isLargeRollback && nowNanos - lastPassNanos < LARGE_ROLLBACK_IDLE_TIME.toNanos());
    lastPassNanos = nowNanos;
    return isLargeRollback;
  }

  /**
   * Salvages the outcomes that the steps before {@code signal} need. Returns whether the signal
   * must stay pending. If so, another pass follows.
   */
  boolean tryHoldSignal(WorkflowEntry entry, WorkflowTransaction update, WorkflowInput signal) {
    WorkflowKey key = entry.getKey();
    Decision decision = update.getDecision();
    boolean canCreateHold =
        (entry.hasSalvageableSteps() || ReplayProgress.hasReinjectedResult(decision))
            && holds.size() < MAX_WORKFLOW_COUNT;
    if (!decision.hasOpenRun() || !(canCreateHold || holds.containsKey(key))) {
      return false;
    }
    Hold hold = holds.computeIfAbsent(key, _ -> createHold());
    Map<Long, CompletedStep> lostSteps = entry.getSalvageableStepsByKey();
    hold.progress.recordDecision(decision);
    hold.salvageBoundId = hold.progress.findSalvageBound(decision, lostSteps, signal.getReceipt());
    update.salvageStepsBefore(hold.salvageBoundId);
    ReinjectionHandler.prepareSignal(decision, signal);
    boolean mustWait =
        hold.progress.awaitsTask(decision, lostSteps, signal.getReceipt())
            || update.awaitsOmittedResult();
    Duration timeout = getRemainingTime(hold, update);
    if (!mustWait || hold.hasDiverged || !timeout.isPositive()) {
      return false;
    }
    hold.wakeup = store.getSession().getLoop().schedule(timeout, () -> passRequester.accept(key));
    return true;
  }

  /** Returns whether the deadlines wait for a held signal, although its tail can have ended. */
  boolean holdsDeadlines(WorkflowKey key) {
    Hold hold = holds.get(key);
    return hold != null
        && hold.holdsDeadlines
        && getNowNanos() - hold.expiryNanos < DEADLINE_MARGIN.toNanos();
  }

  /** Call it once {@code update} has re-injected {@code input}, the last of its lost task. */
  static void salvageSharedOutcomes(
      WorkflowEntry entry, WorkflowTransaction update, WorkflowInput input) {
    update.salvageStepsBefore(
        PrecedingSteps.findLastSharedOutcome(entry.getSalvageableSteps(), input.getReceipt()));
  }

  /**
   * Call it after a pass has decided. It leaves the remaining outcomes to the pass that re-injects
   * a held signal, so that no task sees them without that signal.
   */
  void deferOutcomes(WorkflowEntry entry) {
    Hold hold = holds.get(entry.getKey());
    if (hold != null && hold.wakeup != null) {
      store.getHeads().setMinPendingOriginId(entry, hold.salvageBoundId);
    }
  }

  /** Requests a pass if {@code update} ends the workflow task for which a signal waits. */
  void observeDecision(WorkflowTransaction update) {
    Hold hold = holds.isEmpty() ? null : holds.get(update.getKey());
    if (hold == null) {
      return;
    }
    boolean hasSalvaged = hold.progress.recordDecision(update.getDecision());
    if (hold.wakeup == null) {
      return;
    }
    if (hasSalvaged) {
      hold.expiryNanos = getNowNanos() + TASK_TIMEOUT.toNanos();
    }
    RunState before = update.getDecision().getParentState().getRun();
    RunState after = update.getDecision().getRun();
    if (before.getWorkflowTask().getScheduledEventId()
        != after.getWorkflowTask().getScheduledEventId()) {
      hold.hasDiverged |=
          before.getRunId().equals(after.getRunId())
              && before.getLastStepKey() != after.getLastStepKey()
              && !usesLostStep(update);
      passRequester.accept(update.getKey());
    }
  }

  private static boolean usesLostStep(WorkflowTransaction update) {
    Decision decision = update.getDecision();
    return Stream.concat(
            decision.getRun().getActivitiesList().stream().map(PendingActivity::getStepKey),
            Transitions.getCompletedSteps(decision.toTransition()).stream()
                .map(step -> step.getReceipt().getStepKey()))
        .anyMatch(update::hasLostOutcome);
  }

  /** Call it when the workflow's dirty flag is deleted. */
  void removeWorkflow(WorkflowKey key) {
    cancelWakeup(holds.remove(key));
    cancelTailCheck(key);
  }

  private void cancelTailCheck(WorkflowKey key) {
    ScheduledTask check = tailChecks.remove(key);
    if (check != null) {
      check.cancel();
    }
  }

  private Hold createHold() {
    Hold hold = new Hold();
    hold.expiryNanos = getNowNanos() + TASK_TIMEOUT.toNanos();
    return hold;
  }

  private Duration getRemainingTime(Hold hold, WorkflowTransaction update) {
    Decision decision = update.getDecision();
    long deadlineMillis =
        decision.getRun().getTimersList().stream()
            .mapToLong(PendingTimer::getFireTimeMillis)
            .reduce(RunTimeouts.getDeadlineMillis(decision.getRun()), Math::min);
    Duration untilDeadline =
        Duration.ofMillis(deadlineMillis - decision.getTimeMillis()).minus(DEADLINE_MARGIN);
    hold.holdsDeadlines |= !untilDeadline.isPositive() && update.holdsDeadlines();
    Duration untilExpiry = Duration.ofNanos(hold.expiryNanos - getNowNanos());
    return !hold.holdsDeadlines && untilDeadline.compareTo(untilExpiry) < 0
        ? untilDeadline
        : untilExpiry;
  }

  private long getNowNanos() {
    return store.getContext().getRuntime().getClock().getMonotonicNanos();
  }

  private static void cancelWakeup(@Nullable Hold hold) {
    if (hold != null && hold.wakeup != null) {
      hold.wakeup.cancel();
      hold.wakeup = null;
    }
  }
}
