package dev.anabranch.cluster.consensus;

import com.google.common.base.Verify;
import com.google.common.primitives.ImmutableLongArray;
import dev.anabranch.cluster.pages.PageStore;
import dev.anabranch.cluster.pages.PageWrite;
import dev.anabranch.cluster.wal.WriteAheadLog;
import dev.anabranch.protocol.consensus.AppliedState;
import dev.anabranch.protocol.consensus.EntryId;
import dev.anabranch.protocol.consensus.HardState;
import dev.anabranch.protocol.consensus.LogEntry;
import dev.anabranch.protocol.consensus.LogRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the page files up to the rows when a node starts. RocksDB also flushes between
 * checkpoints, so its rows can have entries whose pages were lost or torn.
 *
 * <p>Pages can also be ahead of the rows. Those writes are committed and in the log, so the replica
 * repeats them before it opens a session.
 */
final class PageRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(PageRecovery.class);
  private static final int MAX_ENTRIES_PER_READ = 4096;

  private PageRecovery() {}

  /**
   * Returns the applied entries whose pages the file can lack, or null if the log lacks one too.
   */
  static @Nullable ImmutableLongArray findReplayPositions(
      HardState hardState, EntryIndex index, AppliedState applied) {
    EntryId lastWrite = applied.getLastPageWrite();
    long syncedIndex = hardState.getPagesSyncedIndex();
    if (lastWrite.getIndex() <= syncedIndex) {
      return ImmutableLongArray.of();
    }
    if (index.getBaseIndex() > syncedIndex
        || !index.containsEntry(lastWrite.getIndex(), lastWrite.getTerm())) {
      return null;
    }
    return ImmutableLongArray.copyOf(
        LongStream.rangeClosed(syncedIndex + 1, lastWrite.getIndex()).map(index::getPosition));
  }

  /** Returns {@code replica}, which must copy its pages from a peer if its file is too short. */
  static RecoveredReplica recoverPages(RecoveredReplica replica, WriteAheadLog log, PageStore store)
      throws IOException {
    long pageCount = store.getGroupPages(replica.group().getNumber()).getPageCount();
    long expectedPageCount = replica.hardState().getSyncedPageCount();
    if (pageCount >= expectedPageCount) {
      replayPages(replica, log, store);
      return replica;
    }
    String damage =
        "the page file of %s has %d pages, expected at least %d"
            .formatted(replica.group(), pageCount, expectedPageCount);
    if (replica.index().getLatestMembers().voters().size() == 1) {
      throw new IOException(
          damage + ", and no other voter can repair it; restore the data directory from a backup");
    }
    LOGGER.warn("Copying pages from a peer, because {}", damage);
    return replica.withLostPages();
  }

  /** Writes the pages of the entries that {@link #findReplayPositions} has found again. */
  private static void replayPages(RecoveredReplica replica, WriteAheadLog log, PageStore store)
      throws IOException {
    ImmutableLongArray pagePositions = replica.pagePositions();
    long[] positions = pagePositions == null ? new long[0] : pagePositions.toArray();
    var assembler = new EntryAssembler();
    for (int start = 0; start < positions.length; ) {
      List<LogEntry> entries = new ArrayList<>();
      long[] nextPositions =
          Arrays.copyOfRange(
              positions, start, Math.min(start + MAX_ENTRIES_PER_READ, positions.length));
      for (byte[] payload :
          log.readPayloadsBlocking(nextPositions, TransferPacer.MAX_CHUNK_BYTES)) {
        entries.add(LogRecord.parseFrom(payload).getEntry());
      }
      Verify.verify(!entries.isEmpty(), "the log has no record at position %s", positions[start]);
      start += entries.size();
      List<PageWrite> writes = new ArrayList<>();
      for (LogEntry entry : assembler.assembleEntries(entries)) {
        WriteBatch.replayPageWrites(entry.getWrites(), writes::add);
      }
      for (PageWrite write : writes) {
        store.replayWrite(replica.group().getNumber(), write);
      }
    }
  }
}
