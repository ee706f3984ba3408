package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;
import static com.google.common.base.Verify.verifyNotNull;

import com.google.common.base.VerifyException;
import dev.anabranch.protocol.namespace.FailoverKind;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.FailoverState;
import dev.anabranch.protocol.replication.Activation;
import dev.anabranch.protocol.replication.LogStatus;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.WorkflowTree;
import org.jspecify.annotations.Nullable;

/**
 * Only transitions inside a reported lag window roll back, and the window of a graceful failover
 * holds nothing that its source site wrote.
 */
final class LagWindowInvariant implements Invariant {
  @Override
  public void checkFinalState(FinalState state) {
    for (FinalState.SiteState site : state.sites()) {
      for (WorkflowTree tree : state.trees()) {
        tree.getLosingTransitions().forEach(loser -> checkLoser(site, loser));
        for (FailoverRecord failover : site.description().getNamespace().getFailoversList()) {
          if (failover.getKind() == FailoverKind.FAILOVER_KIND_GRACEFUL
              && failover.getState() == FailoverState.FAILOVER_STATE_COMPLETED) {
            checkGracefulFailover(site, tree, failover);
          }
        }
      }
    }
  }

  /** The first later version on the winning branch is the one that wrote without the loser. */
  private static void checkLoser(FinalState.SiteState site, StoredTransition loser) {
    StoredTransition winner =
        loser.getTree().getWinningTip().getBranch().stream()
            .filter(transition -> transition.getVersion() > loser.getVersion())
            .findFirst()
            .orElseThrow(() -> new VerifyException(loser + " lost to its own version"));
    Activation activation =
        verifyNotNull(
            findActivation(site, loser.getTree(), winner.getVersion()),
            "%s reports no window for %s",
            site.name(),
            winner);
    verify(
        isInWindow(activation, loser),
        "%s lost to %s outside the window that %s reports",
        loser,
        winner,
        site.name());
  }

  private static void checkGracefulFailover(
      FinalState.SiteState site, WorkflowTree tree, FailoverRecord failover) {
    Activation activation = findActivation(site, tree, failover.getTargetVersion());
    for (StoredTransition transition : tree.getTransitions()) {
      verify(
          activation == null
              || transition.getVersion() != failover.getSourceVersion()
              || !isInWindow(activation, transition),
          "the graceful failover to version %s stranded %s",
          failover.getTargetVersion(),
          transition);
    }
  }

  private static boolean isInWindow(Activation activation, StoredTransition transition) {
    return activation.getWatermarksList().stream()
        .filter(watermark -> watermark.getFailoverVersion() == transition.getVersion())
        .allMatch(watermark -> transition.getId().getOriginSequence() > watermark.getSequence());
  }

  private static @Nullable Activation findActivation(
      FinalState.SiteState site, WorkflowTree tree, long version) {
    return site.description().getPartitionsList().stream()
        .filter(partition -> partition.getPartitionIndex() == tree.getPartitionIndex())
        .flatMap(partition -> partition.getLogsList().stream())
        .filter(log -> log.hasActivation() && log.getWatermark().getFailoverVersion() == version)
        .map(LogStatus::getActivation)
        .findFirst()
        .orElse(null);
  }
}
