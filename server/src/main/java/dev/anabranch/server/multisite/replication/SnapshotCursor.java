package dev.anabranch.server.multisite.replication;

import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;

/**
 * The first transition of a snapshot page, in key order. It need not exist.
 *
 * @param deferredId the first transition of the workflow that awaits a second pass, or {@code NONE}
 */
public record SnapshotCursor(
    String workflowId, TransitionId transitionId, TransitionId deferredId, boolean isSecondPass) {
  public SnapshotCursor(String workflowId, TransitionId transitionId) {
    this(workflowId, transitionId, TransitionIds.NONE, false);
  }

  /** An empty {@code workflowId} gives the start of the namespace. */
  static SnapshotCursor startAfter(String workflowId) {
    return new SnapshotCursor(workflowId, TransitionIds.createId(Long.MAX_VALUE, Long.MAX_VALUE));
  }

  public boolean isNamespaceStart() {
    return workflowId.isEmpty();
  }
}
