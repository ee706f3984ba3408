package dev.anabranch.server.partition.packing;

import com.google.common.math.IntMath;
import com.google.common.primitives.Bytes;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.pages.PageReader;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.HistoryBlock;
import dev.anabranch.server.partition.store.HistoryBlocks;
import dev.anabranch.server.partition.store.HistoryFrame;
import dev.anabranch.server.partition.store.PageAllocator;
import dev.anabranch.server.partition.store.TransitionRow;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.ArrayList;
import java.util.List;

/**
 * Appends a workflow's oldest unpacked transitions to its open block, as one frame. It is read and
 * compressed off the loop, and staged in one task.
 */
final class PackingPlan {
  /** Bounds a read that finds only transitions that stay rows. */
  private static final int MAX_READ_BYTES = 1 << 20;

  private final WorkflowKey key;
  private final int maxPageCount;
  private final HistoryBlock block;
  private final List<TransitionRow> transitions = new ArrayList<>();
  private TransitionId lastId;
  private int contentBytes;
  private int readBytes;
  private boolean hasMore;
  private Placement placement = Placement.APPEND;

  /** The bytes to write, from the start of a page. */
  private byte[] pages = {};

  private enum Placement {
    /** The open block has room for the frame. */
    APPEND,
    /** The open block moves to a larger allocation, so that one read returns the history. */
    RELOCATE,
    /** The open block has the maximum size, and closes. */
    NEW_BLOCK
  }

  /** Blocks. */
  PackingPlan(WorkflowRows rows, int maxPageCount) {
    this.key = rows.getKey();
    this.maxPageCount = maxPageCount;
    block = rows.getBlocks().readOpenBlock();
    lastId = block.getLastId();
    TransitionId firstId =
        TransitionIds.createId(lastId.getFailoverVersion(), lastId.getOriginSequence() + 1);
    rows.visitUnpackedRows(firstId, HistoryBlocks.MAX_ID, this::addRow);
    if (!transitions.isEmpty()) {
      placeFrame(rows.getBlocks(), HistoryFrame.encodeFrame(key, transitions));
    }
  }

  WorkflowKey getKey() {
    return key;
  }

  /** Returns whether transitions remain that did not fit in the frame. */
  boolean hasMore() {
    return hasMore;
  }

  /** Returns the size of the packed transitions before compression. */
  int getContentBytes() {
    return contentBytes;
  }

  void stageWrites(LeaderSession session, PageAllocator allocator) {
    if (lastId.equals(block.getLastId())) {
      return;
    }
    HistoryBlock.Builder next = block.toBuilder().setLastId(lastId);
    int pageOffset = placement == Placement.APPEND ? countFullPages() : 0;
    if (placement == Placement.NEW_BLOCK) {
      writeRow(session, block.toBuilder().setClosed(true).build());
      next.setPreviousId(block.getLastId());
      allocatePages(session, allocator, next, maxPageCount);
    } else if (placement == Placement.RELOCATE) {
      allocator.freePages(session, key.namespaceId(), block);
      int pageCount = IntMath.ceilingPowerOfTwo(HistoryBlocks.countPages(pages.length));
      allocatePages(session, allocator, next, pageCount);
    }
    if (pages.length > 0) {
      session.writePages(next.getFirstPageIndex() + pageOffset, pages);
      next.setByteCount(pageOffset * PageReader.PAGE_BYTES + pages.length);
    }
    writeRow(session, next.build());
    transitions.forEach(row -> session.delete(WorkflowRows.getTransitionKey(key, row.getId())));
  }

  private boolean addRow(TransitionRow row) {
    // The margin covers the frame's header and content that compression enlarges.
    int maxContentBytes = maxPageCount * PageReader.PAGE_BYTES * 7 / 8;
    int recordBytes = HistoryFrame.RECORD_HEADER_BYTES + row.length();
    boolean isPackable = recordBytes <= maxContentBytes / 2 && !RemovableDetails.mayContain(row);
    hasMore =
        readBytes >= MAX_READ_BYTES || (isPackable && contentBytes + recordBytes > maxContentBytes);
    if (!hasMore) {
      lastId = row.getId();
      readBytes += row.length();
      if (isPackable) {
        transitions.add(row);
        contentBytes += recordBytes;
      }
    }
    return !hasMore;
  }

  private void placeFrame(HistoryBlocks blocks, byte[] frame) {
    int pageCount = HistoryBlocks.countPages(block.getByteCount() + frame.length);
    if (pageCount <= block.getPageCount()) {
      pages = Bytes.concat(blocks.readFrameBytes(block, countFullPages()), frame);
    } else if (pageCount <= maxPageCount) {
      placement = Placement.RELOCATE;
      pages = Bytes.concat(blocks.readFrameBytes(block, 0), frame);
    } else {
      placement = Placement.NEW_BLOCK;
      pages = frame;
    }
  }

  private int countFullPages() {
    return block.getByteCount() / PageReader.PAGE_BYTES;
  }

  private void allocatePages(
      LeaderSession session, PageAllocator allocator, HistoryBlock.Builder target, int pageCount) {
    target
        .setFirstPageIndex(allocator.allocatePages(session, key.namespaceId(), pageCount))
        .setPageCount(pageCount);
  }

  private void writeRow(LeaderSession session, HistoryBlock row) {
    session.put(HistoryBlocks.getRowKey(key, row), row.toByteArray());
  }
}
