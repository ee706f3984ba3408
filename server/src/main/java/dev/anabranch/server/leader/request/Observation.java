package dev.anabranch.server.leader.request;

import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.server.partition.LagWindows;
import dev.anabranch.server.partition.WorkflowTransaction;

/**
 * What the partition knew when a handler decided. A stranded tail can arrive after that.
 *
 * @param failoverVersion the version under which the partition wrote
 * @param isReconciling whether a lag window was open, or signals awaited their re-injection
 */
record Observation(long failoverVersion, TransitionId tipId, boolean isReconciling) {
  static Observation fromTransaction(WorkflowTransaction update, LagWindows lagWindows) {
    return new Observation(
        update.getDecision().getFailoverVersion(),
        update.getDecision().getParentState().getTipId(),
        lagWindows.hasOpenLagWindow(update.getKey().namespaceId())
            || update.mayHavePendingInputs());
  }

  Observation withTipId(TransitionId newTipId) {
    return new Observation(failoverVersion, newTipId, isReconciling);
  }

  /** Returns whether no transition of another site can follow the tip on the winning branch. */
  boolean isClaimed() {
    return tipId.getFailoverVersion() == failoverVersion;
  }
}
