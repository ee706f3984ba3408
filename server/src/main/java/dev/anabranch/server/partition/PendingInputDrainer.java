package dev.anabranch.server.partition;

import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import java.util.concurrent.CompletableFuture;

/** Re-injects the pending inputs of a workflow whose started task would close its chain. */
public interface PendingInputDrainer {
  /**
   * Re-injects without pacing, until a page has delivered an input or none is left. {@code
   * snapshot} has committed.
   */
  CompletableFuture<Void> drainBeforeClose(WorkflowSnapshot snapshot);
}
