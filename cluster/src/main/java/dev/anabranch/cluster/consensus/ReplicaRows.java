package dev.anabranch.cluster.consensus;

import static com.google.common.base.Verify.verify;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.raft.EntryIds;
import dev.anabranch.cluster.pages.CheckedPages;
import dev.anabranch.cluster.pages.GroupPages;
import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.cluster.pages.PageChecksums;
import dev.anabranch.cluster.pages.PageWrite;
import dev.anabranch.cluster.pages.PageWriter;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.KeyValueStore;
import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.UnknownKinds;
import dev.anabranch.protocol.consensus.AppliedState;
import dev.anabranch.protocol.consensus.ChunkRequest;
import dev.anabranch.protocol.consensus.EntryId;
import dev.anabranch.protocol.consensus.LogEntry;
import dev.anabranch.protocol.consensus.PageChunk;
import dev.anabranch.protocol.consensus.PageRequest;
import dev.anabranch.protocol.consensus.StateChunk;
import dev.anabranch.protocol.consensus.TransferProgress;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * One replica's rows in the node's store, and its pages: the state machine of its group. Every
 * change is written in the same batch as the {@link AppliedState} that describes it.
 */
final class ReplicaRows {
  private static final long MAX_LISTED_VALUE_BYTES = 16 << 20;

  private static final KeySpace APPLIED_STATES = new KeySpace(0);

  private final KeyValueStore store;
  private final KeySpace keySpace;
  private final byte[] appliedStateKey;
  private final GroupPages pages;
  private final ReplicaLog log;
  private final List<PageWriter> pageListeners = new ArrayList<>();
  private AppliedState applied;

  /** A copied page must not reach the file before the log has recorded the start of the copy. */
  private long resetLogPosition;

