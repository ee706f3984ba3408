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
 */
public record ResetBase(
    RunState run,
    List<HistoryEvent> events,
    List<HistoryEvent> laterEvents,
    @Nullable List<String> abandonedUpdateIds,
    boolean reachesCurrentRun) {}
