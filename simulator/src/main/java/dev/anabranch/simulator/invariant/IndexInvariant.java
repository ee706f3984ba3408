package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.TreeMultiset;
import com.google.common.primitives.Longs;
import dev.anabranch.cluster.runtime.CorrectedClock;
import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.engine.activity.Activities;
import dev.anabranch.engine.state.Deadlines;
import dev.anabranch.engine.state.Priorities;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.simulator.ledger.PartitionRows;
import dev.anabranch.simulator.ledger.StoredReplicas;
import dev.anabranch.simulator.ledger.TransitionLedger;
import io.temporal.api.common.v1.Priority;
import io.temporal.api.taskqueue.v1.TaskQueue;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The attempt slots, timer rows, visibility rows and run counts of every replica are those that its
 * stored states imply. The server writes differences between states; this derives the whole index.
 */
final class IndexInvariant {
  /** The delay of a timer's retry, and the tolerance of the correction of a node's clock. */
  private static final long MAX_RETRY_DELAY_MILLIS = 1_000 + CorrectedClock.TOLERANCE_MILLIS;

  private final TransitionLedger ledger;
  private final StateFoldInvariant folds;

  IndexInvariant(TransitionLedger ledger, StateFoldInvariant folds) {
    this.ledger = ledger;
    this.folds = folds;
  }

  /**
   * Holds after every batch that {@code node} has applied to {@code store}.
   *
   * @param maxWallClockMillis the latest time that the clock of any node has shown
   */
  void checkRows(NodeId node, KeyValueReader store, long maxWallClockMillis) {
    for (int partitionIndex : StoredReplicas.listCompletePartitions(store)) {
      String replica = "partition %d at %s".formatted(partitionIndex, node);
      List<StoredWorkflow> workflows = StoredWorkflow.readWorkflows(store, partitionIndex, folds);
      checkSlots(replica, store, partitionIndex, workflows);
      checkTimerRows(replica, store, partitionIndex, workflows);
      checkDeadlines(replica, store, partitionIndex, workflows, maxWallClockMillis);
      new VisibilityRows(replica, store, partitionIndex).checkRows(workflows, ledger);
    }
  }

  static void verifyEqualRows(
      String replica, String rowKind, Multiset<String> actual, Multiset<String> expected) {
    verify(
        actual.equals(expected),
        "%s lacks the %s %s, and has the unexpected %s",
        replica,
        rowKind,
        Multisets.difference(expected, actual),
        Multisets.difference(actual, expected));
  }

  private static void checkSlots(
      String replica, KeyValueReader store, int partitionIndex, List<StoredWorkflow> workflows) {
    Multiset<String> rows = TreeMultiset.create();
    PartitionRows.scanTable(
        store,
        partitionIndex,
        PartitionTable.ATTEMPT_SLOT,
        (fields, value) ->
            rows.add(
                formatSlot(
                    fields.readString(),
                    fields.readString(),
                    fields.readLong(),
                    new String(value, UTF_8))));
    Multiset<String> slots = TreeMultiset.create();
    for (StoredWorkflow workflow : workflows) {
      RunState run = workflow.state().getRun();
      for (PendingActivity activity : run.getActivitiesList()) {
        if (Runs.isOpen(run) && Activities.isRunning(activity) && activity.getPermitId() != 0) {
          slots.add(formatSlot(workflow.key().namespaceId(), run, activity));
        }
      }
    }
    verifyEqualRows(replica, "attempt slots", rows, slots);
  }

  /** An attempt keeps the queue and the key with which it has started. */
  private static String formatSlot(String namespaceId, RunState run, PendingActivity activity) {
    TaskQueue queue = activity.getAttributes().getTaskQueue();
    Priority priority = activity.getAttributes().getPriority();
    if (activity.hasPermitOptions()) {
      queue = activity.getPermitOptions().getTaskQueue();
      priority = activity.getPermitOptions().getPriority();
    }
    return formatSlot(
        namespaceId,
        queue.getName(),
        activity.getPermitId(),
        Priorities.inheritPriority(run.getStart().getPriority(), priority).getFairnessKey());
  }

  private static String formatSlot(
      String namespaceId, String queueName, long permitId, String fairnessKey) {
    return "%s queue=%s permit=%d key=%s".formatted(namespaceId, queueName, permitId, fairnessKey);
  }

  /** Each head names its timer row, and no scan from the watermark misses one. */
  private static void checkTimerRows(
      String replica, KeyValueReader store, int partitionIndex, List<StoredWorkflow> workflows) {
    Map<String, Long> watermarks = new HashMap<>();
    PartitionRows.scanTable(
        store,
        partitionIndex,
        PartitionTable.TIMER_WATERMARK,
        (fields, value) -> watermarks.put(fields.readString(), Longs.fromByteArray(value)));
    Multiset<String> rows = TreeMultiset.create();
    PartitionRows.scanTable(
        store,
        partitionIndex,
        PartitionTable.TIMER,
        (fields, _) -> {
          long watermarkMillis = watermarks.getOrDefault(fields.readString(), Long.MAX_VALUE);
          long timeMillis = fields.readLong();
          String row = fields.readString() + " at " + timeMillis;
          verify(
              timeMillis >= watermarkMillis,
              "%s has the timer row %s below the watermark %s",
              replica,
              row,
              watermarkMillis);
          rows.add(row);
        });
    Multiset<String> timers = TreeMultiset.create();
    for (StoredWorkflow workflow : workflows) {
      if (workflow.head().getTimerMillis() != 0) {
        timers.add(workflow.key().workflowId() + " at " + workflow.head().getTimerMillis());
      }
    }
    verifyEqualRows(replica, "timer rows", rows, timers);
  }

  /**
   * A sealed workflow has a timer row at or before its next deadline, or at the retry of a deadline
   * that was due and could not fire.
   */
  private static void checkDeadlines(
      String replica,
      KeyValueReader store,
      int partitionIndex,
      List<StoredWorkflow> workflows,
      long maxWallClockMillis) {
    Set<WorkflowKey> unsealedKeys = new HashSet<>();
    PartitionRows.scanTable(
        store,
        partitionIndex,
        PartitionTable.UNSEALED_WORKFLOW,
        (_, value) -> {
          KeyParser fields = new KeyParser(value);
          unsealedKeys.add(new WorkflowKey(fields.readString(), fields.readString()));
        });
    for (StoredWorkflow workflow : workflows) {
      long deadlineMillis = Deadlines.getNextDeadlineMillis(workflow.state());
      long rowMillis = workflow.head().getTimerMillis();
      long maxRowMillis =
          deadlineMillis > maxWallClockMillis + CorrectedClock.TOLERANCE_MILLIS
              ? deadlineMillis
              : maxWallClockMillis + MAX_RETRY_DELAY_MILLIS;
      verify(
          unsealedKeys.contains(workflow.key())
              || (workflow.head().getRebuilding() && workflow.head().getReconciling())
              || deadlineMillis == Deadlines.NONE
              || (rowMillis != 0 && rowMillis <= maxRowMillis),
          "%s has sealed %s with the deadline %s and the timer row %s",
          replica,
          workflow.key().workflowId(),
          deadlineMillis,
          rowMillis);
    }
  }
}
