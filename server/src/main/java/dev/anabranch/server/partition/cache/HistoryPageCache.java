package dev.anabranch.server.partition.cache;

import static dev.anabranch.server.partition.history.HistoryPage.MAX_PAGE_SIZE;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.storage.SlotFile;
import dev.anabranch.cluster.storage.SlotFile.Slot;
import dev.anabranch.cluster.storage.SlotFile.ValueWrite;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.partition.context.PartitionContext;
import dev.anabranch.server.partition.entry.EncodedWorkflow;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import dev.anabranch.server.partition.history.EncodedEvents;
import dev.anabranch.server.partition.history.ScannedEvents;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The full pages of the long histories of open runs, in a file. A replay reads each with one disk
 * read, and no other step touches them. The {@link DiskCache} has the last page. Confined to the
 * session's loop. See journal/long-histories.md.
 *
 * <p>A copy needs no invalidation. It names its workflow, its run, its first event and the
 * transition of its last event, and it is valid on every branch that contains that transition (R8).
 */
final class HistoryPageCache {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryPageCache.class);
  private static final int MAX_PENDING_WRITE_COUNT = 2;
  private static final int ID_BYTES = 2 * Long.BYTES;

  /** A slot's record, and its share of the list and the table. */
  private static final int INDEX_BYTES_PER_PAGE = 96;

  private static final int MIN_INDEX_BYTES = 1 << 20;

  private final LeaderSession session;
  private final PartitionContext context;
  private final SlotFile file;

  /** The slots of each workflow by page index, with null for a page that is not here. */
  private final Long2ObjectHashMap<List<@Nullable Slot>> slotsByKeyHash =
      new Long2ObjectHashMap<>();

  private final Set<Slot> unwrittenSlots = new HashSet<>();
  private int pageCount;

  HistoryPageCache(LeaderSession session, PartitionContext context, SlotFile file) {
    this.session = session;
    this.context = context;
    this.file = file;
  }

  /**
   * Returns null if no copy of the page at {@code firstEventId} of the current run is here.
   * Otherwise the result blocks for one read, and is empty unless the copy is valid for {@code
   * snapshot}.
   */
  @Nullable Supplier<Optional<ScannedEvents>> findPage(
      WorkflowSnapshot snapshot, long firstEventId) {
    List<@Nullable Slot> slots = slotsByKeyHash.get(EncodedWorkflow.computeKeyHash(snapshot.key()));
    int pageIndex = getPageIndex(firstEventId);
    Slot slot = slots != null && pageIndex < slots.size() ? slots.get(pageIndex) : null;
    if (slot == null || unwrittenSlots.contains(slot)) {
      return null;
    }
    ByteString name = encodeName(snapshot, firstEventId);
    Branch branch = snapshot.getBranch();
    return () -> readPage(slot, name).filter(page -> branch.contains(page.positionId()));
  }

  /** {@code page} is a full page of the current run of {@code snapshot}, which is in memory. */
  void addPage(WorkflowSnapshot snapshot, long firstEventId, ScannedEvents page) {
    ByteString value =
        page.events()
            .bytes()
            .concat(encodeId(page.positionId()))
            .concat(encodeName(snapshot, firstEventId));
    if (value.size() > SlotFile.MAX_VALUE_BYTES || !hasMemory()) {
      return;
    }
    Slot slot = file.allocateSlot(value.size(), /* previous= */ null);
    if (slot == null) {
      return;
    }
    List<@Nullable Slot> slots =
        slotsByKeyHash.computeIfAbsent(
            EncodedWorkflow.computeKeyHash(snapshot.key()), (long _) -> new ArrayList<>(2));
    int pageIndex = getPageIndex(firstEventId);
    slots.addAll(Collections.nCopies(Math.max(0, pageIndex + 1 - slots.size()), null));
    freeSlot(slots.set(pageIndex, slot));
    pageCount++;
    unwrittenSlots.add(slot);
    context.getDiskCacheDirectory().getWriteExecutor().execute(() -> writePage(slot, value));
  }

  /** Frees the pages of the workflow {@code key} that its current run {@code run} cannot have. */
  void removeObsoletePages(WorkflowKey key, RunState run) {
    if (slotsByKeyHash.isEmpty()) {
      return;
    }
    long keyHash = EncodedWorkflow.computeKeyHash(key);
    List<@Nullable Slot> slots = slotsByKeyHash.get(keyHash);
    if (slots != null) {
      int fullPageCount = Runs.isOpen(run) ? getPageIndex(run.getNextEventId()) : 0;
      while (slots.size() > fullPageCount) {
        freeSlot(slots.removeLast());
      }
      if (slots.isEmpty()) {
        slotsByKeyHash.remove(keyHash);
      }
    }
  }

  /** No page may be added afterwards. */
  void close() {
    slotsByKeyHash.clear();
  }

  private boolean hasMemory() {
    long limitBytes = Math.max(MIN_INDEX_BYTES, context.getCacheBytesPerSession() / 2);
    return unwrittenSlots.size() < MAX_PENDING_WRITE_COUNT
        && pageCount < limitBytes / INDEX_BYTES_PER_PAGE;
  }

  /** Blocks. After a failure, the next read of {@code slot} fails too, and replaces the copy. */
  private void writePage(Slot slot, ByteString value) {
    try {
      context
          .getDiskCacheDirectory()
          .writeValues(file, List.of(new ValueWrite(slot, value, /* unchangedBytes= */ 0)));
    } catch (IOException exception) {
      logFailure("write", exception);
    }
    session.getLoop().execute(() -> unwrittenSlots.remove(slot));
  }

  /** Blocks. */
  private Optional<ScannedEvents> readPage(Slot slot, ByteString expectedName) {
    ByteString value;
    try {
      value = file.readValue(slot);
    } catch (IOException exception) {
      logFailure("read", exception);
      return Optional.empty();
    }
    if (!value.endsWith(expectedName)) {
      return Optional.empty();
    }
    int eventsEnd = value.size() - expectedName.size() - ID_BYTES;
    ByteBuffer id = value.substring(eventsEnd).asReadOnlyByteBuffer();
    return Optional.of(
        new ScannedEvents(
            new EncodedEvents(value.substring(0, eventsEnd), MAX_PAGE_SIZE),
            TransitionIds.createId(id.getLong(), id.getLong())));
  }

  private void freeSlot(@Nullable Slot slot) {
    if (slot != null) {
      file.freeSlot(slot);
      pageCount--;
    }
  }

  private static int getPageIndex(long eventId) {
    return Math.toIntExact((eventId - 1) / MAX_PAGE_SIZE);
  }

  private static ByteString encodeId(TransitionId id) {
    return ByteString.copyFrom(
        ByteBuffer.allocate(ID_BYTES)
            .putLong(id.getFailoverVersion())
            .putLong(id.getOriginSequence())
            .flip());
  }

  /** Ends with the lengths of its parts, so that no name is a suffix of another. */
  private static ByteString encodeName(WorkflowSnapshot snapshot, long firstEventId) {
    byte[] key = WorkflowRows.getHeadKey(snapshot.key());
    byte[] runId = snapshot.state().getRun().getRunIdBytes().toByteArray();
    return ByteString.copyFrom(
        ByteBuffer.allocate(key.length + runId.length + Long.BYTES + 2 * Integer.BYTES)
            .put(key)
            .put(runId)
            .putLong(firstEventId)
            .putInt(key.length)
            .putInt(runId.length)
            .flip());
  }

  private void logFailure(String operation, IOException exception) {
    context.getMetrics().diskCacheErrors().increment();
    LOG.debug("Cannot {} a cached history page of {}", operation, session.getGroupId(), exception);
  }
}
