package dev.anabranch.server.multisite.replication;

import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.server.partition.GarbageCollectionWatermarks;

/** Stores the garbage-collection watermarks in the descriptors of the origin logs. */
final class OriginLogGcWatermarks implements GarbageCollectionWatermarks {
  private final OriginLogs logs;

  OriginLogGcWatermarks(OriginLogs logs) {
    this.logs = logs;
  }

  @Override
  public TransitionId getGcWatermarkId(String namespaceId) {
    for (OriginLog log : logs.listLogs(namespaceId).reversed()) {
      long sequence = log.getDescriptor().getGcWatermarkSequence();
      if (sequence > 0) {
        return TransitionIds.createId(log.getVersion(), sequence);
      }
    }
    return TransitionIds.NONE;
  }

  @Override
  public void raiseGcWatermark(String namespaceId, TransitionId tipId) {
    logs.getOrCreateLog(namespaceId, tipId.getFailoverVersion())
        .raiseGcWatermark(tipId.getOriginSequence());
  }

  @Override
  public boolean isReclaimable(String namespaceId, TransitionId id) {
    OriginLog log = logs.findLog(namespaceId, id.getFailoverVersion());
    return log != null
        && id.getOriginSequence() <= log.getStaged().getSequence()
        && !TransitionIds.isAfter(id, getGcWatermarkId(namespaceId));
  }

  @Override
  public boolean isJoining(String namespaceId) {
    return logs.isJoining(namespaceId);
  }
}
