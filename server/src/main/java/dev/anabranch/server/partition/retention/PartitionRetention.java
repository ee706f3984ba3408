package dev.anabranch.server.partition.retention;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.membership.GroupLeader;
import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.membership.LeaderEndpoint;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.archive.ArchiveExtents;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.PartitionTable;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;

/** The retention of one partition during one leader session. Confined to its loop. */
public final class PartitionRetention {
  private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(5);
  private static final long FULL_SWEEP_INTERVAL_MILLIS = Duration.ofMinutes(10).toMillis();
  private static final Set<PartitionTable> REPLICATION_TABLES =
      EnumSet.range(PartitionTable.REPLICATION_LOG, PartitionTable.WRITE_PAUSE);

  private final WorkflowStore store;
  private final LeaderSession session;
  private final PartitionArchiver archiver;
  private final RunExpiry expiry;
  private final SettlementReporter settlementReporter;
  private final SettlementBarrier barrier;
  private final TombstoneQueue tombstones;
  private final PurgeQueue purges;
  private final HeartbeatPurge heartbeats;
  private final RollbackExpiry rollbackExpiry;
  private final Set<String> droppedNamespaceIds = new HashSet<>();
  private final Set<String> dueNamespaceIds = new TreeSet<>();
  private long sweptRevision;
  private long nextFullSweepMillis;

  /** {@code settlements} takes a namespace ID and a committed transition. */
  public PartitionRetention(
      WorkflowStore store,
      BiFunction<String, TransitionId, AcknowledgementState> settlements,
      PurgedStepReader stepReader,
      GroupRouter router,
      Topology topology) {
    int partitionCount = topology.getPartitionCount();
    this.store = store;
    this.session = store.getSession();
    this.archiver = new PartitionArchiver(store, router, settlements);
    this.expiry = new RunExpiry(store, archiver);
    this.rollbackExpiry = new RollbackExpiry(store);
    this.settlementReporter = new SettlementReporter(store, settlements);
    this.barrier = new SettlementBarrier(store, router, partitionCount);
    this.tombstones = new TombstoneQueue(store, settlements, barrier);
    this.purges =
        new PurgeQueue(
            store,
            settlements,
            tombstones,
            stepReader,
            new MessageEffects(store, router, topology.getLocalNode().site(), partitionCount));
    this.heartbeats = new HeartbeatPurge(store, settlements);
  }

  /** Serves the calls of other partitions' retention at partition leaders. */
  public static <L extends GroupLeader> void registerMethods(
      LeaderEndpoint<L> endpoint, Function<L, PartitionRetention> accessor) {
    endpoint.register(
        SettlementBarrier.GET_STATUS,
        (leader, request) -> accessor.apply(leader).settlementReporter.getStatus(request));
    endpoint.register(
        MessageEffects.GET_STATUS,
        (leader, request) -> accessor.apply(leader).settlementReporter.getEffectStatus(request));
    endpoint.register(
        ArchiveExtents.GET_POSITION,
        (leader, request) -> accessor.apply(leader).archiver.readPosition(request));
    endpoint.register(
        ArchiveExtents.CHECK_ADDRESS,
        (leader, request) -> accessor.apply(leader).archiver.checkAddress(request));
  }

  /** Call it before the partition stores a transition. */
  public void start() {
    store.addStateListener(expiry::handleStateChange);
    store.addStateListener(archiver::handleStateChange);
    store.addStateListener(tombstones::handleStateChange);
    store.addStateListener(settlementReporter::handleStateChange);
    store.getWriter().setPurgeRequestHandler(purges::addRequest);
    store.getWriter().setSupersededHeartbeatHandler(heartbeats::addRequest);
    store.getWriteLease().addWritableListener(dueNamespaceIds::add);
    session.getLoop().schedule(SWEEP_INTERVAL, this::sweepNamespaces);
  }

  public void close() {
    archiver.close();
  }

  private void sweepNamespaces() {
    for (NamespaceRecord namespace : takeDueNamespaces()) {
      archiver.updateNamespace(namespace);
      if (!namespace.getDeleted()) {
        expiry.sweepNamespace(namespace.getId());
        purges.sweepNamespace(namespace.getId());
        heartbeats.sweepNamespace(namespace.getId());
        tombstones.sweepNamespace(namespace.getId());
        rollbackExpiry.sweepNamespace(namespace);
      } else if (droppedNamespaceIds.add(namespace.getId())) {
        barrier.removeNamespace(namespace.getId());
        dropNamespace(namespace.getId());
      }
    }
    session.getLoop().schedule(SWEEP_INTERVAL, this::sweepNamespaces);
  }

  /**
   * Includes idle namespaces only after a change of the directory, and for {@link RollbackExpiry}.
   */
  private List<NamespaceRecord> takeDueNamespaces() {
    NamespaceDirectory directory = store.getContext().getDirectory();
    long nowMillis = store.getContext().getWitnessedTimeMillis();
    if (directory.getRevision() != sweptRevision || nowMillis >= nextFullSweepMillis) {
      sweptRevision = directory.getRevision();
      nextFullSweepMillis = nowMillis + FULL_SWEEP_INTERVAL_MILLIS;
      return directory.listNamespaces();
    }
    dueNamespaceIds.addAll(archiver.listPendingNamespaceIds());
    dueNamespaceIds.addAll(expiry.listPendingNamespaceIds());
    dueNamespaceIds.addAll(purges.listPendingNamespaceIds());
    dueNamespaceIds.addAll(heartbeats.listPendingNamespaceIds());
    dueNamespaceIds.addAll(tombstones.listPendingNamespaceIds());
    List<NamespaceRecord> namespaces =
        dueNamespaceIds.stream().map(directory::findById).filter(Objects::nonNull).toList();
    dueNamespaceIds.clear();
    return namespaces;
  }

  private void dropNamespace(String namespaceId) {
    KeyBuilder heads = PartitionTable.WORKFLOW_HEAD.startKey().addString(namespaceId);
    Futures.handleOrHalt(
        store.getContext().getRuntime(),
        session.read(reader -> RowSweep.readKeys(reader, heads.build(), heads.buildPrefixEnd(), 1)),
        firstKeys -> {
          if (!firstKeys.isEmpty()) {
            deleteRows(namespaceId);
          }
        },
        failure -> Failures.reportFailure("the deleted namespace " + namespaceId, failure));
  }

  private void deleteRows(String namespaceId) {
    store.getCache().clearDiskCache();
    store.getPacker().abandonPages(namespaceId);
    for (PartitionTable table : PartitionTable.values()) {
      if (!REPLICATION_TABLES.contains(table)) {
        KeyBuilder prefix = table.startKey().addString(namespaceId);
        session.deleteRange(prefix.build(), prefix.buildPrefixEnd());
      }
    }
  }
}