  ReplicaRows(
      KeyValueStore store, GroupPages pages, ReplicaLog log, GroupId group, AppliedState applied) {
    this.pages = pages;
    this.log = log;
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
        WriteBatch.replayWrites(
            entry.getWrites(), rows, write -> applyPageWrite(write, entry, next));
      }
      if (entry.getRestartId() != 0) {
        next.setRestartId(entry.getRestartId());
      }
      next.setTerm(entry.getTerm()).setIndex(entry.getIndex());
    }

    saveApplied(next.build(), batch);
  }

  private void applyPageWrite(PageWrite write, LogEntry entry, AppliedState.Builder next) {
    pages.queueWrite(write, entry.getIndex(), log.getEntryPosition(entry.getIndex()));
    next.setLastPageWrite(EntryIds.create(entry.getTerm(), entry.getIndex()));
    for (PageWriter listener : pageListeners) {
      listener.addPageWrite(write);
    }
  }

  GroupPages getPages() {
    return pages;
  }

  /**
   * Reports the page writes of later entries, until the listener's removal or {@link #resetRows}.
   */
  void addPageListener(PageWriter listener) {
    pageListeners.add(listener);
  }

  boolean hasPageListener(PageWriter listener) {
    return pageListeners.contains(listener);
  }

  void removePageListener(PageWriter listener) {
    pageListeners.remove(listener);
  }

  void queueCopiedPage(PageWrite write) {
    pages.queueWrite(write, applied.getLastPageWrite().getIndex(), resetLogPosition);
  }

  /** Returns one write for each page of the range that must have only zeros. It blocks. */
  ByteString readZeroPages(long firstPageIndex, int pageCount) {
    var writes = new WriteBatch();
    readSnapshot(rows -> PageChecksums.readChecksums(rows, firstPageIndex, pageCount))
        .writeZeroPages(writes);
    return writes.drainEncoded();
  }

  /**
   * Makes the state incomplete until the pages have been copied. It blocks until that is durable,
   * because the next write can extend the file, which would hide the loss from the next start.
   */
  void markPagesLost(EntryId retainedEntry) {
    if (!applied.hasTransfer()) {
      TransferProgress.Builder progress =
          TransferProgress.newBuilder().setCopied(true).setRetainedEntry(retainedEntry);
      store.write(batch -> saveApplied(applied.toBuilder().setTransfer(progress).build(), batch));
      store.flush();
    }
  }

  /**
   * Deletes all rows, and continues from {@code next}. Follows {@link ReplicaLog#discardEntries}.
   *
   * <p>If {@code next} has pages, the file stays for the {@link PageTransfer} to overwrite: it can
   * have the last intact copy of a page that the leader omits. The checksum rows decide that, so it
   * stays only if every page has one. An outdated page of format version 4 could pass otherwise.
   */
  void resetRows(AppliedState next) {
    boolean keepsPages =
        next.hasLastPageWrite()
            && (applied.getTransfer().getKeepsPages() || readSnapshot(PageChecksums::isComplete));
    AppliedState.Builder base = next.toBuilder();
    if (next.hasTransfer()) {
      base.getTransferBuilder().setKeepsPages(keepsPages);
    }
    store.write(
        batch -> {
          keySpace.deleteAllRows(batch);
          saveApplied(base.build(), batch);
        });
    pageListeners.clear();
    resetLogPosition = log.getLastPosition();
    if (keepsPages) {
      pages.failReaders();
    } else {
      pages.queueDeletion(resetLogPosition);
    }
  }

  /** Runs {@code query} on a snapshot. It blocks, and any thread can call it. */
  <T> T readSnapshot(Function<KeyValueReader, T> query) {
    try (KeyValueStore.Snapshot snapshot = store.openSnapshot()) {
      return query.apply(keySpace.createReader(snapshot));
    }
  }

  /** Like {@link #readSnapshot}. Later writes of pages stay in memory until it returns. */
  <T> T readWithPages(Function<? super GroupReader, T> query) {
    return readPinned((snapshot, pin) -> query.apply(createReader(snapshot, pin)));
  }

  /**
   * Like {@link #readWithPages}, but fails with {@code UNAVAILABLE} unless the rows are a state.
   */
  <T> T readCompleteSnapshot(Function<? super GroupReader, T> query) {
    return readPinned(
        (snapshot, pin) -> {
          readCompleteState(snapshot);
          return query.apply(createReader(snapshot, pin));
        });
  }

  /** Returns the corrupt pages, relative to {@code firstPageIndex}. It blocks. */
  BitSet findCorruptPages(long firstPageIndex, int pageCount) {
    return readPinned(
        (snapshot, pin) -> {
          readCompleteState(snapshot);
          return readPages(snapshot, pin, firstPageIndex, pageCount).getCorruptPages();
        });
  }

  /**
   * Reads the intact pages for a {@link PageFetch}. It blocks, and any thread can call it. A
   * replica that is still copying answers a repair with the default instance.
   */
  PageChunk readPageChunk(PageRequest request) {
    return readPinned(
        (snapshot, pin) -> {
          if (request.getOmitsCorruptPages() && readState(snapshot).hasTransfer()) {
            return PageChunk.getDefaultInstance();
          }
          AppliedState state = readCompleteState(snapshot);
          if (state.getIndex() < request.getRequiredIndex()) {
            throw new ApiException(
                Code.UNAVAILABLE, "this node has not applied entry " + request.getRequiredIndex());
          }
          var writes = new WriteBatch();
          CheckedPages checked =
              readPages(
                  snapshot, pin, request.getFirstPageIndex(), PageFetch.getPageCount(request));
          checked.writeIntactPages(writes);
          return PageChunk.newBuilder()
              .setTotalPageCount(pages.getPageCount())
              .setLastWriteIndex(state.getLastPageWrite().getIndex())
              .setOmittedPageCount(checked.getCorruptPages().cardinality())
              .setWrites(writes.drainEncoded())
              .build();
        });
  }

  /** {@code snapshot} is one of the whole store. */
  PageChecksums readChecksums(KeyValueReader snapshot, long firstPageIndex, int pageCount) {
    return PageChecksums.readChecksums(keySpace.createReader(snapshot), firstPageIndex, pageCount);
  }

  private GroupReader createReader(KeyValueReader snapshot, GroupPages.Pin pin) {
    return GroupReader.combineReaders(
        keySpace.createReader(snapshot),
        (firstPageIndex, pageCount) ->
            readPages(snapshot, pin, firstPageIndex, pageCount).getContent());
  }

  private CheckedPages readPages(
      KeyValueReader snapshot, GroupPages.Pin pin, long firstPageIndex, int pageCount) {
    return pin.readPages(
        readChecksums(snapshot, firstPageIndex, pageCount),
        () -> readCompleteState(snapshot).getIndex());
  }

  /** {@code query} receives a snapshot of the whole store. */
  private <T> T readPinned(BiFunction<KeyValueReader, GroupPages.Pin, T> query) {
    try (GroupPages.Pin pin = pages.openPin();
        KeyValueStore.Snapshot snapshot = store.openSnapshot()) {
      return query.apply(snapshot, pin);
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
            .setNewestChunkEntry(newestEntry)
            .setKeepsPages(applied.getTransfer().getKeepsPages());
    store.write(
        batch -> {
          AppliedState.Builder next = applied.toBuilder().setTransfer(progress);
          WriteBatch.replayWrites(
              chunk.getWrites(),
              keySpace.createWriter(batch),
              write -> {
                queueCopiedPage(write);
                next.setLastPageWrite(chunk.getAppliedEntry());
              });
          saveApplied(next.build(), batch);
        });
  }

  void finishTransfer() {
    store.write(batch -> saveApplied(applied.toBuilder().clearTransfer().build(), batch));
  }

  private AppliedState readState(KeyValueReader snapshot) {
    byte[] value = snapshot.get(appliedStateKey);
    return value == null ? AppliedState.getDefaultInstance() : parseAppliedState(value);
  }

  private AppliedState readCompleteState(KeyValueReader snapshot) {
    AppliedState state = readState(snapshot);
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
