package dev.anabranch.server.partition.cache;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.storage.SlotFile;
import dev.anabranch.cluster.storage.SlotFile.Slot;
import dev.anabranch.cluster.storage.SlotFile.ValueWrite;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.server.partition.context.PartitionContext;
import dev.anabranch.server.partition.entry.EncodedWorkflow;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The second tier of a {@link WorkflowCache}. It holds the head and the last history page of an
 * evicted workflow next to each other in a file, so that a wake-up and its replay cost one disk
 * read. Confined to the session's loop. See journal/extents.md.
 *
 * <p>A copy is never stale. Every write of the session goes through an entry in memory, a workflow
 * comes here only with its writes committed, and it leaves before it is in memory again. The index
 * ends with the session. Any failure is a miss, after which the store serves the load.
 */
final class DiskCache {
  private static final Logger LOG = LoggerFactory.getLogger(DiskCache.class);
  private static final Duration WRITE_DELAY = Duration.ofMillis(20);
  private static final long MIN_PENDING_BYTES = 1 << 20;
  private static final long MAX_SPARSE_FILE_BYTES = 1 << 20;
  private static final long NO_SLOT = -1;

  /** Two longs per entry, in a table that is at least a third full. */
  private static final int INDEX_BYTES_PER_WORKFLOW = 48;

  private final LeaderSession session;
  private final PartitionContext context;
  private final SlotFile file;
  private final SlotFile pageFile;
  private final HistoryPageCache pages;

  /** The slots of the workflows that were read from the file and are still in memory. */
  private final Map<WorkflowKey, RetainedSlot> retainedSlots = new HashMap<>();

  /** The latest write of each evicted workflow, until it has finished. */
  private final Map<WorkflowKey, Write> pendingWrites = new HashMap<>();

  private Long2LongHashMap slotsByKeyHash = new Long2LongHashMap(NO_SLOT);
  private List<Write> nextBatch = new ArrayList<>();
  private long pendingBytes;
  private boolean isWriting;

  /**
   * {@code slot} starts with {@code eventBytes} of the run {@code runId} from {@code firstEventId},
   * as of {@code tipId}.
   */
  private record RetainedSlot(
      Slot slot, String runId, TransitionId tipId, long firstEventId, int eventBytes) {
    /** A branch switch keeps the run ID, but replaces events. */
    int getUnchangedBytes(Slot nextSlot, WorkflowEntry entry) {
      boolean isAppend =
          slot.firstPage() == nextSlot.firstPage()
              && runId.equals(entry.getState().getRun().getRunId())
              && firstEventId == getFirstEventId(entry)
              && entry.getTree().getWinningBranch().contains(tipId);
      return isAppend ? eventBytes : 0;
    }
  }

  private record Write(EncodedWorkflow workflow, ByteString value, Slot slot, int unchangedBytes) {
    ValueWrite toValueWrite() {
      return new ValueWrite(slot, value, unchangedBytes);
    }
  }

  private record Read(WorkflowEntry entry, int eventBytes) {
    static Read parseWorkflow(EncodedWorkflow workflow) {
      return new Read(workflow.createEntry(), workflow.earlierEvents().bytes().size());
    }
  }

  DiskCache(LeaderSession session, PartitionContext context) {
    this.session = session;
    this.context = context;
    this.file = context.getDiskCacheDirectory().createFile();
    this.pageFile = context.getDiskCacheDirectory().createFile();
    this.pages = new HistoryPageCache(session, context, pageFile);
  }

  HistoryPageCache getPages() {
    return pages;
  }

  /** Takes a workflow that has just left the memory. */
  void addEntry(WorkflowEntry entry) {
    pages.removeObsoletePages(entry.getKey(), entry.getState().getRun());
    RetainedSlot retained = retainedSlots.remove(entry.getKey());
    Slot previous = retained == null ? null : retained.slot;
    EncodedWorkflow workflow = hasMemory() ? entry.tryEncodeWorkflow() : null;
    ByteString value = workflow == null ? ByteString.EMPTY : workflow.encode();
    if (workflow == null || value.size() > SlotFile.MAX_VALUE_BYTES) {
      freeSlot(previous);
      return;
    }
    Slot slot = file.allocateSlot(value.size(), previous);
    if (slot != null) {
      int unchangedBytes = retained == null ? 0 : retained.getUnchangedBytes(slot, entry);
      queueWrite(new Write(workflow, value, slot, unchangedBytes));
    }
  }

  /**
   * Removes a workflow in order to load it. Returns null if it is not here. Otherwise the future
   * completes in a later task of the loop, and is empty if the copy cannot be read.
   */
  @Nullable CompletableFuture<Optional<WorkflowEntry>> takeEntry(WorkflowKey key) {
    Write write = pendingWrites.get(key);
    Slot slot = removeSlot(key);
    if (slot == null) {
      return null;
    }
    CompletableFuture<Optional<Read>> read =
        write != null
            ? CompletableFuture.completedFuture(write.workflow)
                .thenApply(Read::parseWorkflow)
                .thenApply(Optional::of)
            : readWorkflow(key, slot);
    return read.thenApplyAsync(result -> finishRead(slot, result), session.getLoop());
  }

  /** Forgets a workflow that is about to be loaded from the store. */
  void removeEntry(WorkflowKey key) {
    freeSlot(removeSlot(key));
  }

