package dev.anabranch.server.partition.history;

import dev.anabranch.protocol.state.RunState;
import org.jspecify.annotations.Nullable;

/**
 * The last events of the current run. They are consecutive and end at its last event. Immutable.
 *
 * @param earlier all events before {@code unseen}, or null. They are kept from the first replay of
 *     the run on, until the history exceeds the limits.
 * @param unseen events since the last completed workflow task, which a sticky task carries
 */
public record RecentEvents(@Nullable EncodedEvents earlier, EncodedEvents unseen) {
  public static final RecentEvents EMPTY = new RecentEvents(null, EncodedEvents.EMPTY);

  /** At most one page. */
  private static final int MAX_EVENT_COUNT = HistoryPage.MAX_PAGE_SIZE;

  private static final int MAX_BYTE_COUNT = 512 << 10;

  /** Returns the recent events after {@code transition}, which leaves {@code run} current. */
  public RecentEvents addTransition(SerializedTransition transition, RunState run) {
    if (run.getRunId().isEmpty() || transition.bytes().length > 2 * MAX_BYTE_COUNT) {
      return EMPTY;
    }
    EncodedEvents added = new EncodedTransition(transition.bytes(), run).copyEvents();
    RecentEvents before = run.getRunId().equals(transition.message().getRunId()) ? this : EMPTY;
    long unseenCount = run.getNextEventId() - 1 - run.getPreviousStartedEventId();
    int oldCount = before.unseen.count();
    int seenCount = Math.clamp(oldCount + added.count() - unseenCount, 0, oldCount);
    return createWithinLimits(
        before.earlier == null
            ? null
            : before.earlier.appendEvents(before.unseen.sliceEvents(0, seenCount)),
        before.unseen.sliceEvents(seenCount, oldCount).appendEvents(added));
  }

  /**
   * Returns the whole history of {@code run}, unless that leaves a gap or is too large.
   *
   * @param firstEvents consecutive events from the run's first
   */
  public RecentEvents addFirstEvents(EncodedEvents firstEvents, RunState run) {
    long missingCount = run.getNextEventId() - 1 - unseen.count();
    return missingCount > firstEvents.count()
        ? this
        : createWithinLimits(firstEvents.sliceEvents(0, (int) missingCount), unseen);
  }

  /** Returns the events of {@code run} in the inclusive range, if they are all here. */
  public @Nullable EncodedEvents findEvents(RunState run, long firstEventId, long lastEventId) {
    long nextEventId = run.getNextEventId();
    EncodedEvents events =
        earlier != null && firstEventId < nextEventId - unseen.count()
            ? earlier.appendEvents(unseen)
            : unseen;
    long startEventId = nextEventId - events.count();
    return startEventId <= firstEventId && lastEventId < nextEventId
        ? events.sliceEvents(
            (int) (firstEventId - startEventId), (int) (lastEventId - startEventId) + 1)
        : null;
  }

  public int getByteCount() {
    return unseen.bytes().size() + (earlier == null ? 0 : earlier.bytes().size());
  }

  private static RecentEvents createWithinLimits(
      @Nullable EncodedEvents earlier, EncodedEvents unseen) {
    RecentEvents events = new RecentEvents(earlier, unseen);
    int eventCount = unseen.count() + (earlier == null ? 0 : earlier.count());
    if (eventCount <= MAX_EVENT_COUNT && events.getByteCount() <= MAX_BYTE_COUNT) {
      return events;
    }
    return earlier == null ? EMPTY : createWithinLimits(null, unseen);
  }
}
