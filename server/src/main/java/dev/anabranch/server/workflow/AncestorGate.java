package dev.anabranch.server.workflow;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.BoundedMap;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.engine.child.ChildModes;
import dev.anabranch.engine.child.Suspensions;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.frontend.CheckChildRequest;
import dev.anabranch.protocol.frontend.CheckChildResponse;
import dev.anabranch.protocol.matching.TaskHint;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.ChildMode;
import dev.anabranch.server.matching.QueueKey;
import dev.anabranch.server.matching.TaskBacklog;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.store.WorkflowKey;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Suspends the orphans whose chains began under format version 1, which has no record for a
 * suspension. Such a child asks its ancestors before it starts a task, if a failover can have
 * rolled back one of their starts. It also applies the {@link StrandedStartCheck}. Confined to the
 * partition's loop.
 */
final class AncestorGate {
  private static final Duration PERMIT_LIFETIME = Duration.ofMillis(200);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);
  private static final int MAX_PERMIT_COUNT = 1024;
  private static final int MAX_ANCESTOR_COUNT = 64;

  private final Partition partition;
  private final TaskBacklog backlog;
  private final NodeServices node;
  private final Map<String, Long> permitNanosByStartId = BoundedMap.createLruMap(MAX_PERMIT_COUNT);
  private final Set<String> deferredNamespaceIds = new HashSet<>();

  record NodeServices(
      Topology topology, GroupRouter router, NamespaceDirectory directory, NodeClock clock) {}

  AncestorGate(Partition partition, TaskBacklog backlog, NodeServices node) {
    this.partition = partition;
    this.backlog = backlog;
    this.node = node;
  }

  /** Returns whether the current run needs {@link #requestPermit} before it starts a task. */
  boolean mustWait(Decision decision) {
    RunState run = decision.getRun();
    if (!ChildCheck.isRequired(run)
        && !StrandedStartCheck.isRequired(partition.getLagWindows(), decision)) {
      return false;
    }
    NamespaceRecord namespace = node.directory().findById(decision.getContext().namespaceId());
    if (namespace == null
        || WorkerCachePolicy.isLossless(
            namespace.getFailoversList(),
            run.getOrigin().getRootVersion(),
            decision.getFailoverVersion())) {
      return false;
    }
    Long permitNanos = permitNanosByStartId.get(Suspensions.getStartId(run));
    return permitNanos == null
        || node.clock().getMonotonicNanos() - permitNanos > PERMIT_LIFETIME.toNanos();
  }

  /** Completes with whether {@code run} can start tasks. Terminates it if no run can adopt it. */
  CompletableFuture<Boolean> requestPermit(WorkflowKey key, RunState run) {
    CheckChildRequest request = ChildCheck.createRequest(key.namespaceId(), run);
    return readMode(
            ChildCheck.isRequired(run)
                ? ChildCheck.selectMethod(request)
                : StrandedStartCheck.METHOD,
            request,
            1)
        .handleAsync(
            // An ancestor that does not answer can have lost the start.
            (mode, failure) -> failure == null ? mode : ChildMode.CHILD_MODE_SUSPENDED,
            partition.getSession().getLoop())
        .thenCompose(mode -> applyMode(key, request.getStartId(), mode));
  }

  /**
   * Withdraws a task that has no permit, so that the tasks behind it proceed, and offers it later.
   */
  void deferTask(QueueKey queue, TaskHint hint) {
    backlog.skipTask(queue, hint);
    if (deferredNamespaceIds.add(queue.namespaceId())) {
      partition
          .getSession()
          .getLoop()
          .schedule(RETRY_INTERVAL, () -> offerTasks(queue.namespaceId()));
    }
  }

  private void offerTasks(String namespaceId) {
    deferredNamespaceIds.remove(namespaceId);
    backlog.reloadNamespace(namespaceId);
  }

  private CompletableFuture<ChildMode> readMode(
      PeerMethod<CheckChildRequest, CheckChildResponse> method,
      CheckChildRequest request,
      int ancestorCount) {
    Topology topology = node.topology();
    GroupId group = ChildCheck.getParentKey(request).getGroupId(topology.getPartitionCount());
    return node.router()
        .callLeader(topology.getLocalNode().site(), group, method, request, RETRY_INTERVAL)
        .thenCompose(
            response ->
                response.hasParentCheck() && ancestorCount < MAX_ANCESTOR_COUNT
                    ? readMode(
                        ChildCheck.selectMethod(response.getParentCheck()),
                        response.getParentCheck(),
                        ancestorCount + 1)
                    : completedFuture(response.getMode()));
  }

  private CompletableFuture<Boolean> applyMode(WorkflowKey key, String startId, ChildMode mode) {
    if (mode == ChildMode.CHILD_MODE_RUNNING) {
      permitNanosByStartId.put(startId, node.clock().getMonotonicNanos());
      return completedFuture(true);
    }
    permitNanosByStartId.remove(startId);
    if (mode != ChildMode.CHILD_MODE_TERMINATED) {
      return completedFuture(false);
    }
    return partition.updateWorkflow(
        key,
        update -> {
          Decision decision = update.getDecision();
          if (decision.hasOpenRun()
              && ChildCheck.isRequired(decision.getRun())
              && Suspensions.getStartId(decision.getRun()).equals(startId)) {
            ChildModes.terminateWithoutCommand(decision);
          }
          return false;
        });
  }
}
