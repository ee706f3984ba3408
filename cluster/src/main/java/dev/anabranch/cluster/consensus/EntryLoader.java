package dev.anabranch.cluster.consensus;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.wal.WriteAheadLog;
import dev.anabranch.protocol.consensus.LogEntry;
import dev.anabranch.protocol.consensus.LogRecord;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Reads a replica's entries from the write-ahead log, off the loop. A caller polls: the first call
 * for an index starts the read, and a call after {@code completionListener} has run gets the
 * result.
 */
final class EntryLoader {
  private final WriteAheadLog writeAheadLog;
  private final EventLoop loop;
  private final Runnable completionListener;
  private final BiConsumer<Long, Throwable> failureListener;

  /** By first index. A read that is still running has an empty list. */
  private Map<Long, List<LogEntry>> reads = new HashMap<>();

  /** {@code failureListener} receives the last index of a read that failed. */
  EntryLoader(
      WriteAheadLog writeAheadLog,
      EventLoop loop,
      Runnable completionListener,
      BiConsumer<Long, Throwable> failureListener) {
    this.writeAheadLog = writeAheadLog;
    this.loop = loop;
    this.completionListener = completionListener;
    this.failureListener = failureListener;
  }

  /** Returns a prefix of the entries between the indexes, or none if they are not loaded yet. */
  List<LogEntry> pollEntries(EntryIndex index, long firstIndex, long lastIndex, long maxBytes) {
    List<LogEntry> entries = reads.get(firstIndex);
    if (entries == null) {
      startRead(firstIndex, index.getPositions(firstIndex, lastIndex), maxBytes);
      return List.of();
    }
    if (!entries.isEmpty()) {
      reads.remove(firstIndex);
    }
    return entries;
  }

  /** Discards all results and running reads, after entries were replaced or removed. */
  void discardReads() {
    reads = new HashMap<>();
  }

  /** Frees the results that their caller no longer needed. */
  void discardResults() {
    reads.values().removeIf(entries -> !entries.isEmpty());
  }

  private void startRead(long firstIndex, long[] positions, long maxBytes) {
    Map<Long, List<LogEntry>> currentReads = reads;
    currentReads.put(firstIndex, List.of());
    Futures.handleOutcome(
        writeAheadLog.readPayloads(positions, maxBytes).thenApply(EntryLoader::parseEntries),
        loop,
        (entries, failure) -> {
          currentReads.remove(firstIndex);
          if (failure != null) {
            failureListener.accept(firstIndex + positions.length - 1, failure);
          } else if (!entries.isEmpty()) {
            currentReads.put(firstIndex, entries);
          }
          completionListener.run();
        });
  }

  private static List<LogEntry> parseEntries(List<byte[]> payloads) {
    List<LogEntry> entries = new ArrayList<>(payloads.size());
    try {
      for (byte[] payload : payloads) {
        entries.add(LogRecord.parseFrom(payload).getEntry());
      }
    } catch (InvalidProtocolBufferException exception) {
      throw new UncheckedIOException(exception);
    }
    return entries;
  }
}
