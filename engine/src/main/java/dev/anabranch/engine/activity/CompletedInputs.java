package dev.anabranch.engine.activity;

import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.CompletedInput;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.state.WorkflowStateOrBuilder;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.protocol.transition.StepReceipt;
import java.util.Collections;
import java.util.Comparator;

/**
 * The input keys of a branch's recent steps, the lost results that its earlier steps have used, and
 * a bound on those that it no longer lists. They are part of the fold, so no site can salvage one
 * result twice by input, in whatever order it receives the branches.
 */
public final class CompletedInputs {
  public static final int MAX_COUNT = 256;
  public static final int MAX_SALVAGED_COUNT = 4096;

  private CompletedInputs() {}

  public static void addInput(WorkflowState.Builder state, StepReceipt receipt) {
    CompletedInput.Builder input =
        CompletedInput.newBuilder()
            .setInputKey(receipt.getInputKey())
            .setFailoverVersion(state.getTipId().getFailoverVersion());
    if (!receipt.getSalvaged() || !TransitionIds.isNone(receipt.getResultOriginId())) {
      input.setResultOriginId(receipt.getResultOriginId());
    }
    state.addCompletedInputs(input);
    if (state.getCompletedInputsCount() > MAX_COUNT) {
      CompletedInput evicted = state.getCompletedInputs(0);
      state.removeCompletedInputs(0);
      if (!evicted.hasResultOriginId()) {
        raiseBound(state, getVersionBound(evicted));
      } else if (!TransitionIds.isNone(evicted.getResultOriginId())) {
        addSalvagedInput(state, evicted);
      }
    }
  }

  /** Evicts the entry with the lowest origin, which raises the bound the least. */
  private static void addSalvagedInput(WorkflowState.Builder state, CompletedInput input) {
    state.addSalvagedInputs(input);
    if (state.getSalvagedInputsCount() > MAX_SALVAGED_COUNT) {
      CompletedInput evicted =
          Collections.min(
              state.getSalvagedInputsList(),
              Comparator.comparing(CompletedInput::getResultOriginId, TransitionIds.ORDER));
      state.removeSalvagedInputs(state.getSalvagedInputsList().indexOf(evicted));
      raiseBound(state, evicted.getResultOriginId());
    }
  }

  private static void raiseBound(WorkflowState.Builder state, TransitionId bound) {
    if (TransitionIds.isAfter(bound, state.getEvictedResultBound())) {
      state.setEvictedResultBound(bound);
    }
  }

  /** Returns false if the branch of {@code state} has certainly not used {@code step}. */
  public static boolean canHaveUsed(WorkflowState state, CompletedStep step) {
    TransitionId originId = getResultOriginId(step);
    // An earlier release evicts without raising the bound, and adds an entry without an origin.
    boolean hasLegacyEvictions =
        state.getCompletedInputsCount() == MAX_COUNT
            && !state.getCompletedInputsList().stream().allMatch(CompletedInput::hasResultOriginId);
    return isCovered(originId, state.getEvictedResultBound())
        || (hasLegacyEvictions && isCovered(originId, getVersionBound(state.getCompletedInputs(0))))
        || state.getSalvagedInputsList().stream()
            .filter(input -> input.getInputKey() == step.getReceipt().getInputKey())
            .anyMatch(input -> isCovered(originId, input.getResultOriginId()))
        || hasRecentInput(state, step);
  }

  /** Returns whether one of the branch's last steps had the type and input of {@code step}. */
  public static boolean hasRecentInput(WorkflowState state, CompletedStep step) {
    return state.getCompletedInputsList().stream()
        .anyMatch(input -> input.getInputKey() == step.getReceipt().getInputKey());
  }

  /**
   * Returns the bound that replaces the lists when the current run is deleted. A listed input can
   * have used or refused any result of an earlier version. The run's start follows every earlier
   * deletion, so it keeps that bound also at a site that has reclaimed the tombstone.
   */
  public static long computeMinResultVersion(WorkflowStateOrBuilder state) {
    TransitionId boundId =
        state.getCompletedInputsCount() > 0
            ? state.getTipId()
            : state.getRunOrBuilder().getFirstTransitionId();
    return boundId.getFailoverVersion();
  }

  /** Returns whether a deletion has cleared lists that can have had the input of {@code step}. */
  public static boolean precedesDeletion(WorkflowState state, CompletedStep step) {
    TransitionId originId = getResultOriginId(step);
    long resultVersion =
        TransitionIds.isNone(originId) ? step.getFailoverVersion() : originId.getFailoverVersion();
    return resultVersion < state.getDeletedRun().getMinResultVersion();
  }

  /** Returns whether both steps have an input key, and can hold the result of one execution. */
  public static boolean isSameResult(CompletedStep first, CompletedStep second) {
    TransitionId firstId = getResultOriginId(first);
    TransitionId secondId = getResultOriginId(second);
    return first.getReceipt().hasInputKey()
        && first.getReceipt().getInputKey() == second.getReceipt().getInputKey()
        && (firstId.equals(secondId)
            || TransitionIds.isNone(firstId)
            || TransitionIds.isNone(secondId));
  }

  /** Returns the transition that first saved the result, or no ID if that is unknown. */
  public static TransitionId getResultOriginId(CompletedStep step) {
    return step.getReceipt().getSalvaged()
        ? step.getReceipt().getResultOriginId()
        : TransitionIds.createId(step.getFailoverVersion(), step.getOriginSequence());
  }

  private static boolean isCovered(TransitionId originId, TransitionId bound) {
    return !TransitionIds.isNone(bound) && !TransitionIds.isAfter(originId, bound);
  }

  /** A result is salvaged only under a later version than its own. */
  private static TransitionId getVersionBound(CompletedInput input) {
    return TransitionIds.createId(input.getFailoverVersion(), 0);
  }
}
