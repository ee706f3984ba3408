package dev.anabranch.server.multisite.reconciliation;

import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.reconciliation.LegacyStepDetector;
import dev.anabranch.engine.reconciliation.LegacySteps;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.partition.OmittedResults;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.WorkflowWriter;
import dev.anabranch.server.partition.context.PartitionContext;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.pacing.BackgroundPacer;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Replaces the salvageable steps of the winning run with those that {@link LegacySteps} derives. It
 * is part of a {@link Rebuild}, so no decision sees keys that were derived for another winner.
 */
final class LegacyStepScan {
  private final HistoryTree tree;
  private final RunState run;
  private final OmittedResults omittedResults;
  private final LegacyStepDetector arrivals = new LegacyStepDetector();
  private final LegacyStepDetector scanned = new LegacyStepDetector();
  private final List<CompletedStep> steps = new ArrayList<>();
  private final Set<TransitionId> scannedIds = new HashSet<>();
  private long scannedBytes;
  private long stepBytes;
  private long maxStepVersion;

  LegacyStepScan(HistoryTree tree, RunState run, OmittedResults omittedResults) {
    this.omittedResults = omittedResults;
    this.tree = tree;
    this.run = run;
  }

  /** Returns whether {@code transition}, which extends the winner, changes the derived keys. */
  static boolean invalidatesSteps(WorkflowEntry entry, Transition transition) {
    return entry.getTree().getSegments().size() > 1
        && new LegacyStepDetector(transition).mayHaveLegacyStepsOf(entry.getState().getRun())
        && !entry.getTree().getLosingBranches().isEmpty();
  }

  /** Notes a transition that has just extended the winning branch. */
  void addArrival(Transition transition) {
    arrivals.addTransition(transition);
  }

  /** Returns whether a scan of {@code currentTree} would derive the same keys. */
  boolean isValid(HistoryTree currentTree) {
    return currentTree.getLosingBranches().equals(tree.getLosingBranches())
        && !arrivals.mayHaveLegacyStepsOf(run);
  }

  CompletableFuture<Void> replaceSteps(WorkflowStore store, WorkflowEntry entry) {
    return entry
        .awaitCommit()
        .thenCompose(_ -> store.readRows(entry.getKey(), this::scanBranches))
        .thenAccept(
            cost -> {
              store.getPacer().chargeCost(cost);
              if (isValid(entry.getTree())) {
                writeSteps(store.getWriter(), entry);
              }
            });
  }

  /** Returns the cost for the pacer. Blocking. */
  private int scanBranches(WorkflowRows rows) {
    steps.clear();
    stepBytes = 0;
    LegacySteps derivation = new LegacySteps(run.getRunId());
    scanBranch(rows, tree.getWinningBranch(), derivation.createWinnerVisitor());
    for (Branch loser : tree.getLosingBranches()) {
      scanBranch(rows, loser, derivation.createLoserVisitor(this::addStep));
    }
    return BackgroundPacer.getCost(scannedIds.size(), scannedBytes);
  }

  private void scanBranch(WorkflowRows rows, Branch branch, Consumer<Transition> visitor) {
    if (containsRun(branch)) {
      rows.scanTransitions(
          branch.getRangesFrom(run.getFirstTransitionId()),
          transition -> {
            scanned.addTransition(transition);
            scannedIds.add(transition.getId());
            scannedBytes += transition.getSerializedSize();
            visitor.accept(transition);
            return true;
          });
    }
  }

  private boolean containsRun(Branch branch) {
    return run.hasFirstTransitionId() && branch.contains(run.getFirstTransitionId());
  }

  private void addStep(CompletedStep derivedStep) {
    CompletedStep step = omittedResults.limitStep(derivedStep, stepBytes);
    stepBytes += step.getSerializedSize();
    maxStepVersion = Math.max(maxStepVersion, step.getFailoverVersion());
    if (stepBytes <= PartitionContext.MAX_SALVAGEABLE_BYTES) {
      steps.add(step);
    }
  }

  private void writeSteps(WorkflowWriter writer, WorkflowEntry entry) {
    boolean hasUnscannedSteps = false;
    for (CompletedStep step : List.copyOf(entry.getSalvageableSteps())) {
      if (step.getRunId().equals(run.getRunId())
          && scannedIds.contains(
              TransitionIds.createId(step.getFailoverVersion(), step.getOriginSequence()))) {
        writer.removeSalvageableStep(entry, step);
      } else {
        hasUnscannedSteps = true;
      }
    }
    if (stepBytes > PartitionContext.MAX_SALVAGEABLE_BYTES) {
      writer.discardSalvageableSteps(entry, maxStepVersion);
    }
    steps.forEach(step -> writer.addSalvageableStep(entry, step));
    // A later switch can make another run current.
    writer.setLegacySteps(
        entry,
        hasUnscannedSteps
            || scanned.mayHaveLegacySteps(run)
            || !tree.getLosingBranches().stream().allMatch(this::containsRun));
  }
}
