package dev.anabranch.engine.run;

import dev.anabranch.protocol.state.RunState;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a reset reads from the history.
 *
 * @param run the final or current state of the run to reset
 * @param events the whole history of that run
 * @param laterEvents the inputs of its successors that the reset run can get, in order
 * @param abandonedUpdateIds the updates that its successors accepted from the first retry or cron
 *     run on, or null if those runs were not all read
 * @param reachesCurrentRun whether its successors end in the current run
 * @param backlog the signals of the chain's open run that no run has handled
 */
public record ResetBase(
    RunState run,
    List<HistoryEvent> events,
    List<HistoryEvent> laterEvents,
    @Nullable List<String> abandonedUpdateIds,
    boolean reachesCurrentRun,
    Backlog backlog) {

  /**
   * The last {@code signalCount} signals of {@code events} and {@code laterEvents} together.
   *
   * @param sourceRunId the source of the open run's backlog, or empty if the chain has no open run
   */
  public record Backlog(String sourceRunId, int signalCount) {
    public static final Backlog NONE = new Backlog("", 0);
  }
}
