package dev.anabranch.server.leader.workflow;

import dev.anabranch.cluster.membership.GroupLeader;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.server.leader.matching.AttemptSlots;
import dev.anabranch.server.leader.matching.AwaitedTasks;
import dev.anabranch.server.leader.matching.Matcher;
import dev.anabranch.server.leader.matching.TaskBacklog;
import dev.anabranch.server.leader.migration.BacklogRepair;
import dev.anabranch.server.leader.orphan.AncestorClient;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.partition.Partition;
import java.util.concurrent.atomic.AtomicInteger;

/** The services that serve one partition's workflow calls during one leader session. */
record WorkflowLeader(
    Partition partition,
    Matcher matcher,
    TaskBacklog backlog,
    AwaitedTasks awaitedTasks,
    AttemptSlots slots,
    MultiSiteDispatcher multiSiteDispatcher,
    TaskStarter taskStarter,
    TaskHistoryReads historyReads,
    QueryRegistry queries,
    RefusalTable refusals,
    UnacknowledgedStops unacknowledgedStops,
    Topology topology)
    implements GroupLeader {

  static WorkflowLeader attachTo(
      Partition partition,
      Matcher matcher,
      WorkerCachePolicy cachePolicy,
      NamespaceDirectory directory,
      NodeRuntime runtime,
      AncestorClient ancestors,
      Topology topology,
      AtomicInteger waitingPartitionCount,
      TaskHistoryReads.UnusedPermits unusedPermits) {
    TaskBacklog backlog =
        new TaskBacklog(
            matcher,
            partition.getSession(),
            partition.getWriteLease(),
            directory,
            partition.getStepMetrics().getTaskQueues());
    AttemptSlots slots =
        new AttemptSlots(matcher, partition.getSession(), partition.getWriteLease(), backlog);
    QueryRegistry queries = new QueryRegistry(matcher, cachePolicy, directory, runtime.getClock());
    MultiSiteDispatcher dispatcher =
        new MultiSiteDispatcher(partition, backlog, waitingPartitionCount);
    TaskHistoryReads historyReads =
        new TaskHistoryReads(partition, matcher, runtime.getClock(), unusedPermits);
    TaskStarter taskStarter =
        new TaskStarter(
            partition,
            matcher,
            slots,
            queries,
            cachePolicy,
            new LagLimiter(partition, backlog),
            new DispatchBarrier(partition, backlog),
            new AncestorGate(partition, backlog, ancestors),
            dispatcher,
            historyReads);
    partition.addStateListener(backlog);
    new BacklogRepair(partition, backlog).start();
    partition.addStateListener(slots);
    AwaitedTasks awaitedTasks = new AwaitedTasks(matcher, partition, directory);
    partition.addStateListener(awaitedTasks);
    partition.setDeadlineHandler(taskStarter.getClaims()::fireDeadlines);
    partition.addDecisionHook(taskStarter::startTasksForLocalPolls);
    RefusalTable refusals = new RefusalTable(partition.getSession());
    return new WorkflowLeader(
        partition,
        matcher,
        backlog,
        awaitedTasks,
        slots,
        dispatcher,
        taskStarter,
        historyReads,
        queries,
        refusals,
        new UnacknowledgedStops(partition, runtime.getClock()),
        topology);
  }

  @Override
  public void close() {
    backlog.close();
    historyReads.close();
    multiSiteDispatcher.close();
    queries.failAllQueries();
  }
}
