package dev.anabranch.server.partition.entry;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.reconciliation.SalvageHandler;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.MessageElements;
import dev.anabranch.protocol.partition.WorkflowHead;
import dev.anabranch.protocol.partition.WorkflowHeadOrBuilder;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.partition.context.PartitionContext;
import dev.anabranch.server.partition.history.EncodedEvents;
import dev.anabranch.server.partition.history.RecentEvents;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One cached workflow, with all staged changes applied. A loader builds it off the loop; after that
 * only the loop uses it. The cache can evict it between loop tasks, unless it is pinned.
 */
public final class WorkflowEntry {
  private static final int LARGE_ENTRY_BYTES = 128 << 10;
  // Parsed protobuf messages take several times their serialized size.
  private static final int HEAP_BYTES_PER_SERIALIZED_BYTE = 4;

  private static final int FIXED_HEAP_BYTES = 2048;
  private static final int MAX_STORED_EVENT_BYTES = 2048;
  private static final int MAX_KEPT_ROW_BYTES = 4096;

  private final WorkflowKey key;
  private final WorkflowHead.Builder head;
  private final StagedInputs stagedInputs = new StagedInputs();
  private final Map<Long, CompletedStep> salvageableSteps = new LinkedHashMap<>();
  private HistoryTree tree;
  private WorkflowState state;
  private RecentEvents recentEvents;

  /** The stored head row, if it is small and nothing that it contains has changed since. */
  private byte @Nullable [] headRow;

  private long salvageableBytes;
  private long bytesSinceHead;
  private @Nullable CompletableFuture<Void> lastCommit;
  private int pinCount;
  private boolean isUnsealed;
  private boolean isBusy;
  private boolean awaitsReconciler;
  private long chargedBytes;
  private long elementCount;

  public WorkflowEntry(WorkflowKey key, WorkflowHead storedHead) {
    this.key = key;
    this.head = storedHead.toBuilder().clearSegments().clearState().clearRecentEvents();
    this.tree = new HistoryTree(storedHead.getSegmentsList());
    this.state = storedHead.getState();
    if (storedHead.getFormatVersion() == 0) {
      head.setInputHashes(ByteString.EMPTY);
    }
    if (!storedHead.getReconciling()) {
      head.setListsPendingInputs(true);
    }
    this.recentEvents =
        new RecentEvents(null, EncodedEvents.copyEvents(storedHead.getRecentEventsList()));
  }

  public WorkflowKey getKey() {
    return key;
  }

  public HistoryTree getTree() {
    return tree;
  }

  public void setTree(HistoryTree tree) {
    this.tree = tree;
  }

  /** Returns the fold of the winning branch, or an older state while {@link #isRebuilding}. */
  public WorkflowState getState() {
    return state;
  }

  public void setState(WorkflowState state, RecentEvents recentEvents) {
    this.state = state;
    this.recentEvents = recentEvents;
    headRow = null;
  }

  /** Returns whether the events of the current run of {@code snapshot} can be replayed again. */
  public boolean continuesRun(WorkflowSnapshot snapshot) {
    return Runs.isOpen(state.getRun())
        && !isRebuilding()
        && state.getRun().getRunId().equals(snapshot.state().getRun().getRunId())
        && tree.getWinningBranch().contains(snapshot.state().getTipId());
  }

  /** Keeps {@code events} of the current run for the next replay, if they reach its last page. */
  public void addEarlierEvents(long firstEventId, EncodedEvents events) {
    recentEvents = recentEvents.addEarlierEvents(firstEventId, events, state.getRun());
  }

  /** {@code events} directly precede those of the head row, and complete the last page. */
  void setEarlierEvents(EncodedEvents events) {
    recentEvents = new RecentEvents(events, recentEvents.unseen());
  }

