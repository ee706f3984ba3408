package dev.anabranch.cluster.consensus.raft;

import dev.anabranch.protocol.consensus.AdmissionGrant;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * The leader's side of one member's recovery.
 *
 * <p>After it has seen the member's nonce, the leader confirms its leadership with a majority that
 * excludes the member. No later term then has a leader, so everything that the member has ever
 * acknowledged, and that can still commit, is in this leader's log. The member is admitted once it
 * stores that log. Once that log is committed, the member also stores its end as a vote floor,
 * which replaces what it may have forgotten: witnesses can then attest it after a power cut, even
 * if it has not caught up.
 *
 * <p>With five voters or more, such a majority can miss a candidate that holds a vote which the
 * member has forgotten. Ballots therefore expire, and the leader first outwaits them, unless every
 * other voter has answered it.
 */
final class Admission {
  static final Duration VOTE_LIFETIME = Duration.ofSeconds(4);

  /**
   * Adds a tick for the phase of the timer, one for a tick that is overdue, and one for clock
   * drift.
   */
  static final long DELAY_TICKS = VOTE_LIFETIME.dividedBy(ReplicatedLog.TICK_INTERVAL) + 3;

  private final AdmissionGrant grant;
  private long remainingTicks;
  private long firstRound;
  private long round;
  private boolean isGranted;

  Admission(long recoveryNonce, RaftStorage storage, boolean isGranted) {
    this.isGranted = isGranted;
    grant =
        AdmissionGrant.newBuilder()
            .setRecoveryNonce(recoveryNonce)
            .setRequiredIndex(storage.getLastIndex())
            .setRequiredTerm(storage.getEntryTerm(storage.getLastIndex()))
            .build();
    remainingTicks = needsDelay(storage.getMembers()) ? DELAY_TICKS : 0;
  }

  static boolean needsDelay(GroupMembers members) {
    return members.getMajority() < members.voters().size() - 1;
  }

  AdmissionGrant getGrant() {
    return grant;
  }

  boolean isGranted() {
    return isGranted;
  }

  void handleTick() {
    remainingTicks--;
  }

  /**
   * Starts the confirmation when it is due. Returns true once, when it has succeeded.
   *
   * @param unanimousRound supplies the last round that every voter has answered
   */
  boolean advanceConfirmation(
      long confirmedRound, LongSupplier unanimousRound, LongSupplier roundStarter) {
    if (isGranted) {
      return false;
    }
    if (remainingTicks > 0) {
      if (firstRound == 0) {
        firstRound = roundStarter.getAsLong();
      }
      isGranted = confirmedRound >= firstRound && unanimousRound.getAsLong() >= firstRound;
    } else {
      if (round == 0) {
        round = roundStarter.getAsLong();
      }
      isGranted = confirmedRound >= round;
    }
    return isGranted;
  }
}
