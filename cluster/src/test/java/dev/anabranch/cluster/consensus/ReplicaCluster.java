package dev.anabranch.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerTransport;
import dev.anabranch.simulator.environment.Scheduler;
import dev.anabranch.simulator.environment.VirtualEnvironment;
import dev.anabranch.simulator.environment.VirtualMachine;
import dev.anabranch.simulator.environment.VirtualNetwork;
import dev.anabranch.simulator.environment.VirtualProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Replica hosts on virtual machines. Every leader session appends to its group's ledger. */
final class ReplicaCluster {
  static final ConsensusOptions SMALL_LOG =
      new ConsensusOptions(16 << 10, 128 << 10, 1 << 20, false);

  private final VirtualEnvironment environment;
  private final ConsensusOptions options;
  private final Map<NodeId, ReplicaHost> hosts = new TreeMap<>();
  private final Map<NodeId, VirtualProcess> processes = new TreeMap<>();
  private final Map<GroupId, List<NodeId>> founders = new TreeMap<>();
  private final Map<GroupId, Ledger> ledgers = new TreeMap<>();

  ReplicaCluster(long seed, ConsensusOptions options) {
    this.options = options;
    environment = new VirtualEnvironment(seed);
  }

  static List<NodeId> createNodeIds(String site, int nodeCount) {
    return IntStream.rangeClosed(1, nodeCount)
        .mapToObj(number -> new NodeId(site, site + "-" + number))
        .toList();
  }

  /** Starts {@code nodes} with {@code groupCount} partitions, each on all of them. */
  static ReplicaCluster startCluster(
      long seed, ConsensusOptions options, List<NodeId> nodes, int groupCount) {
    var cluster = new ReplicaCluster(seed, options);
    for (int index = 0; index < groupCount; index++) {
      List<NodeId> voters = new ArrayList<>(nodes);
      Collections.rotate(voters, -index);
      cluster.declareGroup(GroupId.forPartition(index), voters);
    }
    nodes.forEach(cluster::startNode);
    return cluster;
  }

  Scheduler getScheduler() {
    return environment.getScheduler();
  }

  VirtualNetwork getNetwork() {
    return environment.getNetwork();
  }

  VirtualMachine getMachine(NodeId node) {
    return environment.getMachine(node);
  }

  ReplicaHost getHost(NodeId node) {
    return hosts.get(node);
  }

  Ledger getLedger(GroupId group) {
    return ledgers.get(group);
  }

  List<Ledger> getLedgers() {
    return List.copyOf(ledgers.values());
  }

  List<Long> getAcknowledgedCounts() {
    return ledgers.values().stream().map(Ledger::getAcknowledgedCount).toList();
  }

  void flushStore(NodeId node) {
    processes.get(node).getStore().flush();
  }

  /** Returns the value of a counter in the node's current process. */
  double getCounter(NodeId node, String name) {
    return processes.get(node).getMeterRegistry().counter(name).count();
  }

  /** Makes each of {@code voters} create the group when it starts, until the first write. */
  void declareGroup(GroupId group, List<NodeId> voters) {
    founders.put(group, voters);
    ledgers.put(group, new Ledger(group, getScheduler()));
  }

  void startNode(NodeId node) {
    startNode(node, options);
  }

  void startNode(NodeId node, ConsensusOptions nodeOptions) {
    VirtualProcess process = getMachine(node).startProcess();
    var transport = new PeerTransport(node, process, process.getPeerNetwork());
    ReplicaHost host;
    try {
      host =
          LocalReplicaHost.open(
              process, process.getDisk(), process.getStore(), transport, nodeOptions);
    } catch (IOException exception) {
      getMachine(node).killProcess();
      throw new UncheckedIOException(exception);
    }
    hosts.put(node, host);
    processes.put(node, process);
    host.start(createListener(node));
    founders.forEach(
        (group, voters) -> {
          if (voters.contains(node) && ledgers.get(group).getCommittedSequence() == 0) {
            Futures.logUnexpectedFailure(host.createGroup(group, voters));
          }
        });
    transport.start();
  }

  Optional<ReplicaStatus> findStatus(NodeId node, GroupId group) {
    return !getMachine(node).isRunning()
        ? Optional.empty()
        : hosts.get(node).getStatuses().stream()
            .filter(status -> status.group().equals(group))
            .findAny();
  }

  /** Runs until every group has acknowledged {@code writeCount} more writes. */
  void waitForWrites(int writeCount) {
    List<Long> initialCounts = getAcknowledgedCounts();
    for (int index = 0; index < initialCounts.size(); index++) {
      Ledger ledger = getLedgers().get(index);
      long expectedCount = initialCounts.get(index) + writeCount;
      getScheduler()
          .runUntil(
              "writes to " + ledger.getGroup(),
              () -> ledger.getAcknowledgedCount() >= expectedCount);
    }
  }

  /** Runs until each group's leader reports that all members have caught up. */
  void waitUntilCaughtUp() {
    waitForWrites(1);
    for (Ledger ledger : getLedgers()) {
      int remainingSteps = 600;
      do {
        assertThat(remainingSteps--).as("catch-up of %s", ledger.getGroup()).isPositive();
        getScheduler().runFor(Duration.ofMillis(300));
      } while (!isCaughtUp(ledger));
    }
  }

  /** Stops the load, and checks that every member holds exactly the acknowledged ledger. */
  void verifyConvergence() {
    waitUntilCaughtUp();
    ledgers.values().forEach(ledger -> ledger.setWriting(false));
    runAfterLastCommit(Duration.ofSeconds(3));
    for (Ledger ledger : getLedgers()) {
      GroupId group = ledger.getGroup();
      for (NodeId voter : findStatus(ledger.getLastWriter(), group).orElseThrow().voters()) {
        Ledger.Link head =
            getScheduler().awaitResult(getHost(voter).readLocalReplica(group, ledger::verifyState));
        assertThat(head.sequence())
            .as("last sequence of %s on %s", group, voter)
            .isEqualTo(ledger.getCommittedSequence());
      }
      ledger.setWriting(true);
    }
  }

  /**
   * Runs until {@code duration} after the start of the half second with the last commit. A slow
   * sync that began before its repair can delay that commit, which a follower applies up to 2 s
   * later.
   */
  private void runAfterLastCommit(Duration duration) {
    Duration step = Duration.ofMillis(500);
    Duration remaining = duration;
    while (remaining.isPositive()) {
      long committedCount = countCommittedWrites();
      getScheduler().runFor(step);
      remaining = (countCommittedWrites() == committedCount ? remaining : duration).minus(step);
    }
  }

  private long countCommittedWrites() {
    return ledgers.values().stream().mapToLong(Ledger::getCommittedSequence).sum();
  }

  private boolean isCaughtUp(Ledger ledger) {
    NodeId leader = ledger.getLastWriter();
    return findStatus(leader, ledger.getGroup())
        .filter(status -> leader.equals(status.leader()) && status.laggingMembers().isEmpty())
        .isPresent();
  }

  private ReplicaListener createListener(NodeId node) {
    return new ReplicaListener() {
      @Override
      public void handleSessionOpened(LeaderSession session) {
        new LedgerWriter(ledgers.get(session.getGroupId()), node, session).start();
      }

      @Override
      public void handleSessionClosed(LeaderSession session) {
        assertThat(session.isOpen()).isFalse();
      }

      @Override
      public void handleStatusChanged(ReplicaStatus status) {
        ledgers.get(status.group()).recordStatus(status);
      }
    };
  }
}
