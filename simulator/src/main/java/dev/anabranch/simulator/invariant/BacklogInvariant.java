package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.engine.state.DispatchableTask;
import dev.anabranch.engine.state.DispatchableTasks;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.ledger.PartitionRows;
import dev.anabranch.simulator.ledger.StoredReplicas;

/** Every replica has one backlog row for each waiting task of its stored states, and no other. */
final class BacklogInvariant implements Invariant {
  private static final int DIRECTIVE_FLAG = 2;
  private static final int FAIRNESS_FLAG = 4;

  private final StateFoldInvariant folds;

  BacklogInvariant(StateFoldInvariant folds) {
    this.folds = folds;
  }

  @Override
  public void checkFinalState(FinalState state) {
    state.sites().forEach(site -> site.stores().forEach(this::checkRows));
  }

  /** Holds after every batch that {@code node} has applied to {@code store}. */
  void checkRows(NodeId node, KeyValueReader store) {
    for (int partitionIndex : StoredReplicas.listCompletePartitions(store)) {
      Multiset<String> tasks = listTasks(store, partitionIndex);
      Multiset<String> rows = listRows(store, partitionIndex);
      verify(
          rows.equals(tasks),
          "partition %s at %s has the backlog rows %s, but the waiting tasks %s",
          partitionIndex,
          node,
          rows,
          tasks);
    }
  }

  private static Multiset<String> listRows(KeyValueReader store, int partitionIndex) {
    Multiset<String> rows = TreeMultiset.create();
    PartitionRows.scanTable(
        store,
        partitionIndex,
        PartitionTable.TASK_BACKLOG,
        (fields, _) -> rows.add(formatRow(fields)));
    return rows;
  }

  private static String formatRow(KeyParser fields) {
    fields.readString();
    int flags = fields.readByte();
    String queueName = fields.readString();
    if ((flags & DIRECTIVE_FLAG) != 0) {
      fields.readString();
    }
    String fairnessKey = (flags & FAIRNESS_FLAG) != 0 ? fields.readString() : "";
    fields.readLong();
    fields.readLong();
    return formatTask(fields.readString(), fields.readLong(), queueName, fairnessKey);
  }

  private Multiset<String> listTasks(KeyValueReader store, int partitionIndex) {
    Multiset<String> tasks = TreeMultiset.create();
    for (StoredWorkflow workflow : StoredWorkflow.readWorkflows(store, partitionIndex, folds)) {
      WorkflowState state = workflow.state();
      for (DispatchableTask task :
          DispatchableTasks.getTasks(state, state.getTipId().getFailoverVersion())) {
        boolean isSticky = !task.stickyQueue().isEmpty();
        tasks.add(
            formatTask(
                state.getWorkflowId(),
                task.scheduledEventId(),
                isSticky ? task.stickyQueue() : task.taskQueue(),
                isSticky ? "" : task.priority().getFairnessKey()));
      }
    }
    return tasks;
  }

  private static String formatTask(
      String workflowId, long scheduledEventId, String queueName, String fairnessKey) {
    return "%s event=%d queue=%s key=%s"
        .formatted(workflowId, scheduledEventId, queueName, fairnessKey);
  }
}
