package dev.anabranch.server.multisite.reconciliation;

import com.google.rpc.Code;
import dev.anabranch.engine.child.ChildResults;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.outbox.CheckResultResponse.Status;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * What the children of one workflow have answered about their rolled-back results during one pass.
 * A result stays pending until its answer, and so do the inputs that follow it.
 */
final class ChildResultChecks {
  private static final Set<Code> TRANSIENT_CODES =
      Set.of(Code.UNAVAILABLE, Code.DEADLINE_EXCEEDED, Code.RESOURCE_EXHAUSTED, Code.ABORTED);

  private final WorkflowStore store;
  private final WorkflowKey key;
  private final boolean canWait;
  private final Map<String, Status> statusesByInputId = new HashMap<>();

  /** {@code canWait} is false if the inputs must precede the close of the parent's chain. */
  ChildResultChecks(WorkflowStore store, WorkflowKey key, boolean canWait) {
    this.store = store;
    this.key = key;
    this.canWait = canWait;
  }

  boolean isChecked(WorkflowInput result) {
    return statusesByInputId.containsKey(result.getReceipt().getInputId());
  }

  /** Returns whether the child's winning branch has {@code result}. */
  boolean isPresent(WorkflowInput result) {
    return statusesByInputId.get(result.getReceipt().getInputId()) == Status.STATUS_PRESENT;
  }

  /** Fails with {@code UNAVAILABLE} while the answer can change, so that the pass is repeated. */
  CompletableFuture<Void> checkResult(WorkflowInput result) {
    return store
        .getChildResultChecker()
        .checkResult(ChildResults.createResultCheck(key.namespaceId(), result))
        .handle((response, failure) -> failure == null ? response.getStatus() : toStatus(failure))
        .thenAcceptAsync(
            status -> {
              String inputId = result.getReceipt().getInputId();
              if (status == Status.STATUS_AWAITED && canWait) {
                throw new ApiException(
                    Code.UNAVAILABLE,
                    "Input %s of workflow %s awaits the partition of its child."
                        .formatted(inputId, key.workflowId()));
              }
              statusesByInputId.put(inputId, status);
            },
            store.getSession().getLoop());
  }

  /** The request that replaces an absent result is correct whatever the child's state. */
  private static Status toStatus(Throwable failure) {
    return TRANSIENT_CODES.contains(ApiException.fromFailure(failure).getCode())
        ? Status.STATUS_AWAITED
        : Status.STATUS_ABSENT;
  }
}
