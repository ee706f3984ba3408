package dev.anabranch.server.partition.entry;

import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.partition.history.EncodedEvents;
import dev.anabranch.server.partition.history.RecentEvents;
import dev.anabranch.server.partition.store.WorkflowKey;
import org.jspecify.annotations.Nullable;

/**
 * One workflow at one moment. Immutable.
 *
 * @param recentEvents the last events of the current run, as many as are in memory
 * @param purgeBoundaryId the first stored transition of the branch, or {@code NONE} if all are
 * @param quarantineReason empty unless the workflow is quarantined; {@code state} is then stale
 */
public record WorkflowSnapshot(
    WorkflowKey key,
    WorkflowState state,
    HistoryTree tree,
    RecentEvents recentEvents,
    TransitionId purgeBoundaryId,
    String quarantineReason) {

  /** Returns the current run's events in the inclusive range, if they are all in memory. */
  public @Nullable EncodedEvents findRecentEvents(long firstEventId, long lastEventId) {
    return recentEvents.findEvents(state.getRun(), firstEventId, lastEventId);
  }

  /** Returns a copy whose state has only its IDs, for a read that can wait in a queue. */
  public WorkflowSnapshot removePayloads() {
    WorkflowState.Builder ids = WorkflowState.newBuilder().setTipId(state.getTipId());
    if (state.hasRun()) {
      ids.getRunBuilder().setRunId(state.getRun().getRunId());
    }
    return new WorkflowSnapshot(
        key, ids.build(), tree, RecentEvents.EMPTY, purgeBoundaryId, quarantineReason);
  }

  /** Like {@link #removePayloads}, unless {@code runId} is empty or names the current run. */
  public WorkflowSnapshot removePayloadsOfOtherRun(String runId) {
    return runId.isEmpty() || runId.equals(state.getRun().getRunId()) ? this : removePayloads();
  }

  /** Returns the branch whose fold is {@code state}. */
  public Branch getBranch() {
    return tree.getBranch(state.getTipId());
  }
}
