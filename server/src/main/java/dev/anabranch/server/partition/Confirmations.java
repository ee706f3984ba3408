package dev.anabranch.server.partition;

import dev.anabranch.protocol.identifiers.TransitionId;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Tells which transitions of a partition can no longer lose (R9). Called on its loop. */
public interface Confirmations {
  /** Ends the message of an attempt that has written nothing. The calling node can remove it. */
  String NO_EFFECT_SUFFIX = " This attempt had no effect.";

  /** A site that lags by more than this does not count for {@link #canConfirmWrites}. */
  Duration MAX_CONFIRMATION_LAG = Duration.ofSeconds(2);

  /**
   * The longest wait of a request. Shorter than the timeout of a routed call, so that the client
   * learns the cause.
   */
  Duration TIMEOUT = Duration.ofSeconds(5);

  /** Returns whether the namespace acknowledges only confirmed writes. */
  boolean hasMultiSiteDurability(String namespaceId);

  /** Returns whether any activity of the namespace can be a multi-site step. */
  boolean hasMultiSiteSteps(String namespaceId);

  /** Returns whether enough sites are reachable and current to confirm a new write promptly. */
  boolean canConfirmWrites(String namespaceId);

  /**
   * Returns false if no standby that can take over can confirm a write: the namespace has none or
   * only lagging ones that join, a declaration is pending, or the attached sites are no
   * confirmation quorum.
   */
  boolean hasConfirmationQuorum(String namespaceId);

  /**
   * Returns the time in which a new write is expected to be confirmed, as a share of the
   * namespace's maximum replication lag. It is zero without that setting or a confirmation quorum.
   */
  double getShareOfMaxLag(String namespaceId);

  /** Returns whether every site of the namespace is known to store the transition {@code id}. */
  boolean isStoredAtAllSites(String namespaceId, TransitionId id);

  /**
   * Returns whether this site knows that the transition {@code id} is confirmed, so that neither it
   * nor one of its ancestors can lose (R9). It needs no lease.
   */
  boolean isConfirmed(String namespaceId, TransitionId id);

  /**
   * Returns an immutable set of the transitions that no site can need from this one alone: those
   * that are now confirmed, or stored at all sites. Any thread can use it.
   */
  Predicate<TransitionId> snapshotReplicatedIds(String namespaceId);

  /**
   * Returns whether {@code id} is in a stranded tail that every site stores with all its rivals. If
   * it is on this site's winning branch, it can then no longer lose, although it is not confirmed.
   */
  boolean isSettled(String namespaceId, TransitionId id);

  /** Completes when {@link #isConfirmed}. Fails with {@code UNAVAILABLE} after {@code timeout}. */
  CompletableFuture<Void> awaitConfirmed(String namespaceId, TransitionId id, Duration timeout);

  /** Like {@link #awaitConfirmed}, for the last committed transition of {@code failoverVersion}. */
  CompletableFuture<Void> awaitConfirmedLog(
      String namespaceId, long failoverVersion, Duration timeout);

  /**
   * Until {@code wait} completes, ships the namespace's log ahead of those of other partitions, and
   * exempts it from the standby's pacing. Call it only for the wait of a client.
   */
  void prioritizeShipping(String namespaceId, CompletableFuture<?> wait);

  /** Returns false if control operations are acknowledged with one copy. */
  default boolean confirmsControlOperations(String namespaceId) {
    return hasConfirmationQuorum(namespaceId) || hasMultiSiteDurability(namespaceId);
  }

  /**
   * Completes when {@link #canConfirmWrites}, or unless {@link #confirmsControlOperations}. Fails
   * with {@code UNAVAILABLE} after {@code timeout}.
   */
  CompletableFuture<Void> awaitCurrentStandby(String namespaceId, Duration timeout);
}
