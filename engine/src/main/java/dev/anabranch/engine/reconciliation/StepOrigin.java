package dev.anabranch.engine.reconciliation;

import static com.google.common.collect.ImmutableList.toImmutableList;

import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.history.TransitionRange;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.reconciliation.BranchPath;
import dev.anabranch.protocol.reconciliation.Occurrences;
import java.util.List;

/**
 * Where one workflow ID started a step, or a child from which the step descends.
 *
 * @param paths the path to each transition that started it
 */
public record StepOrigin(String workflowId, List<Branch> paths, boolean isWinning) {
  public static StepOrigin parseOccurrences(String workflowId, Occurrences occurrences) {
    return new StepOrigin(
        workflowId,
        occurrences.getPathsList().stream().map(StepOrigin::parsePath).toList(),
        occurrences.getWinning());
  }

  static Occurrences createOccurrences(HistoryTree tree, List<TransitionId> transitionIds) {
    Occurrences.Builder occurrences =
        Occurrences.newBuilder()
            .setWinning(transitionIds.stream().anyMatch(tree.getWinningBranch()::contains));
    for (TransitionId id : transitionIds) {
      BranchPath.Builder path = occurrences.addPathsBuilder();
      for (TransitionRange range : tree.getBranch(id).ranges()) {
        path.addRangesBuilder()
            .setFailoverVersion(range.failoverVersion())
            .setFirstSequence(range.firstSequence())
            .setLastSequence(range.lastSequence());
      }
    }
    return occurrences.build();
  }

  /** Returns whether both origins are in one history tree, and no branch of it has both. */
  public boolean excludesOrigin(StepOrigin other) {
    return workflowId.equals(other.workflowId)
        && !followsOrigin(other)
        && !other.followsOrigin(this);
  }

  private boolean followsOrigin(StepOrigin other) {
    for (Branch path : paths) {
      for (Branch otherPath : other.paths) {
        if (path.contains(otherPath.getTipId())) {
          return true;
        }
      }
    }
    return false;
  }

  private static Branch parsePath(BranchPath path) {
    return new Branch(
        path.getRangesList().stream()
            .map(
                range ->
                    new TransitionRange(
                        range.getFailoverVersion(),
                        range.getFirstSequence(),
                        range.getLastSequence()))
            .collect(toImmutableList()));
  }
}
