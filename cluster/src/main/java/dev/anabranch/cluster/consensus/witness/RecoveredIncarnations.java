package dev.anabranch.cluster.consensus.witness;

import com.google.common.collect.Lists;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.consensus.DiskClassification;
import dev.anabranch.protocol.consensus.DiskClassification.Result;
import dev.anabranch.protocol.consensus.DiskHeartbeat;
import dev.anabranch.protocol.consensus.DiskQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * The last consecutive incarnations on this node's disk, and the witnesses' classifications of
 * their heartbeats.
 *
 * <p>A replica that stayed recovering during the last incarnation counted in an earlier one. It has
 * forgotten nothing if the disk was current at the end of that incarnation and of every later
 * incarnation. Incarnations are therefore attested from the newest to the oldest, and an objection
 * to one incarnation also excludes all earlier incarnations.
 */
final class RecoveredIncarnations {
  static final int MAX_INCARNATION_COUNT = 4;

  private static final class Incarnation {
    private final DiskHeartbeat lastHeartbeat;
    private final Set<NodeId> consentingWitnesses = new TreeSet<>();
    private boolean isTrusted;

    Incarnation(DiskHeartbeat lastHeartbeat) {
      this.lastHeartbeat = lastHeartbeat;
    }
  }

  private final List<Incarnation> incarnations;

  /**
   * The number of incarnations, from the start of {@code incarnations}, that can no longer be
   * attested.
   */
  private int excludedCount;

  /** {@code lastHeartbeats} has the last heartbeat of each incarnation, oldest first. */
  RecoveredIncarnations(List<DiskHeartbeat> lastHeartbeats) {
    int skippedCount = Math.max(0, lastHeartbeats.size() - MAX_INCARNATION_COUNT);
    incarnations = lastHeartbeats.stream().skip(skippedCount).map(Incarnation::new).toList();
  }

  boolean hasUndecidedIncarnation() {
    return getAttestableIncarnations().stream().anyMatch(incarnation -> !incarnation.isTrusted);
  }

  boolean isAttestable(long incarnationId) {
    return getAttestableIncarnations().stream()
        .anyMatch(incarnation -> incarnation.lastHeartbeat.getIncarnationId() == incarnationId);
  }

  void excludeAllIncarnations() {
    excludedCount = incarnations.size();
  }

  /**
   * Returns the heartbeats that a later process can ask about, other than that of {@code
   * incarnationId}.
   */
  List<DiskHeartbeat> getHeartbeatsBefore(long incarnationId) {
    return getAttestableIncarnations().stream()
        .map(incarnation -> incarnation.lastHeartbeat)
        .takeWhile(heartbeat -> heartbeat.getIncarnationId() != incarnationId)
        .toList();
  }

  DiskQuery createQuery(long currentIncarnationId) {
    List<DiskHeartbeat> heartbeats =
        Lists.transform(incarnations, incarnation -> incarnation.lastHeartbeat);
    return DiskQuery.newBuilder()
        .addAllEarlierHeartbeats(heartbeats.subList(0, heartbeats.size() - 1))
        .setRecoveredHeartbeat(heartbeats.getLast())
        .setCurrentIncarnationId(currentIncarnationId)
        .build();
  }

  /** Records an answer to {@link #createQuery}. Returns whether it has a new objection. */
  boolean recordClassification(NodeId witness, DiskClassification classification) {
    List<Result> results = new ArrayList<>(classification.getEarlierResultsList());
    results.add(classification.getResult());
    // A witness of an older release classifies only the newest incarnation.
    int firstIndex = incarnations.size() - results.size();
    int previousExcludedCount = excludedCount;
    for (int index = Math.max(firstIndex, excludedCount); index < incarnations.size(); index++) {
      Result result = results.get(index - firstIndex);
      if (result == Result.OLD) {
        excludedCount = index + 1;
      } else {
        incarnations.get(index).consentingWitnesses.add(witness);
      }
    }
    return excludedCount > previousExcludedCount;
  }

  /**
   * Returns, once each, the incarnations whose count of witnesses without an objection, and that of
   * all later incarnations, passes {@code isSufficient}.
   */
  List<Long> pollAttestedIncarnationIds(IntPredicate isSufficient) {
    List<Long> incarnationIds = new ArrayList<>();
    for (Incarnation incarnation : getAttestableIncarnations().reversed()) {
      if (!isSufficient.test(incarnation.consentingWitnesses.size())) {
        break;
      }
      if (!incarnation.isTrusted) {
        incarnation.isTrusted = true;
        incarnationIds.add(incarnation.lastHeartbeat.getIncarnationId());
      }
    }
    return incarnationIds;
  }

  private List<Incarnation> getAttestableIncarnations() {
    return incarnations.subList(excludedCount, incarnations.size());
  }
}
