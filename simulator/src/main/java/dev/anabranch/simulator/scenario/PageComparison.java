package dev.anabranch.simulator.scenario;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.pages.PageReader;
import dev.anabranch.protocol.consensus.AppliedState;
import dev.anabranch.simulator.environment.Scheduler;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.ledger.StoredReplicas;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Checks that a partition's replicas have equal pages. No client reads those of a follower. */
final class PageComparison {
  private static final int BLOCK_BYTES = 4096;

  private PageComparison() {}

  static void comparePages(Scheduler scheduler, SimulatedSite site, int partitionCount) {
    List<SimulatedNode> nodes = site.getNodes().stream().filter(SimulatedNode::isReady).toList();
    IntStream.range(0, partitionCount)
        .forEach(index -> compareReplicas(scheduler, nodes, GroupId.forPartition(index)));
  }

  private static void compareReplicas(
      Scheduler scheduler, List<SimulatedNode> nodes, GroupId group) {
    int pageCount = nodes.stream().mapToInt(node -> getPageCount(node, group)).max().orElse(0);
    Map<Long, byte[]> pagesByLastWrite = new HashMap<>();
    for (SimulatedNode node : nodes) {
      long lastWriteIndex = getLastWriteIndex(node, group);
      if (lastWriteIndex == 0) {
        continue;
      }
      byte[] pages =
          scheduler.awaitResult(
              requireNonNull(node.findNode())
                  .getReplicaHost()
                  .readLocalReplica(group, reader -> reader.readPages(0, pageCount)));
      if (getLastWriteIndex(node, group) == lastWriteIndex) {
        int offset =
            Arrays.mismatch(pages, pagesByLastWrite.computeIfAbsent(lastWriteIndex, _ -> pages));
        verify(
            offset < 0,
            "page %s of %s on %s differs from that of another replica at entry %s",
            offset / PageReader.PAGE_BYTES,
            group,
            node.getNodeId(),
            lastWriteIndex);
      }
    }
  }

  private static int getPageCount(SimulatedNode node, GroupId group) {
    VirtualDisk disk = node.getMachine().getDisk();
    String path = "pages/" + group.getNumber();
    return disk.getFilePaths().contains(path) ? (int) (disk.getFileSize(path) / BLOCK_BYTES) : 0;
  }

  /** Returns 0 unless {@code node} has a complete replica with pages. */
  private static long getLastWriteIndex(SimulatedNode node, GroupId group) {
    AppliedState state =
        StoredReplicas.readAppliedStates(node.getMachine().getDisk().getRows())
            .getOrDefault(group.getNumber(), AppliedState.getDefaultInstance());
    return state.hasTransfer() ? 0 : state.getLastPageWrite().getIndex();
  }
}