  /** Returns null unless the head row is all that a load reads, and the last page is in memory. */
  public @Nullable EncodedWorkflow tryEncodeWorkflow() {
    EncodedEvents earlier = recentEvents.earlier();
    if (earlier == null
        || !Runs.isOpen(state.getRun())
        || isRebuilding()
        || hasSalvageableSteps()
        || bytesSinceHead > 0
        || estimateHeapBytes() - recentEvents.getByteCount() > LARGE_ENTRY_BYTES) {
      return null;
    }
    EncodedEvents unseen = recentEvents.unseen();
    EncodedEvents events = storesUnseenEvents() ? earlier : earlier.appendEvents(unseen);
    return new EncodedWorkflow(
        key,
        events,
        headRow != null ? UnsafeByteOperations.unsafeWrap(headRow) : buildHeadRow().toByteString());
  }

  /** Keeps {@code row}, which has just been staged, for {@link #tryEncodeWorkflow}. */
  public void setHeadRow(byte[] row) {
    headRow = row.length <= MAX_KEPT_ROW_BYTES ? row : null;
  }

  private boolean storesUnseenEvents() {
    return recentEvents.unseen().bytes().size() <= MAX_STORED_EVENT_BYTES;
  }

  public RecentEvents getRecentEvents() {
    return recentEvents;
  }

  /** Returns the fields of the head row other than its segments and state. */
  public WorkflowHeadOrBuilder getHead() {
    return head;
  }

  public WorkflowHead.Builder getHeadBuilder() {
    return head;
  }

  public WorkflowHead buildHeadRow() {

    return head.clone()
        .addAllRecentEvents(storesUnseenEvents() ? recentEvents.unseen().splitEvents() : List.of())
        .setFormatVersion(WorkflowRows.FORMAT_VERSION)
        .addAllSegments(tree.getSegments())
        .setState(state)
        .setSealed(true)
        .setLacksSalvageableSteps(!hasSalvageableSteps())
        .build();
  }

  /** Returns whether the state lags the tree. That is also so for a quarantined workflow. */
  public boolean isRebuilding() {
    return head.getRebuilding();
  }

  public boolean isQuarantined() {
    return !head.getQuarantineReason().isEmpty();
  }

  public WorkflowSnapshot createSnapshot() {
    return new WorkflowSnapshot(
        key, state, tree, recentEvents, head.getPurgeBoundaryId(), head.getQuarantineReason());
  }

  public StagedInputs getStagedInputs() {
    return stagedInputs;
  }

  public boolean hasSalvageableSteps() {
    return !salvageableSteps.isEmpty();
  }

  /** Returns whether the tree has salvageable steps and has never been checked for legacy ones. */
  public boolean hasUncheckedSteps() {
    return hasSalvageableSteps() && !head.hasLegacySteps();
  }

  /** Returns whether a rebuild must derive the salvageable steps from the tree. */
  public boolean mayHaveLegacySteps() {
    return head.getLegacySteps() || hasUncheckedSteps();
  }

  /** Returns whether a losing branch holds the result of an activity that is pending. */
  public boolean hasSalvageableActivity() {
    return hasSalvageableSteps() && SalvageHandler.hasSalvageableActivity(state, getLostSteps());
  }

  public SalvageHandler.RolledBackSteps getLostSteps() {
    return new SalvageHandler.RolledBackSteps(
        salvageableSteps, getHead().getHasOnlyUnusedResults(), getTree());
  }

  public Map<Long, CompletedStep> getSalvageableStepsByKey() {
    return Collections.unmodifiableMap(salvageableSteps);
  }

  public Collection<CompletedStep> getSalvageableSteps() {
    return salvageableSteps.values();
  }

  public long getSalvageableBytes() {
    return salvageableBytes;
  }

  public boolean hasCapacityFor(CompletedStep step) {
    return salvageableBytes + step.getSerializedSize() <= PartitionContext.MAX_SALVAGEABLE_BYTES;
  }

  public void addSalvageableStep(CompletedStep step) {
    if (salvageableSteps.putIfAbsent(step.getReceipt().getStepKey(), step) == null) {
      salvageableBytes += step.getSerializedSize();
    }
  }