  /** Returns whether so many workflows have closed that the files are better deleted. */
  boolean isMostlyUnused() {
    return file.getFileBytes() + pageFile.getFileBytes()
        > MAX_SPARSE_FILE_BYTES + 8 * (file.getUsedBytes() + pageFile.getUsedBytes());
  }

  /** Every later load is a miss, because the loop of a closed session would drop its completion. */
  void close() {
    slotsByKeyHash = new Long2LongHashMap(NO_SLOT);
    retainedSlots.clear();
    pendingWrites.clear();
    nextBatch.clear();
    pages.close();
    getExecutor().execute(() -> List.of(file, pageFile).forEach(this::deleteFile));
  }

  private void deleteFile(SlotFile closedFile) {
    try {
      closedFile.deleteFile();
    } catch (IOException exception) {
      logFailure("delete", exception);
    }
  }

  /** The index can take as much heap as the entries in memory, and the writes a quarter of that. */
  private boolean hasMemory() {
    long limitBytes = Math.max(4 * MIN_PENDING_BYTES, context.getCacheBytesPerSession());
    return pendingBytes < limitBytes / 4
        && slotsByKeyHash.size() < limitBytes / INDEX_BYTES_PER_WORKFLOW;
  }

  private @Nullable Slot removeSlot(WorkflowKey key) {
    Write write = pendingWrites.remove(key);
    if (write != null) {
      return write.slot;
    }
    long bits =
        slotsByKeyHash.isEmpty()
            ? NO_SLOT
            : slotsByKeyHash.remove(EncodedWorkflow.computeKeyHash(key));
    return bits == NO_SLOT ? null : Slot.decode(bits);
  }

  /** The reading thread also parses the head. */
  private CompletableFuture<Optional<Read>> readWorkflow(WorkflowKey key, Slot slot) {
    CompletableFuture<ByteString> value = new CompletableFuture<>();
    CompletableFuture<Optional<Read>> read =
        value
            .thenApply(bytes -> EncodedWorkflow.decode(key, bytes).map(Read::parseWorkflow))
            .exceptionally(
                failure -> {
                  logFailure("read", failure);
                  return Optional.empty();
                });
    context.getDiskCacheDirectory().getReadQueue().submitRead(file, slot, session.getLoop(), value);
    return read;
  }

  private Optional<WorkflowEntry> finishRead(Slot slot, Optional<Read> read) {
    if (read.isEmpty()) {
      file.freeSlot(slot);
      return Optional.empty();
    }
    WorkflowEntry entry = read.get().entry();
    String runId = entry.getState().getRun().getRunId();
    retainedSlots.put(
        entry.getKey(),
        new RetainedSlot(
            slot,
            runId,
            entry.getState().getTipId(),
            getFirstEventId(entry),
            read.get().eventBytes()));
    context.getMetrics().diskCacheHits().increment();
    return Optional.of(entry);
  }

  private static long getFirstEventId(WorkflowEntry entry) {
    return entry.getState().getRun().getNextEventId() - entry.getRecentEvents().getEventCount();
  }

  /** Writes run in order, so a slot can be reused while an earlier write to it is pending. */
  private void queueWrite(Write write) {
    pendingWrites.put(write.workflow.key(), write);
    pendingBytes += write.value.size();
    nextBatch.add(write);
    scheduleBatch();
  }

  private void scheduleBatch() {
    if (!isWriting && !nextBatch.isEmpty()) {
      isWriting = true;
      session.getLoop().scheduleTick(WRITE_DELAY, this::startBatch);
    }
  }

  private void startBatch() {
    List<Write> batch = nextBatch;
    nextBatch = new ArrayList<>();
    context
        .getDiskCacheDirectory()
        .getWriteExecutor()
        .execute(
            () -> {
              boolean isWritten = tryWriteBatch(batch);
              session.getLoop().execute(() -> finishBatch(batch, isWritten));
            });
  }

  private boolean tryWriteBatch(List<Write> batch) {
    try {
      context
          .getDiskCacheDirectory()
          .writeValues(file, Lists.transform(batch, Write::toValueWrite));
      return true;
    } catch (IOException exception) {
      logFailure("write", exception);
      return false;
    }
  }

  /** A failed write is not indexed: its slot can hold an old copy, and generations repeat. */
  private void finishBatch(List<Write> batch, boolean isWritten) {
    for (Write write : batch) {
      pendingBytes -= write.value.size();
      WorkflowKey key = write.workflow.key();
      Write latest = pendingWrites.get(key);
      if (latest != null && latest.slot.equals(write.slot)) {
        pendingWrites.remove(key);
        if (isWritten) {
          indexSlot(key, write.slot);
        } else {
          file.freeSlot(write.slot);
        }
      }
    }
    isWriting = false;
    scheduleBatch();
  }

  private void indexSlot(WorkflowKey key, Slot slot) {
    long replaced = slotsByKeyHash.put(EncodedWorkflow.computeKeyHash(key), slot.encode());
    freeSlot(replaced == NO_SLOT ? null : Slot.decode(replaced));
  }

  private void freeSlot(@Nullable Slot slot) {
    if (slot != null) {
      file.freeSlot(slot);
    }
  }

  private Executor getExecutor() {
    return context.getRuntime().getBackgroundExecutor();
  }

  private void logFailure(String operation, Throwable exception) {
    context.getMetrics().diskCacheErrors().increment();
    LOG.debug("Cannot {} the disk cache of {}", operation, session.getGroupId(), exception);
  }
}
