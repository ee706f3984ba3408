package dev.anabranch.server.partition;

import dev.anabranch.engine.run.ResetBase;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.RunState;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.List;

/** All events of one run, as of the transition {@code tipId}. */
public record RunHistory(RunState run, List<HistoryEvent> events, TransitionId tipId) {

  /** Returns whether these are still all events of the current run in {@code update}. */
  public boolean isCurrent(WorkflowTransaction update) {
    RunState currentRun = update.getDecision().getRun();
    return update.isOnWinningBranch(tipId)
        && run.getRunId().equals(currentRun.getRunId())
        && run.getNextEventId() == currentRun.getNextEventId();
  }

  public ResetBase toResetBase() {
    return ResetBase.forCurrentRun(run, events);
  }
}
