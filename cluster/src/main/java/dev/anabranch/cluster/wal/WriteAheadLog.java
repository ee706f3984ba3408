package dev.anabranch.cluster.wal;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.MessageLite;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.storage.Disk;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The one log that all replicas of a node share. Thread-safe, and no method blocks on the disk.
 *
 * <p>{@link #append} only assigns a position. One writer thread serializes, writes and syncs
 * everything that was appended while its previous sync ran, so records become durable in order.
 *
 * <p>A failed write or sync halts the node and is never retried: the kernel may have dropped the
 * dirty pages, and a second sync would then report success for data that is not on the disk.
 */
public final class WriteAheadLog implements AutoCloseable {
  private interface FileTask {
    void runTask() throws IOException;
  }

  private record PendingRecord(long position, MessageLite payload) {}

  private record Batch(List<PendingRecord> records, List<Runnable> callbacks) {
    Batch() {
      this(new ArrayList<>(), new ArrayList<>());
    }
  }

  private final NodeRuntime runtime;

  private final int segmentBytes;
  private final SegmentArchive archive;
  private final SegmentNumberFile lastSegmentFile;
  private final Disk disk;
  private final Executor writeExecutor;
  private final Executor archiveExecutor;
  private final Executor fileExecutor;
  private final Timer syncTimer;
  private final Counter writtenBytes;
  private final AtomicLong unsyncedBytes = new AtomicLong();
  private volatile long durablePosition;
  private volatile boolean isUnreplicated;

  private final Object queueLock = new Object();
  private Batch nextBatch = new Batch();
  private long endPosition;
  private boolean isWriteScheduled;

  private final Object writerLock = new Object();
  private SegmentWriter writer;
  private @Nullable EndPositionFile endPositionFile;
  private boolean isSpareRequested;
  private boolean isStopped;

  private volatile boolean isClosed;

  private WriteAheadLog(
      NodeRuntime runtime,
      Disk disk,
      int segmentBytes,
      SegmentArchive archive,
      SegmentNumberFile lastSegmentFile,
      @Nullable EndPositionFile endPositionFile,
      SegmentWriter writer) {
    this.runtime = runtime;
    this.disk = disk;
    this.segmentBytes = segmentBytes;
    this.archive = archive;
    this.lastSegmentFile = lastSegmentFile;
    this.endPositionFile = endPositionFile;
    this.writer = writer;
    writeExecutor = runtime.createSerialExecutor("wal-writer");
    archiveExecutor = runtime.createSerialExecutor("wal-archive");
    fileExecutor = runtime.createSerialExecutor("wal-files");
    syncTimer = runtime.getMeterRegistry().timer("anabranch.wal.sync");
    writtenBytes = runtime.getMeterRegistry().counter("anabranch.wal.written.bytes");
    endPosition = writer.getEndPosition();
    durablePosition = endPosition;
  }

  /**
   * Discards whatever follows the prefix that {@code scan} found, and continues from there.
   *
   * @param isUnreplicated whether to keep an {@link EndPositionFile}
   */
  public static WriteAheadLog open(
      NodeRuntime runtime, Disk disk, int segmentBytes, LogScan scan, boolean isUnreplicated)
      throws IOException {
    var archive = new SegmentArchive(disk, scan.firstSegment());
    archive.removeUnreadableSegments(scan);
    SegmentWriter writer =
        LogPosition.getOffset(scan.endPosition()) == 0
            ? SegmentWriter.createSegment(disk, scan.firstSegment(), 0, segmentBytes)
            : SegmentWriter.resumeSegment(disk, scan.endPosition(), segmentBytes);
    SegmentNumberFile.forFirstSegment(disk).writeSegment(scan.firstSegment());
    var lastSegmentFile = SegmentNumberFile.forLastSegment(disk);
    lastSegmentFile.writeSegment(LogPosition.getSegment(writer.getEndPosition()));
    EndPositionFile endPositionFile =
        isUnreplicated ? EndPositionFile.create(disk, writer.getEndPosition()) : null;
    return new WriteAheadLog(
        runtime, disk, segmentBytes, archive, lastSegmentFile, endPositionFile, writer);
  }

  /** Keeps an {@link EndPositionFile} from the next batch on. */
  public void markUnreplicated() {
    isUnreplicated = true;
  }

  /** Queues {@code payload} for the next {@link #sync} and returns its position. */
  public long append(MessageLite payload) {
    int payloadBytes = payload.getSerializedSize();
    checkArgument(
        payloadBytes <= RecordHeader.MAX_PAYLOAD_BYTES,
        "payload has %s bytes, but the limit is %s",
        payloadBytes,
        RecordHeader.MAX_PAYLOAD_BYTES);
    unsyncedBytes.addAndGet(payloadBytes);
    synchronized (queueLock) {
      long position = endPosition;
      if (LogPosition.getOffset(position) >= segmentBytes) {
        int nextSegment = LogPosition.getSegment(position) + 1;
        position = LogPosition.create(nextSegment, SegmentFormat.HEADER_BYTES);
      }
      nextBatch.records().add(new PendingRecord(position, payload));
      endPosition = position + RecordHeader.BYTES + payloadBytes;
      return position;
    }
  }

  /** Runs {@code callback} on the writer thread once all records appended so far are durable. */
  public void sync(Runnable callback) {
    synchronized (queueLock) {
      nextBatch.callbacks().add(callback);
      if (isWriteScheduled) {
        return;
      }
      isWriteScheduled = true;
    }
    writeExecutor.execute(this::writeNextBatch);
  }

  public long getDurablePosition() {
    return durablePosition;
  }

  public boolean isDurable(long position) {
    return position < durablePosition;
  }

  /** Returns the newest segment that is on the disk. */
  public int getLastSegment() {
    return LogPosition.getSegment(durablePosition);
  }

  public long getUnsyncedBytes() {
    return unsyncedBytes.get();
  }

  /**
   * Reads the payloads at durable {@code positions}, until {@code maxBytes} is reached or one has
   * been deleted. Fails with an {@link IOException} if one is unreadable.
   */
  public CompletableFuture<List<byte[]>> readPayloads(long[] positions, long maxBytes) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return archive.readPayloads(positions, maxBytes);
          } catch (IOException exception) {
            throw new UncheckedIOException(exception);
          }
        },
        archiveExecutor);
  }

  /** Like {@link #readPayloads}, in the calling thread. Call it before any other use of the log. */
  public List<byte[]> readPayloadsBlocking(long[] positions, long maxBytes) throws IOException {
    return archive.readPayloads(positions, maxBytes);
  }

  public void deleteSegmentsBefore(int segment) {
    checkArgument(segment <= getLastSegment(), "segment %s is not on the disk yet", segment);
    runFileTask(
        archiveExecutor, "delete", () -> archive.deleteSegmentsBefore(segment, getLastSegment()));
  }

  /** Waits for a running write, and discards the records that are still queued. */
  @Override
  public void close() {
    isClosed = true;
    synchronized (writerLock) {
      isStopped = true;
      try (EndPositionFile _ = endPositionFile) {
        writer.close();
      } catch (IOException exception) {
        throw new UncheckedIOException("cannot close the write-ahead log", exception);
      }
    }
  }

  private void writeNextBatch() {
    Batch batch;
    synchronized (queueLock) {
      batch = nextBatch;
      nextBatch = new Batch();
      isWriteScheduled = false;
    }
    synchronized (writerLock) {
      if (isStopped) {
        return;
      }
      try {
        writeRecords(batch.records());
      } catch (IOException exception) {
        isStopped = true;
        runtime.halt("cannot write the write-ahead log: " + exception.getMessage(), exception);
        return;
      }
    }
    batch.callbacks().forEach(Runnable::run);
  }

  private void writeRecords(List<PendingRecord> records) throws IOException {
    if (records.isEmpty()) {
      return;
    }
    long startNanos = runtime.getClock().getMonotonicNanos();
    long payloadBytes = 0;
    for (PendingRecord record : records) {
      if (record.position() != writer.getEndPosition()) {
        startSegment(LogPosition.getSegment(record.position()));
      }
      writer.writeRecord(record.position(), record.payload());
      payloadBytes += record.payload().getSerializedSize();
    }
    writer.sync();
    if (endPositionFile != null) {
      endPositionFile.writePosition(writer.getEndPosition());
    } else if (isUnreplicated) {
      endPositionFile = EndPositionFile.create(disk, writer.getEndPosition());
    }
    durablePosition = writer.getEndPosition();
    if (!isSpareRequested && LogPosition.getOffset(durablePosition) >= segmentBytes / 2) {
      isSpareRequested = true;
      runFileTask(fileExecutor, "prepare", () -> archive.prepareSpareFile(segmentBytes));
    }
    unsyncedBytes.addAndGet(-payloadBytes);
    writtenBytes.increment((double) payloadBytes);
    syncTimer.record(runtime.getClock().getMonotonicNanos() - startNanos, TimeUnit.NANOSECONDS);
  }

  private void startSegment(int segment) throws IOException {
    SegmentWriter previous = writer;
    previous.sync();
    int previousEndOffset = LogPosition.getOffset(previous.getEndPosition());
    String sparePath = archive.pollSparePath();
    writer =
        sparePath == null
            ? SegmentWriter.createSegment(disk, segment, previousEndOffset, segmentBytes)
            : SegmentWriter.useSpareFile(disk, sparePath, segment, previousEndOffset, segmentBytes);
    if (sparePath != null) {
      archive.addUnnamedSegment(segment, sparePath);
    }
    isSpareRequested = false;
    runFileTask(
        fileExecutor,
        "start",
        () -> {
          previous.close();
          archive.nameSegments();
          disk.syncDirectory(SegmentFormat.DIRECTORY);
          lastSegmentFile.writeSegment(segment);
        });
  }

  private void runFileTask(Executor executor, String operation, FileTask task) {
    executor.execute(
        () -> {
          try {
            if (!isClosed) {
              task.runTask();
            }
          } catch (IOException exception) {
            runtime.halt(
                "cannot %s a segment of the write-ahead log: %s"
                    .formatted(operation, exception.getMessage()),
                exception);
          }
        });
  }
}
