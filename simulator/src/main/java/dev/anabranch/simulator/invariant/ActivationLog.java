package dev.anabranch.simulator.invariant;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.protocol.replication.LogDescriptor;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.environment.Scheduler;
import dev.anabranch.simulator.ledger.PartitionRows;
import dev.anabranch.simulator.ledger.StoredTransition;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Records when each partition of each site first applied the activation of a failover version. */
final class ActivationLog {
  private final Scheduler scheduler;
  private final Map<Location, NavigableMap<Long, Long>> commitNanosByVersion = new HashMap<>();

  private record Location(String site, int partitionIndex, String namespaceId) {}

  ActivationLog(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void observeRow(String site, byte[] key, byte[] value) {
    if (PartitionRows.isInTable(key, PartitionTable.REPLICATION_DESCRIPTOR)
        && PartitionRows.parseRow(LogDescriptor.parser(), ByteString.copyFrom(value))
            .hasActivation()) {
      KeyParser fields = PartitionRows.parseKey(key);
      getActivations(new Location(site, PartitionRows.getPartitionIndex(key), fields.readString()))
          .putIfAbsent(fields.readLong(), scheduler.getNowNanos());
    }
  }

  /** Returns the commit time of each later version at the origin of {@code transition}. */
  Map<Long, Long> getLaterActivations(StoredTransition transition) {
    Location origin =
        new Location(
            transition.getOriginSite(),
            transition.getTree().getPartitionIndex(),
            transition.getTree().getKey().namespaceId());
    return getActivations(origin).tailMap(transition.getVersion(), false);
  }

  /** Returns the versions strictly between two transitions that any partition has activated. */
  Set<Long> getVersionsBetween(StoredTransition earlier, StoredTransition later) {
    String namespaceId = earlier.getTree().getKey().namespaceId();
    return commitNanosByVersion.entrySet().stream()
        .filter(entry -> entry.getKey().namespaceId().equals(namespaceId))
        .flatMap(entry -> entry.getValue().keySet().stream())
        .filter(version -> earlier.getVersion() < version && version < later.getVersion())
        .collect(Collectors.toSet());
  }

  private NavigableMap<Long, Long> getActivations(Location location) {
    return commitNanosByVersion.computeIfAbsent(location, _ -> new TreeMap<>());
  }
}
