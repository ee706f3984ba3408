package dev.anabranch.server.multisite.replication;

import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.replication.WritePause;
import java.util.HashMap;
import java.util.Map;

/**
 * The write pauses of graceful failovers, one per namespace. A committed pause is this partition's
 * release of the lease: the target site can start as soon as all partitions have one and have
 * drained. It therefore stands until a namespace record proves that its attempt ended at the same
 * version.
 */
final class WritePauses {
  private final ReplicationSession session;
  private final Map<String, WritePause> pausesByNamespace;

  WritePauses(ReplicationSession session, Map<String, WritePause> storedPauses) {
    this.session = session;
    this.pausesByNamespace = new HashMap<>(storedPauses);
  }

  static Map<String, WritePause> readStoredPauses(KeyValueReader reader) {
    return LogKeys.readNamespaceRows(reader, LogKeys.startWritePauseKey(), WritePause.parser());
  }

  /** Stages {@code pause}, unless it is a delayed request of an earlier attempt. */
  void addPause(String namespaceId, WritePause pause) {
    WritePause current = pausesByNamespace.get(namespaceId);
    if (current == null || current.getAttemptId() < pause.getAttemptId()) {
      pausesByNamespace.put(namespaceId, pause);
      byte[] key = LogKeys.startWritePauseKey().addString(namespaceId).build();
      session.leader().put(key, pause.toByteArray());
    }
  }

  boolean isPaused(String namespaceId, long version) {
    WritePause pause = pausesByNamespace.get(namespaceId);
    if (pause == null || pause.getFailoverVersion() < version) {
      return false;
    }
    NamespaceRecord namespace = session.context().directory().findById(namespaceId);
    boolean hasAborted =
        namespace != null
            && namespace.getRevision() >= pause.getAttemptId()
            && namespace.getPendingFailover().getAttemptId() != pause.getAttemptId()
            && namespace.getFailoverVersion() == version;
    return !hasAborted;
  }
}
