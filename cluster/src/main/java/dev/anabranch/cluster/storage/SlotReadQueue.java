package dev.anabranch.cluster.storage;

import static dev.anabranch.cluster.storage.DirectChannels.BLOCK_BYTES;

import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.BlockReader.BlockRead;
import dev.anabranch.cluster.storage.SlotFile.Slot;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the values of {@link SlotFile}s in batches, which share a thread's wake-up and a call to
 * the device. A batch holds the reads of the tasks that were waiting in a loop, so an idle loop
 * delays no read. Thread-safe. See journal/cpu-per-step.md.
 */
public final class SlotReadQueue implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlotReadQueue.class);
  private static final int MAX_BATCH_BYTES = 256 << 10;

  private final Disk disk;
  private final Executor executor;
  private final Deque<BatchReader> idleReaders = new ArrayDeque<>();
  private List<SlotRead> queuedReads = new ArrayList<>();
  private int queuedBytes;
  private boolean isClosed;

  private record SlotRead(SlotFile file, Slot slot, CompletableFuture<ByteString> value) {}

  private record BatchReader(BlockReader reader, ByteBuffer buffer) {}

  /** The reads block threads of {@code executor}. */
  public SlotReadQueue(Disk disk, Executor executor) {
    this.disk = disk;
    this.executor = executor;
  }

  /**
   * Like {@link SlotFile#readValue}. The read starts at the latest in a new task of {@code loop},
   * and {@code value} completes in the reading thread, which therefore runs its earlier dependents.
   */
  public void submitRead(
      SlotFile file, Slot slot, Executor loop, CompletableFuture<ByteString> value) {
    int byteCount = SlotFile.countStoredBytes(slot);
    synchronized (this) {
      if (queuedReads.size() == BlockReader.MAX_READ_COUNT
          || queuedBytes + byteCount > MAX_BATCH_BYTES) {
        startBatch();
      }
      queuedReads.add(new SlotRead(file, slot, value));
      queuedBytes += byteCount;
    }
    // Each read has its own task, because the loop of another read can drop tasks.
    loop.execute(this::startBatch);
  }

  /** Running reads finish, and later ones run one at a time. */
  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    try (Closer closer = Closer.create()) {
      idleReaders.forEach(idle -> closer.register(idle.reader::close));
      idleReaders.clear();
    }
  }

  private synchronized void startBatch() {
    if (!queuedReads.isEmpty()) {
      List<SlotRead> batch = queuedReads;
      queuedReads = new ArrayList<>();
      queuedBytes = 0;
      executor.execute(() -> readBatch(batch));
    }
  }

  private void readBatch(List<SlotRead> batch) {
    BatchReader reader = batch.size() == 1 ? null : acquireReader();
    if (reader != null) {
      try {
        reader.reader.readBlocks(createBlockReads(batch, reader.buffer));
      } catch (RuntimeException exception) {
        LOGGER.debug("Cannot read {} slots together", batch.size(), exception);
      } finally {
        releaseReader(reader);
      }
    }
    for (SlotRead read : batch) {
      if (!read.value.isDone()) {
        readAlone(read);
      }
    }
  }

  private static List<BlockRead> createBlockReads(List<SlotRead> batch, ByteBuffer buffer) {
    List<BlockRead> blockReads = new ArrayList<>(batch.size());
    int offset = 0;
    for (SlotRead read : batch) {
      ByteBuffer blocks = buffer.slice(offset, SlotFile.countStoredBytes(read.slot));
      offset += blocks.remaining();
      BlockRead blockRead = read.file.createRead(read.slot, blocks, read.value::complete);
      if (blockRead != null) {
        blockReads.add(blockRead);
      }
    }
    return blockReads;
  }

  /** Also finds the cause for which a read of a batch has failed. */
  private static void readAlone(SlotRead read) {
    try {
      read.value.complete(read.file.readValue(read.slot));
    } catch (IOException | RuntimeException exception) {
      read.value.completeExceptionally(exception);
    }
  }

  private @Nullable BatchReader acquireReader() {
    synchronized (this) {
      if (isClosed || !idleReaders.isEmpty()) {
        return idleReaders.pollLast();
      }
    }
    return new BatchReader(
        disk.openBlockReader(), DirectChannels.allocateBlocks(MAX_BATCH_BYTES / BLOCK_BYTES));
  }

  private void releaseReader(BatchReader reader) {
    synchronized (this) {
      if (!isClosed) {
        idleReaders.addLast(reader);
        return;
      }
    }
    try {
      reader.reader.close();
    } catch (IOException exception) {
      LOGGER.debug("Cannot close a block reader", exception);
    }
  }
}
