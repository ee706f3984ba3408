package dev.anabranch.server.partition.cache;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.partition.context.PartitionContext;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.packing.HistoryPacker;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import dev.anabranch.server.partition.timer.TimerIndex;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Decides when a workflow's head row and timer row are written. Confined to the partition's loop.
 *
 * <p>A workflow is <b>sealed</b> if its head row has its current state, and its timer row is at or
 * before its next deadline. One read then loads it. Every proposal that changes a workflow either
 * seals it or leaves it with one of the {@link UnsealedSlots}, and an unsealed workflow stays in
 * the cache. A step therefore writes one head row, and the timeouts of its tasks write no timer
 * row.
 *
 * <pre>
 * sealed or unsealed  a transition leaves no task, and a small state  sealed
 * sealed              any other transition                            unsealed
 * unsealed            no transition for a while, or a full cache      sealed
 * unsealed            a deadline comes near                           unsealed, with a timer row
 * unsealed            another node becomes the leader                 sealed by that node
 * </pre>
 */
public final class HeadWriter {
  private static final Duration SWEEP_INTERVAL = Duration.ofMillis(500);
  private static final long TIMER_HORIZON_MILLIS = 3 * SWEEP_INTERVAL.toMillis();
  private static final int MAX_IDLE_SWEEP_COUNT = 4;
  private static final int MAX_UNSEALED_COUNT = 2048;

  /** A larger state would outweigh the transitions of each of a series of signals. */
  private static final int MAX_PROMPTLY_SEALED_STATE_BYTES = 8 << 10;

  private final LeaderSession session;
  private final PartitionContext context;
  private final WorkflowCache cache;
  private final TimerIndex timers;
  private final UnsealedSlots slots;
  private final HistoryPacker packer;
  private final Map<WorkflowKey, PendingHead> pendingHeads = new LinkedHashMap<>();
  private final List<PendingHead> changedHeads = new ArrayList<>();
  private boolean isSweepScheduled;

  /** A workflow that is unsealed, or has changed since the last proposal. */
  private static final class PendingHead {
    static final int NO_SLOT = -1;

    final WorkflowEntry entry;
    int slot = NO_SLOT;
    int idleSweepCount;
    boolean isChanged;
    boolean needsRow;
    boolean needsTimer;
    boolean needsSeal;

    PendingHead(WorkflowEntry entry) {
      this.entry = entry;
    }
  }

  public HeadWriter(
      LeaderSession session,
      PartitionContext context,
      WorkflowCache cache,
      TimerIndex timers,
      UnsealedSlots slots,
      HistoryPacker packer) {
    this.packer = packer;
    this.session = session;
    this.context = context;
    this.cache = cache;
    this.timers = timers;
    this.slots = slots;
  }

  public void start() {
    cache.setSealRequestHandler(this::sealWorkflow);
    sealInheritedWorkflows(List.copyOf(slots.getInheritedKeys()));
  }

  public void close() {
    pendingHeads.clear();
    changedHeads.clear();
  }

  /** Notes a transition that a load can fold onto the stored head. */
  public void trackTransition(WorkflowEntry entry) {
    PendingHead head = addChange(entry);
    head.idleSweepCount = 0;
    head.needsTimer = true;
  }

  /** Stages the head row in the next proposal. */
  public void writeHead(WorkflowEntry entry) {
    addChange(entry).needsRow = true;
  }

  private void sealWorkflow(WorkflowEntry entry) {
    addChange(entry).needsSeal = true;
  }

  @CanIgnoreReturnValue
  private PendingHead addChange(WorkflowEntry entry) {
    PendingHead head = pendingHeads.computeIfAbsent(entry.getKey(), _ -> new PendingHead(entry));
    if (!head.isChanged) {
      if (changedHeads.isEmpty()) {
        session.beforeProposal(this::writeChangedHeads);
      }
      head.isChanged = true;
      head.needsTimer |= slots.getInheritedKeys().contains(entry.getKey());
      changedHeads.add(head);
      entry.setUnsealed(true);
      entry.setLastCommit(session.awaitCommit());
    }
    return head;
  }

  private void writeChangedHeads() {
    changedHeads.forEach(this::writeChangedHead);
    changedHeads.clear();
  }

