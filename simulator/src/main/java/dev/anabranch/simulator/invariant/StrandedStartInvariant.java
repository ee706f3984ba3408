package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.simulator.client.CallRecord;
import dev.anabranch.simulator.ledger.RunEvent;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.TransitionLedger;
import dev.anabranch.simulator.ledger.WorkflowTree;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;
import java.util.List;
import java.util.Optional;

/**
 * A signal or update by workflow ID gets {@code NOT_FOUND} only if each acknowledged start was
 * followed or outranked by a transition without an open run. So a site that merely lacks the start
 * never makes the sender discard its request.
 */
final class StrandedStartInvariant implements Invariant {
  private final TransitionLedger ledger;
  private final WriteLog writes;

  StrandedStartInvariant(TransitionLedger ledger, WriteLog writes) {
    this.ledger = ledger;
    this.writes = writes;
  }

  @Override
  public void observeCall(CallRecord call) {
    ApiException error = call.error();
    if (error == null || error.getCode() != Code.NOT_FOUND) {
      return;
    }
    ClientWrite refusedWrite = ClientWrite.findInCall(call);
    if (refusedWrite != null
        && refusedWrite.runId().isEmpty()
        && (call.request() instanceof SignalWorkflowExecutionRequest
            || (call.request() instanceof UpdateWorkflowExecutionRequest))) {
      checkRefusal(refusedWrite, call);
    }
  }

  private void checkRefusal(ClientWrite refusedWrite, CallRecord call) {
    WorkflowTree tree = ledger.findTree(refusedWrite.workflowId());
    if (tree == null) {
      return;
    }
    // The retry of an update gets the outcome of the run that admitted it.
    long sinceNanos = writes.getStartNanos(refusedWrite);
    Optional<StoredTransition> lastClose =
        tree.getTransitions().stream()
            .filter(
                transition ->
                    !transition.isOpen()
                        || transition.getEvents().stream().anyMatch(RunEvent::closesRun))
            .reduce((_, later) -> later);
    if (lastClose.filter(tree.getWinningTip()::equals).isPresent()) {
      return;
    }
    for (ClientWrite write : writes.getWrites(tree)) {
      List<StoredTransition> effects = writes.listEffects(write);
      verify(
          effects.isEmpty()
              || !writes.wasAcknowledgedBefore(write, sinceNanos)
              || !effects.stream().allMatch(effect -> isStartAfter(effect, lastClose)),
          "the acknowledged %s has an open run in %s, yet: %s",
          write,
          effects,
          call.formatCall());
    }
  }

  private static boolean isStartAfter(StoredTransition effect, Optional<StoredTransition> close) {
    return effect.getRecords().stream().anyMatch(TransitionRecord::hasRunStarted)
        && close.stream().allMatch(effect::outranks);
  }
}
