package dev.anabranch.server.partition;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.partition.EncodedTransition.EncodedEvent;
import java.util.ArrayList;
import java.util.List;

/**
 * The last serialized events of the current run. They are consecutive and end at its last event.
 * Immutable.
 *
 * <p>Normally they are those since the last completed workflow task, which a sticky task carries. A
 * run that workers replay repeatedly keeps its whole history, until that exceeds the limits.
 */
record RecentEvents(ImmutableList<ByteString> events, int byteCount, boolean keepsWholeHistory) {
  static final RecentEvents EMPTY = new RecentEvents(ImmutableList.of(), 0, false);

  /** At most one page. */
  private static final int MAX_EVENT_COUNT = 1024;

  private static final int MAX_BYTE_COUNT = 256 << 10;

  /** Returns {@link #EMPTY} if {@code events} are too many or too large. */
  static RecentEvents copyEvents(List<ByteString> events) {
    RecentEvents copy = EMPTY.appendEvents(events);
    return copy.isWithinLimits() ? copy : EMPTY;
  }

  /** Returns the recent events after {@code transition}, which leaves {@code run} current. */
  RecentEvents addTransition(SerializedTransition transition, RunState run) {
    if (run.getRunId().isEmpty()) {
      return EMPTY;
    }
    List<ByteString> added = new ArrayList<>(4);
    for (EncodedEvent event : new EncodedTransition(transition.bytes(), run).getEvents()) {
      added.add(copyEvent(event.bytes()));
    }
    boolean isSameRun = run.getRunId().equals(transition.message().getRunId());
    RecentEvents extended = (isSameRun ? this : EMPTY).appendEvents(added);
    return extended.keepsWholeHistory && extended.isWithinLimits()
        ? extended
        : extended.getUnseenEvents(run);
  }

  /**
   * Returns the whole history of {@code run}, or this instance if that leaves a gap or is too
   * large.
   *
   * @param firstEvents consecutive events from the run's first
   */
  RecentEvents addFirstEvents(List<ByteString> firstEvents, RunState run) {
    long missingCount = run.getNextEventId() - 1 - events.size();
    if (missingCount > firstEvents.size()) {
      return this;
    }
    RecentEvents whole =
        new RecentEvents(ImmutableList.of(), 0, true)
            .appendEvents(
                firstEvents.subList(0, (int) missingCount).stream()
                    .map(RecentEvents::copyEvent)
                    .toList())
            .appendEvents(events);
    return whole.isWithinLimits() ? whole : this;
  }

  /** Returns the events that follow the last completed workflow task of {@code run}. */
  RecentEvents getUnseenEvents(RunState run) {
    // The default run of a deleted workflow gives -1.
    long unseenCount = run.getNextEventId() - 1 - run.getPreviousStartedEventId();
    return copyEvents(
        events.subList(Math.clamp(events.size() - unseenCount, 0, events.size()), events.size()));
  }

  private RecentEvents appendEvents(List<ByteString> added) {
    int totalByteCount = byteCount;
    for (ByteString event : added) {
      totalByteCount += event.size();
    }
    ImmutableList.Builder<ByteString> all =
        ImmutableList.builderWithExpectedSize(events.size() + added.size());
    return new RecentEvents(
        all.addAll(events).addAll(added).build(), totalByteCount, keepsWholeHistory);
  }

  /** A slice would keep its whole transition or extent in the cache. */
  private static ByteString copyEvent(ByteString event) {
    return UnsafeByteOperations.unsafeWrap(event.toByteArray());
  }

  private boolean isWithinLimits() {
    return events.size() <= MAX_EVENT_COUNT && byteCount <= MAX_BYTE_COUNT;
  }
}
