package dev.anabranch.server.api.backup;

import static dev.anabranch.cluster.pages.PageReader.PAGE_BYTES;

import dev.anabranch.cluster.consensus.WriteBatch;
import dev.anabranch.cluster.pages.PageWrite;
import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.protocol.backup.SnapshotId;
import dev.anabranch.protocol.consensus.StateChunk;
import dev.anabranch.protocol.partition.HistoryBlock;
import dev.anabranch.server.partition.store.HistoryBlocks;
import dev.anabranch.server.partition.store.HistoryFrame;
import dev.anabranch.server.partition.store.PageAllocator;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.io.IOException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Checks the frames of every history block in the chunks of one partition. This also covers pages
 * of format version 4, which a site can have copied without a check. Rows precede pages, which
 * ascend, so it holds the block rows and the pages of one block.
 */
public final class BlockVerifier {
  private static final int MAX_LISTED_WORKFLOW_COUNT = 20;
  private static final byte BLOCK_PREFIX = PartitionTable.HISTORY_BLOCK.startKey().build()[0];

  private record PendingBlock(WorkflowKey key, int byteCount) {}

  private final SnapshotId id;
  private final NavigableMap<Long, PendingBlock> blocksByFirstPage = new TreeMap<>();
  private final SortedSet<WorkflowKey> corruptWorkflows = new TreeSet<>();
  private final byte[] blockPages = new byte[PageAllocator.MAX_BLOCK_PAGE_COUNT * PAGE_BYTES];

  public BlockVerifier(SnapshotId id) {
    this.id = id;
  }

  /** Takes the next chunk. After the last one, throws if a block is corrupt or incomplete. */
  public void addChunk(StateChunk chunk) throws IOException {
    if (!id.hasPartition()) {
      return;
    }
    WriteBatch.replayWrites(chunk.getWrites(), new BlockCollector(), this::addPages);
    if (chunk.getLast()) {
      blocksByFirstPage.values().forEach(block -> corruptWorkflows.add(block.key()));
      if (!corruptWorkflows.isEmpty()) {
        throw new IOException(
            "partition %d has corrupt pages in the histories of %d workflows (namespace ID/workflow ID): %s"
                .formatted(
                    id.getPartition(),
                    corruptWorkflows.size(),
                    corruptWorkflows.stream().limit(MAX_LISTED_WORKFLOW_COUNT).toList()));
      }
    }
  }

  /** Returns the workflow of the first block whose pages have not all been added. */
  public Optional<WorkflowKey> findNextWorkflow() {
    return blocksByFirstPage.values().stream().findFirst().map(PendingBlock::key);
  }

  private void addPages(PageWrite write) {
    for (long index = write.firstPageIndex(); index < write.getEndPageIndex(); index++) {
      Map.Entry<Long, PendingBlock> entry = blocksByFirstPage.floorEntry(index);
      if (entry == null) {
        continue;
      }
      PendingBlock block = entry.getValue();
      long lastPageIndex = entry.getKey() + HistoryBlocks.countPages(block.byteCount()) - 1;
      if (index <= lastPageIndex) {
        new PageWrite(index, 1, write.getPageContent(index))
            .applyToPages(entry.getKey(), blockPages);
      }
      if (index == lastPageIndex) {
        blocksByFirstPage.remove(entry.getKey());
        var location = HistoryBlock.newBuilder().setByteCount(block.byteCount()).build();
        if (!HistoryFrame.hasValidFrames(block.key(), location, blockPages)) {
          corruptWorkflows.add(block.key());
        }
      }
    }
  }

  /** A chunk has only puts. */
  private final class BlockCollector implements KeyValueWriter {
    @Override
    public void put(byte[] key, byte[] value) {
      if (key.length > 0 && key[0] == BLOCK_PREFIX) {
        HistoryBlock block = StoredRows.parseRow(HistoryBlock.parser(), value);
        if (block.getByteCount() > 0) {
          blocksByFirstPage.put(
              (long) block.getFirstPageIndex(),
              new PendingBlock(WorkflowKey.parseKey(key), block.getByteCount()));
        }
      }
    }

    @Override
    public void delete(byte[] key) {}

    @Override
    public void deleteRange(byte[] startKey, byte[] endKey) {}
  }
}
