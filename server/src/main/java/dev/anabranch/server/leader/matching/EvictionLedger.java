package dev.anabranch.server.leader.matching;

import dev.anabranch.cluster.runtime.BoundedMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The eviction tasks that this node has sent, and those that workers have confirmed. A forgotten
 * entry costs one more eviction. Thread-safe.
 */
final class EvictionLedger {
  private static final int MAX_ENTRY_COUNT = 20_000;

  /** Includes the tasks that timed out, since a slow worker's confirmation is as valid. */
  private final SequencedMap<String, Eviction> unconfirmedByToken =
      BoundedMap.createFifoMap(MAX_ENTRY_COUNT);

  private final SequencedMap<CachedWorkflow, Eviction> lastUnconfirmed =
      BoundedMap.createFifoMap(MAX_ENTRY_COUNT);
  private final SequencedMap<CachedWorkflow, String> confirmedEpochs =
      BoundedMap.createFifoMap(MAX_ENTRY_COUNT);
  private final SequencedMap<String, EvictionTaskKind> confirmedKinds =
      BoundedMap.createFifoMap(MAX_ENTRY_COUNT);

  /** Returns the epoch of the last confirmed eviction, or the empty string. */
  synchronized String getConfirmedEpoch(CachedWorkflow workflow) {
    return confirmedEpochs.getOrDefault(workflow, "");
  }

  /** Starts with the kind that the worker last confirmed, and alternates while it is silent. */
  synchronized EvictionTaskKind selectKind(CachedWorkflow workflow) {
    Eviction previous = lastUnconfirmed.get(workflow);
    return previous != null
        ? previous.kind().getAlternative()
        : confirmedKinds.getOrDefault(workflow.cacheKey(), EvictionTaskKind.EMPTY_HISTORY);
  }

  synchronized void addEviction(Eviction eviction) {
    unconfirmedByToken.putLast(eviction.token(), eviction);
    lastUnconfirmed.putLast(eviction.getWorkflow(), eviction);
  }

  /** Returns whether {@code eviction} is neither confirmed nor followed by another one. */
  synchronized boolean isLastUnconfirmed(Eviction eviction) {
    return eviction.equals(lastUnconfirmed.get(eviction.getWorkflow()));
  }

  /** Returns the eviction, or null if no unconfirmed one of the namespace has {@code token}. */
  synchronized @Nullable Eviction confirmEviction(String namespaceId, String token) {
    Eviction eviction = unconfirmedByToken.get(token);
    if (eviction == null || !eviction.getWorkflow().namespaceId().equals(namespaceId)) {
      return null;
    }
    unconfirmedByToken.remove(token);
    lastUnconfirmed.remove(eviction.getWorkflow());
    confirmedEpochs.putLast(eviction.getWorkflow(), eviction.epoch());
    confirmedKinds.putLast(eviction.getWorkflow().cacheKey(), eviction.kind());
    return eviction;
  }
}
