package dev.anabranch.server.partition;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.ScheduledTask;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.namespace.NamespaceShares;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Requests that wait for a committed change of a workflow. They do not keep it in the cache. */
final class WorkflowWaiters {
  private static final int MAX_WAITER_COUNT = 100_000;

  private final LeaderSession session;
  private final Function<WorkflowKey, CompletableFuture<WorkflowSnapshot>> workflowReader;
  private final Multimap<WorkflowKey, Waiter> waiters = LinkedHashMultimap.create();
  private final NamespaceShares waiterCounts =
      new NamespaceShares(
          "open long polls of this namespace in this partition",
          NamespaceShares.toCapacity(MAX_WAITER_COUNT));

  private static final class Waiter {
    final Predicate<WorkflowSnapshot> condition;
    final CompletableFuture<WorkflowSnapshot> result = new CompletableFuture<>();

    /** Null for a large workflow, which is read again at the timeout. */
    @Nullable WorkflowSnapshot latest;

    Waiter(Predicate<WorkflowSnapshot> condition) {
      this.condition = condition;
    }

    void offerSnapshot(WorkflowSnapshot snapshot, boolean isLarge) {
      latest = isLarge ? null : snapshot;
      try {
        if (condition.test(snapshot)) {
          result.complete(snapshot);
        }
      } catch (RuntimeException e) {
        result.completeExceptionally(Failures.reportFailure(snapshot.key(), e));
      }
    }
  }

  WorkflowWaiters(
      LeaderSession session,
      Function<WorkflowKey, CompletableFuture<WorkflowSnapshot>> workflowReader) {
    this.workflowReader = workflowReader;
    this.session = session;
  }

  /** Offers {@code condition} the present state of {@code entry} and each later one. */
  CompletableFuture<WorkflowSnapshot> addWaiter(
      WorkflowEntry entry, Predicate<WorkflowSnapshot> condition, Duration timeout) {
    WorkflowKey key = entry.getKey();
    Runnable release;
    try {
      release = waiterCounts.reserveAmount(key.namespaceId(), 1);
    } catch (ApiException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
    WorkflowSnapshot snapshot = entry.createSnapshot();
    Waiter waiter = new Waiter(condition);
    CompletableFuture<Void> confirmation = session.confirmLeadership();
    waiters.put(key, waiter);
    ScheduledTask expiry = session.getLoop().schedule(timeout, () -> expireWaiter(key, waiter));
    Futures.handleOutcome(
        waiter.result,
        (_, _) -> {
          waiters.remove(key, waiter);
          expiry.cancel();
          release.run();
        });
    waiter.offerSnapshot(snapshot, entry.isLarge());
    // The first snapshot can be uncommitted, so no result leaves before the confirmation.
    return confirmation.thenCompose(_ -> waiter.result);
  }

  void notifyAfterCommit(WorkflowEntry entry) {
    if (!waiters.containsKey(entry.getKey())) {
      return;
    }
    // A waiter that arrives later has seen this snapshot already, and must not go back to it.
    List<Waiter> present = List.copyOf(waiters.get(entry.getKey()));
    WorkflowSnapshot snapshot = entry.createSnapshot();
    boolean isLarge = entry.isLarge();
    Futures.runOnSuccess(
        session.awaitCommit(),
        () -> present.forEach(waiter -> waiter.offerSnapshot(snapshot, isLarge)));
  }

  private void expireWaiter(WorkflowKey key, Waiter waiter) {
    if (waiter.latest != null) {
      waiter.result.complete(waiter.latest);
    } else {
      Futures.forwardResult(workflowReader.apply(key), waiter.result);
    }
  }

  void close() {
    for (Waiter waiter : List.copyOf(waiters.values())) {
      waiter.result.completeExceptionally(Failures.createSessionClosedError());
    }
  }
}
