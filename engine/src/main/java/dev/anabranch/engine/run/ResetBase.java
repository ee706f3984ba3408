package dev.anabranch.engine.run;

import dev.anabranch.protocol.state.RunState;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.List;

/**
 * What a reset reads from the history.
 *
 * @param run the final or current state of the run to reset
 * @param events the whole history of that run
 * @param laterEvents the inputs of its successors that the reset run can get, in order
 * @param reachesCurrentRun whether its successors end in the current run
 * @param backlog the signals of the chain's open run that no run has handled
 */
public record ResetBase(
    RunState run,
    List<HistoryEvent> events,
    List<HistoryEvent> laterEvents,
    boolean reachesCurrentRun,
    Backlog backlog) {
  /** For a workflow that has no closed run to reopen. */
  public static final ResetBase NONE = forCurrentRun(RunState.getDefaultInstance(), List.of());

  /** Returns the base of a reset or reopening of {@code run}, which has no successor. */
  public static ResetBase forCurrentRun(RunState run, List<HistoryEvent> events) {
    return new ResetBase(run, events, List.of(), /* reachesCurrentRun= */ true, Backlog.NONE);
  }

  /**
   * The last {@code signalCount} signals of {@code events} and {@code laterEvents} together.
   *
   * @param sourceRunId the source of the open run's backlog, or empty if the chain has no open run
   */
  public record Backlog(String sourceRunId, int signalCount) {
    public static final Backlog NONE = new Backlog("", 0);
  }
}
