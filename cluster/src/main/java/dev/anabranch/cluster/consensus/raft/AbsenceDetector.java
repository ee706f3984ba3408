package dev.anabranch.cluster.consensus.raft;

/**
 * Decides when a leader treats one voter as absent, for {@link VoterExclusion}. A wrong decision
 * costs availability only.
 *
 * <p>A process that has stopped would not count after its restart anyway, so a closed connection
 * soon makes it absent. A silent one may be paused or cut off, and could still replace another
 * voter, so its timeout is longer.
 */
final class AbsenceDetector {
  private static final int DISCONNECTED_TICKS = 2;
  private static final int SILENT_TICKS = 12;

  /** A later disconnect can be the transport's own timeout. */
  private static final int MAX_TICKS_BEFORE_DISCONNECT = 8;

  private int silentTicks;
  private int disconnectedTicks = -1;
  private boolean isAbsent;

  AbsenceDetector(boolean isAbsent) {
    this.isAbsent = isAbsent;
  }

  boolean isAbsent() {
    return isAbsent;
  }

  /** Records that the leader, or one of its followers, has heard from the voter. */
  void recordContact() {
    silentTicks = 0;
    disconnectedTicks = -1;
    isAbsent = false;
  }

  void handleDisconnect() {
    if (disconnectedTicks < 0 && silentTicks <= MAX_TICKS_BEFORE_DISCONNECT) {
      disconnectedTicks = 0;
    }
  }

  void handleTick() {
    silentTicks++;
    if (disconnectedTicks >= 0) {
      disconnectedTicks++;
    }
    isAbsent |= disconnectedTicks >= DISCONNECTED_TICKS || silentTicks >= SILENT_TICKS;
  }
}
