package dev.anabranch.cluster.pages;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.storage.BlockBatch;
import dev.anabranch.cluster.storage.Disk;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The page files of all replicas of a node, and the thread that writes them in batches.
 * Thread-safe. A failed write or sync halts the node, and the next start replays the log.
 */
public final class PageStore implements AutoCloseable {
  private static final String SNAPSHOT_PREFIX = "snapshot-";
  private static final int BATCH_PAGE_COUNT = 1024;
  private static final int MAX_QUEUED_PAGE_COUNT = 8192;

  /** A blocking task of the writer's thread. */
  interface WriterTask {
    void runTask() throws IOException;
  }

  /** Completes once each group has written and synced its count of writes. */
  private record SyncRequest(Map<GroupPages, Long> writeCounts, CompletableFuture<Void> future) {
    boolean isWritten() {
      return writeCounts.entrySet().stream()
          .allMatch(entry -> entry.getKey().getWrittenCount() >= entry.getValue());
    }
  }

  private final NodeRuntime runtime;
  private final Disk disk;
  private final Supplier<Executor> executor;
  private final Counter writtenPages;
  private final Map<Integer, GroupPages> groups = new ConcurrentSkipListMap<>();
  private final Queue<SyncRequest> syncRequests = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedPageCount = new AtomicLong();
  private final AtomicLong snapshotCount = new AtomicLong();
  private final AtomicBoolean isWriteScheduled = new AtomicBoolean();
  private volatile LongSupplier durablePosition = () -> Long.MAX_VALUE;
  private volatile boolean isUsed;

  private final Object writerLock = new Object();
  private @Nullable BlockBatch batch;
  private boolean isStopped;

  private PageStore(NodeRuntime runtime, Disk disk) {
    this.runtime = runtime;
    this.disk = disk;
    executor = Suppliers.memoize(() -> runtime.createSerialExecutor("page-writer"));
    writtenPages = runtime.getMeterRegistry().counter("anabranch.pages.written");
  }

  /** Opens the files in the directory {@code pages} of {@code disk}. */
  public static PageStore open(NodeRuntime runtime, Disk disk) throws IOException {
    var store = new PageStore(runtime, disk);
    for (String name : disk.listFiles(PageFile.DIRECTORY)) {
      Integer groupNumber = Ints.tryParse(name);
      if (groupNumber != null) {
        store.getGroupPages(groupNumber).getFile().openFile();
        store.isUsed = true;
      } else if (name.startsWith(SNAPSHOT_PREFIX)) {
        disk.deleteFile(PageFile.DIRECTORY + "/" + name);
      }
    }
    return store;
  }

  public GroupPages getGroupPages(int groupNumber) {
    return groups.computeIfAbsent(
        groupNumber, _ -> new GroupPages(this, new PageFile(disk, Integer.toString(groupNumber))));
  }

  /**
   * Writes a page of the log again, in the calling thread. Call it before {@link #finishReplay}.
   */
  public void replayWrite(int groupNumber, PageWrite write) throws IOException {
    getGroupPages(groupNumber).queueWrite(write, 0, 0);
    if (isBacklogged()) {
      writeReplayedPages();
    }
  }

  /**
   * Syncs the replayed writes. Later ones wait until {@code logPosition} has passed their records.
   */
  public void finishReplay(LongSupplier logPosition) throws IOException {
    writeReplayedPages();
    syncFiles();
    durablePosition = logPosition;
    isWriteScheduled.set(false);
  }

  private void writeReplayedPages() throws IOException {
    isWriteScheduled.set(true);
    groups.values().forEach(GroupPages::publishWrites);
    writeQueuedPages();
  }

  /** Returns whether replicas must wait before they queue further writes. */
  public boolean isBacklogged() {
    return queuedPageCount.get() >= MAX_QUEUED_PAGE_COUNT;
  }

  /** A copy leaves half of the queue to the entries of the node's replicas. */
  public boolean acceptsCopiedPages() {
    return queuedPageCount.get() < MAX_QUEUED_PAGE_COUNT / 2;
  }

  /** Writes a batch that is not full, or that had to wait for the log or for a reader. */
  public void handleTick() {
    if (queuedPageCount.get() > 0 || !syncRequests.isEmpty()) {
      requestWrite();
    }
  }

  /** Completes when all writes that were queued before the call are durable. */
  public CompletableFuture<Void> syncPages() {
    if (!isUsed) {
      return CompletableFuture.completedFuture(null);
    }
    var request =
        new SyncRequest(
            Maps.toMap(groups.values(), GroupPages::getQueuedCount), new CompletableFuture<>());
    syncRequests.add(request);
    requestWrite();
    return request.future();
  }

  /** Waits for a running write, and discards the queued ones. */
  @Override
  public void close() {
    synchronized (writerLock) {
      isStopped = true;
      try (BlockBatch _ = batch) {
        batch = null;
        for (GroupPages pages : groups.values()) {
          pages.getFile().closeFile();
        }
      } catch (IOException exception) {
        throw new UncheckedIOException("cannot close a page file", exception);
      }
    }
  }

  void addQueuedPages(int pageCount) {
    isUsed = true;
    queuedPageCount.addAndGet(pageCount);
  }

  void requestWriteOfFullBatch() {
    if (queuedPageCount.get() >= BATCH_PAGE_COUNT) {
      requestWrite();
    }
  }

  PageFile createSnapshotFile() {
    return new PageFile(disk, SNAPSHOT_PREFIX + snapshotCount.incrementAndGet());
  }

  void runOnWriter(WriterTask task) {
    if (isUsed) {
      executor.get().execute(() -> runUnlessStopped(task));
    }
  }

  private void runUnlessStopped(WriterTask task) {
    synchronized (writerLock) {
      try {
        if (!isStopped) {
          task.runTask();
        }
      } catch (IOException exception) {
        isStopped = true;
        runtime.halt("cannot write a page file: " + exception.getMessage(), exception);
      }
    }
  }

  private void requestWrite() {
    if (!isWriteScheduled.getAndSet(true)) {
      runOnWriter(this::writeBatch);
    }
  }

  private void writeBatch() throws IOException {
    isWriteScheduled.set(false);
    writeQueuedPages();
    while (!syncRequests.isEmpty() && syncRequests.element().isWritten()) {
      syncFiles();
      syncRequests.remove().future().complete(null);
    }
  }

  private void writeQueuedPages() throws IOException {
    List<GroupPages> changedGroups =
        groups.values().stream()
            .filter(pages -> pages.getWrittenCount() < pages.getQueuedCount())
            .toList();
    if (changedGroups.isEmpty()) {
      return;
    }
    BlockBatch pageBatch = batch != null ? batch : new BlockBatch(disk.openBlockWriter());
    batch = pageBatch;
    for (GroupPages pages : changedGroups) {
      writtenPages.increment(pages.addQueuedPages(durablePosition.getAsLong(), pageBatch));
    }
    pageBatch.flushBlocks();
    changedGroups.forEach(GroupPages::removeBatchedWrites);
  }

  private void syncFiles() throws IOException {
    for (GroupPages pages : groups.values()) {
      pages.getFile().syncFile();
    }
  }
}
