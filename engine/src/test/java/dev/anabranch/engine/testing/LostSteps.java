package dev.anabranch.engine.testing;

import com.google.common.collect.Iterables;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.reconciliation.SalvageHandler;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.protocol.transition.Transition;
import java.util.Map;

/** Offers a winning {@link TestBranch} the outcomes of a losing one. */
public final class LostSteps {
  private LostSteps() {}

  /** Returns the tree of both branches. */
  public static HistoryTree buildTree(TestBranch winner, TestBranch loser) {
    HistoryTree tree = HistoryTree.EMPTY;
    for (Transition each : Iterables.concat(winner.getTransitions(), loser.getTransitions())) {
      if (!tree.contains(each.getId())) {
        tree = tree.addTransition(each.getId(), each.getParentId());
      }
    }
    return tree;
  }

  /** Returns whether {@code winner} has written a transition for {@code step}. */
  static boolean offerStep(TestBranch winner, TestBranch loser, CompletedStep step) {
    var steps =
        new SalvageHandler.RolledBackSteps(
            Map.of(step.getReceipt().getStepKey(), step),
            /* areUnused= */ false,
            buildTree(winner, loser));
    return winner.decide(
        decision -> {
          SalvageHandler.salvageSteps(decision, steps);
          return decision.hasRecords();
        });
  }
}
