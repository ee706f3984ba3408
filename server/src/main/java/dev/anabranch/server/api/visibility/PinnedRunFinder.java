package dev.anabranch.server.api.visibility;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.versioning.UnusedVersionsRequest;
import dev.anabranch.protocol.versioning.UnusedVersionsResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Searches the active site's index for open runs that are pinned to a worker version. Thread-safe.
 */
public final class PinnedRunFinder {
  static final PeerMethod<UnusedVersionsRequest, UnusedVersionsResponse> LIST_UNUSED_VERSIONS =
      new PeerMethod<>(
          "visibility.unused-versions",
          TrafficClass.DATA,
          UnusedVersionsRequest.parser(),
          UnusedVersionsResponse.parser());

  private static final Duration SEARCH_TIMEOUT = Duration.ofSeconds(3);

  private final Topology topology;
  private final GroupRouter router;

  public PinnedRunFinder(Topology topology, GroupRouter router) {
    this.topology = topology;
    this.router = router;
  }

  /**
   * Returns those of {@code versionIds} that no open run is pinned to. Every version counts as used
   * while a partition does not answer or can still receive stranded runs.
   *
   * <p>Partitions answer at different instants, between which a run can pass its version to a child
   * and close. So they are asked twice. If no pinned run has changed in between, none was open
   * anywhere when the first round ended.
   */
  public CompletableFuture<List<String>> listUnusedVersions(
      NamespaceRecord namespace, List<String> versionIds) {
    if (versionIds.isEmpty()) {
      return completedFuture(versionIds);
    }
    return askPartitions(namespace, versionIds)
        .thenCompose(
            firstRound -> {
              List<String> candidateIds = selectUnusedVersions(versionIds, firstRound, firstRound);
              return candidateIds.isEmpty()
                  ? completedFuture(candidateIds)
                  : askPartitions(namespace, candidateIds)
                      .thenApply(
                          secondRound ->
                              selectUnusedVersions(candidateIds, firstRound, secondRound));
            });
  }

  private CompletableFuture<List<UnusedVersionsResponse>> askPartitions(
      NamespaceRecord namespace, List<String> versionIds) {
    var request =
        UnusedVersionsRequest.newBuilder()
            .setNamespaceId(namespace.getId())
            .addAllVersionIds(versionIds)
            .build();
    List<CompletableFuture<UnusedVersionsResponse>> calls = new ArrayList<>();
    for (int index = 0; index < topology.getPartitionCount(); index++) {
      calls.add(
          router
              .callLeader(
                  namespace.getActiveSite(),
                  GroupId.forPartition(index),
                  LIST_UNUSED_VERSIONS,
                  request,
                  SEARCH_TIMEOUT)
              .exceptionally(_ -> UnusedVersionsResponse.getDefaultInstance()));
    }
    return Futures.collectAll(calls);
  }

  private static List<String> selectUnusedVersions(
      List<String> versionIds,
      List<UnusedVersionsResponse> firstRound,
      List<UnusedVersionsResponse> lastRound) {
    List<String> unusedIds = new ArrayList<>(versionIds);
    for (int index = 0; index < firstRound.size(); index++) {
      UnusedVersionsResponse first = firstRound.get(index);
      UnusedVersionsResponse last = lastRound.get(index);
      unusedIds.retainAll(last.getVersionIdsList());
      unusedIds.removeIf(
          id ->
              first.getLeaderEpoch() != last.getLeaderEpoch()
                  || first.getChangeCountsOrDefault(id, 0) != last.getChangeCountsOrDefault(id, 0));
    }
    return unusedIds;
  }
}
