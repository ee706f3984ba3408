package dev.anabranch.server.partition;

import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.partition.history.SerializedTransition;
import java.util.List;

/**
 * A transition and what applying it to its parent's state yields.
 *
 * @param supersededRuns the final state of each run that it replaces with a newer one
 * @param deletedRuns the final state of each run that it deletes and that was not current
 */
public record FoldedTransition(
    SerializedTransition transition,
    WorkflowState state,
    List<RunState> supersededRuns,
    List<RunState> deletedRuns) {}
