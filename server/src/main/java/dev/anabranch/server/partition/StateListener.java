package dev.anabranch.server.partition;

import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.server.partition.context.StateChange;

/** Maintains an index of workflow states, at active and standby sites alike. */
@FunctionalInterface
public interface StateListener {
  /**
   * Called when {@code change} is staged, before it commits. The writes to {@code writer} commit
   * with it. An operation on the {@link Partition} that this method starts runs in a later loop
   * task. It must not throw.
   */
  void handleStateChange(StateChange change, KeyValueWriter writer);
}
