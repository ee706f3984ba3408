package dev.anabranch.cluster.membership;

import dev.anabranch.cluster.runtime.NodeClock;
import java.time.Duration;

/**
 * Detects that this node was paused or cut off for so long that leaders can have excluded its
 * replicas. It needs no task to have run since a pause. Thread-safe.
 */
final class PeerContact {
  /** A leader excludes a voter after 3 s without a response, and asks for one every 500 ms. */
  private static final Duration ABSENCE_TIMEOUT = Duration.ofSeconds(2);

  private final NodeClock clock;
  private boolean hasHadContact;
  private long lastContactNanos;
  private long lastAbsenceEndNanos;
  private boolean isReturnUnconfirmed;

  PeerContact(NodeClock clock) {
    this.clock = clock;
  }

  /** Records that this process runs, and has had a response from its site. */
  synchronized void recordContact() {
    long nowNanos = clock.getMonotonicNanos();
    if (isAbsent(nowNanos)) {
      isReturnUnconfirmed = true;
      lastAbsenceEndNanos = nowNanos;
    }
    hasHadContact = true;
    lastContactNanos = nowNanos;
  }

  /** Returns the time from the end of the last absence to {@code nanos}, which can be negative. */
  synchronized Duration getTimeSinceAbsence(long nanos) {
    return Duration.ofNanos(nanos - lastAbsenceEndNanos);
  }

  /**
   * Records that all replicas counted according to a heartbeat that was sent at {@code sendNanos}.
   * Within an interval of the absence, the leaders' reports and the local logs can predate it.
   */
  synchronized void confirmReturn(long sendNanos) {
    if (getTimeSinceAbsence(sendNanos).compareTo(MemberAgent.HEARTBEAT_INTERVAL) >= 0) {
      isReturnUnconfirmed = false;
    }
  }

  synchronized boolean mayBeExcluded() {
    return isReturnUnconfirmed || isAbsent(clock.getMonotonicNanos());
  }

  private boolean isAbsent(long nowNanos) {
    return hasHadContact && nowNanos - lastContactNanos > ABSENCE_TIMEOUT.toNanos();
  }
}
