package dev.anabranch.server.leader.request;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.rpc.Code;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.run.StopMarkers;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a request at its workflow's leader. Confined to the partition's loop.
 *
 * <p>A control operation passes these stages:
 *
 * <ol>
 *   <li>Admit: it writes nothing until a standby is current, and until the start of the current run
 *       is confirmed. Every later active site therefore knows the chain to which it applies. It
 *       waits once, also if another chain begins meanwhile.
 *   <li>Claim: if the run is open, its branch is extended under the current version. An earlier
 *       attempt in a stranded tail then loses, so a refusal is true.
 *   <li>Decide: the handler runs. Its transitions are barriers for the workflow's later activities.
 *   <li>Confirm: {@link AnswerCheck} checks the outcome, which leaves once the tip is confirmed.
 * </ol>
 *
 * <p>A start or a signal only decides. Its refusal also passes the last stage if an earlier attempt
 * can be stranded, if it tells the sender of a signal that a run has closed, or if the namespace
 * confirms every write.
 */
public final class WorkflowRequest {
  private final Partition partition;
  private final WorkflowKey key;
  private final RequestPolicy policy;
  private final ConfirmationWaiter waiter;
  private @Nullable Observation observation;

  /** The start or reset whose chain the control operation may change. Null before admission. */
  private @Nullable String admittedOriginRunId;

  private boolean hasWritten;
  private boolean hasStopMarker;
  private String stopInputId = "";

  /** Whether a stop that finds no open run needs a marker, which refuses a signal's delivery. */
  private boolean mayHaveLateSignal;

  public WorkflowRequest(
      Partition partition, WorkflowKey key, RequestPolicy policy, ConfirmationWaiter waiter) {
    this.partition = partition;
    this.key = key;
    this.policy = policy;
    this.waiter = waiter;
  }

  /** Returns whether {@code failure} tells a client that its request has had no effect. */
  public static boolean isRefusal(Throwable failure) {
    return switch (ApiException.fromFailure(failure).getCode()) {
      case NOT_FOUND, ALREADY_EXISTS, FAILED_PRECONDITION, INVALID_ARGUMENT -> true;
      default -> false;
    };
  }

  /**
   * Runs {@code handler}, which decides through {@link #updateWorkflow}, between the other stages.
   *
   * @param stopResponse the response of a stop that finds no open run, but writes a stop marker
   */
  public <R> CompletableFuture<R> serveWrite(
      Supplier<CompletableFuture<R>> handler, Supplier<R> stopResponse) {
    if (policy.isConfirmed()) {
      return waiter
          .awaitCurrentStandby()
          .thenCompose(
              _ ->
                  policy.stopKind() == RequestPolicy.StopKind.STOP
                      ? partition.prepareRemoval(key)
                      : CompletableFuture.completedFuture(null))
          .thenCompose(_ -> submitDecision(List.of(), this::admitOperation))
          .thenCompose(waiter::awaitConfirmedStart)
          .thenCompose(_ -> checkLateSignals())
          .thenCompose(_ -> confirmOutcome(handler, stopResponse));
    }
    return handler
        .get()
        .exceptionallyCompose(
            failure ->
                needsConfirmedRefusal(failure)
                    ? confirmOutcome(() -> CompletableFuture.failedFuture(failure), stopResponse)
                    : CompletableFuture.failedFuture(failure));
  }

  /**
   * Runs {@code handler}, which reads the result of a control operation and calls {@link
   * #setObservedTip}, and delays its outcome until that is confirmed.
   */
  public <R> CompletableFuture<R> serveConfirmedRead(Supplier<CompletableFuture<R>> handler) {
    return partition
        .updateWorkflow(key, this::recordObservation)
        .thenCompose(_ -> confirmOutcome(handler, /* stopResponse= */ null));
  }

  /** Like {@link Partition#updateWorkflow}, for a decision of the request's handler. */
  public <R> CompletableFuture<R> updateWorkflow(
      List<String> inputIds, Function<WorkflowTransaction, R> handler) {
    return submitDecision(
        inputIds,
        update ->
            admittedOriginRunId == null
                ? decideAndObserveRefusal(update, handler)
                : decideControlOperation(update, handler));
  }

  private <R> CompletableFuture<R> submitDecision(
      List<String> inputIds, Function<WorkflowTransaction, R> handler) {
    return partition.updateWorkflow(
        key,
        inputIds,
        update -> {
          if (policy.permitsRollbackOfStart()) {
            update.permitRollbackOfStart();
          }
          R result = handler.apply(update);
          if (update.canRollBackStart()) {
            // Unlike the pipeline's error, this one counts as a failed call.
            throw new AnswerCheck(partition, policy, update).createUnknownWorkflowError();
          }
          return result;
        });
  }

  /** Declares that the outcome derives from a state that the handler read after its decisions. */
  public void setObservedTip(TransitionId tipId) {
    observation = Objects.requireNonNull(observation).withTipId(tipId);
  }

  /** Declares the ID by which a retry of this stop is recognized, if it finds no run. */
  public void setStopInputId(String inputId) {
    stopInputId = inputId;
  }

  /** Returns the transition whose confirmation confirms the start of the current run. */
  private TransitionId admitOperation(WorkflowTransaction update) {
    Decision decision = update.getDecision();
    admittedOriginRunId = getOriginRunId(decision.getParentState());
    if (decision.hasOpenRun()) {
      decision.claimVersion();
    }
    TransitionId awaitedId =
        new AnswerCheck(partition, policy, update)
            .prepareConfirmation(decision.getRun().getFirstTransitionId());
    observation = recordObservation(update).withTipId(decision.getState().getTipId());
    // In both cases the stop nearly always writes its marker anyway, and so needs no read.
    mayHaveLateSignal = decision.hasOpenRun() || observation.isReconciling();
    return awaitedId;
  }

