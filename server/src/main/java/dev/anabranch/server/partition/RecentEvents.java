package dev.anabranch.server.partition;

import com.google.common.collect.ImmutableList;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.Transition;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.List;

/**
 * The events of the current run since its last completed workflow task: the history that a sticky
 * task carries. They are consecutive and end at the run's last event. Immutable.
 */
record RecentEvents(ImmutableList<HistoryEvent> events, int byteCount) {
  static final RecentEvents EMPTY = new RecentEvents(ImmutableList.of(), 0);

  private static final int MAX_EVENT_COUNT = 256;
  private static final int MAX_BYTE_COUNT = 256 << 10;

  static RecentEvents copyEvents(List<HistoryEvent> events) {
    return new RecentEvents(
        ImmutableList.copyOf(events),
        events.stream().mapToInt(HistoryEvent::getSerializedSize).sum());
  }

  /** Returns the recent events after {@code transition}, which leaves {@code run} current. */
  RecentEvents addTransition(Transition transition, RunState run) {
    List<HistoryEvent> added = Transitions.getEvents(transition, run.getRunId());
    if (!run.getRunId().equals(transition.getRunId())) {
      return EMPTY.addEvents(added, run);
    }
    return added.isEmpty() ? this : addEvents(added, run);
  }

  private RecentEvents addEvents(List<HistoryEvent> added, RunState run) {
    int candidateCount = events.size() + added.size();
    ImmutableList.Builder<HistoryEvent> kept = ImmutableList.builderWithExpectedSize(8);
    int keptCount = 0;
    int keptBytes = 0;
    for (int index = 0; index < candidateCount; index++) {
      HistoryEvent event =
          index < events.size() ? events.get(index) : added.get(index - events.size());
      if (event.getEventId() > run.getPreviousStartedEventId()) {
        kept.add(event);
        keptCount++;
        keptBytes += event.getSerializedSize();
      }
    }
    return keptCount > MAX_EVENT_COUNT || keptBytes > MAX_BYTE_COUNT
        ? EMPTY
        : new RecentEvents(kept.build(), keptBytes);
  }
}
