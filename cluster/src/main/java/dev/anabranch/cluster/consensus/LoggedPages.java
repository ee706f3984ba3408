package dev.anabranch.cluster.consensus;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.pages.PageWrite;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.cluster.wal.WriteAheadLog;
import dev.anabranch.protocol.consensus.LogEntry;
import dev.anabranch.protocol.consensus.LogRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** One search of a replica's log for the last writes of a range of pages. Confined to its loop. */
final class LoggedPages {
  private static final int MAX_ENTRIES_PER_READ = 4096;

  private final WriteAheadLog writeAheadLog;
  private final ReplicaLog log;
  private final EventLoop loop;
  private final long firstPageIndex;
  private final long endPageIndex;
  private final EntryAssembler assembler = new EntryAssembler();
  private final NavigableMap<Long, PageWrite> writesByPage = new TreeMap<>();
  private boolean isInFirstBatch;

  LoggedPages(Replica replica, ReplicaLog log, long firstPageIndex, int pageCount) {
    writeAheadLog = replica.getHost().writeAheadLog();
    this.log = log;
    loop = replica.getLoop();
    this.firstPageIndex = firstPageIndex;
    endPageIndex = firstPageIndex + pageCount;
  }

  /** Like {@link #readLastWrites}, from the log's base on, which can lie within a batch. */
  CompletableFuture<List<PageWrite>> readLastWritesFromBase(long lastIndex) {
    isInFirstBatch = true;
    return readLastWrites(log.getBaseIndex(), lastIndex);
  }

  /**
   * Returns one write for each page that the entries after {@code previousIndex} have written, up
   * to {@code lastIndex}. Returns none unless it can read all these entries. {@code previousIndex}
   * must end a batch, as every applied index does.
   */
  CompletableFuture<List<PageWrite>> readLastWrites(long previousIndex, long lastIndex) {
    if (previousIndex >= lastIndex) {
      return CompletableFuture.completedFuture(List.copyOf(writesByPage.values()));
    }
    if (previousIndex < log.getBaseIndex() || lastIndex > log.getDurableIndex()) {
      return CompletableFuture.completedFuture(List.of());
    }
    long[] positions =
        LongStream.rangeClosed(previousIndex + 1, lastIndex)
            .limit(MAX_ENTRIES_PER_READ)
            .map(log::getEntryPosition)
            .toArray();
    return writeAheadLog
        .readPayloads(positions, TransferPacer.MAX_CHUNK_BYTES)
        .exceptionally(_ -> List.of())
        .thenComposeAsync(
            payloads -> {
              if (payloads.isEmpty()) {
                return CompletableFuture.completedFuture(List.of());
              }
              addEntries(payloads);
              return readLastWrites(previousIndex + payloads.size(), lastIndex);
            },
            loop);
  }

  private void addEntries(List<byte[]> payloads) {
    List<LogEntry> entries = new ArrayList<>();
    for (byte[] payload : payloads) {
      LogEntry entry = StoredRows.parseRow(LogRecord.parser(), payload).getEntry();
      if (isInFirstBatch) {
        isInFirstBatch = entry.getContinued();
      } else {
        entries.add(entry);
      }
    }
    for (LogEntry entry : assembler.assembleEntries(entries)) {
      WriteBatch.replayPageWrites(entry.getWrites(), this::addWrite);
    }
  }

  private void addWrite(PageWrite write) {
    long endIndex = Math.min(endPageIndex, write.getEndPageIndex());
    for (long index = Math.max(firstPageIndex, write.firstPageIndex()); index < endIndex; index++) {
      // A view would keep the whole entry in memory.
      ByteString content = ByteString.copyFrom(write.getPageContent(index).asReadOnlyByteBuffer());
      writesByPage.put(index, new PageWrite(index, 1, content));
    }
  }
}
