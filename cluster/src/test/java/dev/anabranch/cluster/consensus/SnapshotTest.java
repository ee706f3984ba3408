package dev.anabranch.cluster.consensus;

import static dev.anabranch.cluster.consensus.ReplicaCluster.SMALL_LOG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.consensus.StateChunk;
import dev.anabranch.simulator.environment.Route;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SnapshotTest {
  private static final List<NodeId> NODES = ReplicaCluster.createNodeIds("east", 3);
  private static final NodeId LEADER = NODES.getFirst();
  private static final GroupId GROUP = GroupId.forPartition(0);

  private record StoredChunks(long appliedIndex, Map<ByteString, StateChunk> chunksByStartKey)
      implements InitialState {
    @Override
    public OptionalLong findAppliedIndex(GroupId group) {
      return OptionalLong.of(appliedIndex);
    }

    @Override
    public StateChunk readChunk(GroupId group, ByteString startKey) {
      return chunksByStartKey.get(startKey);
    }
  }

  private ReplicaCluster cluster;
  private Ledger ledger;

  @BeforeEach
  void startCluster() {
    cluster = ReplicaCluster.startCluster(1, SMALL_LOG, NODES, 1);
    ledger = cluster.getLedger(GROUP);
    cluster.waitForWrites(50);
  }

  @Test
  void acknowledgesNothingUntilResumed() {
    GroupSnapshot snapshot = openSnapshot();
    long initialCount = ledger.getAcknowledgedCount();
    cluster.getScheduler().runFor(Duration.ofMillis(800));
    assertThat(ledger.getAcknowledgedCount()).isEqualTo(initialCount);

    awaitResult(snapshot.resumeGroup());
    assertThat(ledger.getAcknowledgedCount()).isGreaterThan(initialCount);
  }

  @Test
  void resumesByItselfAndThenFails() {
    GroupSnapshot snapshot = openSnapshot();
    cluster.waitForWrites(1);
    assertThatThrownBy(() -> awaitResult(snapshot.resumeGroup())).hasMessageContaining("resumed");
  }

  @Test
  void failsOnLeaderThatCannotConfirmLeadership() {
    cluster.getNetwork().cutRoutes(Route.matchNode(LEADER));
    GroupSnapshot snapshot = openSnapshot();
    assertThatThrownBy(() -> awaitResult(snapshot.resumeGroup()))
        .hasMessageContaining("no longer leads");
  }

  @Test
  void foundsGroupFromSnapshotThroughPowerCutsDuringImport() {
    ledger.setLoad(Duration.ofMillis(40), 20_000);
    cluster.waitForWrites(Ledger.WINDOW);
    ledger.setWriting(false);
    cluster.getScheduler().runFor(Duration.ofSeconds(1));
    StoredChunks backup = copySnapshot();
    assertThat(backup.chunksByStartKey()).hasSizeGreaterThan(2);
    ConsensusOptions options = SMALL_LOG.withInitialState(backup);
    ledger.setLoad(Duration.ofMillis(40), 64);

    NODES.forEach(node -> cluster.getMachine(node).cutPower());
    NODES.forEach(node -> cluster.getMachine(node).getDisk().wipe());
    ledger.clearTerms();
    for (int millis = 2; millis < 20; millis += 3) {
      NODES.forEach(node -> startFounder(node, options));
      cluster.getScheduler().runFor(Duration.ofMillis(millis));
      NODES.forEach(node -> cluster.getMachine(node).cutPower());
    }
    NODES.forEach(node -> startFounder(node, options));
    ledger.setWriting(true);
    cluster.verifyConvergence();
  }

  @Test
  void neverMixesImportIntoLiveGroup() {
    StoredChunks backup = copySnapshot();
    cluster.getMachine(LEADER).cutPower();
    cluster.getMachine(LEADER).getDisk().wipe();
    var cut = cluster.getNetwork().cutRoutes(Route.matchNode(LEADER));
    startFounder(LEADER, SMALL_LOG.withInitialState(backup));
    cluster.waitForWrites(20);
    cut.heal();
    cluster.waitForWrites(2000);
    cluster.verifyConvergence();
  }

  private void startFounder(NodeId node, ConsensusOptions options) {
    cluster.startNode(node, options);
    Futures.logUnexpectedFailure(cluster.getHost(node).createGroup(GROUP, NODES));
  }

  private StoredChunks copySnapshot() {
    try (GroupSnapshot snapshot = openSnapshot()) {
      awaitResult(snapshot.resumeGroup());
      Map<ByteString, StateChunk> chunks = new HashMap<>();
      StateChunk chunk = StateChunk.getDefaultInstance();
      while (!chunk.getLast()) {
        ByteString startKey = chunk.getNextKey();
        chunk = awaitResult(snapshot.readChunk(startKey));
        chunks.put(startKey, chunk);
      }
      return new StoredChunks(snapshot.getAppliedIndex(), chunks);
    }
  }

  private GroupSnapshot openSnapshot() {
    return awaitResult(cluster.getHost(LEADER).openSnapshot(GROUP));
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    return cluster.getScheduler().awaitResult(future);
  }
}
