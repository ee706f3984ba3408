package dev.anabranch.cluster.consensus;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.cluster.pages.CheckedPages;
import dev.anabranch.cluster.pages.PageSnapshot;
import dev.anabranch.cluster.pages.PageStore;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.storage.KeyValueStore;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.consensus.EntryId;
import dev.anabranch.protocol.consensus.StateChunk;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The {@link GroupSnapshot} of a leading replica. */
final class ReplicaSnapshot implements GroupSnapshot {
  private static final Duration MAX_PAUSE = Duration.ofSeconds(1);

  /** A chunk of pages starts at this key and a page index. It follows the key of every row. */
  private static final ByteString PAGE_KEY_PREFIX = ByteString.fromHex("ffffffffffffffff");

  private final Replica replica;
  private final PageSnapshot pages;
  private final LeaderSession session;
  private final KeyValueStore.Snapshot snapshot;
  private final EntryId appliedEntry;
  private boolean isPaused = true;

  /** Call it on the replica's loop. */
  ReplicaSnapshot(Replica replica, KeyValueStore store, PageStore pageStore) {
    this.replica = replica;
    session = replica.getSessions().getOpenSession();
    snapshot = store.openSnapshot();
    appliedEntry = replica.getAppliedEntry();
    pages =
        pageStore
            .getGroupPages(replica.getGroupId().getNumber())
            .openSnapshot(appliedEntry.getIndex());
    replica.getApplier().pauseApply();
    replica.getLoop().schedule(MAX_PAUSE, this::endPause);
  }

  @Override
  public long getAppliedIndex() {
    return appliedEntry.getIndex();
  }

  @Override
  public CompletableFuture<Void> resumeGroup() {
    return Futures.callOnLoop(replica.getLoop(), this::confirmPause);
  }

  @Override
  public CompletableFuture<StateChunk> readChunk(ByteString startKey) {
    if (startKey.startsWith(PAGE_KEY_PREFIX)) {
      long firstPageIndex =
          Longs.fromByteArray(startKey.substring(PAGE_KEY_PREFIX.size()).toByteArray());
      return replica
          .getPageRepair()
          .runWithRepair(() -> replica.runQuery(rows -> readPageChunk(rows, firstPageIndex)));
    }
    return replica.runQuery(
        rows -> {
          StateChunk chunk = rows.readChunk(snapshot, startKey, TransferPacer.MAX_CHUNK_BYTES);
          return chunk.getLast() ? continueAtPage(chunk.toBuilder(), 0) : chunk;
        });
  }

  /** A chunk ends before a corrupt page, so the reader knows which page a failure refers to. */
  private StateChunk readPageChunk(ReplicaRows rows, long firstPageIndex) {
    int pageCount = Math.clamp(pages.getPageCount() - firstPageIndex, 1, PageFetch.MAX_PAGE_COUNT);
    CheckedPages checked = pages.readPages(rows.readChecksums(snapshot, firstPageIndex, pageCount));
    int corruptIndex = checked.getCorruptPages().nextSetBit(0);
    if (corruptIndex > 0) {
      pageCount = corruptIndex;
      checked = pages.readPages(rows.readChecksums(snapshot, firstPageIndex, pageCount));
    }
    checked.requireIntact();
    var writes = new WriteBatch();
    checked.writeIntactPages(writes);
    return continueAtPage(
        StateChunk.newBuilder().setAppliedEntry(appliedEntry).setWrites(writes.drainEncoded()),
        firstPageIndex + pageCount);
  }

  private StateChunk continueAtPage(StateChunk.Builder chunk, long pageIndex) {
    if (pageIndex >= pages.getPageCount()) {
      return chunk.setLast(true).build();
    }
    return chunk
        .setLast(false)
        .setNextKey(PAGE_KEY_PREFIX.concat(ByteString.copyFrom(Longs.toByteArray(pageIndex))))
        .build();
  }

  @Override
  public void close() {
    replica.getLoop().execute(this::endPause);
    snapshot.close();
    pages.close();
  }

  private CompletableFuture<Void> confirmPause() {
    if (!isPaused) {
      throw new ApiException(
          Code.UNAVAILABLE, replica.getGroupId() + " has resumed after " + MAX_PAUSE);
    }
    endPause();
    return session.confirmLeadership();
  }

  private void endPause() {
    if (isPaused) {
      isPaused = false;
      replica.getApplier().resumeApply();
    }
  }
}
