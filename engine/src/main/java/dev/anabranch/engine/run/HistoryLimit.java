package dev.anabranch.engine.run;

import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.state.RunState;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the history of a run. The completion of a workflow task enforces the limit, so that task
 * can still close the run. Any other growth is allowed only within a margin.
 */
public final class HistoryLimit {
  /** The event that crosses the limit and a full event buffer fit. */
  private static final long MARGIN_BYTES = 4 << 20;

  private static final int MARGIN_EVENT_COUNT = 4096;

  private HistoryLimit() {}

  /** Returns the reason for the termination of the current run, or null within the limits. */
  public static @Nullable String describeExcess(Decision decision) {
    return describeExcess(decision, 0, 0);
  }

  /**
   * Terminates the current run if {@code decision} has grown it beyond the margin. A decision that
   * starts a workflow task leaves that to the task's outcome, because its caller awaits the task.
   * The margin applies from format version 5, so that all sites have the same limit.
   */
  public static void enforceMargin(Decision decision) {
    if (!decision.hasRecords()
        || decision.getContext().formatVersion() < FormatVersions.VERSION_5) {
      return;
    }
    RunState parentRun = decision.getParentState().getRun();
    RunState run = decision.getRun();
    if (run.getNextEventId() <= parentRun.getNextEventId()
        || !Runs.isOpen(run)
        || Runs.hasStartedTask(run)
        || !run.getRunId().equals(parentRun.getRunId())) {
      return;
    }
    String reason = describeExcess(decision, MARGIN_EVENT_COUNT, MARGIN_BYTES);
    if (reason != null) {
      TerminateHandler.terminateByServer(decision, reason);
    }
  }

  private static @Nullable String describeExcess(
      Decision decision, int marginEventCount, long marginBytes) {
    RunState run = decision.getRun();
    WorkflowLimits limits = decision.getLimits().raiseForRun(run);
    if (run.getNextEventId() - 1 - marginEventCount > limits.maxHistoryEventCount()) {
      return "Workflow history count exceeds limit: %d events, limit %d."
          .formatted(run.getNextEventId() - 1, limits.maxHistoryEventCount());
    }
    if (run.getHistorySizeBytes() - marginBytes > limits.maxHistoryBytes()) {
      return "Workflow history size exceeds limit: %d bytes, limit %d."
          .formatted(run.getHistorySizeBytes(), limits.maxHistoryBytes());
    }
    return null;
  }
}
