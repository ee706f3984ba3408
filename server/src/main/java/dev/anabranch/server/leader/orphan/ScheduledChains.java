package dev.anabranch.server.leader.orphan;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the schedule of a chain from format version 1. Only a search attribute names it, which a
 * continue-as-new or an upsert can replace, so the chain's first event has the valid one.
 */
final class ScheduledChains {
  /** A schedule's request ID is a UUID of version 3, and an SDK's is random. */
  private static final Pattern DERIVED_REQUEST_ID =
      Pattern.compile(
          "\\p{XDigit}{8}-\\p{XDigit}{4}-3\\p{XDigit}{3}-\\p{XDigit}{4}-\\p{XDigit}{12}");

  private ScheduledChains() {}

  /** Every run of a chain keeps the request ID of the chain's start. */
  static boolean mayBeFromFirstFormat(RunState run) {
    return !run.getOrigin().hasRequestScope()
        && !run.getOrigin().getIsSuspendable()
        && run.getOrigin().getBaseRunId().isEmpty()
        && !run.getStart().hasParentWorkflowExecution()
        && DERIVED_REQUEST_ID.matcher(run.getOrigin().getRequestId()).matches();
  }

  /**
   * Completes with {@code run} and the search attributes of its chain's start. The run is unchanged
   * if it is of another kind, or if its first run has been deleted.
   */
  static CompletableFuture<RunState> restoreSearchAttributes(
      Partition partition, WorkflowKey key, RunState run) {
    if (!mayBeFromFirstFormat(run)) {
      return completedFuture(run);
    }
    return partition
        .readRun(key, run.getOrigin().getLineage().getOriginRunId())
        .thenCompose(
            first ->
                partition.readRows(
                    key,
                    rows ->
                        copySearchAttributes(
                            rows.findTransition(first.getFirstTransitionId()), run)))
        .exceptionally(
            failure -> {
              ApiException error = ApiException.fromFailure(failure);
              if (error.getCode() != Code.NOT_FOUND) {
                throw error;
              }
              return run;
            });
  }

  private static RunState copySearchAttributes(@Nullable Transition start, RunState run) {
    if (start == null) {
      return run;
    }
    return start.getRecordsList().stream()
        .map(TransitionRecord::getEvent)
        .filter(HistoryEvent::hasWorkflowExecutionStartedEventAttributes)
        .map(event -> event.getWorkflowExecutionStartedEventAttributes().getSearchAttributes())
        .findFirst()
        .map(attributes -> run.toBuilder().setSearchAttributes(attributes).build())
        .orElse(run);
  }
}
