package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.simulator.client.CallRecord;
import dev.anabranch.simulator.ledger.PartitionRows;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.TransitionLedger;
import dev.anabranch.simulator.ledger.WorkflowTree;
import io.temporal.api.errordetails.v1.NamespaceNotFoundFailure;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import java.util.ArrayList;
import java.util.List;

/**
 * The winning branch never has an activity's result whose report got {@code NOT_FOUND}. A site
 * recognizes a repeat only until it deletes the run.
 */
final class RefusedResultInvariant implements Invariant {
  private final TransitionLedger ledger;
  private final List<CallRecord> refusals = new ArrayList<>();

  RefusedResultInvariant(TransitionLedger ledger) {
    this.ledger = ledger;
  }

  @Override
  public void observeCall(CallRecord call) {
    ApiException error = call.error();
    if (call.request() instanceof RespondActivityTaskCompletedRequest
        && error != null
        && error.getCode() == Code.NOT_FOUND
        && !error.hasDetail(NamespaceNotFoundFailure.class)) {
      refusals.add(call);
    }
  }

  @Override
  public void checkFinalState(FinalState state) {
    for (CallRecord call : refusals) {
      var request = (RespondActivityTaskCompletedRequest) call.request();
      TaskToken token = PartitionRows.parseRow(TaskToken.parser(), request.getTaskToken());
      WorkflowTree tree = ledger.getTree(token.getWorkflowId());
      StoredTransition start = tree.findTransition(token.getStartTransitionId());
      verify(
          start == null
              || !WinningBranchDispatchInvariant.hasResult(
                  tree.getWinningTip(), start, token, request)
              || wasDeletedWithResult(call, start, token, request),
          "the winning branch has the result of the attempt of %s, although %s",
          start,
          call.formatCall());
    }
  }

  private static boolean wasDeletedWithResult(
      CallRecord call,
      StoredTransition start,
      TaskToken token,
      RespondActivityTaskCompletedRequest request) {
    return start.getTree().getWinningTip().getBranch().stream()
        .filter(transition -> transition.getCommitNanos() <= call.endNanos())
        .filter(transition -> transition.getDeletedRunIds().contains(token.getRunId()))
        .anyMatch(
            deletion -> WinningBranchDispatchInvariant.hasResult(deletion, start, token, request));
  }
}
