package dev.anabranch.cluster.consensus.witness;

import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerMessageType;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.cluster.wal.WriteAheadLog;
import dev.anabranch.protocol.consensus.DiskClassification;
import dev.anabranch.protocol.consensus.DiskHeartbeat;
import dev.anabranch.protocol.consensus.DiskHeartbeatReport;
import dev.anabranch.protocol.consensus.DiskQuery;
import dev.anabranch.protocol.consensus.LogRecord;
import dev.anabranch.protocol.consensus.WitnessState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects old disks, and with trusted disks ends the recovery of the replicas that no leader can
 * admit while a voter is down. It runs on the control loop.
 *
 * <p>An <em>incarnation</em> is the life of a process from the moment at which one of its replicas
 * counts towards a majority. During an incarnation the node writes a numbered disk heartbeat to its
 * log every 200 ms and, once that is durable, sends it to its witnesses, which store it in their
 * own logs. After a restart the node asks them about the last heartbeat on its disk. If disks are
 * trusted, one peer answers and no witness finds it old, the replicas that counted in that
 * heartbeat's incarnation count again. The same holds for the few incarnations before it; see
 * {@link RecoveredIncarnations}.
 *
 * <p>That is no proof: a witness that was down or cut off has not seen the node's last heartbeats.
 */
