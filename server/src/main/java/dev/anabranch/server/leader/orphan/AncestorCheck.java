package dev.anabranch.server.leader.orphan;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.rpc.Code;
import dev.anabranch.cluster.membership.GroupLeader;
import dev.anabranch.engine.child.ChildModes;
import dev.anabranch.engine.child.Orphans;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.outbox.CheckAncestorsRequest;
import dev.anabranch.protocol.outbox.CheckAncestorsResponse;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.partition.WorkflowHead;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.ChildMode;
import dev.anabranch.server.leader.PartitionHost;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.entry.InputLookup;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Derives the mode of one child at the leader of its parent. Confined to the partition's loop. */
public final class AncestorCheck {
  /** Derives the mode of a workflow that a schedule started under format version 1. Blocking. */
  public interface ScheduleReader {
    ChildMode readMode(WorkflowRows rows, WorkflowSnapshot schedule, String requestId);
  }

  private record Leader(Partition partition) implements GroupLeader {
    @Override
    public void close() {}
  }

  private final Partition partition;
  private final CheckAncestorsRequest request;
  private final ScheduleReader scheduleReader;
  private final WorkflowKey key;

  private AncestorCheck(
      Partition partition, CheckAncestorsRequest request, ScheduleReader scheduleReader) {
    this.partition = partition;
    this.request = request;
    this.scheduleReader = scheduleReader;
    this.key = new WorkflowKey(request.getNamespaceId(), request.getParentWorkflowId());
  }

  /** Call it before the node starts. */
  public static void attachTo(
      PartitionHost host, AncestorClient client, ScheduleReader scheduleReader) {
    host.attachService(Leader::new)
        .register(
            AncestorClient.CHECK_ANCESTORS,
            (leader, request) ->
                new AncestorCheck(leader.partition(), request, scheduleReader).checkChild(client));
  }

  /** A termination moves from each outbox to the next, so the ancestors are read in that order. */
  private CompletableFuture<CheckAncestorsResponse> checkChild(AncestorClient client) {
    return readParentRun()
        .thenCompose(
            parent ->
                parent.getRunId().isEmpty()
                    ? completedFuture(
                        CheckAncestorsResponse.newBuilder()
                            .setMode(ChildMode.CHILD_MODE_RUNNING)
                            .setHasUnknownAncestor(!request.getParentRunId().isEmpty())
                            .build())
                    : client.checkAncestors(partition, key, parent))
        .thenComposeAsync(
            response ->
                response.getMode() == ChildMode.CHILD_MODE_RUNNING
                    ? readChildMode().thenApply(mode -> response.toBuilder().setMode(mode).build())
                    : completedFuture(response),
            partition.getSession().getLoop());
  }

  /** Completes with an empty run for a schedule or a deleted parent. */
  private CompletableFuture<RunState> readParentRun() {
    if (request.getParentRunId().isEmpty()) {
      return completedFuture(RunState.getDefaultInstance());
    }
    return partition
        .readRun(key, request.getParentRunId())
        .exceptionally(
            failure -> {
              ApiException error = ApiException.fromFailure(failure);
              if (error.getCode() != Code.NOT_FOUND) {
                throw error;
              }
              return RunState.getDefaultInstance();
            });
  }

  private CompletableFuture<ChildMode> readChildMode() {
    return partition
        .readWorkflow(key)
        .thenCompose(
            parent -> {
              if (ChildModes.findUnconfirmedCommand(parent.state(), request.getStartId())
                  == ChildMode.CHILD_MODE_TERMINATED) {
                return claimTermination(parent);
              }
              if (!request.getHasDerivedMode()) {
                return completedFuture(ChildMode.CHILD_MODE_RUNNING);
              }
              return partition
                  .readRows(key, rows -> deriveMode(rows, parent))
                  .thenCompose(
                      mode ->
                          mode == ChildMode.CHILD_MODE_TERMINATED
                              ? claimTermination(parent)
                              : completedFuture(mode));
            });
  }

  /** A termination is a dispatch (R4). */
  private CompletableFuture<ChildMode> claimTermination(WorkflowSnapshot parent) {
    return partition.updateWorkflow(
        key,
        update -> {
          if (!update.isOnWinningBranch(parent.state().getTipId())) {
            throw Failures.createBranchChangedError(key);
          }
          update.getDecision().claimVersion();
          return ChildMode.CHILD_MODE_TERMINATED;
        });
  }

  private ChildMode deriveMode(WorkflowRows rows, WorkflowSnapshot parent) {
    String startId = request.getStartId();
    if (request.getParentRunId().isEmpty()) {
      return scheduleReader.readMode(rows, parent, startId);
    }
    if (Orphans.findOrphan(parent.state(), startId) != null) {
      return ChildMode.CHILD_MODE_SUSPENDED;
    }
    List<InputOccurrence> occurrences = rows.readInputOccurrences(InputIds.forChild(startId));
    InputOccurrence winning = InputLookup.selectOccurrence(occurrences, parent.getBranch());
    if (winning == null) {
      boolean awaitsReconciliation = occurrences.stream().anyMatch(each -> !isPurged(rows, each));
      return awaitsReconciliation ? ChildMode.CHILD_MODE_SUSPENDED : ChildMode.CHILD_MODE_RUNNING;
    }
    return !winning.getReinjected()
            || isPurged(rows, winning)
            || isAdopted(rows, parent, winning.getTransitionId())
        ? ChildMode.CHILD_MODE_RUNNING
        : ChildMode.CHILD_MODE_TERMINATED;
  }

  /** The purged history can have had an adoption. */
  private static boolean isPurged(WorkflowRows rows, InputOccurrence occurrence) {
    WorkflowHead head = rows.findHead();
    return head == null
        || TransitionIds.isAfter(head.getPurgeBoundaryId(), occurrence.getTransitionId());
  }

  private boolean isAdopted(WorkflowRows rows, WorkflowSnapshot parent, TransitionId lossId) {
    boolean[] isFound = {false};
    rows.scanTransitions(
        parent.getBranch().getRangesFrom(lossId),
        transition -> {
          isFound[0] =
              transition.getRecordsList().stream()
                  .anyMatch(
                      record -> record.getMessageEnqueued().getId().equals(request.getStartId()));
          return !isFound[0];
        });
    return isFound[0];
  }
}
