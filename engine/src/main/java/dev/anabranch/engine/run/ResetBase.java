package dev.anabranch.engine.run;

import dev.anabranch.protocol.state.RunState;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.List;

/**
 * What a reset reads from the history.
 *
 * @param run the final or current state of the run to reset
 * @param events the whole history of that run
 * @param laterEvents the histories of the runs that continued from it, in order
 * @param reachesCurrentRun whether those runs end in the current run
 */
public record ResetBase(
    RunState run,
    List<HistoryEvent> events,
    List<HistoryEvent> laterEvents,
    boolean reachesCurrentRun) {}
