package dev.anabranch.cluster.consensus.witness;

import dev.anabranch.cluster.consensus.raft.GroupMembers;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.consensus.DiskClassification;
import dev.anabranch.protocol.consensus.DiskClassification.Result;
import dev.anabranch.protocol.consensus.DiskHeartbeat;
import dev.anabranch.protocol.consensus.DiskHeartbeatObservation;
import dev.anabranch.protocol.consensus.DiskQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The last heartbeat that this node has received from each recent incarnation of each peer. It
 * shows that a disk is old if the disk's heartbeat is lower, and never that a disk is current.
 */
final class PeerObservations {
  /** Per peer, one heartbeat for each recent incarnation, oldest first. No list is empty. */
  private final Map<NodeId, List<DiskHeartbeat>> observations = new TreeMap<>();

  PeerObservations(List<DiskHeartbeatObservation> recoveredObservations) {
    for (DiskHeartbeatObservation recovered : recoveredObservations) {
      addIncarnation(GroupMembers.decodeMember(recovered.getNode()), recovered.getHeartbeat());
    }
  }

  boolean isEmpty() {
    return observations.isEmpty();
  }

  List<DiskHeartbeatObservation> encodeObservations() {
    List<DiskHeartbeatObservation> encoded = new ArrayList<>();
    observations.forEach(
        (peer, heartbeats) ->
            heartbeats.forEach(heartbeat -> encoded.add(encodeObservation(peer, heartbeat))));
    return encoded;
  }

  /** Returns whether {@code heartbeat} is the first of its incarnation. */
  boolean recordHeartbeat(NodeId peer, DiskHeartbeat heartbeat) {
    List<DiskHeartbeat> heartbeats = getIncarnations(peer);
    if (heartbeats.isEmpty()
        || heartbeats.getLast().getIncarnationId() != heartbeat.getIncarnationId()) {
      addIncarnation(peer, heartbeat);
      return true;
    }
    if (heartbeat.getSequence() > heartbeats.getLast().getSequence()) {
      heartbeats.set(heartbeats.size() - 1, heartbeat);
    }
    return false;
  }

  DiskClassification classifyDisk(NodeId peer, DiskQuery query) {
    Set<Long> laterIncarnationIds = new TreeSet<>();
    laterIncarnationIds.add(query.getCurrentIncarnationId());
    Result result = classifyHeartbeat(peer, query.getRecoveredHeartbeat(), laterIncarnationIds);
    laterIncarnationIds.add(query.getRecoveredHeartbeat().getIncarnationId());
    List<Result> earlierResults = new ArrayList<>();
    for (DiskHeartbeat heartbeat : query.getEarlierHeartbeatsList().reversed()) {
      earlierResults.addFirst(classifyHeartbeat(peer, heartbeat, laterIncarnationIds));
      laterIncarnationIds.add(heartbeat.getIncarnationId());
    }
    return DiskClassification.newBuilder()
        .setCurrentIncarnationId(query.getCurrentIncarnationId())
        .setResult(result)
        .addAllEarlierResults(earlierResults)
        .build();
  }

  /**
   * Compares {@code disk} with the newest observation that is not of {@code laterIncarnationIds}.
   */
  private Result classifyHeartbeat(NodeId peer, DiskHeartbeat disk, Set<Long> laterIncarnationIds) {
    return getIncarnations(peer).reversed().stream()
        .filter(observed -> !laterIncarnationIds.contains(observed.getIncarnationId()))
        .findFirst()
        .filter(observed -> isOlder(disk, observed))
        .map(_ -> Result.OLD)
        .orElse(Result.UNKNOWN);
  }

  private static boolean isOlder(DiskHeartbeat disk, DiskHeartbeat observed) {
    return observed.getIncarnationId() == disk.getIncarnationId()
        ? disk.getSequence() < observed.getSequence()
        : disk.getIncarnationNumber() <= observed.getIncarnationNumber();
  }

  private List<DiskHeartbeat> getIncarnations(NodeId peer) {
    return observations.getOrDefault(peer, List.of());
  }

  /** Keeps the peer's current incarnation, and the incarnations that it can ask about. */
  private void addIncarnation(NodeId peer, DiskHeartbeat heartbeat) {
    List<DiskHeartbeat> heartbeats = observations.computeIfAbsent(peer, _ -> new ArrayList<>());
    heartbeats.add(heartbeat);
    if (heartbeats.size() > RecoveredIncarnations.MAX_INCARNATION_COUNT + 1) {
      heartbeats.removeFirst();
    }
  }

  private static DiskHeartbeatObservation encodeObservation(NodeId peer, DiskHeartbeat heartbeat) {
    return DiskHeartbeatObservation.newBuilder()
        .setNode(GroupMembers.encodeMember(peer))
        .setHeartbeat(heartbeat)
        .build();
  }
}
