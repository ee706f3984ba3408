package dev.anabranch.server.leader.migration;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.engine.state.DispatchableTask;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.leader.matching.TaskBacklog;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.cache.WorkflowLoader;
import dev.anabranch.server.partition.context.StateChange;
import dev.anabranch.server.partition.pacing.BackgroundPacer;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes the backlog rows that earlier releases have lost or stored without their fairness key,
 * once per partition. It reads the state of each workflow, at the pace of background work.
 */
public final class BacklogRepair {
  private static final int MAX_PAGE_COST = 256;
  private static final int COST_PER_WORKFLOW = 2;

  private final Partition partition;
  private final LeaderSession session;
  private final TaskBacklog backlog;

  /** The latest state of each workflow that has changed during the read of a page. */
  private @Nullable Map<WorkflowKey, WorkflowState> changedStates;

  private static final class Page {
    final Map<WorkflowKey, List<DispatchableTask>> missingTasks = new LinkedHashMap<>();
    int cost;

    /** Empty after the last page. */
    byte[] nextKey = {};
  }

  public BacklogRepair(Partition partition, TaskBacklog backlog) {
    this.partition = partition;
    this.session = partition.getSession();
    this.backlog = backlog;
  }

  /** Call it from a service's factory. */
  public void start() {
    partition.addStateListener(this::recordChange);
    new PagedMigration(
            session,
            "the repair of the backlog",
            PartitionTable.WORKFLOW_HEAD,
            PartitionTable.BACKLOG_REPAIR.startKey().build(),
            this::repairPage)
        .start();
  }

  private void recordChange(StateChange change, KeyValueWriter writer) {
    if (changedStates != null) {
      changedStates.put(change.key(), change.after());
    }
  }

  private CompletableFuture<byte[]> repairPage(byte[] startKey) {
    Map<WorkflowKey, WorkflowState> states = new HashMap<>();
    changedStates = states;
    return session
        .awaitCommit()
        .thenCompose(_ -> session.readBulk(reader -> readPage(reader, startKey)))
        .whenComplete((_, _) -> changedStates = null)
        .thenCompose(page -> writePage(page, states));
  }

  private CompletableFuture<byte[]> writePage(Page page, Map<WorkflowKey, WorkflowState> states) {
    page.missingTasks.forEach(
        (key, tasks) -> {
          WorkflowState laterState = states.get(key);
          if (laterState != null) {
            tasks.retainAll(TaskBacklog.listTasks(laterState));
          }
          backlog.addMissingRows(key, tasks);
        });
    if (page.nextKey.length > 0) {
      return partition.getPacer().acquirePermit(page.cost).thenApply(_ -> page.nextKey);
    }
    // A task that has ended before its repair was subtracted without having been counted.
    backlog.recountRows();
    return completedFuture(page.nextKey);
  }

  private static Page readPage(GroupReader reader, byte[] startKey) {
    Page page = new Page();
    reader.scan(
        startKey,
        PartitionTable.WORKFLOW_HEAD.startKey().buildPrefixEnd(),
        (rowKey, headRow) -> {
          WorkflowKey key = WorkflowKey.parseKey(rowKey);
          WorkflowState state = WorkflowLoader.loadState(new WorkflowRows(reader, key));
          List<DispatchableTask> tasks = TaskBacklog.listTasksWithoutRow(reader, key, state);
          if (!tasks.isEmpty()) {
            page.missingTasks.put(key, tasks);
          }
          page.cost +=
              BackgroundPacer.getCost(
                  COST_PER_WORKFLOW + state.getRun().getActivitiesCount(), headRow.length);
          if (page.cost >= MAX_PAGE_COST) {
            page.nextKey = KeyBuilder.getSuccessor(rowKey);
          }
          return page.nextKey.length == 0;
        });
    return page;
  }
}
