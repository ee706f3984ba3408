package dev.anabranch.server.multisite.reconciliation;

import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.reconciliation.RolledBackRange;
import dev.anabranch.protocol.reconciliation.RunEventRange;
import dev.anabranch.protocol.transition.Transition;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.ArrayList;
import java.util.List;

/** Counts the transitions and events of a chain, which are added in order. */
final class ChainSummary {
  private final List<RolledBackRange.Builder> ranges = new ArrayList<>(1);
  private final List<RunEventRange.Builder> runs = new ArrayList<>(1);
  private int transitionCount;
  private long eventCount;

  void addTransition(Transition transition) {
    transitionCount++;
    TransitionId id = transition.getId();
    if (ranges.isEmpty() || ranges.getLast().getFailoverVersion() != id.getFailoverVersion()) {
      ranges.add(
          RolledBackRange.newBuilder()
              .setFailoverVersion(id.getFailoverVersion())
              .setFirstSequence(id.getOriginSequence()));
    }
    ranges.getLast().setLastSequence(id.getOriginSequence());
    Transitions.getEventsByRun(transition).forEach(this::addEvents);
  }

  int getTransitionCount() {
    return transitionCount;
  }

  long getEventCount() {
    return eventCount;
  }

  List<RolledBackRange> getRanges() {
    return ranges.stream().map(RolledBackRange.Builder::build).toList();
  }

  List<RunEventRange> getRuns() {
    return runs.stream().map(RunEventRange.Builder::build).toList();
  }

  private void addEvents(String runId, List<HistoryEvent> events) {
    if (events.isEmpty()) {
      return;
    }
    eventCount += events.size();
    if (runs.isEmpty() || !runs.getLast().getRunId().equals(runId)) {
      runs.add(
          RunEventRange.newBuilder()
              .setRunId(runId)
              .setFirstEventId(events.getFirst().getEventId()));
    }
    runs.getLast().setLastEventId(events.getLast().getEventId());
  }
}
