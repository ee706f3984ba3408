package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.partition.HistoryBlock;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import dev.anabranch.simulator.ledger.PartitionRows;
import dev.anabranch.simulator.ledger.StoredReplicas;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * In every replica, each history block belongs to a stored workflow, no two share a page, and the
 * bitmaps of a namespace have exactly the pages of its blocks.
 */
final class PageAllocationInvariant implements Invariant {
  private static final int PAGES_PER_BITMAP = 512;

  @Override
  public void checkFinalState(FinalState state) {
    for (FinalState.SiteState site : state.sites()) {
      site.stores()
          .forEach(
              (node, store) ->
                  StoredReplicas.listCompletePartitions(store)
                      .forEach(partitionIndex -> checkReplica(node, store, partitionIndex)));
    }
  }

  private static void checkReplica(NodeId node, KeyValueReader store, int partitionIndex) {
    Map<Integer, String> blockOwners = new TreeMap<>();
    PartitionRows.scanTable(
        store,
        partitionIndex,
        PartitionTable.HISTORY_BLOCK,
        (fields, value) -> {
          String namespaceId = fields.readString();
          fields.readInt();
          WorkflowKey key = new WorkflowKey(namespaceId, fields.readString());
          verify(
              store.get(PartitionRows.buildStoreKey(partitionIndex, WorkflowRows.getHeadKey(key)))
                  != null,
              "%s has a history block of %s without a head",
              node,
              key.workflowId());
          HistoryBlock block =
              PartitionRows.parseRow(HistoryBlock.parser(), ByteString.copyFrom(value));
          IntStream.range(0, block.getPageCount())
              .forEach(
                  offset ->
                      addOwner(node, blockOwners, block.getFirstPageIndex() + offset, namespaceId));
        });
    Map<Integer, String> bitmapOwners = new TreeMap<>();
    PartitionRows.scanTable(
        store,
        partitionIndex,
        PartitionTable.PAGE_BITMAP,
        (fields, value) -> {
          String namespaceId = fields.readString();
          int firstPageIndex = fields.readInt() * PAGES_PER_BITMAP;
          BitSet.valueOf(value).stream()
              .forEach(bit -> addOwner(node, bitmapOwners, firstPageIndex + bit, namespaceId));
        });
    // These pages are abandoned, and await their zeroing.
    bitmapOwners.values().removeIf(String::isEmpty);
    verify(
        blockOwners.equals(bitmapOwners),
        "partition %s at %s has blocks in the pages %s, but has allocated %s",
        partitionIndex,
        node,
        blockOwners,
        bitmapOwners);
  }

  private static void addOwner(
      NodeId node, Map<Integer, String> owners, int pageIndex, String namespaceId) {
    verify(owners.put(pageIndex, namespaceId) == null, "%s uses page %s twice", node, pageIndex);
  }
}
