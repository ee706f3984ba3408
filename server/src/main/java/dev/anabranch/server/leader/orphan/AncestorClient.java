package dev.anabranch.server.leader.orphan;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.engine.child.ChainOrigins;
import dev.anabranch.engine.child.ChildModes;
import dev.anabranch.engine.state.ReservedIds;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.outbox.CheckAncestorsRequest;
import dev.anabranch.protocol.outbox.CheckAncestorsResponse;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.ChildMode;
import dev.anabranch.protocol.transition.RunStarted;
import dev.anabranch.server.namespace.FailoverPaths;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.namespace.attribute.AttributeValues;
import dev.anabranch.server.namespace.attribute.SearchAttributeTypes;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.WorkflowExecution;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Asks the parent or the schedule of a run for its mode. Thread-safe. */
public record AncestorClient(Topology topology, GroupRouter router, NamespaceDirectory directory) {
  static final PeerMethod<CheckAncestorsRequest, CheckAncestorsResponse> CHECK_ANCESTORS =
      new PeerMethod<>(
          "orphan.CheckAncestors",
          TrafficClass.DATA,
          CheckAncestorsRequest.parser(),
          CheckAncestorsResponse.parser());

  static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  /** Returns whether {@code run} can be an orphan for which no command has been stored. */
  public boolean mayLackCommand(String namespaceId, RunState run) {
    return hasDerivedMode(run) && precedesLossyFailover(namespaceId, run);
  }

  /**
   * Reads the mode of {@code run}, and enqueues its termination if the mode requires that.
   * Completes on the loop of {@code partition}, which stores the run.
   */
  public CompletableFuture<ChildMode> enforceMode(
      Partition partition, WorkflowKey key, RunState run) {
    return checkAncestors(partition, key, run)
        .whenCompleteAsync((_, _) -> {}, partition.getSession().getLoop())
        .thenCompose(response -> applyMode(partition, key, run, response.getMode()));
  }

  /** Like {@link #enforceMode}, but also finds a termination above an unknown ancestor. */
  public CompletableFuture<Boolean> mayAwaitTermination(
      Partition partition, WorkflowKey key, RunState run) {
    return checkAncestors(partition, key, run)
        .whenCompleteAsync((_, _) -> {}, partition.getSession().getLoop())
        .thenCompose(
            response -> {
              if (response.getMode() == ChildMode.CHILD_MODE_TERMINATED) {
                return applyMode(partition, key, run, response.getMode()).thenApply(_ -> true);
              }
              if (!response.getHasUnknownAncestor()) {
                return completedFuture(false);
              }
              var chain =
                  TerminationSource.createChain(key.workflowId(), ChainOrigins.getStartId(run));
              return new TerminationSearch(topology, router, key.namespaceId(), chain)
                  .mayTerminateTarget();
            })
        .whenCompleteAsync((_, _) -> {}, partition.getSession().getLoop());
  }

  private static CompletableFuture<ChildMode> applyMode(
      Partition partition, WorkflowKey key, RunState run, ChildMode mode) {
    return mode == ChildMode.CHILD_MODE_TERMINATED
        ? partition.updateWorkflow(
            key,
            update -> {
              ChildModes.sendCommand(
                  update.getDecision(), key.workflowId(), ChainOrigins.getStartId(run), mode);
              return mode;
            })
        : completedFuture(mode);
  }

  /** Call it on the loop of {@code partition}, which stores the run. */
  CompletableFuture<CheckAncestorsResponse> checkAncestors(
      Partition partition, WorkflowKey key, RunState run) {
    return ScheduledChains.restoreSearchAttributes(partition, key, run)
        .thenCompose(restored -> callAncestor(key.namespaceId(), restored));
  }

  private CompletableFuture<CheckAncestorsResponse> callAncestor(String namespaceId, RunState run) {
    if (!mayBeOrphan(namespaceId, run)) {
      return completedFuture(
          CheckAncestorsResponse.newBuilder()
              .setMode(ChildMode.CHILD_MODE_RUNNING)
              .setHasUnknownAncestor(
                  run.getContinuesScheduledRun() && precedesLossyFailover(namespaceId, run))
              .build());
    }
    WorkflowExecution parent = run.getStart().getParentWorkflowExecution();
    String parentId =
        run.getStart().hasParentWorkflowExecution()
            ? parent.getWorkflowId()
            : getScheduleWorkflowId(run);
    var request =
        CheckAncestorsRequest.newBuilder()
            .setNamespaceId(namespaceId)
            .setParentWorkflowId(parentId)
            .setParentRunId(parent.getRunId())
            .setStartId(ChainOrigins.getStartId(run))
            .setHasDerivedMode(hasDerivedMode(run));
    GroupId group = new WorkflowKey(namespaceId, parentId).getGroupId(topology.getPartitionCount());
    return router.callLeader(
        topology.getLocalNode().site(), group, CHECK_ANCESTORS, request.build(), CALL_TIMEOUT);
  }

  private boolean mayBeOrphan(String namespaceId, RunState run) {
    return (run.getStart().hasParentWorkflowExecution()
            || ChainOrigins.namesSchedule(run.getSearchAttributes()))
        && precedesLossyFailover(namespaceId, run);
  }

  private boolean precedesLossyFailover(String namespaceId, RunState run) {
    NamespaceRecord namespace = directory.findById(namespaceId);
    return namespace != null
        && !FailoverPaths.isLossless(
            namespace.getFailoversList(),
            run.getOrigin().getRootVersion(),
            namespace.getFailoverVersion());
  }

  /**
   * Returns whether a parent or a schedule began the chain under format version 1, and no operator
   * has reset it.
   */
  private static boolean hasDerivedMode(RunState run) {
    RunStarted origin = run.getOrigin();
    if (origin.getIsSuspendable()) {
      return false;
    }
    return run.getStart().hasParentWorkflowExecution()
        ? origin.getParentMessageId().equals(origin.getLineage().getOriginRunId())
        : ScheduledChains.mayBeFromFirstFormat(run);
  }

  private static String getScheduleWorkflowId(RunState run) {
    Payload attribute =
        run.getSearchAttributes().getIndexedFieldsOrThrow(SearchAttributeTypes.SCHEDULED_BY_ID);
    String scheduleId =
        AttributeValues.parseElements(attribute).stream()
            .map(JsonNode::asText)
            .findFirst()
            .orElse("");
    return ReservedIds.getJobWorkflowId(ReservedIds.SCHEDULE_PREFIX, scheduleId);
  }
}
