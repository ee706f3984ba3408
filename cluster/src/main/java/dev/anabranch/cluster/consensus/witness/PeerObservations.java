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
 * The last mark that this node has received from each recent run of each peer, and the
 * classifications that follow from it.
 *
 * <p>An observation shows that a disk is old if the disk's mark is lower. It shows that a disk is
 * current only if the peer stopped when its marks did: the disk's mark must be close to the
 * observation, and this node must have stopped too, have seen the peer's connection close, or have
 * heard from another witness that the marks ended there at the same point. After silence without
 * any of these, the peer may have continued behind a network cut, and the observation has lapsed.
 */
final class PeerObservations {
  /**
   * The marks that can be in flight or unsynced at the witness, and one for an uneven power cut.
   */
  private static final int MAX_UNSEEN_MARKS = 3;

  /** The marks that can be unsynced at a witness whose log is backlogged. */
  private static final int MAX_UNSEEN_MARKS_OF_RECENT_DISK = 9;

  private static final class Observation {
    private final DiskHeartbeat mark;
    private final long tickNumber;
    private boolean isSettled;
    private boolean isLapsed;
    private boolean isRecovered;

    Observation(DiskHeartbeat mark, long tickNumber) {
      this.mark = mark;
      this.tickNumber = tickNumber;
    }
  }

  /** Per peer, one observation for each recent run, oldest first. No list is empty. */
  private final Map<NodeId, List<Observation>> observations = new TreeMap<>();

  private final Map<NodeId, Long> disconnectTicks = new TreeMap<>();
  private long tickNumber;

  PeerObservations(List<DiskHeartbeatObservation> recoveredObservations) {
    for (DiskHeartbeatObservation recovered : recoveredObservations) {
      var observation = new Observation(recovered.getMark(), tickNumber);
      observation.isSettled = true;
      observation.isRecovered = true;
      observation.isLapsed = recovered.getLapsed();
      addRun(GroupMembers.decodeMember(recovered.getNode()), observation);
    }
  }

  boolean isEmpty() {
    return observations.isEmpty();
  }

  List<DiskHeartbeatObservation> encodeObservations() {
    List<DiskHeartbeatObservation> encoded = new ArrayList<>();
    observations.forEach(
        (peer, runs) -> runs.forEach(run -> encoded.add(encodeObservation(peer, run))));
    return encoded;
  }

  /** Returns the observations of the peers whose marks ended while this process was listening. */
  List<DiskHeartbeatObservation> encodeSilentNodes() {
    List<DiskHeartbeatObservation> encoded = new ArrayList<>();
    observations.forEach(
        (peer, runs) -> {
          Observation last = runs.getLast();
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
        && observation.mark.getRunId() == other.getMark().getRunId()
        && Math.abs(observation.mark.getSequence() - other.getMark().getSequence()) <= 1) {
      observation.isLapsed = false;
    }
  }

  /** Returns whether {@code mark} is the first of its run. */
  boolean recordMark(NodeId peer, DiskHeartbeat mark) {
    Observation last = findLastObservation(peer);
    var observation = new Observation(mark, tickNumber);
    if (last != null && last.mark.getRunId() == mark.getRunId()) {
      if (mark.getSequence() >= last.mark.getSequence()) {
        List<Observation> runs = getRuns(peer);
        runs.set(runs.size() - 1, observation);
      }
      return false;
    }
    if (last != null) {
      settleObservation(peer, last);
    }
    addRun(peer, observation);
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
        (peer, runs) -> {
          Observation observation = runs.getLast();
          if (tickNumber - observation.tickNumber > MAX_UNSEEN_MARKS) {
            settleObservation(peer, observation);
          }
        });
  }

  DiskClassification classifyDisk(NodeId peer, DiskQuery query) {
    Set<Long> laterRunIds = new TreeSet<>();
    laterRunIds.add(query.getCurrentRunId());
    Result result = classifyMark(peer, query.getRecoveredMark(), laterRunIds);
    laterRunIds.add(query.getRecoveredMark().getRunId());
    List<Result> earlierResults = new ArrayList<>();
    for (DiskHeartbeat mark : query.getEarlierMarksList().reversed()) {
      earlierResults.addFirst(classifyMark(peer, mark, laterRunIds));
      laterRunIds.add(mark.getRunId());
    }
    return DiskClassification.newBuilder()
        .setCurrentRunId(query.getCurrentRunId())
        .setResult(result)
        .addAllEarlierResults(earlierResults)
        .build();
  }

  /** Compares {@code disk} with the newest observation that is not of {@code laterRunIds}. */
  private Result classifyMark(NodeId peer, DiskHeartbeat disk, Set<Long> laterRunIds) {
    return getRuns(peer).reversed().stream()
        .filter(observation -> !laterRunIds.contains(observation.mark.getRunId()))
        .findFirst()
        .map(observation -> compareMark(disk, observation))
        .orElse(Result.UNKNOWN);
  }

  private static Result compareMark(DiskHeartbeat disk, Observation observation) {
    if (observation.mark.getRunId() != disk.getRunId()) {
      return observation.mark.getRunNumber() < disk.getRunNumber() ? Result.UNKNOWN : Result.OLD;
    }
    long unseenMarks = disk.getSequence() - observation.mark.getSequence();
    if (unseenMarks < 0) {
      return Result.OLD;
    }
    if (!observation.isSettled
        || observation.isLapsed
        || unseenMarks > MAX_UNSEEN_MARKS_OF_RECENT_DISK) {
      return Result.UNKNOWN;
    }
    return unseenMarks <= MAX_UNSEEN_MARKS ? Result.CURRENT : Result.RECENT;
  }

  private List<Observation> getRuns(NodeId peer) {
    return observations.getOrDefault(peer, List.of());
  }

  private @Nullable Observation findLastObservation(NodeId peer) {
    return Iterables.getLast(getRuns(peer), null);
  }

  /** Keeps the peer's current run, and the runs that it can ask about. */
  private void addRun(NodeId peer, Observation observation) {
    List<Observation> runs = observations.computeIfAbsent(peer, _ -> new ArrayList<>());
    runs.add(observation);
    if (runs.size() > RecoveredIncarnations.MAX_RUN_COUNT + 1) {
      runs.removeFirst();
    }
  }

  private static DiskHeartbeatObservation encodeObservation(NodeId peer, Observation observation) {
    return DiskHeartbeatObservation.newBuilder()
        .setNode(GroupMembers.encodeMember(peer))
        .setMark(observation.mark)
        .setLapsed(observation.isLapsed)
        .build();
  }

  private void settleObservation(NodeId peer, Observation observation) {
    if (!observation.isSettled) {
      observation.isSettled = true;
      // A disconnect can overtake the last mark, which travels on another connection.
      boolean isDisconnected =
          disconnectTicks.getOrDefault(peer, Long.MIN_VALUE) >= observation.tickNumber - 1;
      observation.isLapsed = !isDisconnected;
    }
  }
}
