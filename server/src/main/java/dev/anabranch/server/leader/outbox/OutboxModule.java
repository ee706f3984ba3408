package dev.anabranch.server.leader.outbox;

import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.membership.LeaderEndpoint;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.protocol.outbox.AwaitReplicationResponse;
import dev.anabranch.server.leader.PartitionHost;
import dev.anabranch.server.leader.orphan.AncestorClient;

/** Attaches the outbox to every partition that a node leads. */
public final class OutboxModule {
  private OutboxModule() {}

  /** Call it before the node starts. */
  public static void attachTo(
      PartitionHost partitionHost,
      NodeRuntime runtime,
      Topology topology,
      GroupRouter router,
      AncestorClient ancestors) {
    OutboxClient client = new OutboxClient(topology, router);
    LeaderEndpoint<OutboxDispatcher> endpoint =
        partitionHost.attachService(
            partition -> OutboxDispatcher.attachTo(partition, client, runtime));
    partitionHost
        .attachService(
            partition -> new PendingChildCheck(partition, client, partitionHost.getDirectory()))
        .register(OutboxClient.CHECK_CHILD, PendingChildCheck::checkChild);
    partitionHost
        .attachService(
            partition -> {
              partition.setChildResultChecker(client::checkResult);
              return new ChildCloseCheck(
                  partition, partitionHost.getDirectory(), runtime.getClock());
            })
        .register(OutboxClient.CHECK_RESULT, ChildCloseCheck::checkResult);
    endpoint.register(
        OutboxClient.DELIVER_MESSAGE,
        (dispatcher, request) ->
            request.getMessage().hasChildModeCommand()
                ? new ChildModeDelivery(dispatcher.getPartition(), request).deliverCommand()
                : new MessageDelivery(dispatcher.getPartition(), request)
                    .deliverMessage(ancestors));
    endpoint.register(
        OutboxClient.AWAIT_REPLICATION,
        (dispatcher, request) ->
            dispatcher
                .getPartition()
                .getConfirmations()
                .awaitConfirmed(
                    request.getNamespaceId(),
                    request.getTransitionId(),
                    OutboxSender.CONFIRMATION_TIMEOUT)
                .thenApply(_ -> AwaitReplicationResponse.getDefaultInstance()));
  }
}
