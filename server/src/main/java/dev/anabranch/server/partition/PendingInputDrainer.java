package dev.anabranch.server.partition;

import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.WorkflowInput;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;

/** Re-injects pending inputs for a request that must not overtake them. */
public interface PendingInputDrainer {
  /**
   * Re-injects the first page of the workflow's pending inputs without pacing, up to the first that
   * satisfies {@code staysPending}. {@code snapshot} has committed.
   */
  CompletableFuture<Void> drainFirstPage(
      WorkflowSnapshot snapshot, BiPredicate<WorkflowState, WorkflowInput> staysPending);
}
