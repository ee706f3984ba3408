package dev.anabranch.cluster.consensus.witness;

import com.google.common.collect.SetMultimap;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerMessageType;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.cluster.wal.WriteAheadLog;
import dev.anabranch.protocol.consensus.DiskClassification;
import dev.anabranch.protocol.consensus.DiskClassification.Result;
import dev.anabranch.protocol.consensus.DiskHeartbeat;
import dev.anabranch.protocol.consensus.DiskHeartbeatReport;
import dev.anabranch.protocol.consensus.DiskQuery;
import dev.anabranch.protocol.consensus.LogRecord;
import dev.anabranch.protocol.consensus.WitnessState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last resort for replicas that no leader can admit while a voter is down, as after a power cut
 * that one node does not survive. It runs on the control loop.
 *
 * <p>A <em>run</em> is the life of a process from the moment at which one of its replicas counts
 * towards a majority. During a run the node writes a numbered mark to its log every 200 ms and,
 * once that is durable, sends it to its witnesses, which store it in their own logs. After a
 * restart the node asks them about the last mark on its disk. If one finds it current and none
 * finds it old, the replicas that counted in that mark's run count again. The same holds for the
 * few runs before it; see {@link RecoveredIncarnations}.
 *
 * <p>Assumption: no disk is replaced by a copy that was taken within 800 ms of the moment at which
 * the last of its reachable witnesses stopped, or stopped hearing from it. Nothing distinguishes
 * that from a power cut.
 */
