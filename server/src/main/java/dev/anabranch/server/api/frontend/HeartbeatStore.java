package dev.anabranch.server.api.frontend;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.protocol.frontend.FindWorkersRequest;
import dev.anabranch.protocol.frontend.FindWorkersResponse;
import dev.anabranch.protocol.frontend.StoreHeartbeatRequest;
import io.temporal.api.enums.v1.WorkerStatus;
import io.temporal.api.worker.v1.WorkerHeartbeat;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;

/** The latest heartbeat of each worker that hashes to this node. In memory only. Thread-safe. */
final class HeartbeatStore {
  private static final Duration RETENTION = Duration.ofMinutes(5);

  /** About 40,000 workers fit, which is a whole site on a single node. */
  private static final long MAX_TOTAL_BYTES = 48 << 20;

  /** The heap for an entry besides its key and its serialized heartbeat. */
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  private final NodeClock clock;
  private final NavigableMap<String, StoredHeartbeat> heartbeatsByKey = new TreeMap<>();
  private final SequencedSet<String> keysByAge = new LinkedHashSet<>();
  private long totalBytes;

  HeartbeatStore(NodeClock clock) {
    this.clock = clock;
  }

  synchronized void storeHeartbeat(StoreHeartbeatRequest request) {
    WorkerHeartbeat heartbeat = request.getHeartbeat();
    String key = createKey(request.getNamespaceId(), heartbeat.getWorkerInstanceKey());
    removeHeartbeat(key);
    if (heartbeat.getStatus() != WorkerStatus.WORKER_STATUS_SHUTDOWN) {
      StoredHeartbeat stored =
          new StoredHeartbeat(heartbeat.toByteString(), clock.getMonotonicNanos());
      heartbeatsByKey.put(key, stored);
      keysByAge.add(key);
      totalBytes += stored.estimateHeapBytes(key);
    }
    removeOldHeartbeats();
  }

  synchronized FindWorkersResponse findWorkers(FindWorkersRequest request) {
    removeOldHeartbeats();
    String namespacePrefix = createKey(request.getNamespaceId(), "");
    List<WorkerHeartbeat> heartbeats =
        heartbeatsByKey.tailMap(namespacePrefix + request.getFirstInstanceKey()).entrySet().stream()
            .takeWhile(entry -> entry.getKey().startsWith(namespacePrefix))
            .map(
                entry ->
                    StoredRows.parseRow(
                        WorkerHeartbeat.parser(), entry.getValue().bytes().toByteArray()))
            .filter(WorkerFilter.parseQuery(request.getQuery()))
            .limit(request.getMaxCount())
            .toList();
    return FindWorkersResponse.newBuilder().addAllHeartbeats(heartbeats).build();
  }

  private void removeOldHeartbeats() {
    while (!keysByAge.isEmpty()) {
      StoredHeartbeat oldest = requireNonNull(heartbeatsByKey.get(keysByAge.getFirst()));
      long ageNanos = clock.getMonotonicNanos() - oldest.arrivalNanos();
      if (totalBytes <= MAX_TOTAL_BYTES && ageNanos < RETENTION.toNanos()) {
        return;
      }
      removeHeartbeat(keysByAge.getFirst());
    }
  }

  private void removeHeartbeat(String key) {
    StoredHeartbeat removed = heartbeatsByKey.remove(key);
    if (removed != null) {
      keysByAge.remove(key);
      totalBytes -= removed.estimateHeapBytes(key);
    }
  }

  private static String createKey(String namespaceId, String instanceKey) {
    return namespaceId + "/" + instanceKey;
  }

  /** A parsed heartbeat can take 16 times its serialized size. */
  private record StoredHeartbeat(ByteString bytes, long arrivalNanos) {
    long estimateHeapBytes(String key) {
      return ENTRY_OVERHEAD_BYTES + 2L * key.length() + bytes.size();
    }
  }
}
