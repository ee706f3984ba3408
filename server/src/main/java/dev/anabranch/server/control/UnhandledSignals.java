package dev.anabranch.server.control;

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
import java.util.stream.Stream;

/** Selects the signals that a reset would lose because its chain has been reset before. */
final class UnhandledSignals {
  private UnhandledSignals() {}

  /** Returns whether {@link #listInOpenRun} reads {@code event}. */
  static boolean isRequired(HistoryEvent event) {
    return event.hasWorkflowExecutionSignaledEventAttributes()
        || event.hasWorkflowTaskScheduledEventAttributes();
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

  /**
   * Returns the unhandled signals of {@code open} that are not in {@code base} or {@code
   * laterEvents}.
   *
   * <p>The signals of a reset run before its first new task are copies. Copies have no ID, so equal
   * ones are counted. Those from another base run are omitted, because that run has handled them.
   */
  static List<HistoryEvent> listInOpenRun(
      RunHistory open, RunHistory base, List<HistoryEvent> laterEvents) {
    Multiset<WorkflowExecutionSignaledEventAttributes> knownSignals = HashMultiset.create();
    Stream.concat(base.events().stream(), laterEvents.stream())
        .filter(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes)
        .forEach(event -> knownSignals.add(event.getWorkflowExecutionSignaledEventAttributes()));
    RunState run = open.run();
    boolean hasSameBase = run.getOrigin().getBaseRunId().equals(base.run().getRunId());
    boolean isCopy = !run.getOrigin().getBaseRunId().isEmpty();
    List<HistoryEvent> signals = new ArrayList<>();
    for (HistoryEvent event : open.events()) {
      if (event.hasWorkflowTaskScheduledEventAttributes()) {
        isCopy &= event.getEventId() <= run.getOrigin().getBaseEventId();
      } else if (event.hasWorkflowExecutionSignaledEventAttributes()) {
        boolean isMissing =
            !isCopy
                || (hasSameBase
                    && !knownSignals.remove(event.getWorkflowExecutionSignaledEventAttributes()));
        if (isMissing && isUnhandled(run, event)) {
          signals.add(event);
        }
      }
    }
    return signals;
  }
}
