package dev.anabranch.server.archive;

import com.google.common.collect.Comparators;
import com.google.protobuf.Empty;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.archive.ArchivePosition;
import dev.anabranch.protocol.archive.ArchivePositionRequest;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.namespace.NamespaceDirectory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Asks partition leaders how many batches an archive is known to have. The store cannot tell,
 * because it looks complete after the loss of its last batches. Thread-safe.
 */
public final class ArchiveExtents {
  public static final PeerMethod<ArchivePositionRequest, ArchivePosition> GET_POSITION =
      new PeerMethod<>(
          "archive.getPosition",
          TrafficClass.DATA,
          ArchivePositionRequest.parser(),
          ArchivePosition.parser());

  /** Fails with {@code UNAVAILABLE} while the leader can append to any other URL or archive. */
  public static final PeerMethod<ArchivePositionRequest, Empty> CHECK_ADDRESS =
      new PeerMethod<>(
          "archive.checkAddress",
          TrafficClass.DATA,
          ArchivePositionRequest.parser(),
          Empty.parser());

  private static final Duration LOCAL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration REMOTE_TIMEOUT = Duration.ofSeconds(1);

  private final GroupRouter router;
  private final NamespaceDirectory directory;

  public ArchiveExtents(GroupRouter router, NamespaceDirectory directory) {
    this.router = router;
    this.directory = directory;
  }

  /** Fails if the leader at {@code localSite} does not answer. */
  public CompletableFuture<Long> fetchLocalCount(PartitionArchive archive, String localSite) {
    return fetchCount(archive, localSite, LOCAL_TIMEOUT);
  }

  /** Completes with the greatest count of those {@code sites} that answer. */
  public CompletableFuture<Long> fetchMaxCount(PartitionArchive archive, List<String> sites) {
    if (directory.getFormatVersion() < FormatVersions.VERSION_5) {
      return CompletableFuture.completedFuture(0L);
    }
    return Futures.collectAll(
            sites.stream()
                .map(site -> fetchCount(archive, site, REMOTE_TIMEOUT).exceptionally(_ -> 0L))
                .toList())
        .thenApply(counts -> counts.stream().reduce(0L, Math::max));
  }

  /** Calls {@link #CHECK_ADDRESS} at the active site, with this node's current settings. */
  CompletableFuture<Empty> checkAddress(String namespaceId, int partitionIndex, Duration timeout) {
    NamespaceRecord namespace = directory.findById(namespaceId);
    if (namespace == null
        || namespace.getDeleted()
        || directory.getFormatVersion() < FormatVersions.VERSION_5) {
      return CompletableFuture.completedFuture(Empty.getDefaultInstance());
    }
    return router.callLeader(
        namespace.getActiveSite(),
        GroupId.forPartition(partitionIndex),
        CHECK_ADDRESS,
        createRequest(ArchiveAddress.fromNamespace(namespace)),
        Comparators.min(timeout, LOCAL_TIMEOUT));
  }

  private static ArchivePositionRequest createRequest(ArchiveAddress address) {
    return ArchivePositionRequest.newBuilder()
        .setNamespaceId(address.namespaceId())
        .setUrl(address.url())
        .setArchiveId(address.archiveId())
        .build();
  }

  private CompletableFuture<Long> fetchCount(
      PartitionArchive archive, String site, Duration timeout) {
    GroupId group = GroupId.forPartition(archive.getPartitionIndex());
    return router
        .callLeader(site, group, GET_POSITION, createRequest(archive.getAddress()), timeout)
        .thenApply(ArchivePosition::getBatchCount);
  }
}
