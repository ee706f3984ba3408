package dev.anabranch.server.leader.outbox;

import com.google.protobuf.MessageLite;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.outbox.AwaitReplicationRequest;
import dev.anabranch.protocol.outbox.AwaitReplicationResponse;
import dev.anabranch.protocol.outbox.CheckChildRequest;
import dev.anabranch.protocol.outbox.CheckChildResponse;
import dev.anabranch.protocol.outbox.CheckResultRequest;
import dev.anabranch.protocol.outbox.CheckResultResponse;
import dev.anabranch.protocol.outbox.DeliverMessageRequest;
import dev.anabranch.protocol.outbox.DeliverMessageResponse;
import dev.anabranch.protocol.replication.PartitionStatus;
import dev.anabranch.protocol.state.PendingChild;
import dev.anabranch.protocol.transition.WorkflowMessage;
import dev.anabranch.server.multisite.replication.ReplicationControl;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Calls the leader of a message's target partition at this site. Thread-safe. */
final class OutboxClient {
  static final PeerMethod<DeliverMessageRequest, DeliverMessageResponse> DELIVER_MESSAGE =
      new PeerMethod<>(
          "outbox.DeliverMessage",
          TrafficClass.DATA,
          DeliverMessageRequest.parser(),
          DeliverMessageResponse.parser());
  static final PeerMethod<AwaitReplicationRequest, AwaitReplicationResponse> AWAIT_REPLICATION =
      new PeerMethod<>(
          "outbox.AwaitReplication",
          TrafficClass.DATA,
          AwaitReplicationRequest.parser(),
          AwaitReplicationResponse.parser());
  static final PeerMethod<CheckChildRequest, CheckChildResponse> CHECK_CHILD =
      new PeerMethod<>(
          "outbox.CheckChild",
          TrafficClass.DATA,
          CheckChildRequest.parser(),
          CheckChildResponse.parser());
  static final PeerMethod<CheckResultRequest, CheckResultResponse> CHECK_RESULT =
      new PeerMethod<>(
          "outbox.CheckResult",
          TrafficClass.DATA,
          CheckResultRequest.parser(),
          CheckResultResponse.parser());

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(8);

  /** The completion of a workflow task can wait for this call. */
  private static final Duration RESULT_CHECK_TIMEOUT = Duration.ofSeconds(2);

  private final Topology topology;
  private final GroupRouter router;

  OutboxClient(Topology topology, GroupRouter router) {
    this.topology = topology;
    this.router = router;
  }

  CompletableFuture<DeliverMessageResponse> deliverMessage(DeliverMessageRequest request) {
    return callTarget(
        request.getNamespaceId(),
        request.getMessage().getTarget().getWorkflowId(),
        DELIVER_MESSAGE,
        request);
  }

  CompletableFuture<AwaitReplicationResponse> awaitReplication(
      String namespaceId, WorkflowMessage message, TransitionId transitionId) {
    var request =
        AwaitReplicationRequest.newBuilder()
            .setNamespaceId(namespaceId)
            .setTransitionId(transitionId);
    return callTarget(
        namespaceId, message.getTarget().getWorkflowId(), AWAIT_REPLICATION, request.build());
  }

  CompletableFuture<CheckChildResponse> checkChild(String namespaceId, PendingChild child) {
    var request =
        CheckChildRequest.newBuilder()
            .setNamespaceId(namespaceId)
            .setWorkflowId(child.getWorkflowId())
            .setStartMessageId(child.getMessageId());
    return callTarget(namespaceId, child.getWorkflowId(), CHECK_CHILD, request.build());
  }

  CompletableFuture<CheckResultResponse> checkResult(CheckResultRequest request) {
    WorkflowKey child = new WorkflowKey(request.getNamespaceId(), request.getWorkflowId());
    GroupId group = child.getGroupId(topology.getPartitionCount());
    return router.callLeader(
        topology.getLocalNode().site(), group, CHECK_RESULT, request, RESULT_CHECK_TIMEOUT);
  }

  /** Returns the status of each partition of this site, by index. */
  CompletableFuture<List<PartitionStatus>> readStatuses(String namespaceId) {
    ReplicationControl control = new ReplicationControl(router);
    return Futures.collectAll(
        IntStream.range(0, topology.getPartitionCount())
            .mapToObj(
                index ->
                    control.getStatus(
                        topology.getLocalNode().site(), index, namespaceId, CALL_TIMEOUT))
            .toList());
  }

  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callTarget(
      String namespaceId, String workflowId, PeerMethod<Q, R> method, Q request) {
    WorkflowKey target = new WorkflowKey(namespaceId, workflowId);
    GroupId group = target.getGroupId(topology.getPartitionCount());
    return router.callLeader(topology.getLocalNode().site(), group, method, request, CALL_TIMEOUT);
  }
}
