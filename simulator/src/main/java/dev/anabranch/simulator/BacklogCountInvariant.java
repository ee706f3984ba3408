package dev.anabranch.simulator;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.anabranch.cluster.consensus.GroupKind;
import dev.anabranch.cluster.consensus.ReplicaStatus;
import dev.anabranch.server.node.Node;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.ledger.PartitionRows;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedNode;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A node counts as many waiting tasks of each type as the partitions that it leads have backlog
 * rows. The counts are in memory and include staged changes, so a difference is a violation only if
 * it lasts, and only without faults, which can delay a commit or the first scan of a session.
 */
final class BacklogCountInvariant {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);
  private static final Duration MAX_DIFFERENCE_DURATION = Duration.ofSeconds(5);
  private static final int ACTIVITY_FLAG = 1;

  private final Scenario scenario;
  private final Coverage coverage;
  private final Map<SimulatedNode, Long> differentSinceNanosByNode = new HashMap<>();

  BacklogCountInvariant(Scenario scenario, Coverage coverage) {
    this.scenario = scenario;
    this.coverage = coverage;
  }

  void checkPeriodically() {
    scenario.getNodes().forEach(this::checkNode);
    scenario.getScheduler().schedule(SAMPLE_INTERVAL, this::checkPeriodically);
  }

  /** Runs the simulation until the counts of each node have equaled its rows once. */
  void awaitAgreement() {
    List<SimulatedNode> nodes = new ArrayList<>(scenario.getNodes());
    do {
      nodes.forEach(this::checkNode);
      nodes.retainAll(differentSinceNanosByNode.keySet());
      scenario.runFor(nodes.isEmpty() ? Duration.ZERO : SAMPLE_INTERVAL);
    } while (!nodes.isEmpty());
  }

  private void checkNode(SimulatedNode node) {
    Node runningNode = node.findNode();
    List<String> differences = runningNode == null ? List.of() : listDifferences(node, runningNode);
    if (differences.isEmpty()) {
      differentSinceNanosByNode.remove(node);
      return;
    }
    long nowNanos = scenario.getScheduler().getNowNanos();
    long sinceNanos = differentSinceNanosByNode.computeIfAbsent(node, _ -> nowNanos);
    if (nowNanos - sinceNanos > MAX_DIFFERENCE_DURATION.toNanos()) {
      String description =
          "BacklogCountInvariant: for %s, %s has had a wrong count: %s"
              .formatted(MAX_DIFFERENCE_DURATION, node.getNodeId(), differences);
      scenario.getScheduler().reportFailure(description, null);
    }
  }

  private List<String> listDifferences(SimulatedNode node, Node runningNode) {
    Multiset<String> rowTypes = HashMultiset.create();
    for (ReplicaStatus status : runningNode.getReplicaHost().getStatuses()) {
      if (status.group().kind() == GroupKind.PARTITION
          && node.getNodeId().equals(status.leader())) {
        PartitionRows.scanTable(
            node.getMachine().getDisk().getRows(),
            status.group().index(),
            PartitionTable.TASK_BACKLOG,
            (fields, _) -> {
              fields.readString();
              rowTypes.add((fields.readByte() & ACTIVITY_FLAG) != 0 ? "activity" : "workflow");
            });
      }
    }
    coverage.addCount("tasks.counts-compared", rowTypes.isEmpty() ? 0 : 1);
    List<String> differences = new ArrayList<>();
    for (String type : List.of("activity", "workflow")) {
      long taskCount =
          node
              .getMeterRegistry()
              .find("anabranch.task.queue.backlog")
              .tag("type", type)
              .gauges()
              .stream()
              .mapToLong((Gauge gauge) -> (long) gauge.value())
              .sum();
      if (taskCount != rowTypes.count(type)) {
        differences.add("%d %s tasks for %d rows".formatted(taskCount, type, rowTypes.count(type)));
      }
    }
    return differences;
  }
}
