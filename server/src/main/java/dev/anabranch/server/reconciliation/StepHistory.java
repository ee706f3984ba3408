package dev.anabranch.server.reconciliation;

import com.google.common.collect.Iterables;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.history.TransitionRange;
import dev.anabranch.engine.reconciliation.StepTracker;
import dev.anabranch.engine.reconciliation.TrackedStep;
import dev.anabranch.protocol.reconciliation.LostChild;
import dev.anabranch.protocol.reconciliation.StepExecution;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.partition.BackgroundPacer;
import dev.anabranch.server.store.WorkflowRows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The steps of one workflow ID that a report needs, from all its stored branches.
 *
 * @param readCost the work of reading them, as {@link BackgroundPacer} counts it
 */
record StepHistory(
    HistoryTree tree,
    List<TrackedStep> steps,
    int lostLocalActivityCount,
    int lostChildCount,
    int readCost) {
  private static final int MAX_CHILD_STEP_COUNT = 20;

  /** Reads all stored transitions. Blocking. */
  static StepHistory readAllSteps(WorkflowRows rows) {
    return readSteps(rows, rows.readTree(), WorkflowState.getDefaultInstance(), null);
  }

  /** Returns {@code child} with its steps. {@code rows} are those of its workflow ID. */
  static LostChild readChildSteps(WorkflowRows rows, LostChild child) {
    StepHistory history =
        readSteps(rows, rows.readTree(), WorkflowState.getDefaultInstance(), child.getStartId());
    List<TrackedStep> steps =
        history.steps().stream().filter(step -> !step.listExecutions().isEmpty()).toList();
    LostChild.Builder report = child.toBuilder().setStepCount(steps.size());
    for (TrackedStep step : Iterables.limit(steps, MAX_CHILD_STEP_COUNT)) {
      StepExecution execution = step.listExecutions().getLast();
      report
          .addStepsBuilder()
          .setActivityId(execution.getActivityId())
          .setActivityType(step.getActivityType())
          .setStatus(execution.getStatus());
    }
    return report.build();
  }

  /** Like {@link #readAllSteps}, but can omit the steps that ended before the first fork. */
  static StepHistory readForkedSteps(WorkflowRows rows) {
    HistoryTree tree = rows.readTree();
    WorkflowState checkpoint =
        rows.readLatestCheckpoint(tree.getBranch(StepTracker.getFirstForkId(tree)));
    boolean omitsAttempts =
        checkpoint.getRun().getActivitiesList().stream().anyMatch(PendingActivity::hasLastFailure);
    return readSteps(
        rows, tree, omitsAttempts ? WorkflowState.getDefaultInstance() : checkpoint, null);
  }

  private static StepHistory readSteps(
      WorkflowRows rows, HistoryTree tree, WorkflowState baseState, @Nullable String chainStartId) {
    StepTracker tracker = new StepTracker(tree, baseState, chainStartId);
    List<TransitionRange> ranges =
        tree.removeThrough(baseState.getTipId()).getSegments().stream()
            .map(
                segment ->
                    new TransitionRange(
                        segment.getFailoverVersion(),
                        segment.getFirstSequence(),
                        segment.getLastSequence()))
            .toList();
    int[] readCost = {1};
    rows.scanTransitions(
        ranges,
        transition -> {
          tracker.addTransition(transition);
          readCost[0] += BackgroundPacer.getCost(1, transition.getSerializedSize());
          return true;
        });
    return new StepHistory(
        tree,
        tracker.listSteps(),
        tracker.getLostLocalActivityCount(),
        tracker.getLostChildCount(),
        readCost[0]);
  }
}
