package dev.anabranch.simulator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.RetireSiteRequest;
import dev.anabranch.protocol.replication.LogDescriptor;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.ledger.PartitionRows;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.WorkflowTree;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Kills a site while it sends a snapshot to one that returns from an outage. It is then retired and
 * started empty, unless that would lose a transition or a rollback record.
 *
 * @param survivors the sites that have kept running
 */
record SnapshotSourceLoss(Scenario scenario, List<SimulatedSite> survivors, Coverage coverage) {
  private static final String SNAPSHOT_READS = "anabranch.replication.snapshot.reads";
  private static final Duration PAGE_DELAY = Duration.ofSeconds(2);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration LEASE_EXPIRY = Duration.ofSeconds(10);

  void interruptSnapshot(List<String> namespaces) {
    Map<SimulatedSite, Long> readCounts =
        Maps.toMap(survivors, site -> site.getCounterTotal(SNAPSHOT_READS));
    Predicate<SimulatedSite> isSource =
        site -> site.getCounterTotal(SNAPSHOT_READS) > requireNonNull(readCounts.get(site));
    scenario.healFaults();
    NetworkFault delay =
        scenario
            .getNetwork()
            .delayFrames(
                Route.matchClass(TrafficClass.BULK).and(Route::isBetweenSites), PAGE_DELAY);
    if (!scenario.tryWaitUntil(TIMEOUT, () -> survivors.stream().anyMatch(isSource))) {
      return;
    }
    SimulatedSite source = survivors.stream().filter(isSource).findFirst().orElseThrow();
    scenario.runFor(PAGE_DELAY.multipliedBy(3).dividedBy(2));
    source.killNodes();
    delay.heal();
    coverage.addCount("outage.snapshot-source-killed", 1);
    scenario.runFor(LEASE_EXPIRY);

    SimulatedSite successor =
        survivors.stream().filter(site -> !site.equals(source)).findFirst().orElseThrow();
    if (isReplaceable(source) && tryRetireSite(source, successor, namespaces)) {
      coverage.addCount("outage.snapshot-source-retired", 1);
      scenario.runFor(LEASE_EXPIRY);
      source.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
      source.expectSecondFounding();
      // An empty site waits for every node of its configuration, also for one that was removed.
      source.getNodes().forEach(SimulatedNode::recommission);
      scenario.healFaults();
      scenario.runFor(TIMEOUT);
      recordReclaimedTrees(source);
    }
  }

  /** A tombstone does not wait for a retired site, whose snapshot then omits the workflow. */
  private void recordReclaimedTrees(SimulatedSite replacedSite) {
    Set<String> storedWorkflowIds = new HashSet<>();
    for (SimulatedNode node : scenario.getNodes()) {
      node.getMachine()
          .getDisk()
          .getRows()
          .scan(
              new byte[] {0},
              new byte[] {-1},
              (key, _) -> {
                if (PartitionRows.isInTable(key, PartitionTable.TRANSITION)
                    || PartitionRows.isInTable(key, PartitionTable.HISTORY_BLOCK)) {
                  KeyParser fields = PartitionRows.parseKey(key);
                  fields.readString();
                  fields.readInt();
                  storedWorkflowIds.add(fields.readString());
                }
                return true;
              });
    }
    scenario.getLedger().getTrees().stream()
        .filter(tree -> !storedWorkflowIds.contains(tree.getWorkflowId()))
        .filter(tree -> scenario.getNodes().stream().anyMatch(node -> hasReclaimedTip(node, tree)))
        .forEach(tree -> scenario.getLedger().recordReclamation(replacedSite.getName(), tree));
  }

  /** A reclamation raises the garbage-collection watermark of the log that has the tree's tip. */
  private static boolean hasReclaimedTip(SimulatedNode node, WorkflowTree tree) {
    StoredTransition tip = tree.getWinningTip();
    byte[] rowKey =
        PartitionTable.REPLICATION_DESCRIPTOR
            .startKey()
            .addString(tree.getKey().namespaceId())
            .addLong(tip.getVersion())
            .build();
    byte[] row =
        node.getMachine()
            .getDisk()
            .getRows()
            .get(PartitionRows.buildStoreKey(tree.getPartitionIndex(), rowKey));
    return row != null
        && PartitionRows.parseRow(LogDescriptor.parser(), ByteString.copyFrom(row))
                .getGcWatermarkSequence()
            >= tip.getId().getOriginSequence();
  }

  private boolean isReplaceable(SimulatedSite source) {
    return scenario.getLedger().getTrees().stream()
            .allMatch(tree -> tree.getBranchSwitches(source.getName()).isEmpty())
        && scenario.getLedger().getTrees().stream()
            .flatMap(tree -> tree.getTransitions().stream())
            .filter(transition -> transition.isStoredAt(source.getName()))
            .allMatch(
                transition ->
                    scenario.getSites().stream()
                        .anyMatch(
                            site -> !site.equals(source) && transition.isStoredAt(site.getName())));
  }

  /**
   * Fails if the global group still waits for {@code source}, because the returning site has only
   * just joined it.
   */
  private boolean tryRetireSite(
      SimulatedSite source, SimulatedSite successor, List<String> namespaces) {
    try {
      for (String namespace : namespaces) {
        successor
            .getClient()
            .callOnce(
                AdminServiceGrpc.getFailoverNamespaceMethod(),
                scenario
                    .getContext(namespace)
                    .requests()
                    .createFailover(successor.getName(), /* isForced= */ true));
      }
      successor
          .getClient()
          .callOnce(
              AdminServiceGrpc.getRetireSiteMethod(),
              RetireSiteRequest.newBuilder().setSite(source.getName()).build());
      return true;
    } catch (ApiException _) {
      return false;
    }
  }
}
