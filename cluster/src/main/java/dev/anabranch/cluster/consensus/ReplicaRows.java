package dev.anabranch.cluster.consensus;

import static com.google.common.base.Verify.verify;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.raft.EntryIds;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.KeyValueStore;
import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.UnknownKinds;
import dev.anabranch.protocol.consensus.AppliedState;
import dev.anabranch.protocol.consensus.ChunkRequest;
import dev.anabranch.protocol.consensus.EntryId;
import dev.anabranch.protocol.consensus.LogEntry;
import dev.anabranch.protocol.consensus.StateChunk;
import dev.anabranch.protocol.consensus.TransferProgress;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * One replica's rows in the node's store: the state machine of its group. Every change is written
 * in the same batch as the {@link AppliedState} that describes it.
 */
final class ReplicaRows {
  private static final long MAX_LISTED_VALUE_BYTES = 16 << 20;

  private static final KeySpace APPLIED_STATES = new KeySpace(0);

  private final KeyValueStore store;
  private final KeySpace keySpace;
  private final byte[] appliedStateKey;
  private AppliedState applied;

  ReplicaRows(KeyValueStore store, GroupId group, AppliedState applied) {
    this.store = store;
    this.applied = applied;
    keySpace = new KeySpace(group.getNumber());
    appliedStateKey = APPLIED_STATES.addPrefix(Ints.toByteArray(group.getNumber()));
  }

  static SortedMap<GroupId, AppliedState> readAppliedStates(KeyValueReader store) {
    SortedMap<GroupId, AppliedState> states = new TreeMap<>();
    APPLIED_STATES.scanFrom(
        store,
        new byte[0],
        (key, value) -> {
          states.put(GroupId.fromNumber(Ints.fromByteArray(key)), parseAppliedState(value));
          return true;
        });
    return states;
  }

  static EntryId getEntryId(AppliedState state) {
    return EntryIds.create(state.getTerm(), state.getIndex());
  }

  AppliedState getApplied() {
    return applied;
  }

  /** Adds the effects of the next committed {@code entries} to {@code batch}. */
  void applyEntries(List<LogEntry> entries, KeyValueWriter batch) {
    KeyValueWriter rows = keySpace.createWriter(batch);
    AppliedState.Builder next = applied.toBuilder();
    for (LogEntry entry : entries) {
      verify(
          entry.getIndex() == next.getIndex() + 1 && entry.getTerm() >= next.getTerm(),
          "entry %s does not follow applied entry %s",
          entry.getIndex(),
          next.getIndex());
      if (entry.hasMembers()) {
        next.setMembers(entry.getMembers());
      } else if (!entry.hasWrites()) {
        UnknownKinds.checkKindAbsent(entry);
      } else {
        WriteBatch.replayWrites(entry.getWrites(), rows);
      }
      if (entry.getRestartId() != 0) {
        next.setRestartId(entry.getRestartId());
      }
      next.setTerm(entry.getTerm()).setIndex(entry.getIndex());
    }

    saveApplied(next.build(), batch);
  }

  /** Deletes all rows and continues from {@code next}. */
  void resetRows(AppliedState next) {
    store.write(
        batch -> {
          keySpace.deleteAllRows(batch);
          saveApplied(next, batch);
        });
  }

  /** Runs {@code query} on a snapshot. It blocks, and any thread can call it. */
  <T> T readSnapshot(Function<KeyValueReader, T> query) {
    try (KeyValueStore.Snapshot snapshot = store.openSnapshot()) {
      return query.apply(keySpace.createReader(snapshot));
    }
  }

  /** Like {@link #readSnapshot}, but fails with {@code UNAVAILABLE} unless the rows are a state. */
  <T> T readCompleteSnapshot(Function<KeyValueReader, T> query) {
    try (KeyValueStore.Snapshot snapshot = store.openSnapshot()) {
      readCompleteState(snapshot);
      return query.apply(keySpace.createReader(snapshot));
    }
  }