  /** No signal becomes late after an admission that has found the reconciliation complete. */
  private CompletableFuture<Void> checkLateSignals() {
    if (!policy.isStop() || mayHaveLateSignal) {
      return completedFuture(null);
    }
    return partition
        .readRows(key, rows -> rows.hasLateSignal(_ -> true))
        .thenAccept(hasRow -> mayHaveLateSignal = hasRow);
  }

  private <R> R decideAndObserveRefusal(
      WorkflowTransaction update, Function<WorkflowTransaction, R> handler) {
    try {
      return handler.apply(update);
    } catch (ApiException error) {
      recordObservation(update);
      throw error;
    }
  }

  private <R> R decideControlOperation(
      WorkflowTransaction update, Function<WorkflowTransaction, R> handler) {
    Decision decision = update.getDecision();
    String originRunId = getOriginRunId(decision.getParentState());
    Observation earlierObservation = Objects.requireNonNull(observation);
    boolean isAdmittedChain = originRunId.isEmpty() || originRunId.equals(admittedOriginRunId);
    if (earlierObservation.failoverVersion() != decision.getFailoverVersion()
        || (!isAdmittedChain && hasWritten)) {
      throw AnswerCheck.createChangeError(key);
    }
    Observation parentObservation = recordObservation(update);
    boolean isStop =
        switch (policy.stopKind()) {
          case NONE -> false;
          case STOP, CANCELLATION ->
              decision.hasOpenRun() && policy.target().selectsRun(decision.getRun());
          case REPLACEMENT -> true;
        };
    int earlierRecordCount = decision.getRecordCount();
    decision.setControlOperation(true);
    R result = handler.apply(update);
    if (decision.getRecordCount() == earlierRecordCount) {
      decision.setControlOperation(false);
      return result;
    }
    if (!isAdmittedChain && policy.requiresKnownChain()) {
      checkWriteToLaterChain(decision, earlierObservation);
    }
    hasWritten = true;
    // A start could precede the marker that AnswerCheck writes for a closed run.
    isStop |=
        policy.isStop()
            && (parentObservation.isReconciling() || (mayHaveLateSignal && !decision.hasOpenRun()))
            && decision.getContext().formatVersion() >= FormatVersions.VERSION_4
            && policy.target().selectsRun(decision.getRun());
    // The retry of a replacing start can write a receipt, and replaces nothing.
    if (isStop && (policy.isStop() || !originRunId.equals(getOriginRunId(decision.getState())))) {
      StopMarkers.recordStop(decision);
      hasStopMarker = true;
    }
    admittedOriginRunId = getOriginRunId(decision.getState());
    observation = parentObservation.withTipId(decision.getContext().transitionId());
    return result;
  }

  /**
   * Throws unless the decision may stand, although its chain began after {@code admission} and can
   * be unconfirmed. Another wait would find yet another chain.
   */
  private void checkWriteToLaterChain(Decision decision, Observation admission) {
    WorkflowState parent = decision.getParentState();
    boolean followsClose =
        policy.canTargetBeStranded()
            && (!admission.isReconciling() || admission.isClaimed())
            && !TransitionIds.isAfter(parent.getStopId(), admission.tipId());
    if (!getOriginRunId(parent).equals(Runs.getFirstRunId(parent.getRun()))) {
      // A reset has begun the chain. That is a control operation, which takes a round trip itself.
      throw AnswerCheck.createChangeError(key);
    }
    // A reset does not depend on the chain that it replaces, nor does the stop of an earlier run.
    boolean isIndependent =
        !getOriginRunId(parent).equals(getOriginRunId(decision.getState()))
            || (policy.isStop() && !policy.target().selectsRun(parent.getRun()));
    if (!isIndependent) {
      // The request takes its turn between the two chains, when no run was open.
      throw followsClose ? Errors.createRunClosed() : AnswerCheck.createChangeError(key);
    }
  }

  private <R> CompletableFuture<R> confirmOutcome(
      Supplier<CompletableFuture<R>> handler, @Nullable Supplier<R> stopResponse) {
    return completedFuture(handler)
        .thenCompose(Supplier::get)
        .handle(Outcome::fromResult)
        .thenCompose(
            outcome ->
                submitDecision(
                    AnswerCheck.listInputIds(policy, stopInputId),
                    update ->
                        new AnswerCheck(partition, policy, update)
                            .checkOutcome(
                                outcome,
                                Objects.requireNonNull(observation),
                                hasStopMarker ? null : stopResponse,
                                stopInputId,
                                mayHaveLateSignal)))
        .thenCompose(
            answer ->
                waiter
                    .awaitConfirmedAnswer(answer.awaitedId())
                    .thenApply(_ -> answer.outcome().getResponse()));
  }

  private boolean needsConfirmedRefusal(Throwable failure) {
    if (observation == null) {
      return false;
    }
    boolean reportsClose =
        policy.durability() == RequestDurability.CONFIRMED_NOT_FOUND
            && ApiException.fromFailure(failure).getCode() == Code.NOT_FOUND
            && !TransitionIds.isNone(observation.tipId());
    return reportsClose
        || observation.isReconciling()
        || partition.getConfirmations().hasMultiSiteDurability(key.namespaceId());
  }

  private Observation recordObservation(WorkflowTransaction update) {
    observation = Observation.fromTransaction(update, partition.getLagWindows());
    return observation;
  }

  private static String getOriginRunId(WorkflowState state) {
    return state.getRun().getOrigin().getLineage().getOriginRunId();
  }
}
