package dev.anabranch.server.leader.migration;

import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.engine.task.WorkflowTaskApplier;
import dev.anabranch.engine.versioning.VersioningApplier;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.WorkflowHead;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.TaskProblems;
import dev.anabranch.protocol.state.WorkerBuilds;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.cache.WorkflowLoader;
import dev.anabranch.server.partition.context.StateChange.RunChange;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import dev.anabranch.server.partition.pacing.BackgroundPacer;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * Derives the worker builds and task problems of the runs that releases before 0.4.0 stored, once
 * per partition. It reads the history of each workflow's latest run, at the pace of background
 * work.
 */
public final class AttributeBackfill {
  private static final int MAX_PAGE_COST = 256;
  private static final int COST_PER_WORKFLOW = 8;

  private final Partition partition;
  private final LeaderSession session;
  private final BiConsumer<WorkflowKey, RunChange> indexer;

  /** What the history up to {@code tipId} shows of a run whose state then had {@code oldBuilds}. */
  private record Amendment(
      WorkflowKey key, String runId, TransitionId tipId, WorkerBuilds oldBuilds, RunState fields) {}

  private static final class Page {
    final List<Amendment> amendments = new ArrayList<>();

    int cost;

    /** Empty after the last page. */
    byte[] nextKey = {};
  }

  public AttributeBackfill(Partition partition, BiConsumer<WorkflowKey, RunChange> indexer) {
    this.partition = partition;
    this.session = partition.getSession();
    this.indexer = indexer;
  }

  /** Call it from a service's factory. */
  public void start() {
    new PagedMigration(
            session,
            "the backfill of search attributes",
            PartitionTable.WORKFLOW_HEAD,
            getCursorKey(),
            this::amendPage)
        .start();
  }

  private CompletableFuture<byte[]> amendPage(byte[] startKey) {
    return session
        .readBulk(reader -> readPage(reader, startKey))
        .thenCompose(
            page ->
                partition
                    .getPacer()
                    .acquirePermit(page.cost)
                    .thenCompose(
                        _ ->
                            Futures.collectAll(
                                page.amendments.stream().map(this::amendRun).toList()))
                    .thenApply(_ -> page.nextKey));
  }

  private static Page readPage(GroupReader reader, byte[] startKey) {
    Page page = new Page();
    reader.scan(
        startKey,
        PartitionTable.WORKFLOW_HEAD.startKey().buildPrefixEnd(),
        (key, value) -> {
          addWorkflow(page, new WorkflowRows(reader, WorkflowKey.parseKey(key)), value);
          if (page.cost >= MAX_PAGE_COST) {
            page.nextKey = KeyBuilder.getSuccessor(key);
          }
          return page.nextKey.length == 0;
        });
    return page;
  }

  private static void addWorkflow(Page page, WorkflowRows rows, byte[] headRow) {
    page.cost += BackgroundPacer.getCost(COST_PER_WORKFLOW, headRow.length);
    WorkflowHead head = rows.parseHead(headRow);
    if (!head.getQuarantineReason().isEmpty() || head.getTreeInvalid()) {
      return;
    }
    if (head.getRebuilding()) {
      throw createConflictError(rows.getKey());
    }
    WorkflowState state = WorkflowLoader.loadState(rows);

    RunState run = state.getRun();
    if (run.getPreviousStartedEventId() == 0 && run.getTaskFailureCount() == 0) {
      return;
    }
    RunState.Builder fields = RunState.newBuilder();
    rows.scanTransitions(
        rows.readTree().getWinningBranch().getRangesFrom(run.getFirstTransitionId()),
        transition -> {
          page.cost += BackgroundPacer.getCost(1, transition.getSerializedSize());
          Transitions.getEvents(transition, run.getRunId())
              .forEach(event -> addEvent(fields, event));
          return true;
        });
    page.amendments.add(
        new Amendment(
            rows.getKey(),
            run.getRunId(),
            state.getTipId(),
            run.getWorkerBuilds(),
            fields.build()));
  }

  private static void addEvent(RunState.Builder fields, HistoryEvent event) {
    if (event.hasWorkflowTaskCompletedEventAttributes()) {
      fields.setWorkerBuilds(
          VersioningApplier.addWorkerBuild(
              fields.getWorkerBuilds(), event.getWorkflowTaskCompletedEventAttributes()));
    } else if (event.hasWorkflowTaskFailedEventAttributes()
        || event.hasWorkflowTaskTimedOutEventAttributes()) {
      WorkflowTaskApplier.applyFailed(fields, event);
    }
  }

  private CompletableFuture<Boolean> amendRun(Amendment amendment) {
    return partition.amendRun(amendment.key(), snapshot -> applyAmendment(amendment, snapshot));
  }

  private RunState applyAmendment(Amendment amendment, WorkflowSnapshot snapshot) {
    RunState run = snapshot.state().getRun();
    if (!snapshot.getBranch().contains(amendment.tipId())) {
      throw createConflictError(amendment.key());
    }
    if (!run.getRunId().equals(amendment.runId())) {
      return run;
    }
    if (!run.getWorkerBuilds().equals(amendment.oldBuilds())) {
      throw createConflictError(amendment.key());
    }
    RunState.Builder amended = run.toBuilder();
    if (amendment.fields().hasWorkerBuilds()) {
      amended.setWorkerBuilds(amendment.fields().getWorkerBuilds());
    }
    if (run.getTaskFailureCount() > run.getTaskProblems().getFailureCount()) {
      TaskProblems lastFailure = amendment.fields().getTaskProblems();
      amended.setTaskProblems(lastFailure.toBuilder().setFailureCount(run.getTaskFailureCount()));
    }
    // A load can have folded these fields from transitions that an earlier release has indexed.
    RunState indexedRun = run.toBuilder().clearWorkerBuilds().clearTaskProblems().build();
    indexer.accept(amendment.key(), new RunChange(indexedRun, amended.build()));
    return amended.build();
  }

  private static ApiException createConflictError(WorkflowKey key) {
    return new ApiException(
        Code.UNAVAILABLE, "Workflow " + key + " has changed or is being rebuilt.");
  }

  private static byte[] getCursorKey() {
    return PartitionTable.VISIBILITY.startKey().build();
  }
}
