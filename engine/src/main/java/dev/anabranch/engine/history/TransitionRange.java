package dev.anabranch.engine.history;

import dev.anabranch.protocol.identifiers.TransitionId;

/**
 * The transitions of one workflow ID and one failover version between two origin sequences,
 * inclusive. Sequences count per partition, so most sequences in a range belong to other workflows.
 */
public record TransitionRange(long failoverVersion, long firstSequence, long lastSequence) {

  public boolean contains(TransitionId id) {
    return id.getFailoverVersion() == failoverVersion
        && id.getOriginSequence() >= firstSequence
        && id.getOriginSequence() <= lastSequence;
  }

  public TransitionId getFirstId() {
    return TransitionIds.createId(failoverVersion, firstSequence);
  }

  public TransitionId getLastId() {
    return TransitionIds.createId(failoverVersion, lastSequence);
  }
}
