package dev.anabranch.cluster.consensus.witness;

import dev.anabranch.cluster.consensus.raft.GroupMembers;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.consensus.DiskClassification.Result;
import dev.anabranch.protocol.consensus.DiskMark;
import dev.anabranch.protocol.consensus.DiskQuery;
import dev.anabranch.protocol.consensus.MarkObservation;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The last mark that this node has received from each peer, and the classifications that follow
 * from it.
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

  private static final class Observation {
    private final DiskMark mark;
    private final long tickNumber;
    private boolean isSettled;
    private boolean isLapsed;
    private boolean isRecovered;

    /**
     * The last observation of the peer's previous run, which its current run can still ask about.
     */
    private @Nullable Observation previousRun;

    Observation(DiskMark mark, long tickNumber) {
      this.mark = mark;
      this.tickNumber = tickNumber;
    }
  }

  private final Map<NodeId, Observation> observations = new TreeMap<>();
  private final Map<NodeId, Long> disconnectTicks = new TreeMap<>();
  private long tickNumber;

  PeerObservations(List<MarkObservation> recoveredObservations) {
    for (MarkObservation recovered : recoveredObservations) {
      var observation = new Observation(recovered.getMark(), tickNumber);
      observation.isSettled = true;
      observation.isRecovered = true;
      observation.isLapsed = recovered.getLapsed();
      observations.put(GroupMembers.decodeMember(recovered.getNode()), observation);
    }
  }

  boolean isEmpty() {
    return observations.isEmpty();
  }

  List<MarkObservation> encodeObservations() {
    return encodeMatchingObservations(_ -> true);
  }

  /** Returns the observations of the peers whose marks ended while this process was listening. */
  List<MarkObservation> encodeSilentNodes() {
    return encodeMatchingObservations(
        observation -> observation.isSettled && !observation.isRecovered);
  }

  /** Takes another witness's observation of a peer that it no longer hears from either. */
  void corroborateSilence(MarkObservation other) {
    Observation observation = observations.get(GroupMembers.decodeMember(other.getNode()));
    if (observation != null
        && observation.mark.getRunId() == other.getMark().getRunId()
        && Math.abs(observation.mark.getSequence() - other.getMark().getSequence()) <= 1) {
      observation.isLapsed = false;
    }
  }

  /** Returns whether {@code mark} is the first of its run. */
  boolean recordMark(NodeId peer, DiskMark mark) {
    Observation last = observations.get(peer);
    var observation = new Observation(mark, tickNumber);
    boolean isNewRun = last == null || last.mark.getRunId() != mark.getRunId();
    if (last != null && isNewRun) {
      settleObservation(peer, last);
      last.previousRun = null;
      observation.previousRun = last;
    } else if (last != null) {
      if (mark.getSequence() < last.mark.getSequence()) {
        return false;
      }
      observation.previousRun = last.previousRun;
    }
    observations.put(peer, observation);
    return isNewRun;
  }

  void recordDisconnect(NodeId peer) {
    if (observations.containsKey(peer)) {
      disconnectTicks.put(peer, tickNumber);
    }
  }

  void handleTick() {
    tickNumber++;
    observations.forEach(
        (peer, observation) -> {
          if (tickNumber - observation.tickNumber > MAX_UNSEEN_MARKS) {
            settleObservation(peer, observation);
          }
        });
  }

  Result classifyDisk(NodeId peer, DiskQuery query) {
    Observation observation = observations.get(peer);
    if (observation != null && observation.mark.getRunId() == query.getCurrentRunId()) {
      observation = observation.previousRun;
    }
    if (observation == null) {
      return Result.UNKNOWN;
    }
    DiskMark disk = query.getRecoveredMark();
    if (observation.mark.getRunId() != disk.getRunId()) {
      return observation.mark.getRunNumber() < disk.getRunNumber() ? Result.UNKNOWN : Result.OLD;
    }
    long unseenMarks = disk.getSequence() - observation.mark.getSequence();
    if (unseenMarks < 0) {
      return Result.OLD;
    }
    boolean isCurrent =
        observation.isSettled && !observation.isLapsed && unseenMarks <= MAX_UNSEEN_MARKS;
    return isCurrent ? Result.CURRENT : Result.UNKNOWN;
  }

  private List<MarkObservation> encodeMatchingObservations(Predicate<Observation> filter) {
    return observations.entrySet().stream()
        .filter(entry -> filter.test(entry.getValue()))
        .map(
            entry ->
                MarkObservation.newBuilder()
                    .setNode(GroupMembers.encodeMember(entry.getKey()))
                    .setMark(entry.getValue().mark)
                    .setLapsed(entry.getValue().isLapsed)
                    .build())
        .toList();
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
