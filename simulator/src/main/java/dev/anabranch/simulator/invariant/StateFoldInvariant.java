package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.run.PauseHandler;
import dev.anabranch.engine.state.TransitionApplier;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.WorkflowHead;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.ledger.PartitionRows;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.TransitionLedger;
import dev.anabranch.simulator.ledger.WorkflowTree;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionResponse;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Every state that a site stores, in a head or a checkpoint, is the fold of its branch (R3). */
final class StateFoldInvariant implements Invariant {
  private final TransitionLedger ledger;
  private final Map<StoredTransition, WorkflowState> foldedStates = new HashMap<>();
  private final Set<ByteString> checkedValues = new HashSet<>();

  StateFoldInvariant(TransitionLedger ledger) {
    this.ledger = ledger;
  }

  WorkflowState getState(String workflowId, TransitionId tipId) {
    return requireNonNull(foldedStates.get(ledger.getTree(workflowId).findTransition(tipId)));
  }

  @Override
  public void observeTransition(StoredTransition transition) {
    // A record of an unknown kind has no fold, nor do its descendants: the workflow is quarantined.
    if (transition.getRecords().stream()
            .anyMatch(record -> record.getKindCase() == TransitionRecord.KindCase.KIND_NOT_SET)
        || (transition.findParent() != null
            && !foldedStates.containsKey(transition.findParent()))) {
      return;
    }
    WorkflowState parentState =
        foldedStates.getOrDefault(transition.findParent(), WorkflowState.getDefaultInstance());
    foldedStates.put(transition, TransitionApplier.apply(parentState, transition.getTransition()));
  }

  @Override
  public void observeRow(String site, byte[] key, byte[] value) {
    boolean isHead = PartitionRows.isInTable(key, PartitionTable.WORKFLOW_HEAD);
    if (!isHead && !PartitionRows.isInTable(key, PartitionTable.CHECKPOINT)) {
      return;
    }
    ByteString content = ByteString.copyFrom(value);
    if (!checkedValues.add(content)) {
      return;
    }
    WorkflowState state =
        isHead
            ? PartitionRows.parseRow(WorkflowHead.parser(), content).getState()
            : PartitionRows.parseRow(WorkflowState.parser(), content);
    if (state.hasTipId()) {
      StoredTransition tip = ledger.getTree(state.getWorkflowId()).findTransition(state.getTipId());
      verify(
          tip != null && matchesFold(state, tip),
          "%s stores a state that is not the fold of %s",
          site,
          tip);
    }
  }

  @Override
  public void checkFinalState(FinalState state) {
    for (FinalState.SiteState site : state.sites()) {
      for (WorkflowTree tree : state.trees()) {
        RunState expected = requireNonNull(foldedStates.get(tree.getWinningTip())).getRun();
        DescribeWorkflowExecutionResponse description =
            site.descriptions().get(expected.getRunId());
        verify(
            expected.getRunId().isEmpty()
                || (description != null && matchesRun(description, expected)),
            "%s describes a state that is not the fold of %s",
            site.name(),
            tree.getWinningTip());
      }
    }
  }

  /** A site that has reclaimed a tombstone knows neither its deleted runs nor its stop marker. */
  private boolean matchesFold(WorkflowState state, StoredTransition tip) {
    WorkflowState expected = foldedStates.get(tip);
    if (expected == null) {
      return false;
    }
    if (!state.equals(expected)) {
      expected = clearReclaimedIds(expected, state, tip);
    }
    return state.equals(expected)
        || (!tip.equals(tip.getTree().getWinningTip())
            && lacksOnlyPurgedDetails(state, expected, tip))
        || (isDeletedRunReclaimed(tip, expected.getDeletedRun().getRunId())
            && !state.hasDeletedRun()
            && state.equals(
                expected.toBuilder()
                    .clearDeletedRun()
                    .clearDeletedRunId()
                    .clearDeletedParentMessageId()
                    .build()));
  }

  /**
   * A site that folds purged history passes through states without the superseded details. {@link
   * TransitionLedger} verifies that no such state wins or is continued.
   */
  private static boolean lacksOnlyPurgedDetails(
      WorkflowState state, WorkflowState expected, StoredTransition tip) {
    RunState purgedRun =
        TransitionLedger.foldBranch(tip, tip.getTree().getPurgedHeartbeats()).getRun();
    WorkflowState.Builder accepted = expected.toBuilder();
    for (int index = 0; index < purgedRun.getActivitiesCount(); index++) {
      if (state.getRun().getActivitiesList().contains(purgedRun.getActivities(index))) {
        accepted.getRunBuilder().setActivities(index, purgedRun.getActivities(index));
      }
    }
    for (int index = 0; index < purgedRun.getUpdatesCount(); index++) {
      if (state.getRun().getUpdatesList().contains(purgedRun.getUpdates(index))) {
        accepted.getRunBuilder().setUpdates(index, purgedRun.getUpdates(index));
      }
    }
    return state.equals(accepted.build());
  }

  private static boolean isDeletedRunReclaimed(StoredTransition tip, String deletedRunId) {
    return tip.getBranch().stream()
        .filter(ancestor -> tip.getTree().isReclaimedTip(ancestor.getId()))
        .anyMatch(tombstone -> tombstone.getDeletedRunIds().contains(deletedRunId));
  }

  /** Removes the IDs of reclaimed transitions that {@code state} lacks from {@code expected}. */
  private static WorkflowState clearReclaimedIds(
      WorkflowState expected, WorkflowState state, StoredTransition tip) {
    WorkflowState.Builder cleared = expected.toBuilder();
    if (!state.hasStopId() && isReclaimed(tip, expected.getStopId())) {
      cleared.clearStopId();
    }
    if (!state.hasLastControlId() && isReclaimed(tip, expected.getLastControlId())) {
      cleared.clearLastControlId();
    }
    if (expected.hasRun()) {
      RunState.Builder run = cleared.getRunBuilder();
      clearReclaimedBarriers(
          run.getActivitiesBuilderList(), state.getRun().getActivitiesList(), tip);
      clearReclaimedBarriers(
          run.getAbandonedActivitiesBuilderList(),
          state.getRun().getAbandonedActivitiesList(),
          tip);
    }
    return cleared.build();
  }

  private static void clearReclaimedBarriers(
      List<PendingActivity.Builder> expected, List<PendingActivity> actual, StoredTransition tip) {
    for (int index = 0; index < Math.min(expected.size(), actual.size()); index++) {
      if (!actual.get(index).hasBarrierId()
          && isReclaimed(tip, expected.get(index).getBarrierId())) {
        expected.get(index).clearBarrierId();
      }
    }
  }

  private static boolean isReclaimed(StoredTransition tip, TransitionId ancestorId) {
    return tip.getBranch().stream()
        .map(StoredTransition::getId)
        .anyMatch(id -> !TransitionIds.isAfter(ancestorId, id) && tip.getTree().isReclaimedTip(id));
  }

  private static boolean matchesRun(DescribeWorkflowExecutionResponse description, RunState run) {
    WorkflowExecutionInfo info = description.getWorkflowExecutionInfo();
    return info.getStatus() == PauseHandler.getVisibleStatus(run)
        && info.getHistoryLength() == run.getNextEventId() - 1
        && (info.hasCloseTime()
            || description.getPendingActivitiesCount() == run.getActivitiesCount());
  }
}
