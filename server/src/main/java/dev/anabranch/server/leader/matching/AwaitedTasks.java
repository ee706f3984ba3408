package dev.anabranch.server.leader.matching;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.engine.state.DispatchableTask;
import dev.anabranch.protocol.matching.TaskHint;
import dev.anabranch.protocol.versioning.TaskRouting;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.StateListener;
import dev.anabranch.server.partition.context.StateChange;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Lets the tasks of a workflow overtake an overdue queue while a client waits for one of its
 * updates. Such a task gets a second offer with the next higher priority, and keeps its backlog
 * row. A priority or a fairness key that the user has set is not changed. Confined to the
 * partition's loop. See journal/bugs/updates-wait-behind-a-backlog.md.
 */
public final class AwaitedTasks implements StateListener {
  /** Of one change, so that a fan-out does not move ahead as a whole. */
  private static final int MAX_OFFER_COUNT = 8;

  private final Matcher matcher;
  private final Partition partition;
  private final NamespaceDirectory directory;
  private final Multiset<WorkflowKey> awaitedWorkflows = HashMultiset.create();

  public AwaitedTasks(Matcher matcher, Partition partition, NamespaceDirectory directory) {
    this.matcher = matcher;
    this.partition = partition;
    this.directory = directory;
  }

  /** Covers the present and the new tasks of {@code key} until {@code call} completes. */
  public void addWait(WorkflowKey key, CompletableFuture<?> call) {
    if (call.isDone()) {
      return;
    }
    awaitedWorkflows.add(key);
    var loop = partition.getSession().getLoop();
    Futures.handleOutcome(call, loop, (_, _) -> awaitedWorkflows.remove(key));
    if (awaitedWorkflows.count(key) == 1) {
      // The call itself reports a failure to read.
      Futures.handleOnLoop(
          loop,
          partition.readWorkflow(key),
          snapshot -> offerTasks(key, TaskBacklog.listTasks(snapshot.state())),
          _ -> {});
    }
  }

  @Override
  public void handleStateChange(StateChange change, KeyValueWriter writer) {
    if (!awaitedWorkflows.isEmpty() && awaitedWorkflows.contains(change.key())) {
      Set<DispatchableTask> newTasks = new LinkedHashSet<>(TaskBacklog.listTasks(change.after()));
      TaskBacklog.listTasks(change.before()).forEach(newTasks::remove);
      offerTasks(change.key(), newTasks);
    }
  }

  private void offerTasks(WorkflowKey key, Collection<DispatchableTask> tasks) {
    if (!partition.getWriteLease().isWritable(key.namespaceId())) {
      return;
    }
    TaskRouting routing = directory.getTaskRouting(key.namespaceId());
    tasks.stream()
        .filter(
            task ->
                task.priority().getPriorityKey() == 0 && task.priority().getFairnessKey().isEmpty())
        .limit(MAX_OFFER_COUNT)
        .forEach(task -> offerRow(BacklogRow.forTask(key, task), routing));
  }

  private void offerRow(BacklogRow row, TaskRouting routing) {
    QueueKey queue = BacklogRoute.forRow(routing, row).target();
    if (matcher.getOverdueQueues().isOverdue(queue)) {
      TaskHint hint = row.createRoutedHint(routing);
      matcher.offerTask(queue, hint.toBuilder().setPriority(hint.getPriority() - 1).build());
    }
  }
}
