package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.DeliverLateSignalRequest;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.simulator.client.CallRecord;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.WorkflowTree;
import io.temporal.api.errordetails.v1.NamespaceNotActiveFailure;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import java.util.List;
import java.util.stream.Stream;

/** A request whose last attempt was refused for good has no effect on the winning branch. */
final class FinalRefusalInvariant implements Invariant {
  private final WriteLog writes;
  private final ListMultimap<String, CallRecord> deliveriesByInputId = ArrayListMultimap.create();

  FinalRefusalInvariant(WriteLog writes) {
    this.writes = writes;
  }

  @Override
  public void observeCall(CallRecord call) {
    if (call.request() instanceof DeliverLateSignalRequest delivery) {
      deliveriesByInputId.put(delivery.getInputId(), call);
    }
  }

  @Override
  public void checkFinalState(FinalState state) {
    for (WorkflowTree tree : state.trees()) {
      writes.getWrites(tree).stream()
          .filter(this::isFinallyRefused)
          .forEach(write -> checkNoEffect(tree, write));
      writes.getWrites(tree).forEach(this::checkClaimsOfNoEffect);
    }
  }

  /** An error that says so is true on every branch. */
  private void checkClaimsOfNoEffect(ClientWrite write) {
    List<CallRecord> attempts = writes.getAttempts(write);
    verify(
        writes.listEffects(write).isEmpty()
            || !attempts.stream().allMatch(call -> isRefusal(call) || claimsNoEffect(call))
            || attempts.stream().noneMatch(FinalRefusalInvariant::claimsNoEffect),
        "%s apply the %s, whose attempts were %s",
        writes.listEffects(write),
        write,
        Lists.transform(attempts, CallRecord::formatCall));
  }

  private static boolean claimsNoEffect(CallRecord call) {
    ApiException error = call.error();
    return error != null && error.getStatus().getMessage().contains("had no effect");
  }

  private void checkNoEffect(WorkflowTree tree, ClientWrite write) {
    List<CallRecord> attempts = writes.getAttempts(write);
    CallRecord refusal = attempts.getLast();
    List<StoredTransition> effects = writes.listEffects(write);
    // An abandoned attempt that first commits after the refusal equals a new call.
    if (!attempts.stream().allMatch(FinalRefusalInvariant::isRefusal)
        && effects.stream().allMatch(effect -> isLaterCall(effect, refusal))) {
      return;
    }
    for (StoredTransition effect : effects) {
      verify(
          !tree.getWinningTip().descendsFrom(effect)
              || isForgotten(write, effect, refusal)
              || listOrigins(write, effect)
                  .anyMatch(origin -> isLaterDelivery(write, origin, refusal)),
          "%s applies the refused %s, whose attempts were %s",
          effect,
          write,
          Lists.transform(attempts, CallRecord::formatCall));
    }
  }

  /**
   * An attempt with an unknown outcome is settled only by the active site, and only if the request
   * has an ID.
   */
  private boolean isFinallyRefused(ClientWrite write) {
    List<CallRecord> attempts = writes.getAttempts(write);
    ApiException lastError = attempts.getLast().error();
    return attempts.stream().allMatch(FinalRefusalInvariant::isRefusal)
        || (write.hasRequestId()
            && isRefusal(attempts.getLast())
            && (lastError == null || !lastError.hasDetail(NamespaceNotActiveFailure.class))
            && writes.listSuccessfulAttempts(write).stream().allMatch(WriteLog::isRejection));
  }

  /** A delivery is its own origin, and that of its re-injection after a rollback. */
  private static Stream<StoredTransition> listOrigins(ClientWrite write, StoredTransition effect) {
    return effect.getRecords().stream()
        .filter(record -> WriteLog.getWriteId(record).equals(write.id()))
        .flatMap(record -> WriteLog.findOrigin(effect, record).stream());
  }

  /** The stranded attempt of a refused signal is late, and an operator can deliver it. */
  private boolean isLaterDelivery(ClientWrite write, StoredTransition effect, CallRecord refusal) {
    if (write.kind() != ClientWrite.Kind.SIGNAL || effect.getCommitNanos() <= refusal.endNanos()) {
      return false;
    }
    return effect.getRecords().stream()
        .filter(record -> WriteLog.getWriteId(record).equals(write.id()))
        .map(TransitionRecord::getInput)
        .filter(input -> input.getOriginId().equals(effect.getId()))
        .map(InputReceipt::getInputId)
        .filter(inputId -> isRecordedAsLate(effect, inputId))
        .flatMap(inputId -> deliveriesByInputId.get(inputId).stream())
        .anyMatch(delivery -> canHaveCaused(delivery, effect));
  }

  private static boolean isRecordedAsLate(StoredTransition tip, String inputId) {
    return tip.getBranch().stream()
        .flatMap(transition -> transition.getRecords().stream())
        .map(TransitionRecord::getInput)
        .filter(input -> input.getInputId().equals(inputId))
        .anyMatch(input -> input.getDisposition() == InputDisposition.INPUT_DISPOSITION_LATE);
  }

  /** Only a call with an unknown outcome can take effect after its end. */
  static boolean canHaveCaused(CallRecord call, StoredTransition effect) {
    return !isRefusal(call)
        && !claimsNoEffect(call)
        && call.startNanos() <= effect.getCommitNanos()
        && (call.error() != null || effect.getCommitNanos() <= call.endNanos());
  }

  private static boolean isLaterCall(StoredTransition effect, CallRecord refusal) {
    return effect.getCommitNanos() > refusal.startNanos();
  }

  /** An update ID is valid in one chain of runs. */
  private static boolean isForgotten(
      ClientWrite write, StoredTransition effect, CallRecord refusal) {
    return write.kind() == ClientWrite.Kind.UPDATE
        && write.runId().isEmpty()
        && effect.getTree().getWinningTip().getBranch().stream()
            .filter(transition -> transition.outranks(effect))
            .filter(transition -> transition.getCommitNanos() <= refusal.endNanos())
            .flatMap(transition -> transition.getRecords().stream())
            .anyMatch(record -> opensOtherChain(record, effect));
  }

  /** A reset of a run of an earlier chain replaces the chain of {@code effect}, as a start does. */
  private static boolean opensOtherChain(TransitionRecord record, StoredTransition effect) {
    HistoryEvent inherited = record.getInheritedEvent();
    if (inherited.hasWorkflowExecutionStartedEventAttributes()) {
      String firstRunId =
          inherited.getWorkflowExecutionStartedEventAttributes().getFirstExecutionRunId();
      List<String> effectChainIds =
          effect.getRecords().stream()
              .map(each -> each.getInput().getFirstRunId())
              .filter(id -> !id.isEmpty())
              .toList();
      return !effectChainIds.isEmpty() && !effectChainIds.contains(firstRunId);
    }
    return WriteLog.opensRun(record) && record.getRunStarted().getBaseRunId().isEmpty();
  }

  private static boolean isRefusal(CallRecord call) {
    ApiException error = call.error();
    if (error == null) {
      return WriteLog.isRejection(call);
    }
    return switch (error.getCode()) {
      case NOT_FOUND, INVALID_ARGUMENT, FAILED_PRECONDITION -> true;
      // The start of a batch has no request ID, and its repeat reports that the job exists.
      case ALREADY_EXISTS -> !(call.request() instanceof StartBatchOperationRequest);
      default -> false;
    };
  }
}
