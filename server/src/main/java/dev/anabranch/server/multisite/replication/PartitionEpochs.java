package dev.anabranch.server.multisite.replication;

import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.StoredEpoch;
import dev.anabranch.server.namespace.NamespaceEpochs;
import dev.anabranch.server.partition.store.PageAllocator;
import dev.anabranch.server.partition.store.PartitionTable;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The epoch to which a partition's rows of each namespace belong; see {@link NamespaceEpochs}. It
 * is stored with the rows, so every backup and disk copy has it. Confined to the session's loop.
 */
public final class PartitionEpochs {
  private final LeaderSession leader;
  private final ReplicationContext context;
  private final Map<String, StoredEpoch> epochsByNamespace;

  private PartitionEpochs(
      LeaderSession leader, ReplicationContext context, Map<String, StoredEpoch> storedEpochs) {
    this.leader = leader;
    this.context = context;
    this.epochsByNamespace = storedEpochs;
  }

  /** Loads the epochs, and deletes dropped rows. The session must read nothing else before that. */
  public static CompletableFuture<PartitionEpochs> open(
      LeaderSession leader, ReplicationContext context) {
    return leader
        .read(PartitionEpochs::readStoredEpochs)
        .thenCompose(stored -> new PartitionEpochs(leader, context, stored).deleteDroppedRows());
  }

  private static Map<String, StoredEpoch> readStoredEpochs(KeyValueReader reader) {
    return LogKeys.readNamespaceRows(reader, PartitionTable.EPOCH.startKey(), StoredEpoch.parser());
  }

  private CompletableFuture<PartitionEpochs> deleteDroppedRows() {
    if (epochsByNamespace.values().stream().noneMatch(StoredEpoch::getDropped)) {
      return leader.awaitCommit().thenApply(_ -> this);
    }
    return leader.read(PageAllocator::readBitmaps).thenCompose(this::deleteDroppedRows);
  }

  private CompletableFuture<PartitionEpochs> deleteDroppedRows(PageAllocator allocator) {
    epochsByNamespace.forEach(
        (namespaceId, epoch) -> {
          if (epoch.getDropped()) {
            allocator.abandonPages(leader, namespaceId);
            for (PartitionTable table : PartitionTable.values()) {
              KeyBuilder prefix = table.startKey().addString(namespaceId);
              leader.deleteRange(prefix.build(), prefix.buildPrefixEnd());
            }
          }
        });
    epochsByNamespace.values().removeIf(StoredEpoch::getDropped);
    return leader.awaitCommit().thenApply(_ -> this);
  }

  /** Returns whether the rows are known to belong to the namespace's current epoch. */
  boolean isCurrent(String namespaceId) {
    NamespaceRecord namespace = context.directory().findById(namespaceId);
    return namespace != null && isCurrent(namespace);
  }

  boolean isCurrent(NamespaceRecord namespace) {
    long storedNumber = getStoredNumber(namespace.getId());
    long number = namespace.getEpoch().getNumber();
    return storedNumber == number || (storedNumber < number && isSource(namespace));
  }

  /** Refuses the entries of other sites. Those of a new namespace can precede its record. */
  void checkAcceptsEntries(String namespaceId) {
    boolean isLoaded = context.directory().isLoaded();
    NamespaceRecord namespace = context.directory().findById(namespaceId);
    if (namespace == null ? !isLoaded : !isCurrent(namespace)) {
      throw new ApiException(
          Code.UNAVAILABLE,
          "The rows of namespace %s at this site are not known to be of its epoch."
              .formatted(namespaceId));
    }
  }

  /** Stages the epoch of {@code namespace}, if it began with these rows or there are none. */
  void adoptEpoch(NamespaceRecord namespace, boolean hasRows) {
    long number = namespace.getEpoch().getNumber();
    if (getStoredNumber(namespace.getId()) < number && (!hasRows || isSource(namespace))) {
      storeEpoch(namespace.getId(), StoredEpoch.newBuilder().setNumber(number).build());
    }
  }

  /** Every service of the session caches rows, so the next session deletes them. */
  CompletableFuture<Void> dropRows(String namespaceId) {
    storeEpoch(
        namespaceId, StoredEpoch.newBuilder().setNumber(Long.MAX_VALUE).setDropped(true).build());
    return leader.awaitCommit().thenRun(() -> leader.getLoop().execute(leader::reopen));
  }

  private boolean isSource(NamespaceRecord namespace) {
    return NamespaceEpochs.isSource(
        namespace,
        context.topology().getLocalNode().site(),
        context.authority().getSiteIncarnation());
  }

  private long getStoredNumber(String namespaceId) {
    return epochsByNamespace
        .getOrDefault(namespaceId, StoredEpoch.getDefaultInstance())
        .getNumber();
  }

  private void storeEpoch(String namespaceId, StoredEpoch epoch) {
    epochsByNamespace.put(namespaceId, epoch);
    leader.put(PartitionTable.EPOCH.startKey().addString(namespaceId).build(), epoch.toByteArray());
  }
}
