package dev.anabranch.server.leader.workflow;

import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.matching.Poller;
import dev.anabranch.protocol.matching.StartedTask;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.server.leader.matching.StartedTasks;
import dev.anabranch.server.namespace.FailoverPaths;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.partition.WorkflowTransaction;
import io.temporal.api.history.v1.History;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a worker must drop its cached copy of a run before it gets a task of that run.
 *
 * <p>SDKs that are built on Temporal's Core library keep a cached run even when they receive its
 * full history, and skip the event IDs that they have seen. After a rollback they would mix two
 * branches. A site cannot know what a worker saw at another site, so every run that predates a
 * failover with possible loss is suspect.
 *
 * <p>A confirmed eviction holds while the site's failover version stays the same. No other site
 * hands out tasks, a workflow task makes its branch the highest (R4), and a query task has only
 * confirmed history (R9). A sticky task needs no eviction, because its worker completed the
 * previous task under this version.
 */
final class WorkerCachePolicy {
  private final NamespaceDirectory directory;

  WorkerCachePolicy(NamespaceDirectory directory) {
    this.directory = directory;
  }

  /** Returns the eviction task that must precede a full history of {@code run}, if one must. */
  @Nullable CompletableFuture<StartedTask> findEvictionTask(
      Poller poller, WorkflowTransaction update, RunState run) {
    if (poller.getCacheKey().isEmpty()) {
      return null;
    }
    Decision decision = update.getDecision();
    String epoch = run.getRunId() + "@" + decision.getFailoverVersion();
    List<FailoverRecord> failovers = listFailovers(decision);
    if (epoch.equals(poller.getEvictionEpoch())
        || FailoverPaths.isLossless(
            failovers, getEarliestVersion(run, failovers), decision.getFailoverVersion())) {
      return null;
    }
    PollWorkflowTaskQueueResponse.Builder task =
        PollWorkflowTaskQueueResponse.newBuilder()
            .setWorkflowExecution(Runs.toExecution(decision.getWorkflowId(), run.getRunId()))
            .setWorkflowType(run.getStart().getWorkflowType())
            .setWorkflowExecutionTaskQueue(run.getStart().getTaskQueue())
            .setAttempt(1)
            .setHistory(History.getDefaultInstance());
    // The epoch must not name a tip that fails to commit.
    return update
        .getCommit()
        .thenApply(snapshot -> StartedTasks.forEviction(poller.getClaimId(), epoch, task.build()));
  }

  /**
   * Returns whether the worker of {@code token} can have decided from another branch. A worker that
   * lacks the run fetches its history. Only an active site returns unconfirmed history (R9), and
   * after a failover with loss that site can have yet to receive the task's branch. After a restart
   * of the only site, a token is either valid on the one branch or refused by its transition ID.
   */
  boolean canHaveFetchedOtherBranch(TaskToken token, Decision decision) {
    long taskVersion = token.getStartTransitionId().getFailoverVersion();
    return token.getHasPartialHistory()
        && taskVersion != decision.getFailoverVersion()
        && !FailoverPaths.isReachable(
            listFailovers(decision),
            taskVersion,
            decision.getFailoverVersion(),
            failover -> FailoverPaths.isGraceful(failover) || failover.getOnlySiteRestart());
  }

  private List<FailoverRecord> listFailovers(Decision decision) {
    NamespaceRecord namespace = directory.findById(decision.getContext().namespaceId());
    return namespace == null ? List.of() : namespace.getFailoversList();
  }

  /**
   * Returns the earliest version under which a run with this ID can have existed. A child's run ID
   * is derived from its parent, so a child that was lost in a failover is created again under it.
   */
  static long getEarliestVersion(RunState run, List<FailoverRecord> failovers) {
    long firstVersion = run.getFirstTransitionId().getFailoverVersion();
    return hasDerivedId(run) && !failovers.isEmpty()
        ? Math.max(
            run.getOrigin().getRootVersion(),
            Math.min(firstVersion, failovers.getFirst().getSourceVersion()))
        : firstVersion;
  }

  static boolean hasDerivedId(RunState run) {
    return !run.getOrigin().getParentMessageId().isEmpty()
        && run.getRunId().equals(Runs.getFirstRunId(run));
  }
}