public final class DiskWitness {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskWitness.class);

  static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(200);

  /** Gives the safer ways of recovery, and witnesses that would object, five seconds. */
  private static final long ATTESTATION_DELAY_TICKS =
      Duration.ofSeconds(5).dividedBy(HEARTBEAT_INTERVAL);

  private static final PeerMessageType<DiskHeartbeatReport> HEARTBEAT =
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

    /**
     * Ends the recovery of the replicas that counted towards majorities in incarnation {@code
     * incarnationId}.
     */
    void trustIncarnation(long incarnationId);
  }

  private final EventLoop loop;
  private final NodeClock clock;
  private final Transport transport;
  private final WriteAheadLog writeAheadLog;
  private final PeerObservations peerObservations;
  private final long incarnationId;
  private final boolean isLogDamaged;
  private final boolean trustsDisks;
  private final DiskHeartbeat recoveredHeartbeat;
  private final AtomicBoolean isIncarnationRequested = new AtomicBoolean();
  private final RecoveredIncarnations recoveredIncarnations;
  private final SyncStallDetector stallDetector = new SyncStallDetector();
  private List<NodeId> witnesses = List.of();
  private DiskHeartbeat heartbeat;
  private DiskHeartbeat durableHeartbeat = DiskHeartbeat.getDefaultInstance();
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
      boolean isDiskSuspect,
      boolean trustsDisks) {
    this.trustsDisks = trustsDisks;
    this.transport = transport;
    this.writeAheadLog = writeAheadLog;
    loop = runtime.getControlLoop();
    clock = runtime.getClock();
    peerObservations = new PeerObservations(recovered.getObservationsList());
    incarnationId = runtime.getRandom().nextLong() | 1;
    isLogDamaged = recovered.getLogDamaged();
    recoveredHeartbeat = recovered.getHeartbeat();
    heartbeat = isDiskSuspect ? createFirstHeartbeat() : recoveredHeartbeat;
    List<DiskHeartbeat> lastHeartbeats = new ArrayList<>(recovered.getEarlierHeartbeatsList());
    lastHeartbeats.add(recoveredHeartbeat);
    boolean isAttestable = !isDiskSuspect && recoveredHeartbeat.getIncarnationId() != 0;
    recoveredIncarnations = new RecoveredIncarnations(isAttestable ? lastHeartbeats : List.of());
    if (isDiskSuspect) {
      appendState();
    }
  }

  public long getIncarnationId() {
    return incarnationId;
  }

  /** Returns whether synced records have ever been lost from this disk's log. */
  public boolean isLogDamaged() {
    return isLogDamaged;
  }

  /** Returns whether nothing shows that the disk lacks records of {@code earlierIncarnationId}. */
  public boolean isAttestable(long earlierIncarnationId) {
    return recoveredIncarnations.isAttestable(earlierIncarnationId);
  }

  /**
   * Returns the time to sync the last heartbeat, or the age of the running sync if that is longer.
   */
  public Duration getSyncLatency() {
    long runningNanos = isSyncRunning ? clock.getMonotonicNanos() - syncStartNanos : 0;
    return Duration.ofNanos(Math.max(lastSyncNanos, runningNanos));
  }

  /** Returns whether a record takes 5 s to become durable. Any thread can call this. */
  public boolean isDiskStalled() {
    return stallDetector.isStalled();
  }

  public void start(Replicas replicas) {
    transport.subscribe(
        HEARTBEAT, (peer, report) -> loop.execute(() -> handleHeartbeat(peer, report)));
    transport.subscribe(QUERY, (peer, query) -> loop.execute(() -> handleQuery(peer, query)));
    transport.subscribe(
        CLASSIFICATION,
        (peer, classification) -> loop.execute(() -> handleClassification(peer, classification)));

    loop.execute(() -> handleTick(replicas));
  }

  /** Starts the incarnation, unless it has started. Any thread can call this. */
  public void startIncarnation() {
    if (!isIncarnationRequested.getAndSet(true)) {
      loop.execute(
          () -> {
            heartbeat =
                heartbeat.getIncarnationId() == incarnationId ? heartbeat : createFirstHeartbeat();
            writeHeartbeat();
          });
    }
  }

  /** Appends the heartbeat and the observations, which makes their earlier records redundant. */
  public void appendState() {
    WitnessState.Builder state =
        WitnessState.newBuilder()
            .setHeartbeat(heartbeat)
            .addAllEarlierHeartbeats(
                recoveredIncarnations.getHeartbeatsBefore(heartbeat.getIncarnationId()))
            .setLogDamaged(isLogDamaged)
            .addAllObservations(peerObservations.encodeObservations());
    writeAheadLog.append(LogRecord.newBuilder().setWitnessState(state).build());
  }

  private DiskHeartbeat createFirstHeartbeat() {
    return DiskHeartbeat.newBuilder()
        .setIncarnationNumber(recoveredHeartbeat.getIncarnationNumber() + 1)
        .setIncarnationId(incarnationId)
        .build();
  }

  private void handleTick(Replicas replicas) {
    witnesses = WitnessSelection.selectWitnesses(transport.getLocalNode(), replicas.getMembers());
    if (isSyncRunning) {
      stallDetector.recordRunningSync();
    } else if (!witnesses.isEmpty() || !peerObservations.isEmpty()) {
      writeHeartbeat();
    }
    if (recoveredIncarnations.hasUndecidedIncarnation()) {
      requestClassifications(replicas);
    }
    loop.scheduleTick(HEARTBEAT_INTERVAL, () -> handleTick(replicas));
  }

  private void writeHeartbeat() {
    if (heartbeat.getIncarnationId() == incarnationId) {
      heartbeat = heartbeat.toBuilder().setSequence(heartbeat.getSequence() + 1).build();
    }
    DiskHeartbeat writtenHeartbeat = heartbeat;
    appendState();
    isSyncRunning = true;
    syncStartNanos = clock.getMonotonicNanos();
    writeAheadLog.sync(
        () ->
            loop.execute(
                () -> {
                  isSyncRunning = false;
                  stallDetector.recordFinishedSync();
                  lastSyncNanos = clock.getMonotonicNanos() - syncStartNanos;
                  durableHeartbeat = writtenHeartbeat;
                  sendDurableHeartbeat();
                }));
  }

  private void sendDurableHeartbeat() {
    if (durableHeartbeat.getIncarnationId() == incarnationId) {
      DiskHeartbeatReport report =
          DiskHeartbeatReport.newBuilder().setHeartbeat(durableHeartbeat).build();

      witnesses.forEach(witness -> transport.send(witness, HEARTBEAT, report));
    }
  }

  private void handleHeartbeat(NodeId peer, DiskHeartbeatReport report) {

    if (peerObservations.recordHeartbeat(peer, report.getHeartbeat())) {
      appendState();
      writeAheadLog.sync(() -> {});
    }
  }

  private void handleQuery(NodeId peer, DiskQuery query) {
    transport.send(peer, CLASSIFICATION, peerObservations.classifyDisk(peer, query));
  }

  private void handleClassification(NodeId witness, DiskClassification classification) {
    if (classification.getCurrentIncarnationId() == incarnationId
        && recoveredIncarnations.recordClassification(witness, classification)) {
      LOGGER.warn("Witness {} has seen a newer disk of this node. Catching up first", witness);
    }
  }

  private void requestClassifications(Replicas replicas) {
    if (++tickCount > ATTESTATION_DELAY_TICKS) {
      if (!replicas.hasRecoveringReplica()) {
        recoveredIncarnations.excludeAllIncarnations();
        return;
      }
      for (long attestedIncarnationId :
          recoveredIncarnations.pollAttestedIncarnationIds(
              witnessCount -> trustsDisks && witnessCount > 0)) {
        LOGGER.info("Witnesses attest this node's disk for incarnation {}", attestedIncarnationId);
        replicas.trustIncarnation(attestedIncarnationId);
      }
    }
    DiskQuery query = recoveredIncarnations.createQuery(incarnationId);
    // All witnesses can be in one failure zone. Any other peer has no objection.
    (trustsDisks ? replicas.getMembers() : witnesses)
        .stream()
            .filter(peer -> !peer.equals(transport.getLocalNode()))
            .forEach(peer -> transport.send(peer, QUERY, query));
  }
}
