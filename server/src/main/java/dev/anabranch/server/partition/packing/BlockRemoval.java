package dev.anabranch.server.partition.packing;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.HistoryBlock;
import dev.anabranch.server.partition.store.HistoryBlocks;
import dev.anabranch.server.partition.store.PageAllocator;
import dev.anabranch.server.partition.store.TransitionRow;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Frees one history block, and turns the transitions that remain back into rows. Read and stage it
 * within one {@link HistoryPacker#runExclusively}.
 */
public final class BlockRemoval {
  private final WorkflowKey key;
  private final HistoryBlock block;

  /** The block's transitions that no row replaces. */
  private final Map<TransitionId, TransitionRow> transitions = new LinkedHashMap<>();

  private BlockRemoval(WorkflowKey key, HistoryBlock block) {
    this.key = key;
    this.block = block;
  }

  /** Returns a removal of all transitions of {@code block}, which needs no read. */
  public static BlockRemoval discardTransitions(WorkflowKey key, HistoryBlock block) {
    return new BlockRemoval(key, block);
  }

  /** Blocks. Returns null if {@code block} has no transition up to {@code maxId}. */
  public static @Nullable BlockRemoval readTransitions(
      WorkflowRows rows, HistoryBlock block, TransitionId maxId) {
    List<TransitionRow> packed = rows.getBlocks().readTransitions(block);
    if (packed.isEmpty() || packed.getFirst().compareId(maxId) > 0) {
      return null;
    }
    BlockRemoval removal = new BlockRemoval(rows.getKey(), block);
    packed.forEach(row -> removal.transitions.put(row.getId(), row));
    rows.visitUnpackedRows(
        packed.getFirst().getId(),
        packed.getLast().getId(),
        row -> {
          removal.transitions.remove(row.getId());
          return true;
        });
    return removal;
  }

  /** Returns false if the transition {@code id} is a row, or has been discarded. */
  public boolean hasTransition(TransitionId id) {
    return transitions.containsKey(id);
  }

  public void discardTransition(TransitionId id) {
    transitions.remove(id);
  }

  public void discardTransitionsThrough(TransitionId lastId) {
    transitions.keySet().removeIf(id -> !TransitionIds.isAfter(id, lastId));
  }

  /** The row of an open block stays without pages, so that the ranges of blocks stay disjoint. */
  void stageWrites(LeaderSession session, PageAllocator allocator) {
    allocator.freePages(session, key.namespaceId(), block);
    byte[] rowKey = HistoryBlocks.getRowKey(key, block);
    if (block.getClosed()) {
      session.delete(rowKey);
    } else {
      session.put(
          rowKey,
          block.toBuilder()
              .clearFirstPageIndex()
              .clearPageCount()
              .clearByteCount()
              .build()
              .toByteArray());
    }
    transitions.forEach(
        (id, row) -> session.put(WorkflowRows.getTransitionKey(key, id), row.toByteArray()));
  }
}
