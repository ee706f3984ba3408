package dev.anabranch.server.leader.matching;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The polls of one queue that have not ended, each either idle or claimed. Not thread-safe. */
final class PollSet {
  /** How long a claim keeps its poll from other tasks. */
  static final Duration CLAIM_TIMEOUT = Duration.ofMillis(250);

  private final SequencedSet<Poll> idlePolls = new LinkedHashSet<>();
  private final SequencedMap<Poll, PollClaim> claims = new LinkedHashMap<>();

  int getIdleCount() {
    return idlePolls.size();
  }

  int getClaimedCount() {
    return claims.size();
  }

  boolean isEmpty() {
    return idlePolls.isEmpty() && claims.isEmpty();
  }

  boolean hasClaims() {
    return !claims.isEmpty();
  }

  void addPoll(Poll poll) {
    idlePolls.add(poll);
  }

  /** Returns the poll that has waited longest. */
  Poll getFirstIdlePoll() {
    return idlePolls.getFirst();
  }

  @Nullable Poll findIdlePollOfSameWorker(Poll poll) {
    return findPollOfSameWorker(idlePolls.stream(), poll);
  }

  void addClaim(PollClaim claim) {
    idlePolls.remove(claim.getPoll());
    claims.put(claim.getPoll(), claim);
  }

  /** Makes the claim's poll idle, unless the claim has already lost it. */
  void releaseClaim(PollClaim claim) {
    if (claims.remove(claim.getPoll(), claim)) {
      idlePolls.addFirst(claim.getPoll());
    }
  }

  void releaseSlowClaims(long nowNanos) {
    while (!claims.isEmpty()) {
      PollClaim oldestClaim = claims.firstEntry().getValue();
      if (nowNanos - oldestClaim.getClaimNanos() < CLAIM_TIMEOUT.toNanos()) {
        return;
      }
      releaseClaim(oldestClaim);
    }
  }

  /** Removes {@code poll}, and returns false if it had already ended. */
  boolean endPoll(Poll poll) {
    return claims.remove(poll) != null || idlePolls.remove(poll);
  }

  /** Removes and returns the idle polls that match {@code filter}. */
  List<Poll> endIdlePolls(Predicate<Poll> filter) {
    List<Poll> endedPolls = idlePolls.stream().filter(filter).toList();
    endedPolls.forEach(idlePolls::remove);
    return endedPolls;
  }

  /**
   * Removes and returns {@code poll} or, if it has ended, another poll of the same worker that
   * matches {@code filter}.
   */
  @Nullable Poll endPollOfSameWorker(Poll poll, Predicate<Poll> filter) {
    if (endPoll(poll)) {
      return poll;
    }
    Poll substitute =
        findPollOfSameWorker(
            Stream.concat(idlePolls.stream(), claims.keySet().stream()).filter(filter), poll);
    return substitute != null && endPoll(substitute) ? substitute : null;
  }

  /** Returns the time from {@code nowNanos} to the first expiry of an idle poll. */
  OptionalLong getNanosUntilExpiry(long nowNanos) {
    return idlePolls.stream().mapToLong(poll -> poll.getExpiryNanos() - nowNanos).min();
  }

  private static @Nullable Poll findPollOfSameWorker(Stream<Poll> candidates, Poll poll) {
    return candidates
        .filter(candidate -> candidate.getRequest().isFromSameWorker(poll.getRequest()))
        .findFirst()
        .orElse(null);
  }
}
