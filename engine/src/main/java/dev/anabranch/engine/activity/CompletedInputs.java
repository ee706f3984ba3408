package dev.anabranch.engine.activity;

import dev.anabranch.protocol.state.CompletedInput;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.CompletedStep;
import java.util.ArrayList;
import java.util.List;

/**
 * The input keys of a branch's recent steps. They are part of the fold, so no site can salvage one
 * result twice by input, in whatever order it receives the branches.
 */
public final class CompletedInputs {
  public static final int MAX_COUNT = 256;

  private CompletedInputs() {}

  public static void addInput(WorkflowState.Builder state, long inputKey) {
    List<CompletedInput> inputs = new ArrayList<>(state.getCompletedInputsList());
    inputs.add(
        CompletedInput.newBuilder()
            .setInputKey(inputKey)
            .setFailoverVersion(state.getTipId().getFailoverVersion())
            .build());
    state
        .clearCompletedInputs()
        .addAllCompletedInputs(
            inputs.subList(Math.max(0, inputs.size() - MAX_COUNT), inputs.size()));
  }

  /** Returns false if the branch that has {@code inputs} has certainly not used {@code step}. */
  public static boolean canHaveUsed(List<CompletedInput> inputs, CompletedStep step) {
    // A result is salvaged only under a later version than its own.
    boolean canHaveEvicted =
        inputs.size() == MAX_COUNT
            && inputs.getFirst().getFailoverVersion() > step.getFailoverVersion();
    return canHaveEvicted
        || inputs.stream()
            .anyMatch(input -> input.getInputKey() == step.getReceipt().getInputKey());
  }
}
