package dev.anabranch.server.partition.cache;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.util.BitSet;
import java.util.Set;

/**
 * The rows that name the workflows whose head row or timer row can be out of date. A new leader
 * seals those workflows, and trusts the rows of all others. Confined to the partition's loop.
 *
 * <p>The rows are numbered slots. The lowest free one is used next, so a few keys take all writes
 * and a step leaves no tombstone. A free slot keeps its row for a while, which is harmless.
 */
public final class UnsealedSlots {
  private final LeaderSession session;
  private final BitSet usedSlots = new BitSet();
  private final BitSet storedSlots = new BitSet();
  private final Multimap<WorkflowKey, Integer> inheritedSlots;

  public UnsealedSlots(LeaderSession session, Multimap<WorkflowKey, Integer> inheritedSlots) {
    this.session = session;
    this.inheritedSlots = inheritedSlots;
    inheritedSlots.values().forEach(usedSlots::set);
    storedSlots.or(usedSlots);
  }

  /** Returns the slots of each workflow. Blocking. */
  public static Multimap<WorkflowKey, Integer> readSlots(KeyValueReader reader) {
    Multimap<WorkflowKey, Integer> slots = LinkedHashMultimap.create();
    KeyBuilder prefix = PartitionTable.UNSEALED_WORKFLOW.startKey();
    reader.scan(
        prefix.build(),
        prefix.buildPrefixEnd(),
        (key, value) -> {
          KeyParser keyFields = new KeyParser(key);
          keyFields.readByte();
          KeyParser valueFields = new KeyParser(value);
          slots.put(
              new WorkflowKey(valueFields.readString(), valueFields.readString()),
              keyFields.readInt());
          return true;
        });
    return slots;
  }

  int acquireSlot(WorkflowKey key) {
    int slot = usedSlots.nextClearBit(0);
    usedSlots.set(slot);
    storedSlots.set(slot);
    session.put(
        getRowKey(slot),
        new KeyBuilder().addString(key.namespaceId()).addString(key.workflowId()).build());
    return slot;
  }

  /** Call it only after the workflow's current head row and timer row are staged. */
  void releaseSlot(int slot) {
    usedSlots.clear(slot);
  }

  /** Returns the workflows that earlier sessions can have left unsealed. */
  Set<WorkflowKey> getInheritedKeys() {
    return inheritedSlots.keySet();
  }

  void releaseInheritedSlots(WorkflowKey key) {
    inheritedSlots.removeAll(key).forEach(this::releaseSlot);
  }

  /** Deletes the rows of the free slots. Returns whether any row remains. */
  boolean deleteFreeRows() {
    storedSlots.andNot(usedSlots);
    storedSlots.stream().forEach(slot -> session.delete(getRowKey(slot)));
    storedSlots.clear();
    storedSlots.or(usedSlots);
    return !storedSlots.isEmpty();
  }

  private static byte[] getRowKey(int slot) {
    return PartitionTable.UNSEALED_WORKFLOW.startKey().addInt(slot).build();
  }
}
