package dev.anabranch.server.partition;

import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Delays a workflow's deadlines until each due activity attempt is known to have been delivered.
 */
@FunctionalInterface
public interface DeadlineGuard {
  /**
   * Returns null if the deadlines can fire. Otherwise call it again, with the same {@code
   * checkedClaimIds}, once the result has completed on the partition's loop.
   */
  @Nullable CompletableFuture<?> checkDueAttempts(
      WorkflowKey key, RunState run, long nowMillis, Set<String> checkedClaimIds);
}
