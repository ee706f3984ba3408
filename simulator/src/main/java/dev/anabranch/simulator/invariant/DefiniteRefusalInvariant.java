package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.rpc.Code;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.simulator.client.CallRecord;
import dev.anabranch.simulator.ledger.StoredTransition;
import io.temporal.api.errordetails.v1.NamespaceNotActiveFailure;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;

/**
 * A site never refuses a signal which it stores on any branch. It can relay the {@code NOT_FOUND}
 * of an active site that lacks the signal, which {@link FinalRefusalInvariant} then holds to that.
 */
final class DefiniteRefusalInvariant implements Invariant {
  private final ListMultimap<String, StoredTransition> transitionsByInputId =
      MultimapBuilder.hashKeys().arrayListValues().build();
  private final RelayLog relays;

  DefiniteRefusalInvariant(RelayLog relays) {
    this.relays = relays;
  }

  @Override
  public void observeTransition(StoredTransition transition) {
    transition.getRecords().stream()
        .filter(TransitionRecord::hasInput)
        .forEach(record -> transitionsByInputId.put(record.getInput().getInputId(), transition));
  }

  @Override
  public void observeCall(CallRecord call) {
    ApiException error = call.error();
    if (error == null
        || !(call.request() instanceof SignalWorkflowExecutionRequest signal)
        || !isRefusal(error)) {
      return;
    }
    for (StoredTransition transition :
        transitionsByInputId.get(InputIds.forSignal(signal.getRequestId()))) {
      verify(
          !transition.wasStoredBefore(call.site(), call.startNanos())
              || (error.getCode() == Code.NOT_FOUND
                  && relays.hasRelayedFailure(call)
                  && isUnknownToWinner(transition, call)),
          "%s refused the signal %s, which it stores in %s: %s",
          call.site(),
          signal.getRequestId(),
          transition,
          error.getMessage());
    }
  }

  private static boolean isUnknownToWinner(StoredTransition transition, CallRecord call) {
    String winningSite = transition.getTree().getWinningTip().getOriginSite();
    return !transition.wasStoredBefore(winningSite, call.startNanos());
  }

  private static boolean isRefusal(ApiException error) {
    return error.hasDetail(NamespaceNotActiveFailure.class) || error.getCode() == Code.NOT_FOUND;
  }
}
