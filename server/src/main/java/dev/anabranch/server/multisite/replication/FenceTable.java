package dev.anabranch.server.multisite.replication;

import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.replication.Fence;
import java.util.HashMap;
import java.util.Map;

/**
 * The fences of a partition, one per namespace. A committed fence is this partition's release of
 * the lease: the target site can start as soon as all partitions have one and have drained. It
 * therefore stands until a namespace record proves that its attempt ended at the same version.
 */
final class FenceTable {
  private final ReplicationSession session;
  private final Map<String, Fence> fencesByNamespace;

  FenceTable(ReplicationSession session, Map<String, Fence> storedFences) {
    this.session = session;
    this.fencesByNamespace = new HashMap<>(storedFences);
  }

  static Map<String, Fence> readStoredFences(KeyValueReader reader) {
    return LogKeys.readNamespaceRows(reader, LogKeys.startFenceKey(), Fence.parser());
  }

  /** Stages {@code fence}, unless it is a delayed request of an earlier attempt. */
  void addFence(String namespaceId, Fence fence) {
    Fence current = fencesByNamespace.get(namespaceId);
    if (current == null || current.getAttemptId() < fence.getAttemptId()) {
      fencesByNamespace.put(namespaceId, fence);
      byte[] key = LogKeys.startFenceKey().addString(namespaceId).build();
      session.leader().put(key, fence.toByteArray());
    }
  }

  boolean isFenced(String namespaceId, long version) {
    Fence fence = fencesByNamespace.get(namespaceId);
    if (fence == null || fence.getFailoverVersion() < version) {
      return false;
    }
    NamespaceRecord namespace = session.context().directory().findById(namespaceId);
    boolean hasAborted =
        namespace != null
            && namespace.getRevision() >= fence.getAttemptId()
            && namespace.getPendingFailover().getAttemptId() != fence.getAttemptId()
            && namespace.getFailoverVersion() == version;
    return !hasAborted;
  }
}