  public boolean removeSalvageableStep(long stepKey) {
    CompletedStep step = salvageableSteps.remove(stepKey);
    salvageableBytes -= step == null ? 0 : step.getSerializedSize();
    return step != null;
  }

  /** Returns the size of the transitions that a load would fold onto the head row's state. */
  public long getBytesSinceHead() {
    return bytesSinceHead;
  }

  public void resetBytesSinceHead() {
    bytesSinceHead = 0;
  }

  void addFoldedBytes(long byteCount) {
    bytesSinceHead += byteCount;
    head.setUnpackedBytes(Ints.saturatedCast(head.getUnpackedBytes() + byteCount));
    head.setBytesSinceCheckpoint(head.getBytesSinceCheckpoint() + byteCount);
  }

  /** Returns an upper estimate of the state's {@link MessageElements}. */
  public long getElementCount() {
    return Math.min(elementCount, MessageElements.getMaxElementCount(state.getSerializedSize()));
  }

  /** Replaces the estimate with the exact count, which needs a serialization of the state. */
  public long countStateElements() {
    elementCount =
        MessageElements.countRowElements(WorkflowState.getDescriptor(), state.toByteArray());
    return elementCount;
  }

  public void countHeadElements(byte[] row) {
    elementCount = MessageElements.countRowElements(WorkflowHead.getDescriptor(), row);
  }

  /** Accounts for the row of a transition that has been applied to the state. */
  public void addFoldedRow(byte[] row) {
    addFoldedBytes(row.length);
    elementCount += MessageElements.countRowElements(Transition.getDescriptor(), row);
  }

  /** Completes when all rows of this workflow that are staged now are readable. */
  public CompletableFuture<Void> awaitCommit() {
    return lastCommit == null ? CompletableFuture.completedFuture(null) : lastCommit;
  }

  public void setLastCommit(CompletableFuture<Void> commit) {
    lastCommit = commit;
  }

  /** Prevents eviction until the matching {@link #unpin}. */
  public void pin() {
    pinCount++;
  }

  public void unpin() {
    pinCount--;
  }

  public boolean isPinned() {
    return pinCount > 0;
  }

  /** See {@code HeadWriter}. */
  public boolean isUnsealed() {
    return isUnsealed;
  }

  public void setUnsealed(boolean isUnsealed) {
    this.isUnsealed = isUnsealed;
  }

  /** Returns whether the workflow was needed again soon after it became idle. */
  public boolean isBusy() {
    return isBusy;
  }

  public void setBusy(boolean isBusy) {
    this.isBusy = isBusy;
  }

  /** Returns whether a reconciliation pass is about to need the entry. */
  public boolean awaitsReconciler() {
    return awaitsReconciler;
  }

  public void setAwaitsReconciler(boolean awaitsReconciler) {
    this.awaitsReconciler = awaitsReconciler;
  }

  public boolean isEvictable() {
    return !isUnsealed && !isInUse();
  }

  /** Returns whether the workflow is pinned or has uncommitted rows. */
  public boolean isInUse() {
    return pinCount > 0 || (lastCommit != null && !lastCommit.isDone());
  }

  /** Returns whether thousands of calls must not each hold a state of this size. */
  public boolean isLarge() {
    return getChargedBytes() > LARGE_ENTRY_BYTES;
  }

  public long getChargedBytes() {
    return chargedBytes;
  }

  /** Estimates the heap size again, and returns the increase. */
  public long updateChargedBytes() {
    long previousBytes = chargedBytes;
    chargedBytes = estimateHeapBytes();
    return chargedBytes - previousBytes;
  }

  public long estimateHeapBytes() {
    long serializedBytes = salvageableBytes + state.getSerializedSize();
    return FIXED_HEAP_BYTES
        + MessageElements.HEAP_BYTES_PER_ELEMENT * getElementCount()
        + HEAP_BYTES_PER_SERIALIZED_BYTE * serializedBytes
        + recentEvents.getByteCount();
  }
}
