package dev.anabranch.server.partition.store;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.cluster.pages.PageReader;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.HistoryBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Blocking reads of one workflow's packed transitions. Confined to one thread. */
public final class HistoryBlocks {
  /** The ID in the key of the open block, which therefore keeps its key while it grows. */
  public static final TransitionId MAX_ID = TransitionIds.createId(Long.MAX_VALUE, Long.MAX_VALUE);

  private final GroupReader reader;
  private final WorkflowKey key;
  private HistoryBlock cachedBlock = HistoryBlock.getDefaultInstance();
  private List<HistoryFrame> cachedFrames = List.of();
  private byte[] cachedPages = {};

  HistoryBlocks(GroupReader reader, WorkflowKey key) {
    this.reader = reader;
    this.key = key;
  }

  public static byte[] getRowKey(WorkflowKey key, HistoryBlock block) {
    return getRowKey(key, block.getClosed() ? block.getLastId() : MAX_ID);
  }

  private static byte[] getRowKey(WorkflowKey key, TransitionId id) {
    return WorkflowRows.addId(PartitionTable.HISTORY_BLOCK.startKey(key), id).build();
  }

  /** Returns the number of pages that {@code byteCount} bytes of frames touch. */
  public static int countPages(int byteCount) {
    return Math.ceilDiv(byteCount, PageReader.PAGE_BYTES);
  }

  /** Returns the default instance if the workflow has no block. */
  public HistoryBlock readOpenBlock() {
    byte[] row = reader.get(getRowKey(key, MAX_ID));
    return row == null
        ? HistoryBlock.getDefaultInstance()
        : StoredRows.parseRow(HistoryBlock.parser(), row);
  }

  /** Returns the block whose range contains {@code id}, or else the open block if there is one. */
  public @Nullable HistoryBlock findBlock(TransitionId id) {
    // Most workflows have at most one block, and a lookup is cheaper than a scan.
    HistoryBlock openBlock = readOpenBlock();
    if (!openBlock.hasLastId()) {
      return null;
    }
    return openBlock.hasPreviousId() && !TransitionIds.isAfter(id, openBlock.getPreviousId())
        ? findFirstBlock(getRowKey(key, id))
        : openBlock;
  }

  public @Nullable HistoryBlock findNextBlock(HistoryBlock block) {
    return block.getClosed()
        ? findFirstBlock(KeyBuilder.getSuccessor(getRowKey(key, block)))
        : null;
  }

  /** Returns the bytes of the frames of {@code block}, from its page {@code pageOffset} on. */
  public byte[] readFrameBytes(HistoryBlock block, int pageOffset) {
    int startOffset = pageOffset * PageReader.PAGE_BYTES;
    if (startOffset == block.getByteCount()) {
      return new byte[0];
    }
    loadBlock(block);
    return Arrays.copyOfRange(cachedPages, startOffset, block.getByteCount());
  }

  /** Returns the transitions of {@code block} in ascending order, even if rows replace them. */
  public List<TransitionRow> readTransitions(HistoryBlock block) {
    return readFrames(block).stream().flatMap(frame -> frame.decodeTransitions().stream()).toList();
  }

  /** Returns the packed transitions in an inclusive range. It reads only as far as it is used. */
  Iterator<TransitionRow> iterateTransitions(
      TransitionId firstId, TransitionId lastId, boolean isReversed) {
    Iterator<HistoryBlock> blocks =
        new AbstractIterator<>() {
          private @Nullable HistoryBlock block;

          @Override
          protected @Nullable HistoryBlock computeNext() {
            if (block == null) {
              block = findBlock(isReversed ? lastId : firstId);
            } else if (isReversed) {
              block = block.hasPreviousId() ? findPreviousBlock(block, firstId) : null;
            } else {
              block =
                  TransitionIds.isAfter(lastId, block.getLastId()) ? findNextBlock(block) : null;
            }
            return block == null ? endOfData() : block;
          }
        };
    Iterator<HistoryFrame> frames =
        Iterators.concat(
            Iterators.transform(
                blocks, block -> iterate(selectFrames(block, firstId, lastId), isReversed)));
    return Iterators.filter(
        Iterators.concat(
            Iterators.transform(frames, frame -> iterate(frame.decodeTransitions(), isReversed))),
        row -> row.compareId(firstId) >= 0 && row.compareId(lastId) <= 0);
  }

  private static <T> Iterator<T> iterate(List<T> elements, boolean isReversed) {
    return (isReversed ? elements.reversed() : elements).iterator();
  }

  private List<HistoryFrame> selectFrames(
      HistoryBlock block, TransitionId firstId, TransitionId lastId) {
    if (TransitionIds.isAfter(firstId, block.getLastId())) {
      return List.of();
    }
    List<HistoryFrame> selected = new ArrayList<>();
    for (HistoryFrame frame : readFrames(block)) {
      if (!TransitionIds.isAfter(firstId, frame.getLastId())) {
        selected.add(frame);
      }
      if (!TransitionIds.isAfter(lastId, frame.getLastId())) {
        break;
      }
    }
    return selected;
  }

  private List<HistoryFrame> readFrames(HistoryBlock block) {
    if (block.getByteCount() == 0) {
      return List.of();
    }
    loadBlock(block);
    return cachedFrames;
  }

  /** The only read of pages. The frames are the only check of a page of format version 4. */
  private void loadBlock(HistoryBlock block) {
    if (!block.equals(cachedBlock)) {
      byte[] pages = reader.readPages(block.getFirstPageIndex(), countPages(block.getByteCount()));
      cachedFrames = HistoryFrame.splitFrames(key, block, pages);
      cachedPages = pages;
      cachedBlock = block;
    }
  }

  private @Nullable HistoryBlock findFirstBlock(byte[] startKey) {
    List<HistoryBlock> found = new ArrayList<>(1);
    reader.scan(
        startKey,
        PartitionTable.HISTORY_BLOCK.startKey(key).buildPrefixEnd(),
        (_, row) -> !found.add(StoredRows.parseRow(HistoryBlock.parser(), row)));
    return found.isEmpty() ? null : found.getFirst();
  }

  /** Returns null if the block before {@code block} ends before {@code minId}. */
  private @Nullable HistoryBlock findPreviousBlock(HistoryBlock block, TransitionId minId) {
    List<HistoryBlock> found = new ArrayList<>(1);
    reader.scanReverse(
        getRowKey(key, minId),
        getRowKey(key, block),
        (_, row) -> !found.add(StoredRows.parseRow(HistoryBlock.parser(), row)));
    return found.isEmpty() ? null : found.getFirst();
  }
}
