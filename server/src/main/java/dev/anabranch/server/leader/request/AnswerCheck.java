package dev.anabranch.server.leader.request;

import com.google.rpc.Code;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.run.StopMarkers;
import dev.anabranch.engine.signal.RefusedSignals;
import dev.anabranch.engine.signal.SignalHandler;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.UnknownWorkflows;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The decision that follows a handler's outcome, and writes what makes that outcome final.
 *
 * <p>An outcome that a stranded start would contradict becomes {@code UNAVAILABLE}. See {@link
 * UnknownWorkflows}.
 */
record AnswerCheck(Partition partition, RequestPolicy policy, WorkflowTransaction update) {
  /**
   * {@code awaitedId} must be confirmed before {@code outcome} leaves, unless it is {@code NONE}.
   */
  record Answer<R>(Outcome<R> outcome, TransitionId awaitedId) {}

  /** Returns the IDs that {@link #checkOutcome} looks up. */
  static List<String> listInputIds(RequestPolicy policy, String stopInputId) {
    if (!stopInputId.isEmpty()) {
      return List.of(InputIds.forStopMarker(stopInputId));
    }
    String inputId = InputIds.forSignal(policy.signalRequestId());
    return policy.signalRequestId().isEmpty()
        ? List.of()
        : List.of(inputId, RefusedSignals.getRefusalId(inputId));
  }

  /** The calling node repeats the attempt after this error. */
  static ApiException createChangeError(WorkflowKey key) {
    return new ApiException(
        Code.UNAVAILABLE,
        "The current run or the winning branch of workflow %s changed during the call."
            .formatted(key.workflowId()));
  }

  /**
   * Throws {@code UNAVAILABLE} if {@code outcome} cannot be made final.
   *
   * @param stopResponse null if the request needs no further stop marker
   * @param stopInputId empty unless the request is a stop with an ID
   * @param mayHaveLateSignal whether a stop needs its marker also after the reconciliation
   */
  <R> Answer<R> checkOutcome(
      Outcome<R> outcome,
      Observation observation,
      @Nullable Supplier<R> stopResponse,
      String stopInputId,
      boolean mayHaveLateSignal) {
    Decision decision = update.getDecision();
    Code code = outcome.getCode();
    boolean hasSameTip = decision.getParentState().getTipId().equals(observation.tipId());
    boolean selectsRun = policy.target().selectsRun(decision.getRun());
    boolean lacksStopMarker =
        policy.isStop()
            && stopResponse != null
            && (code == Code.NOT_FOUND || (code == Code.OK && !isRepeatedStop()))
            && decision.getContext().formatVersion() >= FormatVersions.VERSION_4
            && (selectsRun || namesDeletedRun());
    boolean needsStopMarker =
        lacksStopMarker
            && (selectsRun || code == Code.OK)
            && observation.isReconciling()
            && !isNamedCloseFinal();
    if (observation.failoverVersion() != decision.getFailoverVersion()
        || !(TransitionIds.isNone(observation.tipId())
            || update.isOnWinningBranch(observation.tipId()))
        || (code != Code.OK && !hasSameTip && (!observation.isClaimed() || hasDeliveredSignal()))
        || (needsStopMarker && hasOpenedRunAfter(observation.tipId()))) {
      throw createChangeError(update.getKey());
    }
    Outcome<R> finalOutcome = outcome;
    if (needsStopMarker && !decision.hasOpenRun()) {
      boolean keepsOutcome = code == Code.OK || isNamedCloseAfterTails();
      decision.setControlOperation(true);
      if (code != Code.OK
          && !stopInputId.isEmpty()
          && !update.hasInput(InputIds.forStopMarker(stopInputId))) {
        StopMarkers.recordStopWithReceipt(decision, stopInputId);
      } else {
        StopMarkers.recordStop(decision);
      }
      if (!keepsOutcome) {
        finalOutcome = new Outcome.Response<>(Objects.requireNonNull(stopResponse).get());
      }
    } else if (outcome instanceof Outcome.Refusal<R>(ApiException error)
        && observation.isReconciling()) {
      recordRefusal(error, observation);
    }
    if (lacksStopMarker
        && !needsStopMarker
        && mayHaveLateSignal
        && !decision.hasOpenRun()
        && !update.canTailWin()) {
      // The outcome is already final. The marker only refuses an operator's delivery.
      decision.setControlOperation(true);
      StopMarkers.recordStop(decision);
    }
    return new Answer<>(finalOutcome, prepareConfirmation(decision.getState().getTipId()));
  }

