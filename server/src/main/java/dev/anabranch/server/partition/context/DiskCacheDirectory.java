package dev.anabranch.server.partition.context;

import com.google.common.base.Suppliers;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.storage.BlockBatch;
import dev.anabranch.cluster.storage.Disk;
import dev.anabranch.cluster.storage.SlotFile;
import dev.anabranch.cluster.storage.SlotReadQueue;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The files of a node's {@code DiskCache}s, their common size limit, and the thread that writes
 * them. Thread-safe.
 */
public final class DiskCacheDirectory implements Closeable {
  public static final String NAME = "cache";

  private final Disk disk;
  private final AtomicLong availableBytes;
  private final AtomicLong fileCount = new AtomicLong();
  private final Supplier<Executor> writeExecutor;
  private final SlotReadQueue readQueue;
  private @Nullable BlockBatch batch;
  private boolean isClosed;

  /** Deletes the files of an earlier process. */
  public DiskCacheDirectory(Disk disk, long limitBytes, NodeRuntime runtime) throws IOException {
    this.disk = disk;
    this.availableBytes = new AtomicLong(limitBytes);
    this.writeExecutor = Suppliers.memoize(() -> runtime.createSerialExecutor("cache-writer"));
    this.readQueue = new SlotReadQueue(disk, runtime.getBackgroundExecutor());
    deleteFiles(disk);
    runtime
        .getMeterRegistry()
        .gauge(
            "anabranch.partition.disk.cache.bytes",
            availableBytes,
            bytes -> limitBytes - bytes.get());
  }

  public static void deleteFiles(Disk disk) throws IOException {
    for (String fileName : disk.listFiles(NAME)) {
      disk.deleteFile(NAME + "/" + fileName);
    }
  }

  public SlotFile createFile() {
    return new SlotFile(disk, NAME + "/" + fileCount.incrementAndGet(), availableBytes);
  }

  public SlotReadQueue getReadQueue() {
    return readQueue;
  }

  /** Returns the executor for {@link #writeValues}, so that no read queues behind a write. */
  public Executor getWriteExecutor() {
    return writeExecutor.get();
  }

  /** Blocks. */
  public synchronized void writeValues(SlotFile file, List<SlotFile.ValueWrite> writes)
      throws IOException {
    if (isClosed) {
      throw new ClosedChannelException();
    }
    if (batch == null) {
      batch = new BlockBatch(disk.openBlockWriter());
    }
    file.writeValues(writes, batch);
  }

  /** Waits for a running write. Later ones fail. */
  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    try (readQueue;
        BlockBatch _ = batch) {
      batch = null;
    }
  }
}
