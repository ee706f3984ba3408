package dev.anabranch.server.leader;

import com.google.common.collect.Multimap;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.membership.GroupLeader;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.server.leader.migration.DroppedInputBackfill;
import dev.anabranch.server.leader.migration.RollbackMigration;
import dev.anabranch.server.multisite.reconciliation.PartitionReconciliation;
import dev.anabranch.server.multisite.reconciliation.PurgedSteps;
import dev.anabranch.server.multisite.replication.PartitionEpochs;
import dev.anabranch.server.multisite.replication.PartitionReplication;
import dev.anabranch.server.multisite.replication.ReplicationContext;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.cache.UnsealedSlots;
import dev.anabranch.server.partition.context.PartitionContext;
import dev.anabranch.server.partition.retention.PartitionRetention;
import dev.anabranch.server.partition.store.PageAllocator;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.timer.TimerIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Everything that serves one partition during one leader session. Services attach before any
 * transition is stored, so their listeners miss no change.
 */
public final class PartitionLeader implements GroupLeader {
  private final PartitionReplication replication;
  private final WorkflowStore store;
  private final PartitionReconciliation reconciliation;
  private final PartitionRetention retention;
  private final List<GroupLeader> services = new ArrayList<>();

  private record StoredState(
      Map<String, Long> timerWatermarks,
      Multimap<WorkflowKey, Integer> unsealedSlots,
      PageAllocator allocator,
      long lastRollbackSequence) {}

  private PartitionLeader(
      LeaderSession session,
      PartitionContext context,
      ReplicationContext node,
      PartitionReplication replication,
      StoredState stored) {
    this.replication = replication;
    store =
        new WorkflowStore(
            session,
            context,
            replication.getServices(),
            stored.timerWatermarks(),
            stored.unsealedSlots(),
            stored.allocator());
    reconciliation = new PartitionReconciliation(store, replication, stored.lastRollbackSequence());
    retention =
        new PartitionRetention(
            store,
            replication::getAcknowledgementState,
            PurgedSteps::readBeforePurge,
            node.router(),
            node.topology());
  }

  static CompletableFuture<PartitionLeader> open(
      LeaderSession session,
      PartitionContext context,
      ReplicationContext replicationContext,
      List<Function<Partition, ? extends GroupLeader>> serviceFactories) {
    NodeRuntime runtime = context.getRuntime();
    return runtime
        .getClock()
        .awaitComparison(runtime.getControlLoop())
        .thenComposeAsync(_ -> PartitionEpochs.open(session, replicationContext), session.getLoop())
        .thenCompose(
            epochs -> loadLeader(session, context, replicationContext, serviceFactories, epochs));
  }

  private static CompletableFuture<PartitionLeader> loadLeader(
      LeaderSession session,
      PartitionContext context,
      ReplicationContext replicationContext,
      List<Function<Partition, ? extends GroupLeader>> serviceFactories,
      PartitionEpochs epochs) {
    CompletableFuture<StoredState> storedState =
        session.read(
            reader ->
                new StoredState(
                    TimerIndex.readWatermarks(reader),
                    UnsealedSlots.readSlots(reader),
                    PageAllocator.readBitmaps(reader),
                    PartitionReconciliation.readLastRollbackSequence(reader)));
    return PartitionReplication.open(session, replicationContext, epochs)
        .thenCombine(
            storedState,
            (replication, stored) ->
                new PartitionLeader(session, context, replicationContext, replication, stored)
                    .start(serviceFactories, stored));
  }

  public Partition getPartition() {
    return store;
  }

  public PartitionReplication getReplication() {
    return replication;
  }

  public PartitionReconciliation getReconciliation() {
    return reconciliation;
  }

  PartitionRetention getRetention() {
    return retention;
  }

  GroupLeader getService(int index) {
    return services.get(index);
  }

  @Override
  public void close() {
    services.reversed().forEach(GroupLeader::close);
    retention.close();
    reconciliation.close();
    store.close();
    replication.close();
  }

  private PartitionLeader start(
      List<Function<Partition, ? extends GroupLeader>> serviceFactories, StoredState stored) {
    serviceFactories.forEach(factory -> services.add(factory.apply(store)));
    store.start();
    retention.start();
    reconciliation.start();
    if (stored.lastRollbackSequence() > 0) {
      new RollbackMigration(store).start();
    }
    new DroppedInputBackfill(store).start();
    replication.start(reconciliation.getTransitionSink());
    return this;
  }
}