  private void writeChangedHead(PendingHead head) {
    WorkflowEntry entry = head.entry;
    boolean isIdle = isIdle(entry.getState());
    boolean isSealed = isIdle || head.needsSeal || pendingHeads.size() > MAX_UNSEALED_COUNT;
    if (head.needsTimer && (isSealed || isDeadlineNear(entry))) {
      head.needsRow |= isIdle ? timers.resetRow(entry) : timers.updateRow(entry);
      head.needsTimer = false;
    }
    if ((head.needsRow || isSealed) && !entry.getTree().isEmpty()) {
      head.needsRow |=
          packer.requestPackingIfDue(entry.getKey(), entry.getHeadBuilder(), isWaiting(head));
    }
    if (head.needsRow || (isSealed && entry.getBytesSinceHead() > 0)) {
      writeRow(entry);
    }
    head.isChanged = false;
    head.needsRow = false;
    if (isSealed) {
      finishSeal(head);
    } else if (head.slot == PendingHead.NO_SLOT) {
      head.slot = slots.acquireSlot(entry.getKey());
      scheduleSweep();
    }
    if (isIdle && !entry.awaitsReconciler()) {
      cache.evictAfterCommitUnlessBusy(entry);
    }
  }

  private void writeRow(WorkflowEntry entry) {
    byte[] headKey = WorkflowRows.getHeadKey(entry.getKey());
    if (entry.getTree().isEmpty() && !entry.getHead().getReconciling()) {
      session.delete(headKey);
    } else {
      byte[] row = entry.buildHeadRow().toByteArray();
      session.put(headKey, row);
      entry.countHeadElements(row);
      entry.setHeadRow(row);
    }
    entry.resetBytesSinceHead();
  }

  private void finishSeal(PendingHead head) {
    pendingHeads.remove(head.entry.getKey());
    head.entry.setUnsealed(false);
    slots.releaseInheritedSlots(head.entry.getKey());
    if (head.slot != PendingHead.NO_SLOT) {
      slots.releaseSlot(head.slot);
    }
  }

  static boolean isIdle(WorkflowState state) {
    RunState run = state.getRun();
    return (run.hasCloseEvent() || (!run.hasWorkflowTask() && run.getActivitiesCount() == 0))
        && state.getSerializedSize() <= MAX_PROMPTLY_SEALED_STATE_BYTES;
  }

  /** Returns whether the run is open, and is not expected to take another step soon. */
  private static boolean isWaiting(PendingHead head) {
    WorkflowState state = head.entry.getState();
    return !state.getRun().hasCloseEvent()
        && (head.idleSweepCount > MAX_IDLE_SWEEP_COUNT || (isIdle(state) && !head.entry.isBusy()));
  }

  private boolean isDeadlineNear(WorkflowEntry entry) {
    return TimerIndex.getDeadlineMillis(entry)
        <= context.getWallClockMillis() + TIMER_HORIZON_MILLIS;
  }

  private void scheduleSweep() {
    if (!isSweepScheduled) {
      isSweepScheduled = true;
      session.getLoop().schedule(SWEEP_INTERVAL, this::sweepWorkflows);
    }
  }

  private void sweepWorkflows() {
    isSweepScheduled = false;
    for (PendingHead head : List.copyOf(pendingHeads.values())) {
      if (!head.isChanged && isNamespaceDeleted(head.entry.getKey())) {
        // A row could outlast the deletion of the namespace's rows.
        finishSeal(head);
      } else if (++head.idleSweepCount > MAX_IDLE_SWEEP_COUNT) {
        sealWorkflow(head.entry);
      } else if (head.needsTimer && isDeadlineNear(head.entry)) {
        addChange(head.entry);
      }
    }
    if (slots.deleteFreeRows()) {
      scheduleSweep();
    }
  }

  public boolean isNamespaceDeleted(WorkflowKey key) {
    NamespaceRecord namespace = context.getDirectory().findById(key.namespaceId());
    return namespace != null && namespace.getDeleted();
  }

  /**
   * Loads one batch at a time, so that the first requests of the session do not queue behind them.
   */
  private void sealInheritedWorkflows(List<WorkflowKey> keys) {
    if (keys.isEmpty()) {
      return;
    }
    scheduleSweep();
    List<WorkflowKey> batch = keys.subList(0, Math.min(keys.size(), WorkflowCache.LOAD_BATCH_SIZE));

    Futures.handleOrHalt(
        context.getRuntime(),
        Futures.collectAll(batch.stream().map(this::loadAndSeal).toList()),
        _ -> sealInheritedWorkflows(keys.subList(batch.size(), keys.size())),
        _ -> {
          // The cache has logged the failure. A workflow that cannot load must not block the rest.
          List<WorkflowKey> remainingKeys = new ArrayList<>(slots.getInheritedKeys());
          Collections.shuffle(remainingKeys, context.getRuntime().getRandom());
          session.getLoop().schedule(SWEEP_INTERVAL, () -> sealInheritedWorkflows(remainingKeys));
        });
  }

  private CompletableFuture<Boolean> loadAndSeal(WorkflowKey key) {
    return cache.useEntry(
        key,
        entry -> {
          sealWorkflow(entry);
          return CompletableFuture.completedFuture(true);
        });
  }
}
