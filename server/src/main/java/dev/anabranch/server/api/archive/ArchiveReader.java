package dev.anabranch.server.api.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.MemoryBudget;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.runtime.ScheduledTask;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.replication.PartitionStatus;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.archive.ArchiveExtents;
import dev.anabranch.server.archive.ArchivedRun;
import dev.anabranch.server.archive.Archives;
import dev.anabranch.server.archive.BatchLog;
import dev.anabranch.server.archive.Manifest;
import dev.anabranch.server.archive.PartitionArchive;
import dev.anabranch.server.multisite.replication.ReplicationControl;
import dev.anabranch.server.namespace.LossVersions;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.objectstore.ByteSources;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Finds archived runs for clients, within bounds of memory and time. Thread-safe. */
final class ArchiveReader {
  private static final long MAX_RESERVED_BYTES = 64 << 20;
  private static final long BYTES_PER_SEARCH = 8 << 20;
  private static final int MAX_WAITING_READ_COUNT = 512;
  private static final int MAX_CACHED_SCAN_COUNT = 1024;
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);

  private final NodeRuntime runtime;
  private final Topology topology;
  private final NamespaceDirectory directory;
  private final Archives archives;
  private final MemoryBudget budget = new MemoryBudget(MAX_RESERVED_BYTES);
  private final ArchiveExtents extents;
  private final ReplicationControl replication;
  // A scan outlives the call that began it, so a retry can read a run whose scan exceeds a
  // deadline.
  private final Cache<ScanKey, CompletableFuture<ArchivedRun>> scans =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_CACHED_SCAN_COUNT).build();

  /** The result of a scan depends only on the bytes of the item. */
  private record ScanKey(String namespaceId, String runId, long length, int checksum) {}

  /** {@code fields} are the serialized events of {@code segment}, or the description. */
  record RunPart(ArchivedRun.Segment segment, List<ByteString> fields, boolean isLast) {}

  /** An entry of the manifest of {@code batch}. */
  record Location(BatchLog.Batch batch, Manifest.Run run) {
    TransitionId getCloseId() {
      return batch.manifest().getCloseId(run);
    }

    boolean hasSameClose(Location other) {
      return getCloseId().equals(other.getCloseId());
    }
  }

  ArchiveReader(
      NodeRuntime runtime,
      Topology topology,
      NamespaceDirectory directory,
      Archives archives,
      ArchiveExtents extents,
      ReplicationControl replication) {
    this.replication = replication;
    this.extents = extents;
    this.runtime = runtime;
    this.topology = topology;
    this.directory = directory;
    this.archives = archives;
  }

  /** Throws {@code INVALID_ARGUMENT}, as Temporal does, if the namespace has no archive. */
  NamespaceRecord resolveNamespace(String name) {
    NamespaceRecord namespace = directory.getByName(name);
    if (!Archives.hasArchive(namespace)) {
      throw Errors.createInvalidArgument(
          "Namespace %s has no archive. Set one with `anabranch namespace update --archive`.",
          name);
    }
    return namespace;
  }

  int getPartitionIndex(NamespaceRecord namespace, String workflowId) {
    return new WorkflowKey(namespace.getId(), workflowId)
        .getPartitionIndex(topology.getPartitionCount());
  }

  PartitionArchive getArchive(NamespaceRecord namespace, String workflowId) {
    return archives.getArchive(namespace, getPartitionIndex(namespace, workflowId));
  }

  /**
   * Completes with the number of batches that {@code archive} is known to have had. A standby asks
   * the active site too, which can have deleted the runs of a batch that the standby has not seen.
   */
  CompletableFuture<Long> fetchKnownCount(PartitionArchive archive) {
    String localSite = topology.getLocalNode().site();
    NamespaceRecord namespace = directory.findById(archive.getAddress().namespaceId());
    List<String> otherSites =
        namespace == null || namespace.getActiveSite().equals(localSite)
            ? List.of()
            : List.of(namespace.getActiveSite());
    return extents
        .fetchLocalCount(archive, localSite)
        .thenCombine(extents.fetchMaxCount(archive, otherSites), Math::max);
  }

  /** An empty {@code runId} selects all runs of the workflow. */
  CompletableFuture<PartitionArchive.Candidates> findCandidates(
      PartitionArchive archive, String workflowId, String runId) {
    return fetchKnownCount(archive)
        .thenCompose(knownCount -> archive.findCandidates(workflowId, runId, knownCount));
  }

  /** Reads the segment that {@code selector} chooses of the preferred copy of a run. */
  CompletableFuture<Optional<RunPart>> readRun(
      NamespaceRecord namespace,
      String workflowId,
      String runId,
      Function<ArchivedRun, ArchivedRun.Segment> selector,
      CallContext context) {
    PartitionArchive archive = getArchive(namespace, workflowId);
    Supplier<CompletableFuture<Optional<Location>>> search =
        () ->
            findCandidates(archive, workflowId, runId)
                .thenCompose(
                    candidates ->
                        archive.runTask(
                            (log, index) ->
                                RunCopies.readCopies(
                                    log, index, candidates.batchNumbers(), workflowId, runId)))
                .thenCompose(copies -> selectCopy(archive, copies));
    return limitTime(
        context,
        runWithMemory(context, BYTES_PER_SEARCH, search)
            .thenCompose(
                location ->
                    location.isEmpty()
                        ? completedFuture(Optional.empty())
                        : readLocation(archive, location.get(), selector, context)));
  }

  /** Names the cause before the client's deadline passes, if the store does not answer. */
  <T> CompletableFuture<T> limitTime(CallContext context, CompletableFuture<T> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    ScheduledTask timeout =
        runtime
            .getControlLoop()
            .schedule(
                context.getReplyTime(),
                () ->
                    result.completeExceptionally(
                        new ApiException(
                            Code.UNAVAILABLE,
                            "The object store of the archive has not answered before the call's deadline.")));
    Futures.forwardResult(operation.whenComplete((_, _) -> timeout.cancel()), result);
    return result;
  }

  private CompletableFuture<Optional<RunPart>> readLocation(
      PartitionArchive archive,
      Location location,
      Function<ArchivedRun, ArchivedRun.Segment> selector,
      CallContext context) {
    return scanRun(archive, location)
        .thenCompose(
            run -> {
              ArchivedRun.Segment segment = selector.apply(run);
              boolean isLast = segment.equals(run.history().getLast());
              return runWithMemory(
                  context,
                  2L * segment.length(),
                  () ->
                      archive
                          .runTask(
                              (log, _) ->
                                  log.readSegment(location.batch(), location.run(), segment))
                          .thenApply(fields -> Optional.of(new RunPart(segment, fields, isLast))));
            });
  }

  private CompletableFuture<ArchivedRun> scanRun(PartitionArchive archive, Location location) {
    Manifest.Run run = location.run();
    var key =
        new ScanKey(archive.getAddress().namespaceId(), run.runId(), run.length(), run.checksum());
    CompletableFuture<ArchivedRun> scan = new CompletableFuture<>();
    CompletableFuture<ArchivedRun> earlierScan = scans.asMap().putIfAbsent(key, scan);
    if (earlierScan != null) {
      return earlierScan;
    }
    MemoryBudget.Reservation reservation =
        budget.reserveBytes(2 * Math.min(run.length(), ByteSources.CHUNK_BYTES));
    Futures.forwardResult(
        reservation
            .getGrant()
            .thenCompose(_ -> archive.runTask((log, _) -> log.scanRun(location.batch(), run)))
            .whenComplete(
                (_, failure) -> {
                  reservation.releaseBytes();
                  if (failure != null) {
                    scans.asMap().remove(key, scan);
                  }
                }),
        scan);
    return scan;
  }

  private <T> CompletableFuture<T> runWithMemory(
      CallContext context, long byteCount, Supplier<CompletableFuture<T>> operation) {
    Errors.requireBelowLimit(
        "reads of archives that wait on this node",
        budget.getWaitingCount(),
        MAX_WAITING_READ_COUNT);
    return context.runWithReservation(budget.reserveBytes(byteCount), operation);
  }

  private CompletableFuture<Optional<Location>> selectCopy(
      PartitionArchive archive, RunCopies copies) {
    if (!copies.isAmbiguous()) {
      return completedFuture(copies.findNewestCopy());
    }
    NamespaceRecord namespace = directory.findById(archive.getAddress().namespaceId());
    // The retirement of a site whose standby was behind can roll back any version.
    long lossVersion =
        namespace == null || namespace.getRetiredSitesCount() > 0
            ? Long.MAX_VALUE
            : LossVersions.getLatest(namespace);
    return fetchStatus(archive)
        .thenApply(status -> Optional.of(copies.selectCopy(status, lossVersion)));
  }

  /** Returns the logs and activations of the partition of {@code archive} at this site. */
  CompletableFuture<PartitionStatus> fetchStatus(PartitionArchive archive) {
    return replication.getStatus(
        topology.getLocalNode().site(),
        archive.getPartitionIndex(),
        archive.getAddress().namespaceId(),
        STATUS_TIMEOUT);
  }
}
