package dev.anabranch.server.partition.context;

import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change of one workflow's state. {@code before} is the {@code after} of the previous change,
 * also across sessions.
 *
 * @param runChanges each run that appeared, changed or disappeared, current or not
 */
public record StateChange(
    WorkflowKey key,
    WorkflowState before,
    WorkflowState after,
    List<RunChange> runChanges,
    Cause cause) {

  /** What changed the state. */
  public enum Cause {
    /** One transition that this site decided. */
    DECISION,
    /** One transition from another site. */
    REPLICATION,
    /** A rebuild. The two states can be on different branches, where equal event IDs differ. */
    REBUILD
  }

  /**
   * {@code before} is null for a new run. {@code after} is null for a run that was deleted, or lost
   * with its branch.
   */
  public record RunChange(@Nullable RunState before, @Nullable RunState after) {}
}
