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
import java.util.function.Predicate;

/**
 * Appends a workflow's oldest unpacked transitions to its blocks. They are read and compressed off
 * the loop, and staged in one task. A plan takes a whole backlog, because each plan reads the
 * workflow's extent, and makes every replica rewrite what remains of it.
 */
final class PackingPlan {
  /** Twice the size of an extent. */
  static final int MAX_READ_BYTES = 1 << 20;

  /** Covers a frame's header, and the constant part of Zstandard's worst-case overhead. */
  private static final int FRAME_OVERHEAD_BYTES = 128;

  private final WorkflowKey key;
  private final int maxPageCount;
  private final Predicate<TransitionId> isReplicated;
  private final HistoryBlock block;
  private final List<TransitionId> packedIds = new ArrayList<>();
  private final List<TransitionRow> nextFrame = new ArrayList<>();

  /** What the open block gains, and then the content of each new block. */
  private final List<Frames> additions = new ArrayList<>();

  private TransitionId lastId;
  private int nextFrameBytes;
  private int contentBytes;
  private int readBytes;
  private boolean hasMore;

  /** The open block's bytes that are written again: its last page, or all of them if it moves. */
  private byte[] rewrittenBytes = {};

  /** Consecutive frames, whose last transition is {@code lastId}. */
  private record Frames(byte[] bytes, TransitionId lastId) {}

  /** Blocks. The plan ends before the first transition that fails {@code isReplicated}. */
  PackingPlan(WorkflowRows rows, int maxPageCount, Predicate<TransitionId> isReplicated) {
    this.key = rows.getKey();
    this.maxPageCount = maxPageCount;
    this.isReplicated = isReplicated;
    block = rows.getBlocks().readOpenBlock();
    lastId = block.getLastId();
    additions.add(new Frames(new byte[0], lastId));
    TransitionId firstId =
        TransitionIds.createId(lastId.getFailoverVersion(), lastId.getOriginSequence() + 1);
    rows.visitUnpackedRows(firstId, HistoryBlocks.MAX_ID, this::addRow);
    finishFrame();
    if (additions.getFirst().bytes().length > 0) {
      rewrittenBytes =
          rows.getBlocks().readFrameBytes(block, needsRelocation() ? 0 : countFullPages());
    }
  }

  WorkflowKey getKey() {
    return key;
  }

  /** Returns whether transitions remain that exceeded {@link #MAX_READ_BYTES}. */
  boolean hasMore() {
    return hasMore;
  }

  int getReadBytes() {
    return readBytes;
  }

  /** Returns the size of the packed transitions before compression. */
  int getContentBytes() {
    return contentBytes;
  }

  void stageWrites(LeaderSession session, PageAllocator allocator) {
    if (lastId.equals(block.getLastId())) {
      return;
    }
    HistoryBlock.Builder next = block.toBuilder();
    if (additions.getFirst().bytes().length > 0) {
      extendOpenBlock(session, allocator, next);
    }
    for (Frames frames : additions.subList(1, additions.size())) {
      writeRow(session, next.clone().setClosed(true).build());
      next.setPreviousId(next.getLastId());
      allocatePages(session, allocator, next, maxPageCount);
      session.writePages(next.getFirstPageIndex(), frames.bytes());
      next.setByteCount(frames.bytes().length).setLastId(frames.lastId());
    }
    writeRow(session, next.setLastId(lastId).build());
    packedIds.forEach(id -> session.delete(WorkflowRows.getTransitionKey(key, id)));
  }

  private void extendOpenBlock(
      LeaderSession session, PageAllocator allocator, HistoryBlock.Builder next) {
    Frames frames = additions.getFirst();
    byte[] pages = Bytes.concat(rewrittenBytes, frames.bytes());
    int pageOffset = needsRelocation() ? 0 : countFullPages();
    if (needsRelocation()) {
      allocator.freePages(session, key.namespaceId(), block);
      int pageCount = IntMath.ceilingPowerOfTwo(HistoryBlocks.countPages(pages.length));
      allocatePages(session, allocator, next, pageCount);
    }
    session.writePages(next.getFirstPageIndex() + pageOffset, pages);
    next.setByteCount(block.getByteCount() + frames.bytes().length).setLastId(frames.lastId());
  }

  /** The open block moves to a larger allocation, so that one read returns the history. */
  private boolean needsRelocation() {
    int byteCount = block.getByteCount() + additions.getFirst().bytes().length;
    return HistoryBlocks.countPages(byteCount) > block.getPageCount();
  }

  private boolean addRow(TransitionRow row) {
    TransitionId id = row.getId();
    if (!isReplicated.test(id)) {
      return false;
    }
    if (readBytes >= MAX_READ_BYTES) {
      hasMore = true;
      return false;
    }
    int blockBytes = maxPageCount * PageReader.PAGE_BYTES;
    int recordBytes = HistoryFrame.RECORD_HEADER_BYTES + row.length();
    if (recordBytes <= blockBytes * 7 / 16 && !RemovableDetails.mayContain(row)) {
      // Compression can enlarge the content by a 256th.
      if (nextFrameBytes + recordBytes > blockBytes * 127 / 128 - FRAME_OVERHEAD_BYTES) {
        finishFrame();
      }
      nextFrame.add(row);
      nextFrameBytes += recordBytes;
      packedIds.add(id);
    }
    lastId = id;
    readBytes += row.length();
    return true;
  }

  private void finishFrame() {
    if (nextFrame.isEmpty()) {
      return;
    }
    byte[] frame = HistoryFrame.encodeFrame(key, nextFrame);
    int usedBytes =
        additions.getLast().bytes().length + (additions.size() == 1 ? block.getByteCount() : 0);
    boolean hasRoom = HistoryBlocks.countPages(usedBytes + frame.length) <= maxPageCount;
    byte[] bytes = hasRoom ? Bytes.concat(additions.removeLast().bytes(), frame) : frame;
    additions.add(new Frames(bytes, nextFrame.getLast().getId()));
    contentBytes += nextFrameBytes;
    nextFrame.clear();
    nextFrameBytes = 0;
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
