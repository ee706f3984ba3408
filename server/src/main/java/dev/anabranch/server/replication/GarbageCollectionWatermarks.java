package dev.anabranch.server.replication;

import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;

/**
 * Per namespace, the highest tip of a tree that this site has reclaimed.
 *
 * <p>That tip had settled, so every transition up to the garbage-collection watermark has been at
 * this site. A tree that lacks one of them has been reclaimed, and does not wait for it.
 */
public final class GarbageCollectionWatermarks {
  private final OriginLogs logs;

  GarbageCollectionWatermarks(OriginLogs logs) {
    this.logs = logs;
  }

  /** Returns {@link TransitionIds#NONE} if no tree of the namespace has been reclaimed. */
  public TransitionId getGcWatermarkId(String namespaceId) {
    for (OriginLog log : logs.listLogs(namespaceId).reversed()) {
      long sequence = log.getDescriptor().getGcWatermarkSequence();
      if (sequence > 0) {
        return TransitionIds.createId(log.getVersion(), sequence);
      }
    }
    return TransitionIds.NONE;
  }

  /** Stages the garbage-collection watermark. {@code tipId} must have settled at all sites. */
  public void raiseGcWatermark(String namespaceId, TransitionId tipId) {
    logs.getOrCreateLog(namespaceId, tipId.getFailoverVersion())
        .raiseGcWatermark(tipId.getOriginSequence());
  }

  /** Returns whether this site has stored {@code id}, and may have reclaimed it since. */
  public boolean isReclaimable(String namespaceId, TransitionId id) {
    OriginLog log = logs.findLog(namespaceId, id.getFailoverVersion());
    return log != null
        && id.getOriginSequence() <= log.getStaged().getSequence()
        && !TransitionIds.isAfter(id, getGcWatermarkId(namespaceId));
  }
}