public final class DiskWitness {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskWitness.class);

  /** A witness attests a disk that is less than four intervals ahead of its observation. */
  static final Duration MARK_INTERVAL = Duration.ofMillis(200);

  /** Gives the safer ways of recovery, and witnesses that would object, five seconds. */
  private static final long ATTESTATION_DELAY_TICKS =
      Duration.ofSeconds(5).dividedBy(MARK_INTERVAL);

  private static final PeerMessageType<DiskHeartbeatReport> MARK =
      new PeerMessageType<>("witness.mark", TrafficClass.CONTROL, DiskHeartbeatReport.parser());
  private static final PeerMessageType<DiskQuery> QUERY =
      new PeerMessageType<>("witness.query", TrafficClass.CONTROL, DiskQuery.parser());
  // The type name is part of the wire format.
  private static final PeerMessageType<DiskClassification> CLASSIFICATION =
      new PeerMessageType<>("witness.verdict", TrafficClass.CONTROL, DiskClassification.parser());

  /** The replicas of the node. Its methods run on the control loop. */
  public interface Replicas {
    /** Returns the members of all local groups. */
    NavigableSet<NodeId> getMembers();

    boolean hasRecoveringReplica();

    /** Ends the recovery of the replicas that counted towards majorities in run {@code runId}. */
    void trustRun(long runId);
  }

  private final EventLoop loop;
  private final NodeClock clock;
  private final Transport transport;
  private final WriteAheadLog writeAheadLog;
  private final PeerObservations peerObservations;
  private final long runId;
  private final boolean isLogDamaged;
  private final DiskHeartbeat recoveredMark;
  private final AtomicBoolean isRunRequested = new AtomicBoolean();
  private final RecoveredIncarnations recoveredRuns;
  private List<NodeId> witnesses = List.of();
  private DiskHeartbeat mark;
  private DiskHeartbeat durableMark = DiskHeartbeat.getDefaultInstance();
  private boolean isSyncRunning;
  private long syncStartNanos;
  private long lastSyncNanos;
  private long tickCount;

  /** With {@code isDiskSuspect}, no witness can attest the disk, even after another restart. */
  public DiskWitness(
      NodeRuntime runtime,
      Transport transport,
      WriteAheadLog writeAheadLog,
      WitnessState recovered,
      boolean isDiskSuspect) {
    this.transport = transport;
    this.writeAheadLog = writeAheadLog;
    loop = runtime.getControlLoop();
    clock = runtime.getClock();
    peerObservations = new PeerObservations(recovered.getObservationsList());
    runId = runtime.getRandom().nextLong() | 1;
    isLogDamaged = recovered.getLogDamaged();
    recoveredMark = recovered.getMark();
    mark = isDiskSuspect ? createFirstMark() : recoveredMark;
    List<DiskHeartbeat> lastMarks = new ArrayList<>(recovered.getEarlierMarksList());
    lastMarks.add(recoveredMark);
    boolean isAttestable = !isDiskSuspect && recoveredMark.getRunId() != 0;
    recoveredRuns = new RecoveredIncarnations(isAttestable ? lastMarks : List.of());
    if (isDiskSuspect) {
      appendState();
    }
  }

  public long getRunId() {
    return runId;
  }

  /** Returns whether synced records have ever been lost from this disk's log. */
  public boolean isLogDamaged() {
    return isLogDamaged;
  }

  /** Returns the time to sync the last mark, or the age of the running sync if that is longer. */
  public Duration getSyncLatency() {
    long runningNanos = isSyncRunning ? clock.getMonotonicNanos() - syncStartNanos : 0;
    return Duration.ofNanos(Math.max(lastSyncNanos, runningNanos));
  }

  public void start(Replicas replicas) {
    transport.subscribe(MARK, (peer, report) -> loop.execute(() -> handleMark(peer, report)));
    transport.subscribe(QUERY, (peer, query) -> loop.execute(() -> handleQuery(peer, query)));
    transport.subscribe(
        CLASSIFICATION,
        (peer, classification) -> loop.execute(() -> handleClassification(peer, classification)));
    transport.addDisconnectListener(
        (peer, trafficClass) -> {
          if (trafficClass == TrafficClass.CONTROL) {
            loop.execute(() -> peerObservations.recordDisconnect(peer));
          }
        });
    loop.execute(() -> handleTick(replicas));
  }

  /** Starts the run, unless it has started. Any thread can call this. */
  public void startRun() {
    if (!isRunRequested.getAndSet(true)) {
      loop.execute(
          () -> {
            mark = mark.getRunId() == runId ? mark : createFirstMark();
            writeMark();
          });
    }
  }

  /** Appends the mark and the observations, which makes their earlier records redundant. */
  public void appendState() {
    WitnessState.Builder state =
        WitnessState.newBuilder()
            .setMark(mark)
            .addAllEarlierMarks(recoveredRuns.getMarksBefore(mark.getRunId()))
            .setLogDamaged(isLogDamaged)
            .addAllObservations(peerObservations.encodeObservations());
    writeAheadLog.append(LogRecord.newBuilder().setWitnessState(state).build());
  }

  private DiskHeartbeat createFirstMark() {
    return DiskHeartbeat.newBuilder()
        .setRunNumber(recoveredMark.getRunNumber() + 1)
        .setRunId(runId)
        .build();
  }

  private void handleTick(Replicas replicas) {
    witnesses = WitnessSelection.selectWitnesses(transport.getLocalNode(), replicas.getMembers());
    peerObservations.handleTick();
    if (isSyncRunning) {
      // A stalled disk must not look like a network cut, which would make the observations lapse.
      sendDurableMark();
    } else if (!witnesses.isEmpty() || !peerObservations.isEmpty()) {
      writeMark();
    }
    if (recoveredRuns.hasUndecidedRun()) {
      requestClassifications(replicas);
    }
    loop.scheduleTick(MARK_INTERVAL, () -> handleTick(replicas));
  }

  private void writeMark() {
    if (mark.getRunId() == runId) {
      mark = mark.toBuilder().setSequence(mark.getSequence() + 1).build();
    }
    DiskHeartbeat writtenMark = mark;
    appendState();
    isSyncRunning = true;
    syncStartNanos = clock.getMonotonicNanos();
    writeAheadLog.sync(
        () ->
            loop.execute(
                () -> {
                  isSyncRunning = false;
                  lastSyncNanos = clock.getMonotonicNanos() - syncStartNanos;
                  durableMark = writtenMark;
                  sendDurableMark();
                }));
  }

  private void sendDurableMark() {
    if (durableMark.getRunId() == runId) {
      DiskHeartbeatReport report =
          DiskHeartbeatReport.newBuilder()
              .setMark(durableMark)
              .addAllSilentNodes(peerObservations.encodeSilentNodes())
              .build();
      witnesses.forEach(witness -> transport.send(witness, MARK, report));
    }
  }

  private void handleMark(NodeId peer, DiskHeartbeatReport report) {
    report.getSilentNodesList().forEach(peerObservations::confirmHeartbeatTimeout);
    if (peerObservations.recordMark(peer, report.getMark())) {
      appendState();
      writeAheadLog.sync(() -> {});
    }
  }

  private void handleQuery(NodeId peer, DiskQuery query) {
    transport.send(peer, CLASSIFICATION, peerObservations.classifyDisk(peer, query));
  }

  private void handleClassification(NodeId witness, DiskClassification classification) {
    if (classification.getCurrentRunId() == runId
        && recoveredRuns.recordClassification(witness, classification)) {
      LOGGER.warn("Witness {} has seen a newer disk of this node. Catching up first", witness);
    }
  }

  private void requestClassifications(Replicas replicas) {
    if (++tickCount > ATTESTATION_DELAY_TICKS) {
      if (!replicas.hasRecoveringReplica()) {
        recoveredRuns.excludeAllRuns();
        return;
      }
      for (long attestedRunId : recoveredRuns.pollAttestedRunIds(this::isAttested)) {
        LOGGER.info("Witnesses attest this node's disk for run {}", attestedRunId);
        replicas.trustRun(attestedRunId);
      }
    }
    DiskQuery query = recoveredRuns.createQuery(runId);
    witnesses.forEach(witness -> transport.send(witness, QUERY, query));
  }

  /**
   * A connection between sites can close while both nodes run, so a local witness must show that
   * this node stopped. If its observation lags, a remote witness can show at which mark.
   */
  private boolean isAttested(SetMultimap<Result, NodeId> witnessesByResult) {
    Set<NodeId> attestingWitnesses = witnessesByResult.get(Result.CURRENT);
    boolean hasLocalEvidence =
        attestingWitnesses.stream().anyMatch(this::isLocal)
            || witnessesByResult.get(Result.RECENT).stream().anyMatch(this::isLocal);
    return !attestingWitnesses.isEmpty()
        && (hasLocalEvidence || witnesses.stream().noneMatch(this::isLocal));
  }

  private boolean isLocal(NodeId node) {
    return node.site().equals(transport.getLocalNode().site());
  }
}