  /** Reads rows for a transfer to another node. It blocks, and any thread can call it. */
  StateChunk readChunk(ChunkRequest request) {
    int maxBytes = Math.clamp(request.getMaxBytes(), 1, TransferPacer.MAX_CHUNK_BYTES);
    try (KeyValueStore.Snapshot snapshot = store.openSnapshot()) {
      return readChunk(
          snapshot, request.getStartKey(), maxBytes, Set.copyOf(request.getStoredKeysList()));
    }
  }

  /** Lists the keys of the rows from {@code startKey} on, up to a limit. It blocks. */
  List<ByteString> listKeys(ByteString startKey) {
    List<ByteString> keys = new ArrayList<>();
    var keyBytes = new AtomicLong();
    var valueBytes = new AtomicLong();
    try (KeyValueStore.Snapshot snapshot = store.openSnapshot()) {
      keySpace.scanFrom(
          snapshot,
          startKey.toByteArray(),
          (key, value) -> {
            keys.add(ByteString.copyFrom(key));
            return keyBytes.addAndGet(key.length) < TransferPacer.MAX_CHUNK_BYTES
                && valueBytes.addAndGet(value.length) < MAX_LISTED_VALUE_BYTES;
          });
    }
    return keys;
  }

  /** Reads rows from {@code startKey} on, stopping after {@code maxBytes}. */
  StateChunk readChunk(KeyValueReader snapshot, ByteString startKey, int maxBytes) {
    return readChunk(snapshot, startKey, maxBytes, Set.of());
  }

  private StateChunk readChunk(
      KeyValueReader snapshot, ByteString startKey, int maxBytes, Set<ByteString> omittedKeys) {
    var writes = new WriteBatch();
    StateChunk.Builder chunk =
        StateChunk.newBuilder()
            .setAppliedEntry(getEntryId(readCompleteState(snapshot)))
            .setLast(true);
    keySpace.scanFrom(
        snapshot,
        startKey.toByteArray(),
        (key, value) -> {
          if (writes.getEncodedBytes() >= maxBytes) {
            chunk.setLast(false).setNextKey(ByteString.copyFrom(key));
            return false;
          }
          if (omittedKeys.isEmpty() || !omittedKeys.contains(ByteString.copyFrom(key))) {
            writes.put(key, value);
          }
          return true;
        });
    return chunk.setWrites(writes.drainEncoded()).build();
  }

  void writeChunk(StateChunk chunk) {
    EntryId newestEntry =
        EntryIds.getMax(applied.getTransfer().getNewestChunkEntry(), chunk.getAppliedEntry());
    TransferProgress.Builder progress =
        TransferProgress.newBuilder()
            .setNextKey(chunk.getNextKey())
            .setCopied(chunk.getLast())
            .setNewestChunkEntry(newestEntry);
    store.write(
        batch -> {
          WriteBatch.replayWrites(chunk.getWrites(), keySpace.createWriter(batch));
          saveApplied(applied.toBuilder().setTransfer(progress).build(), batch);
        });
  }

  void finishTransfer() {
    store.write(batch -> saveApplied(applied.toBuilder().clearTransfer().build(), batch));
  }

  private AppliedState readCompleteState(KeyValueReader snapshot) {
    byte[] value = snapshot.get(appliedStateKey);
    AppliedState state =
        value == null ? AppliedState.getDefaultInstance() : parseAppliedState(value);
    if (state.hasTransfer()) {
      throw new ApiException(Code.UNAVAILABLE, "this node is still copying the group's state");
    }
    return state;
  }

  private void saveApplied(AppliedState next, KeyValueWriter batch) {
    applied = next;
    batch.put(appliedStateKey, next.toByteArray());
  }

  private static AppliedState parseAppliedState(byte[] value) {
    try {
      return AppliedState.parseFrom(value);
    } catch (InvalidProtocolBufferException exception) {
      throw new UncheckedIOException("malformed applied state in the store", exception);
    }
  }
}
