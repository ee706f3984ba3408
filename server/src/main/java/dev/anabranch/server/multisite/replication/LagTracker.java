package dev.anabranch.server.multisite.replication;

import com.google.common.primitives.Longs;
import dev.anabranch.protocol.replication.PeerProgress;
import dev.anabranch.protocol.replication.Watermark;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Measures what one peer lacks of one log. It stores the peer's progress, so that a later leader
 * reports the same lag although it cannot reach the peer.
 */
final class LagTracker {
  /** A shorter lag says nothing about the capacity of the link. */
  private static final long MIN_BACKLOG_MILLIS = 500;

  /**
   * For this time after a backlog, the rate is the capacity of the link at any lag. Held tasks
   * resume in a burst, which can write many seconds of that capacity before its first entry is old.
   */
  private static final long BACKLOG_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final double RATE_TIME_CONSTANT_MILLIS = 3_000;
  private static final double MIN_BYTES_PER_MILLISECOND = 1;

  private final ReplicationSession session;
  private final OriginLog log;
  private final CommitTimes commitTimes;
  private PeerProgress storedProgress;
  private Watermark position;
  private double bytesPerMillisecond;
  private long rateNanos;
  private long backlogEndNanos;

  LagTracker(ReplicationSession session, OriginLog log, String site) {
    this.session = session;
    this.log = log;
    this.rateNanos = session.getMonotonicNanos();
    this.backlogEndNanos = rateNanos;
    this.commitTimes = new CommitTimes(log.getCommitted().getSequence());
    this.storedProgress =
        log.getDescriptor().getPeerProgressList().stream()
            .filter(progress -> progress.getSite().equals(site))
            .findFirst()
            .orElseGet(() -> PeerProgress.newBuilder().setSite(site).build());
    this.position = storedProgress.getAcknowledged();
  }

  /** Returns the position that the peer last reported to this leader or to an earlier one. */
  Watermark getPosition() {
    return position;
  }

  void setPosition(Watermark newPosition) {
    bytesPerMillisecond =
        getDecayedRate()
            + Math.max(0, newPosition.getByteCount() - position.getByteCount())
                / RATE_TIME_CONSTANT_MILLIS;
    rateNanos = session.getMonotonicNanos();
    position = newPosition;
    commitTimes.discardThrough(position.getSequence());
  }

  void recordCommit() {
    commitTimes.recordCommit(log.getCommitted().getSequence(), session.getMonotonicNanos());
  }

  /** Returns the age of the oldest entry that the peer lacks, if this leader committed it. */
  OptionalLong findLagNanos() {
    OptionalLong commitNanos = commitTimes.findCommitNanos(position.getSequence() + 1);
    return commitNanos.isPresent()
        ? OptionalLong.of(session.getMonotonicNanos() - commitNanos.getAsLong())
        : commitNanos;
  }

  /** Returns the age of the oldest committed entry that the peer lacks, or an upper bound. */
  long getLagMillis() {
    if (!isBehind()) {
      return 0;
    }
    OptionalLong lagNanos = findLagNanos();
    if (lagNanos.isPresent()) {
      return TimeUnit.NANOSECONDS.toMillis(lagNanos.getAsLong());
    }
    boolean hasRegressed = position.getSequence() < storedProgress.getAcknowledged().getSequence();
    long sinceMillis =
        Longs.max(
            hasRegressed ? 0 : storedProgress.getNextCommitMillis(),
            position.getCompleteThroughMillis(),
            log.getDescriptor().getActivation().getActivationTimeMillis());
    return Math.max(0, session.getWallClockMillis() - sinceMillis);
  }

  /**
   * Returns the lag that the next entry will have, or the present lag if that is longer. The
   * present one alone shows too late that the writes exceed the link.
   */
  long estimateNextLagMillis() {
    long lagMillis = getLagMillis();
    long nowNanos = session.getMonotonicNanos();
    if (lagMillis >= MIN_BACKLOG_MILLIS) {
      backlogEndNanos = nowNanos + BACKLOG_EXPIRY_NANOS;
    } else if (nowNanos - backlogEndNanos >= 0) {
      return lagMillis;
    }
    long backlogBytes = log.getCommitted().getByteCount() - position.getByteCount();
    return Math.max(
        lagMillis, (long) (backlogBytes / Math.max(MIN_BYTES_PER_MILLISECOND, getDecayedRate())));
  }

  private double getDecayedRate() {
    double elapsedMillis = (session.getMonotonicNanos() - rateNanos) / 1e6;
    return bytesPerMillisecond * StrictMath.exp(-elapsedMillis / RATE_TIME_CONSTANT_MILLIS);
  }

  /** Stages the peer's progress if it has changed. */
  void storeProgress() {
    boolean hasMoved = position.getSequence() != storedProgress.getAcknowledged().getSequence();
    if (hasMoved || (isBehind() && storedProgress.getNextCommitMillis() == 0)) {
      storedProgress =
          storedProgress.toBuilder()
              .setAcknowledged(position)
              .setNextCommitMillis(isBehind() ? session.getWallClockMillis() - getLagMillis() : 0)
              .build();
      log.setPeerProgress(storedProgress);
    }
  }

  boolean isBehind() {
    return position.getSequence() < log.getCommitted().getSequence();
  }
}
