package dev.anabranch.server.partition;

import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;

/**
 * Per namespace, the highest tip of a tree that this site has reclaimed.
 *
 * <p>That tip had settled, so every transition up to the garbage-collection watermark has been at
 * this site. A tree that lacks one of them has been reclaimed, and does not wait for it.
 */
public interface GarbageCollectionWatermarks {
  /** Returns {@link TransitionIds#NONE} if no tree of the namespace has been reclaimed. */
  TransitionId getGcWatermarkId(String namespaceId);

  /** Stages the garbage-collection watermark. {@code tipId} must have settled at all sites. */
  void raiseGcWatermark(String namespaceId, TransitionId tipId);

  /** Returns whether this site has stored {@code id}, and may have reclaimed it since. */
  boolean isReclaimable(String namespaceId, TransitionId id);

  /**
   * Returns whether this site is joining the namespace, or is not registered. Its watermark is then
   * from an earlier membership or a backup, and a restore since then can have reopened the
   * workflows that it has reclaimed.
   */
  boolean isJoining(String namespaceId);
}
