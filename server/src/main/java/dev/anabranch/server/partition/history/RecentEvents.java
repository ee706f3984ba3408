package dev.anabranch.server.partition.history;

import dev.anabranch.protocol.state.RunState;
import org.jspecify.annotations.Nullable;

/**
 * The last events of the current run. They are consecutive and end at its last event. Immutable.
 *
 * @param earlier all events of the history's last page that precede {@code unseen}, or null. They
 *     are kept from the first replay of the run on, until that page exceeds the limits.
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
        before.unseen.sliceEvents(seenCount, oldCount).appendEvents(added),
        run);
  }

  /**
   * Returns the whole last page of {@code run}, unless that leaves a gap or is too large.
   *
   * @param events consecutive events from {@code firstEventId}
   */
  public RecentEvents addEarlierEvents(long firstEventId, EncodedEvents events, RunState run) {
    long missingCount = Math.max(0, run.getNextEventId() - unseen.count() - firstEventId);
    return missingCount > events.count()
            || firstEventId > HistoryPage.getFirstEventId(run.getNextEventId() - 1)
        ? this
        : createWithinLimits(events.sliceEvents(0, (int) missingCount), unseen, run);
  }

  /** Returns the number of events of the last page of {@code run} that precede {@code unseen}. */
  private static int countEarlierEvents(RunState run, EncodedEvents unseen) {
    long firstEventId = HistoryPage.getFirstEventId(run.getNextEventId() - 1);
    return (int) Math.max(0, run.getNextEventId() - unseen.count() - firstEventId);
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

  public int getEventCount() {
    return unseen.count() + (earlier == null ? 0 : earlier.count());
  }

  public int getByteCount() {
    return unseen.bytes().size() + (earlier == null ? 0 : earlier.bytes().size());
  }

  private static RecentEvents createWithinLimits(
      @Nullable EncodedEvents earlier, EncodedEvents unseen, RunState run) {
    if (unseen.count() > MAX_EVENT_COUNT || unseen.bytes().size() > MAX_BYTE_COUNT) {
      return EMPTY;
    }
    if (earlier != null) {
      int startIndex = earlier.count() - countEarlierEvents(run, unseen);
      var events = new RecentEvents(earlier.sliceEvents(startIndex, earlier.count()), unseen);
      if (events.getByteCount() <= MAX_BYTE_COUNT) {
        return events;
      }
    }
    return new RecentEvents(null, unseen);
  }
}
