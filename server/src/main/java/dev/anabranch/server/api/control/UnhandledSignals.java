package dev.anabranch.server.api.control;

import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Times;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.partition.RunHistory;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.WorkflowExecutionSignaledEventAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Selects the signals that a reset would lose because its chain has been reset before. */
final class UnhandledSignals {
  private UnhandledSignals() {}

  /** Returns whether {@link #listInOpenRun} reads {@code event}. */
  static boolean isRequired(HistoryEvent event) {
    return event.hasWorkflowExecutionSignaledEventAttributes()
        || event.hasWorkflowTaskScheduledEventAttributes();
  }

  /** Returns whether {@link #listBacklog} reads {@code event} of the base run {@code run}. */
  static boolean isRequiredInBaseRun(RunState run, HistoryEvent event) {
    return event.hasWorkflowTaskScheduledEventAttributes() && awaitsTaskAfterReset(run);
  }

  /** Returns whether {@code event} is a signal after the last completed task of {@code run}. */
  static boolean isUnhandled(RunState run, HistoryEvent event) {
    return event.hasWorkflowExecutionSignaledEventAttributes()
        && event.getEventId() > run.getPreviousStartedEventId();
  }

  /**
   * Returns the signals that the retry or cron run {@code last} left at its termination, unless a
   * reset of that run itself can have handled them. A run cannot be reset before its first task.
   */
  static List<HistoryEvent> listInTerminatedRun(RunHistory last, Optional<RunHistory> open) {
    RunState run = last.run();
    if (run.getStatus() != WORKFLOW_EXECUTION_STATUS_TERMINATED) {
      return List.of();
    }
    boolean wasWaiting =
        Times.toMillis(run.getCloseEvent().getEventTime()) < Runs.getExecutionTimeMillis(run);
    return wasWaiting || open.filter(history -> awaitsTaskAfterReset(history.run())).isPresent()
        ? last.events().stream().filter(event -> isUnhandled(run, event)).toList()
        : List.of();
  }

  private static boolean awaitsTaskAfterReset(RunState run) {
    return run.getPreviousStartedEventId() < run.getOrigin().getBaseEventId();
  }

  /** Returns whether a reset has recorded the backlog of {@code run}, and it is still valid. */
  static boolean hasRecordedBacklog(RunState run) {
    return run.getOrigin().hasSignalBacklog()
        && run.getPreviousStartedEventId() <= run.getOrigin().getBaseEventId();
  }

  /** Returns the run whose reset began the backlog of {@code run}. */
  static String getBacklogSourceRunId(RunState run) {
    String sourceRunId = run.getOrigin().getSignalBacklog().getSourceRunId();
    return hasRecordedBacklog(run) && !sourceRunId.isEmpty() ? sourceRunId : run.getRunId();
  }

  /** Returns the last signals of {@code history}, which neither it nor an earlier run handled. */
  static List<HistoryEvent> listBacklog(RunHistory history) {
    RunState run = history.run();
    if (!hasRecordedBacklog(run)) {
      return listUnhandled(history, _ -> false);
    }
    return history.events().stream()
        .filter(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes)
        .skip(run.getOrigin().getSignalBacklog().getStartIndex())
        .toList();
  }

  /**
   * Returns the unhandled signals of {@code open}, which has no recorded backlog, that are not in
   * {@code base} or {@code laterEvents}.
   *
   * <p>The signals of a reset run before its first new task are copies. Copies have no ID, so equal
   * ones are counted. Those from another base run are omitted, because that run can have handled
   * them.
   */
  static List<HistoryEvent> listInOpenRun(
      RunHistory open, RunHistory base, List<HistoryEvent> laterEvents) {
    Multiset<WorkflowExecutionSignaledEventAttributes> knownSignals = HashMultiset.create();
    Stream.concat(base.events().stream(), laterEvents.stream())
        .filter(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes)
        .forEach(event -> knownSignals.add(event.getWorkflowExecutionSignaledEventAttributes()));
    boolean hasSameBase = open.run().getOrigin().getBaseRunId().equals(base.run().getRunId());
    return listUnhandled(open, copy -> hasSameBase && !knownSignals.remove(copy));
  }

  private static List<HistoryEvent> listUnhandled(
      RunHistory history, Predicate<WorkflowExecutionSignaledEventAttributes> includesCopy) {
    RunState run = history.run();
    // The first completed task has handled all copies, so later signals are the run's own.
    boolean isCopy = awaitsTaskAfterReset(run);
    List<HistoryEvent> signals = new ArrayList<>();
    for (HistoryEvent event : history.events()) {
      if (event.hasWorkflowTaskScheduledEventAttributes()) {
        isCopy &= event.getEventId() <= run.getOrigin().getBaseEventId();
      } else if (event.hasWorkflowExecutionSignaledEventAttributes()) {
        boolean isMissing =
            !isCopy || includesCopy.test(event.getWorkflowExecutionSignaledEventAttributes());
        if (isMissing && isUnhandled(run, event)) {
          signals.add(event);
        }
      }
    }
    return signals;
  }
}
