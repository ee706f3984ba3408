package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;

import dev.anabranch.simulator.ledger.RunEvent;
import dev.anabranch.simulator.ledger.WorkflowTree;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** After healing, every site serves the histories of the winning branch. */
final class ConvergenceInvariant implements Invariant {
  @Override
  public void checkFinalState(FinalState state) {
    for (WorkflowTree tree : state.trees()) {
      Set<String> deletedRunIds = tree.getWinningTip().getDeletedRunIds();
      for (RunEvent run : tree.getWinningTip().getRuns().values()) {
        List<HistoryEvent> expected =
            deletedRunIds.contains(run.getRunId()) ? null : run.getHistory();
        for (FinalState.SiteState site : state.sites()) {
          List<HistoryEvent> history = site.histories().get(run.getRunId());
          verify(
              Objects.equals(history, expected),
              "%s serves %s events for the run that ends with %s",
              site.name(),
              history == null ? "no" : history.size(),
              run);
        }
      }
    }
  }
}
