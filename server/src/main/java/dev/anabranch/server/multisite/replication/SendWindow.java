package dev.anabranch.server.multisite.replication;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Bounds the segments that one {@link LogShipper} has in flight. The window starts small, so that a
 * healed link does not start with a burst, and grows with each stored segment.
 *
 * <p>If a segment and the renewal of the lease are both overdue, they are taken to wait in the
 * queue of a saturated link. The window then shrinks, so that the queue drains before the lease
 * ends, and grows slowly afterwards. Either delay alone has other common causes.
 */
final class SendWindow {
  private static final int MAX_CALL_COUNT = 32;
  private static final int MIN_BYTES = 16 << 10;
  private static final int INITIAL_BYTES = 256 << 10;
  private static final int MAX_BYTES = 1 << 20;
  private static final int SLOW_GROWTH_DIVISOR = 8;
  private static final Duration MAX_CALL_DELAY = Duration.ofSeconds(1);

  private final ReplicationSession session;
  private final SequencedMap<Long, Long> sendNanosByLastSequence = new LinkedHashMap<>();
  private long inFlightBytes;
  private long windowBytes = INITIAL_BYTES;
  private boolean wasCongested;

  SendWindow(ReplicationSession session) {
    this.session = session;
  }

  /** Shrinks the window if the link is congested, and returns whether a segment may be sent. */
  boolean admitSegment() {
    shrinkIfCongested();
    return sendNanosByLastSequence.size() < MAX_CALL_COUNT && inFlightBytes < windowBytes;
  }

  /**
   * Skips the growth of the window, unless the renewal of the lease can be waiting for the link.
   */
  void openFully() {
    if (!session.context().authority().isRenewalLate()) {
      windowBytes = MAX_BYTES;
    }
  }

  long getWindowBytes() {
    return windowBytes;
  }

  long getFreeBytes() {
    return windowBytes - inFlightBytes;
  }

  void addSegment(long lastSequence, int byteCount) {
    sendNanosByLastSequence.put(lastSequence, session.getMonotonicNanos());
    inFlightBytes += byteCount;
  }

  void removeSegment(long lastSequence, int byteCount) {
    windowBytes += wasCongested ? byteCount / SLOW_GROWTH_DIVISOR : byteCount;
    if (windowBytes >= MAX_BYTES) {
      windowBytes = MAX_BYTES;
      wasCongested = false;
    }
    shrinkIfCongested();
    sendNanosByLastSequence.remove(lastSequence);
    inFlightBytes -= byteCount;
  }

  private void shrinkIfCongested() {
    if (!sendNanosByLastSequence.isEmpty()
        && session.getMonotonicNanos() - sendNanosByLastSequence.firstEntry().getValue()
            > MAX_CALL_DELAY.toNanos()
        && session.context().authority().isRenewalLate()) {
      windowBytes = MIN_BYTES;
      wasCongested = true;
    }
  }
}
