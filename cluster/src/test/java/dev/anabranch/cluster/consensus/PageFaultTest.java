package dev.anabranch.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.pages.MemoryPages;
import dev.anabranch.cluster.pages.PageReader;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.storage.DiskFile;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.consensus.StateChunk;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PageFaultTest {
  private static final GroupId GROUP = GroupId.forPartition(0);
  private static final String PAGE_FILE = "pages/" + GROUP.getNumber();
  private static final String REPAIRED_PAGES = "anabranch.pages.repaired";
  private static final String SCRUBBED_PAGES = "anabranch.pages.scrubbed";
  private static final String WRITTEN_PAGES = "anabranch.pages.written";
  private static final String STARTED_TRANSFERS = "anabranch.consensus.transfers";
  private static final List<NodeId> NODES = ReplicaCluster.createNodeIds("east", 3);

  private final ReplicaCluster cluster =
      ReplicaCluster.startCluster(1, ReplicaCluster.SMALL_LOG, NODES, 1);
  private final Ledger ledger = cluster.getLedger(GROUP);

  @BeforeEach
  void writePages() {
    ledger.enablePages();
    cluster.waitForWrites(300);
  }

  @Test
  void newLeaderRepairsTheCorruptPageThatItReads() {
    NodeId follower = NODES.getLast();
    stopWrites();
    cluster.getMachine(follower).getDisk().corruptFile(PAGE_FILE, 10);
    ledger.expectCorruptPage(0);

    cluster
        .getScheduler()
        .awaitResult(cluster.getHost(ledger.getLastWriter()).transferLeadership(GROUP, follower));
    ledger.setWriting(true);
    cluster.waitForWrites(10);

    assertThat(cluster.getCounter(follower, REPAIRED_PAGES)).isEqualTo(1);
    cluster.verifyConvergence();
  }

  @Test
  void scrubberRepairsAFollowerThatNobodyReads() {
    NodeId follower = NODES.getLast();
    stopWrites();
    var disk = cluster.getMachine(follower).getDisk();
    for (long position = 0; position < disk.getFileSize(PAGE_FILE); position += 10 * 4096) {
      disk.corruptFile(PAGE_FILE, position);
    }

    cluster.getScheduler().runFor(Duration.ofMinutes(45));

    assertThat(cluster.getCounter(follower, REPAIRED_PAGES)).isPositive();
    ledger.setWriting(true);
    cluster.verifyConvergence();
  }

  /** A power cut can tear the pages of entries that the rows lack. Those are not corrupt. */
  @Test
  void scrubberWaitsUntilTheRecoveredLogIsApplied() {
    NodeId follower = NODES.getLast();
    NODES.forEach(node -> cluster.getMachine(node).killProcess());

    cluster.startNode(follower);
    cluster.getScheduler().runFor(Duration.ofSeconds(20));
    assertThat(cluster.getCounter(follower, SCRUBBED_PAGES)).isZero();

    NODES.subList(0, 2).forEach(cluster::startNode);
    cluster.getScheduler().runFor(Duration.ofSeconds(20));
    assertThat(cluster.getCounter(follower, SCRUBBED_PAGES)).isPositive();
    cluster.verifyConvergence();
  }

  @Test
  void delayedCopyReplacesNoPageThatTheLogHasWritten() {
    NodeId follower = NODES.getLast();
    cluster.getMachine(follower).killProcess();
    cluster.getMachine(follower).getDisk().wipe();
    cluster.waitForWrites(300);
    cluster
        .getNetwork()
        .reorderFrames(route -> route.trafficClass() == TrafficClass.BULK, Duration.ofSeconds(1));

    cluster.startNode(follower);
    cluster.getScheduler().runFor(Duration.ofSeconds(90));
    ledger.setWriting(false);
    cluster.getScheduler().runFor(Duration.ofMinutes(3));

    assertThat(
            cluster
                .getScheduler()
                .awaitResult(cluster.getHost(follower).readLocalReplica(GROUP, ledger::verifyState))
                .sequence())
        .isEqualTo(ledger.getCommittedSequence());
  }

  /** The followers commit the entries. If they lost them, such a page would belong to no state. */
  @Test
  void leaderWritesNoPageBeforeItsOwnLogHasTheEntry() {
    stopWrites();
    NodeId leader = ledger.getLastWriter();
    var disk = cluster.getMachine(leader).getDisk();
    double writtenCount = cluster.getCounter(leader, WRITTEN_PAGES);
    long sequence = ledger.getCommittedSequence();

    // The sync of the next disk heartbeat takes at least half of this.
    disk.setSyncLatency(Duration.ofSeconds(2));
    cluster.getScheduler().runFor(Duration.ofMillis(250));
    ledger.setWriting(true);
    cluster.getScheduler().runFor(Duration.ofMillis(740));

    assertThat(ledger.getCommittedSequence()).isGreaterThan(sequence + 5);
    assertThat(ledger.getLastWriter()).isEqualTo(leader);
    assertThat(cluster.getCounter(leader, WRITTEN_PAGES)).isEqualTo(writtenCount);
    disk.setSyncLatency(Duration.ofMillis(1));
    cluster.getScheduler().runFor(Duration.ofSeconds(30));
    assertThat(cluster.getCounter(leader, WRITTEN_PAGES)).isGreaterThan(writtenCount);
    cluster.verifyConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void followerCopiesThePagesOfATruncatedFile(int pageCount) throws IOException {
    NodeId follower = NODES.getLast();
    cluster.waitForWrites(600);
    var machine = cluster.getMachine(follower);
    machine.killProcess();
    try (DiskFile file = machine.startProcess().getDisk().openFile(PAGE_FILE)) {
      file.truncate(pageCount * 4096L);
    }
    machine.killProcess();

    cluster.startNode(follower);

    cluster.verifyConvergence();
  }

  @Test
  void nodeWithAFullDiskHaltsAndLosesNoPage() {
    NodeId leader = ledger.getLastWriter();
    var machine = cluster.getMachine(leader);
    machine.expectHalts(cause -> String.valueOf(cause).contains("No space left"));

    machine.getDisk().setFull(true);
    cluster.getScheduler().runUntil("the halt", () -> !machine.isRunning());
    machine.getDisk().setFull(false);
    cluster.startNode(leader);

    cluster.verifyConvergence();
  }

  @Test
  void snapshotKeepsItsPagesDuringLaterWritesAndFoundsAGroup() {
    stopWrites();
    long sequence = ledger.getCommittedSequence();
    var scheduler = cluster.getScheduler();
    GroupSnapshot snapshot =
        scheduler.awaitResult(cluster.getHost(ledger.getLastWriter()).openSnapshot(GROUP));
    scheduler.awaitResult(snapshot.resumeGroup());
    ledger.setWriting(true);
    Map<ByteString, StateChunk> chunks = new HashMap<>();
    for (var chunk = StateChunk.getDefaultInstance(); !chunk.getLast(); ) {
      cluster.waitForWrites(300);
      ByteString startKey = chunk.getNextKey();
      chunk = scheduler.awaitResult(snapshot.readChunk(startKey));
      chunks.put(startKey, chunk);
    }
    snapshot.close();
    stopWrites();
    assertThat(cluster.getMachine(ledger.getLastWriter()).getDisk().getFilePaths())
        .noneMatch(path -> path.contains("snapshot"));

    ledger.clearTerms();
    ledger.rewindSequence(sequence);
    NODES.forEach(node -> cluster.getMachine(node).killProcess());
    for (NodeId node : NODES) {
      cluster.getMachine(node).getDisk().wipe();
      cluster.startNode(
          node,
          ReplicaCluster.SMALL_LOG.withInitialState(
              new Backup(snapshot.getAppliedIndex(), chunks)));
      Futures.logUnexpectedFailure(cluster.getHost(node).createGroup(GROUP, NODES));
    }
    scheduler.runFor(Duration.ofSeconds(30));

    for (NodeId node : NODES) {
      assertThat(
              scheduler
                  .awaitResult(cluster.getHost(node).readLocalReplica(GROUP, ledger::verifyState))
                  .sequence())
          .isEqualTo(sequence);
    }
  }

  @Test
  void leaderRepairsAnUnreadablePageForItsFirstRead() {
    stopWrites();
    NodeId leader = ledger.getLastWriter();
    cluster.getMachine(leader).getDisk().markUnreadable(PAGE_FILE, 3 * 4096);
    ledger.expectCorruptPage(3);

    verifyReplica(leader);

    assertThat(cluster.getCounter(leader, REPAIRED_PAGES)).isEqualTo(1);
  }

  @Test
  void repairWaitsForTheOnlyPeerThatHasThePage() {
    stopWrites();
    NodeId leader = ledger.getLastWriter();
    List<NodeId> followers = NODES.stream().filter(node -> !node.equals(leader)).toList();
    int pageIndex = findPageOutsideTheLog();
    zeroPage(leader, pageIndex);
    zeroPage(followers.getFirst(), pageIndex);
    cluster.getMachine(followers.getLast()).pauseProcess();

    var read = cluster.getHost(leader).readLocalReplica(GROUP, ledger::verifyState);
    cluster.getScheduler().runFor(Duration.ofSeconds(20));

    assertThat(read).isNotDone();
    cluster.getMachine(followers.getLast()).resumeProcess();
    assertThat(cluster.getScheduler().awaitResult(read).sequence())
        .isEqualTo(ledger.getCommittedSequence());
  }

  /** No checksum row would reject an outdated page that the leader's copy omits. */
  @Test
  void copyingPeerKeepsNoPagesThatCanLackChecksums() {
    ledger.markChecksumsIncomplete();
    cluster.waitForWrites(600);
    NodeId leader = ledger.getLastWriter();
    NodeId holder = killOnlyHolderOfAPage(leader);

    cluster.startNode(holder);
    cluster.getScheduler().runFor(Duration.ofSeconds(60));

    assertThatThrownBy(() -> verifyReplica(leader))
        .hasMessageContaining("no replica has an intact copy");
  }

  @Test
  void peerKeepsTheOnlyIntactPageThroughAnInterruptedCopy() {
    stopWrites();
    NodeId leader = ledger.getLastWriter();
    List<NodeId> followers = NODES.stream().filter(node -> !node.equals(leader)).toList();
    NodeId holder = followers.getLast();
    var disk = cluster.getMachine(leader).getDisk();
    byte[] earlierFile = disk.readFile(PAGE_FILE, 0, LedgerPages.PAGE_COUNT * 4096);
    cluster.getMachine(holder).killProcess();
    findUnchangedPage(/* writeCount= */ 600);
    cluster.startNode(holder);
    cluster
        .getScheduler()
        .runUntil("the copy", () -> cluster.getCounter(holder, STARTED_TRANSFERS) > 0);
    cluster.getScheduler().runFor(Duration.ofMillis(20));
    cluster.getMachine(holder).killProcess();
    int pageIndex = findUnchangedPage(earlierFile, /* writeCount= */ 600);
    zeroPage(leader, pageIndex);
    zeroPage(followers.getFirst(), pageIndex);

    cluster.startNode(holder);
    cluster.getScheduler().runFor(Duration.ofSeconds(60));

    verifyReplica(leader);
  }

  /** The follower returns after the leader has truncated its log, so it copies the state. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyingPeerKeepsTheOnlyIntactPage(boolean readsDuringCopy) {
    NodeId leader = ledger.getLastWriter();
    NodeId holder = killOnlyHolderOfAPage(leader);

    cluster.startNode(holder);
    cluster
        .getScheduler()
        .runUntil("the copy", () -> cluster.getCounter(holder, STARTED_TRANSFERS) > 0);
    if (!readsDuringCopy) {
      cluster.getScheduler().runFor(Duration.ofSeconds(60));
    }

    verifyReplica(leader);
  }

  @Test
  void lostPagesAndADeadMemberDoNotStopItsReplacement() {
    stopWrites();
    NodeId leader = ledger.getLastWriter();
    NodeId dead = NODES.stream().filter(node -> !node.equals(leader)).findFirst().orElseThrow();
    for (int pageIndex = 10; pageIndex < 100; pageIndex += 2) {
      for (NodeId node : NODES) {
        zeroPage(node, pageIndex);
      }
    }
    cluster.getMachine(dead).cutPower();
    NodeId learner = new NodeId("east", "east-4");
    cluster.startNode(learner);

    cluster.getScheduler().awaitResult(cluster.getHost(leader).addLearner(GROUP, learner));
    cluster.getScheduler().runFor(Duration.ofSeconds(60));

    assertThat(cluster.findStatus(leader, GROUP).orElseThrow().laggingMembers())
        .doesNotContain(learner);
    assertThat(cluster.findStatus(learner, GROUP).orElseThrow().recovering()).isFalse();
  }

  @Test
  void logRepairsAPageThatNoReplicaHas() {
    var single = ReplicaCluster.startCluster(1, ConsensusOptions.DEFAULT, NODES.subList(0, 1), 1);
    Ledger singleLedger = single.getLedger(GROUP);
    singleLedger.enablePages();
    single.waitForWrites(100);
    singleLedger.setWriting(false);
    single.getScheduler().runFor(Duration.ofSeconds(1));
    var disk = single.getMachine(NODES.getFirst()).getDisk();
    for (int pageIndex = 0; pageIndex < LedgerPages.PAGE_COUNT; pageIndex++) {
      singleLedger.expectCorruptPage(pageIndex);
    }
    disk.overwriteFile(PAGE_FILE, 0, disk.readFile(PAGE_FILE, 4096, 100 * 4096));

    singleLedger.setWriting(true);
    single.verifyConvergence();

    assertThat(single.getCounter(NODES.getFirst(), REPAIRED_PAGES)).isGreaterThan(10);
  }

  @Test
  void snapshotGetsAPageThatIsRepairedAfterLaterWrites() {
    stopWrites();
    NodeId leader = ledger.getLastWriter();
    int pageIndex = findPageOutsideTheLog();
    var disk = cluster.getMachine(leader).getDisk();
    byte[] expectedPage = disk.readFile(PAGE_FILE, pageIndex * 4096L, PageReader.PAGE_BYTES);
    var scheduler = cluster.getScheduler();
    GroupSnapshot snapshot = scheduler.awaitResult(cluster.getHost(leader).openSnapshot(GROUP));
    scheduler.awaitResult(snapshot.resumeGroup());
    ledger.setWriting(true);
    cluster.waitForWrites(5);
    stopWrites();
    disk.corruptFile(PAGE_FILE, pageIndex * 4096L);

    var pages = new MemoryPages();
    for (var chunk = StateChunk.getDefaultInstance(); !chunk.getLast(); ) {
      chunk = scheduler.awaitResult(snapshot.readChunk(chunk.getNextKey()));
      WriteBatch.replayPageWrites(chunk.getWrites(), pages);
    }

    assertThat(pages.readPages(pageIndex, 1)).isEqualTo(expectedPage);
    assertThat(cluster.getCounter(leader, REPAIRED_PAGES)).isEqualTo(1);
  }

  @Test
  void snapshotFailsAsSoonAsItsReplicaIsDropped() {
    stopWrites();
    NodeId leader = ledger.getLastWriter();
    var scheduler = cluster.getScheduler();
    GroupSnapshot snapshot = scheduler.awaitResult(cluster.getHost(leader).openSnapshot(GROUP));
    scheduler.awaitResult(snapshot.resumeGroup());
    ByteString pageKey = scheduler.awaitResult(snapshot.readChunk(ByteString.EMPTY)).getNextKey();
    // The deletion stays queued until the log has synced it.
    cluster.getMachine(leader).getDisk().setSyncLatency(Duration.ofSeconds(10));
    scheduler.runFor(Duration.ofMillis(300));
    Futures.logUnexpectedFailure(cluster.getHost(leader).dropReplica(GROUP));
    scheduler.runFor(Duration.ofMillis(10));

    assertThatThrownBy(() -> scheduler.awaitResult(snapshot.readChunk(pageKey)))
        .hasMessageContaining("start the backup again");
  }

  /** Returns a page with content, whose last write a checkpoint has removed from the logs. */
  private int findPageOutsideTheLog() {
    return findUnchangedPage(/* writeCount= */ 300);
  }

  private int findUnchangedPage(int writeCount) {
    var disk = cluster.getMachine(ledger.getLastWriter()).getDisk();
    return findUnchangedPage(
        disk.readFile(PAGE_FILE, 0, LedgerPages.PAGE_COUNT * 4096), writeCount);
  }

  private int findUnchangedPage(byte[] earlierFile, int writeCount) {
    var disk = cluster.getMachine(ledger.getLastWriter()).getDisk();
    ledger.setWriting(true);
    cluster.waitForWrites(writeCount);
    stopWrites();
    return IntStream.range(LedgerPages.HOT_PAGE_COUNT, LedgerPages.PAGE_COUNT)
        .filter(index -> earlierFile[index * 4096] != 0)
        .filter(
            index ->
                Arrays.equals(
                    disk.readFile(PAGE_FILE, index * 4096L, 4096),
                    Arrays.copyOfRange(earlierFile, index * 4096, (index + 1) * 4096)))
        .findFirst()
        .orElseThrow();
  }

  private NodeId killOnlyHolderOfAPage(NodeId leader) {
    stopWrites();
    List<NodeId> followers = NODES.stream().filter(node -> !node.equals(leader)).toList();
    NodeId holder = followers.getLast();
    cluster.getMachine(holder).killProcess();
    int pageIndex = findUnchangedPage(/* writeCount= */ 600);
    zeroPage(leader, pageIndex);
    zeroPage(followers.getFirst(), pageIndex);
    return holder;
  }

  private void zeroPage(NodeId node, int pageIndex) {
    cluster.getMachine(node).getDisk().overwriteFile(PAGE_FILE, pageIndex * 4096L, new byte[4096]);
    ledger.expectCorruptPage(pageIndex);
  }

  private void verifyReplica(NodeId node) {
    var read = cluster.getHost(node).readLocalReplica(GROUP, ledger::verifyState);
    assertThat(cluster.getScheduler().awaitResult(read).sequence())
        .isEqualTo(ledger.getCommittedSequence());
  }

  private void stopWrites() {
    ledger.setWriting(false);
    cluster.getScheduler().runFor(Duration.ofSeconds(4));
  }

  private record Backup(long appliedIndex, Map<ByteString, StateChunk> chunks)
      implements InitialState {
    @Override
    public OptionalLong findAppliedIndex(GroupId group) {
      return OptionalLong.of(appliedIndex);
    }

    @Override
    public StateChunk readChunk(GroupId group, ByteString startKey) {
      return chunks.get(startKey);
    }
  }
}
