package dev.anabranch.cluster.consensus.witness;

import com.google.common.collect.Iterables;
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
import org.jspecify.annotations.Nullable;

/**
 * The last heartbeat that this node has received from each recent incarnation of each peer, and the
 * classifications that follow from it.
 *
 * <p>An observation shows that a disk is old if the disk's heartbeat is lower. It shows that a disk
 * is current only if the peer stopped when its heartbeats did: the disk's heartbeat must be close
 * to the observation, and this node must have stopped too, have seen the peer's connection close,
 * or have heard from another witness that the heartbeats ended there at the same point. After
 * silence without any of these, the peer may have continued behind a network cut, and the
 * observation has lapsed.
 */
final class PeerObservations {
  /**
   * The heartbeats that can be in flight or unsynced at the witness, and one for an uneven power
   * cut.
   */
  private static final int MAX_UNSEEN_HEARTBEATS = 3;

  /** The heartbeats that can be unsynced at a witness whose log is backlogged. */
  private static final int MAX_UNSEEN_HEARTBEATS_OF_RECENT_DISK = 9;

  private static final class Observation {
    private final DiskHeartbeat heartbeat;
    private final long tickNumber;
    private boolean isSettled;
    private boolean isLapsed;
    private boolean isRecovered;

    Observation(DiskHeartbeat heartbeat, long tickNumber) {
      this.heartbeat = heartbeat;
      this.tickNumber = tickNumber;
    }
  }

  /** Per peer, one observation for each recent incarnation, oldest first. No list is empty. */
  private final Map<NodeId, List<Observation>> observations = new TreeMap<>();

  private final Map<NodeId, Long> disconnectTicks = new TreeMap<>();
  private long tickNumber;

  PeerObservations(List<DiskHeartbeatObservation> recoveredObservations) {
    for (DiskHeartbeatObservation recovered : recoveredObservations) {
      var observation = new Observation(recovered.getHeartbeat(), tickNumber);
      observation.isSettled = true;
      observation.isRecovered = true;
      observation.isLapsed = recovered.getLapsed();
      addIncarnation(GroupMembers.decodeMember(recovered.getNode()), observation);
    }
  }

  boolean isEmpty() {
    return observations.isEmpty();
  }

  List<DiskHeartbeatObservation> encodeObservations() {
    List<DiskHeartbeatObservation> encoded = new ArrayList<>();
    observations.forEach(
        (peer, incarnations) ->
            incarnations.forEach(incarnation -> encoded.add(encodeObservation(peer, incarnation))));
    return encoded;
  }

  /**
   * Returns the observations of the peers whose heartbeats ended while this process was listening.
   */
  List<DiskHeartbeatObservation> encodeSilentNodes() {
    List<DiskHeartbeatObservation> encoded = new ArrayList<>();
    observations.forEach(
        (peer, incarnations) -> {
          Observation last = incarnations.getLast();
          if (last.isSettled && !last.isRecovered) {
            encoded.add(encodeObservation(peer, last));
          }
        });
    return encoded;
  }

  /** Takes another witness's observation of a peer that it no longer hears from either. */
  void confirmHeartbeatTimeout(DiskHeartbeatObservation other) {
    Observation observation = findLastObservation(GroupMembers.decodeMember(other.getNode()));
    if (observation != null
        && observation.heartbeat.getIncarnationId() == other.getHeartbeat().getIncarnationId()
        && Math.abs(observation.heartbeat.getSequence() - other.getHeartbeat().getSequence())
            <= 1) {
      observation.isLapsed = false;
    }
  }

  /** Returns whether {@code heartbeat} is the first of its incarnation. */
  boolean recordHeartbeat(NodeId peer, DiskHeartbeat heartbeat) {
    Observation last = findLastObservation(peer);
    var observation = new Observation(heartbeat, tickNumber);
    if (last != null && last.heartbeat.getIncarnationId() == heartbeat.getIncarnationId()) {
      if (heartbeat.getSequence() >= last.heartbeat.getSequence()) {
        List<Observation> incarnations = getIncarnations(peer);
        incarnations.set(incarnations.size() - 1, observation);
      }
      return false;
    }
    if (last != null) {
      settleObservation(peer, last);
    }
    addIncarnation(peer, observation);
    return true;
  }

  void recordDisconnect(NodeId peer) {
    if (observations.containsKey(peer)) {
      disconnectTicks.put(peer, tickNumber);
    }
  }

  void handleTick() {
    tickNumber++;
    observations.forEach(
        (peer, incarnations) -> {
          Observation observation = incarnations.getLast();
          if (tickNumber - observation.tickNumber > MAX_UNSEEN_HEARTBEATS) {
            settleObservation(peer, observation);
          }
        });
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
        .filter(
            observation -> !laterIncarnationIds.contains(observation.heartbeat.getIncarnationId()))
        .findFirst()
        .map(observation -> compareHeartbeat(disk, observation))
        .orElse(Result.UNKNOWN);
  }

  private static Result compareHeartbeat(DiskHeartbeat disk, Observation observation) {
    if (observation.heartbeat.getIncarnationId() != disk.getIncarnationId()) {
      return observation.heartbeat.getIncarnationNumber() < disk.getIncarnationNumber()
          ? Result.UNKNOWN
          : Result.OLD;
    }
    long unseenHeartbeats = disk.getSequence() - observation.heartbeat.getSequence();
    if (unseenHeartbeats < 0) {
      return Result.OLD;
    }
    if (!observation.isSettled
        || observation.isLapsed
        || unseenHeartbeats > MAX_UNSEEN_HEARTBEATS_OF_RECENT_DISK) {
      return Result.UNKNOWN;
    }
    return unseenHeartbeats <= MAX_UNSEEN_HEARTBEATS ? Result.CURRENT : Result.RECENT;
  }

  private List<Observation> getIncarnations(NodeId peer) {
    return observations.getOrDefault(peer, List.of());
  }

  private @Nullable Observation findLastObservation(NodeId peer) {
    return Iterables.getLast(getIncarnations(peer), null);
  }

  /** Keeps the peer's current incarnation, and the incarnations that it can ask about. */
  private void addIncarnation(NodeId peer, Observation observation) {
    List<Observation> incarnations = observations.computeIfAbsent(peer, _ -> new ArrayList<>());
    incarnations.add(observation);
    if (incarnations.size() > RecoveredIncarnations.MAX_INCARNATION_COUNT + 1) {
      incarnations.removeFirst();
    }
  }

  private static DiskHeartbeatObservation encodeObservation(NodeId peer, Observation observation) {
    return DiskHeartbeatObservation.newBuilder()
        .setNode(GroupMembers.encodeMember(peer))
        .setHeartbeat(observation.heartbeat)
        .setLapsed(observation.isLapsed)
        .build();
  }

  private void settleObservation(NodeId peer, Observation observation) {
    if (!observation.isSettled) {
      observation.isSettled = true;
      // A disconnect can overtake the last heartbeat, which travels on another connection.
      boolean isDisconnected =
          disconnectTicks.getOrDefault(peer, Long.MIN_VALUE) >= observation.tickNumber - 1;
      observation.isLapsed = !isDisconnected;
    }
  }
}
