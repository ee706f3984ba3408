package dev.anabranch.server.leader.request;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.server.partition.Confirmations;
import dev.anabranch.server.partition.Partition;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The waits of one request for a second site. Each fails with {@code UNAVAILABLE} at its timeout.
 */
public final class ConfirmationWaiter {
  private final Partition partition;
  private final String namespaceId;
  private final NodeClock clock;
  private final boolean isClientCall;
  private final long admissionDeadlineNanos;

  /**
   * @param timeoutMillis how long the caller waits for this attempt, or zero for no limit.
   *     Admission ends before that, so that the caller learns the cause and the request has no
   *     effect.
   * @param isClientCall false for a schedule or a batch. Their calls are repeated until they
   *     succeed, so they skip admission, and their waits give replication no priority.
   */
  public ConfirmationWaiter(
      Partition partition,
      String namespaceId,
      NodeClock clock,
      long timeoutMillis,
      boolean isClientCall) {
    this.partition = partition;
    this.namespaceId = namespaceId;
    this.clock = clock;
    this.isClientCall = isClientCall;
    Duration admissionTimeout =
        timeoutMillis == 0
            ? Confirmations.TIMEOUT
            : Comparators.min(Confirmations.TIMEOUT, Duration.ofMillis(timeoutMillis * 4 / 5));
    this.admissionDeadlineNanos = clock.getMonotonicNanos() + admissionTimeout.toNanos();
  }

  CompletableFuture<Void> awaitCurrentStandby() {
    return partition
        .getWriteLease()
        .awaitWritable(namespaceId)
        .thenCompose(
            _ ->
                !isClientCall
                    ? completedFuture(null)
                    : prioritizeWait(
                        partition
                            .getConfirmations()
                            .awaitCurrentStandby(namespaceId, getAdmissionTimeout())));
  }

  CompletableFuture<Void> awaitConfirmedStart(TransitionId id) {
    return awaitConfirmed(id, getAdmissionTimeout());
  }

  CompletableFuture<Void> awaitConfirmedAnswer(TransitionId id) {
    return awaitConfirmed(id, Confirmations.TIMEOUT);
  }

  private CompletableFuture<Void> awaitConfirmed(TransitionId id, Duration timeout) {
    return TransitionIds.isNone(id)
        ? completedFuture(null)
        : prioritizeWait(partition.getConfirmations().awaitConfirmed(namespaceId, id, timeout))
            .thenRun(
                () -> partition.getWriteLease().requireLease(namespaceId, id.getFailoverVersion()));
  }

  private CompletableFuture<Void> prioritizeWait(CompletableFuture<Void> wait) {
    if (isClientCall) {
      partition.getConfirmations().prioritizeShipping(namespaceId, wait);
    }
    return wait;
  }

  private Duration getAdmissionTimeout() {
    return Duration.ofNanos(Math.max(0, admissionDeadlineNanos - clock.getMonotonicNanos()));
  }
}
