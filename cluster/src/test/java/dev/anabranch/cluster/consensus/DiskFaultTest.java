package dev.anabranch.cluster.consensus;

import static dev.anabranch.cluster.consensus.ReplicaCluster.SMALL_LOG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.storage.Disk;
import dev.anabranch.cluster.storage.DiskFile;
import dev.anabranch.cluster.storage.StorageCorruptionException;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.wal.LogPosition;
import dev.anabranch.cluster.wal.LogScanner;
import dev.anabranch.simulator.environment.Scheduler;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.environment.VirtualMachine;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskFaultTest {
  private static final List<NodeId> NODES = ReplicaCluster.createNodeIds("east", 3);
  private static final NodeId LEADER = NODES.getFirst();
  private static final GroupId GROUP = GroupId.forPartition(0);

  @Test
  void haltsAfterFailedSync() {
    verifyHaltAndReturn(VirtualDisk::setSyncFailing);
  }

  @Test
  void haltsOnFullDisk() {
    verifyHaltAndReturn(VirtualDisk::setFull);
  }

  @Test
  void commitsPastStalledDiskOfLeaderAndHandsLeadershipOver() {
    var cluster = ReplicaCluster.startCluster(1, SMALL_LOG, NODES, 1);
    cluster.waitUntilCaughtUp();
    Ledger ledger = cluster.getLedger(GROUP);
    ledger.pollLongestPause();
    cluster.getMachine(LEADER).getDisk().setSyncLatency(Duration.ofSeconds(20));
    cluster.getScheduler().runFor(Duration.ofSeconds(15));

    assertThat(ledger.getLastWriter()).isNotEqualTo(LEADER);
    assertThat(ledger.pollLongestPause()).isLessThan(Duration.ofSeconds(1));
    cluster.getMachine(LEADER).getDisk().setSyncLatency(Duration.ofMillis(1));
    cluster.verifyConvergence();
  }

  @Test
  void electsLeaderWhenEverySyncOutlastsElectionTimeout() {
    var cluster = ReplicaCluster.startCluster(1, ConsensusOptions.DEFAULT, NODES, 1);
    cluster.waitUntilCaughtUp();
    cluster.getMachine(LEADER).cutPower();
    NODES.forEach(node -> cluster.getMachine(node).getDisk().setSyncLatency(Duration.ofSeconds(3)));
    cluster.waitForWrites(100);
    assertThat(cluster.getLedger(GROUP).getLastWriter()).isNotEqualTo(LEADER);
  }

  @Test
  void repairsLogThatIsCorruptAtStart() {
    var cluster = ReplicaCluster.startCluster(1, ConsensusOptions.DEFAULT, NODES, 1);
    cluster.waitForWrites(100);
    corruptLog(cluster.getMachine(LEADER));
    cluster.startNode(LEADER);
    cluster.verifyConvergence();
    assertThat(cluster.findStatus(LEADER, GROUP).orElseThrow().recovering()).isFalse();
  }

  @Test
  void repairsCorruptStore() {
    var cluster = ReplicaCluster.startCluster(1, SMALL_LOG, NODES, 2);
    cluster.waitForWrites(500);
    corruptStore(cluster);
    cluster.startNode(LEADER);
    cluster.verifyConvergence();
    assertThat(cluster.getCounter(LEADER, "anabranch.consensus.transfers")).isEqualTo(2);
  }

  @Test
  void haltsOnlyReplicaThatHasLostItsStore() {
    var cluster = ReplicaCluster.startCluster(1, SMALL_LOG, List.of(LEADER), 1);
    cluster.waitForWrites(500);
    corruptStore(cluster);
    cluster.startNode(LEADER);
    Futures.logUnexpectedFailure(cluster.getHost(LEADER).createGroup(GROUP, List.of(LEADER)));
    VirtualMachine machine = cluster.getMachine(LEADER);
    cluster.getScheduler().runUntil("halt", () -> !machine.isRunning());
    assertThat(machine.getHaltCauses().getLast()).hasMessageContaining("has lost data");
  }

  @Test
  void refusesToStartOnlyReplicaWithCorruptLog() {
    var cluster = ReplicaCluster.startCluster(1, ConsensusOptions.DEFAULT, List.of(LEADER), 1);
    cluster.waitForWrites(100);
    corruptLog(cluster.getMachine(LEADER));
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> cluster.startNode(LEADER))
          .hasMessageContainingAll("wal/0000000001.log", "restore the data directory");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesToStartOnlyReplicaWhoseLastBatchIsDamaged(boolean isTruncated) throws IOException {
    ConsensusOptions options = ConsensusOptions.DEFAULT.withUnreplicated(true);
    var cluster = ReplicaCluster.startCluster(1, options, List.of(LEADER), 1);
    cluster.waitForWrites(100);
    VirtualMachine machine = cluster.getMachine(LEADER);
    machine.cutPower();
    String path = listSegments(machine).getLast();
    Disk disk = machine.startProcess().getDisk();
    long lastOffset =
        LogPosition.getOffset(LogScanner.scanLog(disk, (_, _) -> {}).endPosition()) - 1L;
    if (isTruncated) {
      try (DiskFile file = disk.openFile(path)) {
        file.truncate(lastOffset);
      }
    } else {
      machine.getDisk().corruptFile(path, lastOffset);
    }
    machine.killProcess();

    assertThatThrownBy(() -> cluster.startNode(LEADER))
        .hasMessageContainingAll(path, "restore the data directory");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void startsOnlyReplicaAfterPowerCutDuringSync(int syncIndex) {
    var cluster =
        ReplicaCluster.startCluster(
            syncIndex, SMALL_LOG.withUnreplicated(true), List.of(LEADER), 1);
    cluster.waitForWrites(100);
    VirtualMachine machine = cluster.getMachine(LEADER);
    machine.getDisk().cutPowerDuringSync(syncIndex);
    cluster.getScheduler().runUntil("the power cut", () -> !machine.isRunning());

    cluster.startNode(LEADER);

    cluster.verifyConvergence();
  }

  @Test
  void refusesToStartOnlyReplicaWhoseLogIsMissing() throws IOException {
    var cluster = ReplicaCluster.startCluster(1, SMALL_LOG, List.of(LEADER), 1);
    cluster.waitForWrites(500);
    VirtualMachine machine = cluster.getMachine(LEADER);
    machine.killProcess();
    Disk disk = machine.startProcess().getDisk();
    for (String path : machine.getDisk().getFilePaths()) {
      disk.deleteFile(path);
    }
    machine.killProcess();
    assertThatThrownBy(() -> cluster.startNode(LEADER)).hasMessageContaining("has no segment");
  }

  @Test
  void refusesToStartOnlyReplicaWhoseLogIsMissingBeforeFirstCheckpoint() throws IOException {
    ConsensusOptions options = ConsensusOptions.DEFAULT.withUnreplicated(true);
    var cluster = ReplicaCluster.startCluster(1, options, List.of(LEADER), 1);
    cluster.waitForWrites(20);
    deleteLastSegment(cluster.getMachine(LEADER));

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> cluster.startNode(LEADER))
          .hasMessageContainingAll("no segment wal/0000000001.log", "restore the data directory");
    }
  }

  @Test
  void refusesToStartOnlyReplicaWhoseLastSegmentIsMissing() throws IOException {
    var cluster = ReplicaCluster.startCluster(1, SMALL_LOG, List.of(LEADER), 1);
    VirtualMachine machine = cluster.getMachine(LEADER);
    cluster.getScheduler().runUntil("a second segment", () -> listSegments(machine).size() == 2);
    // The checkpoint that deletes the first segment never ends.
    machine.holdBackgroundTask("StoreFlusher");
    cluster.waitForWrites(10);
    assertThat(listSegments(machine)).hasSizeGreaterThan(1);
    deleteLastSegment(machine);

    assertThatThrownBy(() -> cluster.startNode(LEADER)).hasMessageContaining("has no segment");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 500})
  void refusesToStartOnlyReplicaWhoseFirstSegmentIsMissing(int initialWriteCount) {
    var cluster =
        ReplicaCluster.startCluster(1, SMALL_LOG.withUnreplicated(true), List.of(LEADER), 1);
    VirtualMachine machine = cluster.getMachine(LEADER);
    cluster.waitForWrites(initialWriteCount);
    cluster.getScheduler().runUntil("one segment", () -> listSegments(machine).size() == 1);
    cluster.getScheduler().runUntil("a second segment", () -> listSegments(machine).size() == 2);
    machine.killProcess();
    String path = listSegments(machine).getFirst();
    machine.getDisk().deleteFile(path);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> cluster.startNode(LEADER))
          .hasMessageContainingAll("no segment " + path, "restore the data directory");
    }
  }

  @Test
  void repairsLogWhoseFirstSegmentIsMissing() {
    var cluster = ReplicaCluster.startCluster(1, SMALL_LOG, NODES, 1);
    VirtualMachine machine = cluster.getMachine(LEADER);
    cluster.getScheduler().runUntil("a second segment", () -> listSegments(machine).size() == 2);
    machine.killProcess();
    machine.getDisk().deleteFile(listSegments(machine).getFirst());

    cluster.startNode(LEADER);

    assertThat(cluster.getHost(LEADER).hasFoundCorruptLog()).isTrue();
    cluster.verifyConvergence();
  }

  @Test
  void refusesToStartUnreplicatedPartitionThatHasLostItsStore() {
    var cluster =
        ReplicaCluster.startCluster(1, SMALL_LOG.withUnreplicated(true), List.of(LEADER), 1);
    cluster.waitForWrites(500);
    corruptStore(cluster);

    assertThatThrownBy(() -> cluster.startNode(LEADER)).hasMessageContaining("do not meet");
  }

  /** The learner's log has the first entries only, in which it was the only voter. */
  @Test
  void startsFormerOnlyReplicaThatStoppedWhileItCaughtUpAsLearner() {
    ConsensusOptions options = ConsensusOptions.DEFAULT.withUnreplicated(true);
    var cluster = ReplicaCluster.startCluster(1, options, List.of(LEADER), 1);
    NodeId successor = NODES.get(1);
    Scheduler scheduler = cluster.getScheduler();
    cluster.startNode(successor);
    cluster.getLedger(GROUP).setLoad(Duration.ofMillis(10), 10_000);
    cluster.waitForWrites(500);
    scheduler.awaitResult(cluster.getHost(LEADER).addLearner(GROUP, successor));
    cluster.waitUntilCaughtUp();
    scheduler.awaitResult(cluster.getHost(LEADER).promoteLearner(GROUP, successor));
    scheduler.awaitResult(cluster.getHost(LEADER).transferLeadership(GROUP, successor));
    cluster.waitUntilCaughtUp();
    scheduler.awaitResult(cluster.getHost(successor).removeMember(GROUP, LEADER));
    scheduler.awaitResult(cluster.getHost(LEADER).dropReplica(GROUP));
    cluster.getMachine(LEADER).getDisk().setSyncLatency(Duration.ofMillis(200));
    scheduler.awaitResult(cluster.getHost(successor).addLearner(GROUP, LEADER));
    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(cluster.findStatus(LEADER, GROUP).orElseThrow().voters()).containsExactly(LEADER);
    cluster.getMachine(LEADER).killProcess();
    cluster.getMachine(LEADER).getDisk().setSyncLatency(Duration.ofMillis(1));

    cluster.startNode(LEADER);

    cluster.verifyConvergence();
  }

  @Test
  void repairsLogThatIsMissingBeforeFirstCheckpoint() throws IOException {
    var cluster = ReplicaCluster.startCluster(1, ConsensusOptions.DEFAULT, NODES, 1);
    cluster.waitForWrites(20);
    deleteLastSegment(cluster.getMachine(LEADER));

    cluster.startNode(LEADER);

    cluster.verifyConvergence();
  }

  private static List<String> listSegments(VirtualMachine machine) {
    return machine.getDisk().getFilePaths().stream().filter(path -> path.endsWith(".log")).toList();
  }

  private static void deleteLastSegment(VirtualMachine machine) throws IOException {
    machine.killProcess();
    machine.startProcess().getDisk().deleteFile(listSegments(machine).getLast());
    machine.killProcess();
  }

  private static void corruptStore(ReplicaCluster cluster) {
    VirtualMachine machine = cluster.getMachine(LEADER);
    machine.expectHalts(_ -> true);
    machine.getDisk().corruptStore();
    cluster.getScheduler().runUntil("halt", () -> !machine.isRunning());
    assertThat(machine.getHaltCauses().getLast()).isInstanceOf(StorageCorruptionException.class);
  }

  private static void corruptLog(VirtualMachine machine) {
    machine.killProcess();
    machine.getDisk().corruptFile(machine.getDisk().getFilePaths().getFirst(), 5000);
  }

  private static void verifyHaltAndReturn(BiConsumer<VirtualDisk, Boolean> faultSwitch) {
    var cluster = ReplicaCluster.startCluster(1, SMALL_LOG, NODES, 1);
    cluster.waitUntilCaughtUp();
    VirtualMachine machine = cluster.getMachine(LEADER);
    machine.expectHalts(cause -> cause instanceof IOException);
    faultSwitch.accept(machine.getDisk(), true);
    cluster.waitForWrites(100);

    assertThat(machine.isRunning()).isFalse();
    faultSwitch.accept(machine.getDisk(), false);
    cluster.startNode(LEADER);
    cluster.verifyConvergence();
  }
}
