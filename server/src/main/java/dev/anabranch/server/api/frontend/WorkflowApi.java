package dev.anabranch.server.api.frontend;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.server.leader.PartitionHost;
import dev.anabranch.server.leader.matching.Matcher;
import dev.anabranch.server.leader.workflow.WorkflowEndpoint;
import dev.anabranch.server.namespace.NamespaceAuthority;
import dev.anabranch.server.namespace.NamespaceDirectory;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.function.DoubleSupplier;

/** A node's workflow, task and activity calls, from the client API to the partition leader. */
public final class WorkflowApi {
  private final Matcher matcher;
  private final WorkflowEndpoint endpoint;
  private final WorkflowRouter router;
  private final PollCalls pollCalls;

  /** Registers the calls in {@code dispatcher} and at this node's partition leaders. */
  public WorkflowApi(
      NodeRuntime runtime,
      Topology topology,
      Transport transport,
      GroupRouter groupRouter,
      NamespaceDirectory directory,
      NamespaceAuthority authority,
      PartitionHost partitionHost,
      DoubleSupplier writePressure,
      ApiDispatcher dispatcher) {
    matcher = new Matcher(runtime, topology, transport, groupRouter, authority, directory);
    endpoint =
        new WorkflowEndpoint(partitionHost, matcher, directory, runtime, groupRouter, topology);
    router =
        new WorkflowRouter(
            runtime,
            topology,
            groupRouter,
            directory,
            authority,
            matcher,
            writePressure,
            partitionHost.getPacingBudget()::recordLiveDelay);
    WorkerRegistry workers = new WorkerRegistry(runtime, topology, transport, directory);
    workers.registerHandlers(dispatcher);
    pollCalls =
        new PollCalls(
            directory, topology.getLocalNode().site(), matcher, workers, runtime.getClock());

    ReplicaReader reader = new ReplicaReader(router, runtime.getDataLoops().getFirst(), authority);
    new ExecutionCalls(router, reader, matcher.getEvictions()).registerHandlers(dispatcher);
    new WorkflowTaskCalls(router, matcher).registerHandlers(dispatcher);
    new ActivityCalls(router).registerHandlers(dispatcher);
    dispatcher.register(
        WorkflowServiceGrpc.getGetSystemInfoMethod(),
        (request, context) -> completedFuture(SystemInfo.RESPONSE));
  }

  /** Registers the polls and the other calls on task queues. Call it before the node starts. */
  public void registerPollCalls(ApiDispatcher dispatcher, PollRegistrar registrar) {
    pollCalls.registerHandlers(dispatcher, registrar);
  }

  public Matcher getMatcher() {
    return matcher;
  }

  /** Returns the client side of partition calls, for other areas' handlers. */
  public WorkflowRouter getRouter() {
    return router;
  }

  /** Returns the leader side of partition calls, where other areas register their methods. */
  public WorkflowEndpoint getEndpoint() {
    return endpoint;
  }

  /**
   * Ends this node's idle polls and refuses new ones. Call it before a planned stop, after clients
   * have been told to connect elsewhere.
   */
  public void drainPolls() {
    pollCalls.refuseNewPolls();
    endPolls();
  }

  /** Ends this node's idle polls without a task. */
  public void endPolls() {
    matcher.endAllPolls();
  }
}
