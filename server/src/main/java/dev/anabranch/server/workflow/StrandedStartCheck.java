package dev.anabranch.server.workflow;

import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.engine.child.ChildModes;
import dev.anabranch.engine.child.Orphans;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.frontend.CheckChildRequest;
import dev.anabranch.protocol.frontend.CheckChildResponse;
import dev.anabranch.protocol.history.HistorySegment;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.partition.WorkflowHead;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.ChildMode;
import dev.anabranch.server.partition.InputLookup;
import dev.anabranch.server.partition.LagWindows;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.WorkflowSnapshot;
import dev.anabranch.server.store.WorkflowKey;
import dev.anabranch.server.store.WorkflowRows;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Holds a scheduled workflow that arrives in a stranded tail until its schedule has its own tail.
 * The two are in different partitions, so the workflow could otherwise start tasks before the
 * command that suspends it as an orphan.
 */
final class StrandedStartCheck {
  static final PeerMethod<CheckChildRequest, CheckChildResponse> METHOD =
      ChildCheck.createMethod("workflow.CheckStrandedStart");

  private StrandedStartCheck() {}

  /** Returns whether {@code run} is scheduled, and its start can have arrived after a failover. */
  static boolean isRequired(LagWindows lagWindows, Decision decision) {
    RunState run = decision.getRun();
    TransitionId startId = run.getFirstTransitionId();
    if (startId.getFailoverVersion() == decision.getFailoverVersion()
        || run.getPreviousCompletionTransitionId().getFailoverVersion()
            == decision.getFailoverVersion()
        || !run.getOrigin().getIsSuspendable()
        || run.getStart().hasParentWorkflowExecution()
        || !ChildModes.namesSchedule(run.getSearchAttributes())) {
      return false;
    }
    String namespaceId = decision.getContext().namespaceId();
    HistorySegment start =
        HistorySegment.newBuilder()
            .setFailoverVersion(startId.getFailoverVersion())
            .setLastSequence(startId.getOriginSequence())
            .build();
    // A run that was here at the activation must not wait for a site that can be lost.
    return !lagWindows.hasOpenLagWindow(namespaceId)
        || lagWindows.hasPartialTail(namespaceId, List.of(start));
  }

  /** Answers at the schedule's leader. It never terminates, because a command does that. */
  static CompletableFuture<CheckChildResponse> checkStart(
      Partition partition, CheckChildRequest request) {
    WorkflowKey key = ChildCheck.getParentKey(request);
    boolean awaitsTail = partition.getLagWindows().hasOpenLagWindow(key.namespaceId());
    return partition
        .readWorkflow(key)
        .thenCompose(
            schedule ->
                partition.readRows(
                    key, rows -> mustWait(rows, schedule, request.getStartId(), awaitsTail)))
        .thenApply(
            mustWait ->
                CheckChildResponse.newBuilder()
                    .setMode(
                        mustWait ? ChildMode.CHILD_MODE_SUSPENDED : ChildMode.CHILD_MODE_RUNNING)
                    .build());
  }

  private static boolean mustWait(
      WorkflowRows rows, WorkflowSnapshot schedule, String startId, boolean awaitsTail) {
    ChildMode command = ChildModes.findUnconfirmedCommand(schedule.state(), startId);
    if (command != null) {
      return command != ChildMode.CHILD_MODE_RUNNING;
    }
    if (Orphans.findOrphan(schedule.state(), startId) != null) {
      return true;
    }
    List<InputOccurrence> initiations = rows.readInputOccurrences(InputIds.forChild(startId));
    WorkflowHead head = rows.findHead();
    return InputLookup.selectOccurrence(initiations, schedule.getBranch()) == null
        && (awaitsTail || (head != null && head.getReconciling()));
  }
}