  /**
   * Returns the transition whose confirmation confirms {@code id}, a transition of the decision's
   * branch, or {@code NONE} if none is awaited. Claims the version if that is necessary.
   */
  TransitionId prepareConfirmation(TransitionId id) {
    TransitionId awaitedId = update.findAwaitedId(id);
    if (awaitedId == null) {
      return TransitionIds.NONE;
    }
    if (isWorkflowUnknown()) {
      if (partition.getConfirmations().isSettled(update.getKey().namespaceId(), id)) {
        return TransitionIds.NONE;
      }
      throw createUnknownWorkflowError();
    }
    update.getDecision().claimVersion();
    return awaitedId;
  }

  /** Keeps an earlier attempt on a losing branch or in a stranded tail from taking effect. */
  private void recordRefusal(ApiException error, Observation observation) {
    Decision decision = update.getDecision();
    boolean isNotFound = error.getCode() == Code.NOT_FOUND;
    if (isNotFound && hasOpenedRunAfter(observation.tipId())) {
      throw createChangeError(update.getKey());
    }
    if (isNotFound && !decision.hasOpenRun() && update.mayHavePendingInputs()) {
      throw new ApiException(
          Code.UNAVAILABLE,
          "Workflow %s has no open run, and signals that can open one await their re-injection."
              .formatted(decision.getWorkflowId()));
    }
    if (isWorkflowUnknown()
        && (error.getCode() == Code.ALREADY_EXISTS || (isNotFound && !isNamedCloseFinal()))) {
      throw createUnknownWorkflowError();
    }
    if (!decision.hasOpenRun() && (update.canTailWin() || !decision.getState().hasTipId())) {
      return;
    }
    if (!policy.signalRequestId().isEmpty()) {
      String inputId = InputIds.forSignal(policy.signalRequestId());
      RefusedSignals.recordRefusal(
          decision, inputId, update.findInput(RefusedSignals.getRefusalId(inputId)));
    }
    decision.claimVersion();
  }

  /** Returns whether the request names the last run, and that is deleted, as after its deletion. */
  private boolean namesDeletedRun() {
    Decision decision = update.getDecision();
    return !decision.hasRun()
        && !policy.target().runId().isEmpty()
        && policy.target().runId().equals(decision.getState().getDeletedRunId());
  }

  /** Returns whether the request names a chain that had closed before every stranded tail began. */
  private boolean isNamedCloseFinal() {
    return policy.target().namesRun(update.getDecision().getRun()) && update.isClosedBeforeTails();
  }

  /**
   * Returns whether a stop that has succeeded without a marker is a retry, whose marker would cover
   * requests that followed its first attempt.
   */
  private boolean isRepeatedStop() {
    return policy.stopKind() == RequestPolicy.StopKind.CANCELLATION || isWorkflowUnknown();
  }

  /** Returns whether the request names a chain whose close wins over every stranded tail. */
  private boolean isNamedCloseAfterTails() {
    Decision decision = update.getDecision();
    return policy.target().namesRun(decision.getRun())
        && !decision.hasOpenRun()
        && !update.canTailWin();
  }

  private boolean isWorkflowUnknown() {
    return policy.canTargetBeStranded() && update.isWorkflowUnknown();
  }

  private boolean hasOpenedRunAfter(TransitionId tipId) {
    Decision decision = update.getDecision();
    return decision.hasOpenRun()
        && TransitionIds.isAfter(decision.getRun().getFirstTransitionId(), tipId);
  }

  private boolean hasDeliveredSignal() {
    if (policy.signalRequestId().isEmpty()) {
      return false;
    }
    InputOccurrence occurrence = update.findInput(InputIds.forSignal(policy.signalRequestId()));
    return occurrence != null && !SignalHandler.isLate(occurrence);
  }

  ApiException createUnknownWorkflowError() {
    partition
        .getStepMetrics()
        .countUnknownWorkflowCall(update.getDecision().getContext().namespaceName());
    return UnknownWorkflows.createError(update.getKey(), partition.getLagWindows());
  }
}
