package dev.anabranch.server.multisite.failover;

import com.google.common.collect.Comparators;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.replication.PartitionStatus;
import dev.anabranch.protocol.replication.PeerLag;
import dev.anabranch.protocol.replication.RelayedPartitionCall;
import dev.anabranch.protocol.replication.SiteChangeBarrier;
import dev.anabranch.protocol.replication.WritePause;
import dev.anabranch.protocol.replication.WritePauseRequest;
import dev.anabranch.server.multisite.replication.ReplicationControl;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The steps of a failover that involve every partition of a site. */
final class ReplicationProbe {
  /** The highest lag at which a graceful failover starts to pause writes. */
  private static final Duration MAX_GRACEFUL_LAG = Duration.ofSeconds(1);

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
  private static final Duration COMPARISON_TIMEOUT = Duration.ofMillis(500);
  private static final Duration TARGET_CHECK_TIMEOUT = Duration.ofSeconds(2);

  /** A site that is at most this far behind the best one catches up within seconds. */
  private static final long MAX_CURRENT_LAG_ENTRY_COUNT = 10_000;

  private final ReplicationControl control;
  private final PartitionRelay relay;
  private final SitePreference preference;
  private final NodeClock clock;
  private final EventLoop loop;
  private final int partitionCount;

  ReplicationProbe(FailoverContext context) {
    this.control = new ReplicationControl(context.router());
    this.relay = new PartitionRelay(context);
    this.preference = new SitePreference(context);
    this.clock = context.runtime().getClock();
    this.loop = context.runtime().getControlLoop();
    this.partitionCount = context.topology().getPartitionCount();
  }

  /**
   * Completes when each partition of the active site has had low lag to {@code targetSite}, and
   * that site has free disk space and has caught up since its last restart.
   */
  CompletableFuture<?> awaitLowLag(NamespaceRecord namespace, String targetSite, Duration timeout) {
    return retryOnAllPartitions(
        timeout,
        (partitionIndex, remainingTime) ->
            readStatus(
                    namespace, partitionIndex, namespace.getActiveSite(), targetSite, remainingTime)
                .thenApply(status -> requireLowLag(status, targetSite))
                .thenCompose(
                    _ ->
                        readStatus(
                            namespace,
                            partitionIndex,
                            targetSite,
                            namespace.getActiveSite(),
                            remainingTime))
                .thenApply(status -> requireFreeSpace(status, targetSite))
                .thenApply(status -> requireRecovered(status, targetSite)));
  }

  /** Completes when no partition of {@code site} can act on a record before {@code namespace}. */
  CompletableFuture<?> applyBarrier(String site, NamespaceRecord namespace, Duration timeout) {
    SiteChangeBarrier barrier =
        SiteChangeBarrier.newBuilder()
            .setNamespaceId(namespace.getId())
            .setRevision(namespace.getRevision())
            .build();
    return retryOnAllPartitions(
        timeout,
        (partitionIndex, remainingTime) ->
            control.applyBarrier(site, partitionIndex, barrier, remainingTime));
  }

  /**
   * Completes when every partition of the source site has paused its writes and the target has its
   * log.
   */
  CompletableFuture<?> drainPartitions(
      String namespaceId, FailoverRecord attempt, Duration timeout) {
    WritePauseRequest request =
        WritePauseRequest.newBuilder()
            .setNamespaceId(namespaceId)
            .setTargetSite(attempt.getTargetSite())
            .setWritePause(
                WritePause.newBuilder()
                    .setFailoverVersion(attempt.getSourceVersion())
                    .setAttemptId(attempt.getAttemptId()))
            .build();
    return retryOnAllPartitions(
        timeout,
        (partitionIndex, remainingTime) ->
            relay.callPartition(
                createCall(attempt.getSourceSite(), partitionIndex, remainingTime)
                    .setWritePause(request)
                    .build(),
                attempt.getTargetSite()));
  }

  /**
   * Returns those of {@code sites} at which no partition reports that it awaits a snapshot. Sites
   * with more partitions that answer and have caught up come first, and then those without a full
   * disk. Among those that are current, {@link SitePreference} decides, and then the number of log
   * entries.
   */
  CompletableFuture<List<String>> rankEligibleSites(String namespaceId, List<String> sites) {
    return Futures.collectAll(
            sites.stream()
                .map(site -> measureProgress(namespaceId, site, COMPARISON_TIMEOUT))
                .toList())
        .thenCombine(preference.createOrder(namespaceId, sites), ReplicationProbe::rankSites);
  }

  private static List<String> rankSites(
      List<SiteProgress> measurements, Comparator<String> preference) {
    long maxEntryCount = measurements.stream().mapToLong(SiteProgress::entryCount).max().orElse(0);
    long minCurrentCount = maxEntryCount - MAX_CURRENT_LAG_ENTRY_COUNT;
    return measurements.stream()
        .filter(progress -> progress.pendingSnapshotCount() == 0)
        .sorted(
            Comparator.comparingInt(SiteProgress::partitionCount)
                .thenComparing(progress -> !progress.hasFullDisk())
                .thenComparingLong(progress -> Math.min(progress.entryCount(), minCurrentCount))
                .thenComparing(SiteProgress::site, preference.reversed())
                .thenComparingLong(SiteProgress::entryCount)
                .reversed())
        .map(SiteProgress::site)
        .toList();
  }

  /**
   * Ranks those of {@code sites} that can take over from an active site at which only some
   * partitions have failed. All their partitions answer and have caught up. The list is empty if
   * there is no such site, or if each of {@code partitionIndexes} answers at the active site after
   * all.
   */
  CompletableFuture<List<String>> rankCompleteSites(
      NamespaceRecord namespace, List<Integer> partitionIndexes, List<String> sites) {
    String namespaceId = namespace.getId();
    CompletableFuture<List<Boolean>> answers =
        Futures.collectAll(
            partitionIndexes.stream()
                .map(
                    index ->
                        control
                            .getStatusWithoutActivations(
                                namespace.getActiveSite(), index, namespaceId, TARGET_CHECK_TIMEOUT)
                            .handle((_, failure) -> failure == null))
                .toList());
    return measureCompleteSites(namespaceId, sites)
        .thenCombine(preference.createOrder(namespaceId, sites), ReplicationProbe::rankSites)
        .thenCombine(
            answers,
            (completeSites, hasAnswered) ->
                hasAnswered.contains(false) ? completeSites : List.of());
  }

  CompletableFuture<SiteProgress> measureTarget(String namespaceId, String site) {
    return measureProgress(namespaceId, site, TARGET_CHECK_TIMEOUT);
  }

  /** Returns those of {@code sites} at which every partition answers and has caught up. */
  CompletableFuture<List<String>> listCompleteSites(String namespaceId, List<String> sites) {
    return measureCompleteSites(namespaceId, sites)
        .thenApply(measurements -> rankSites(measurements, (_, _) -> 0));
  }

  private CompletableFuture<List<SiteProgress>> measureCompleteSites(
      String namespaceId, List<String> sites) {
    return Futures.collectAll(sites.stream().map(site -> measureTarget(namespaceId, site)).toList())
        .thenApply(
            measurements ->
                measurements.stream()
                    .filter(progress -> progress.partitionCount() == partitionCount)
                    .toList());
  }

  /** Completes when no partition of the detached {@code site} has yet to record its detachment. */
  CompletableFuture<?> awaitDetachmentRecorded(String namespaceId, String site, Duration timeout) {
    return retryOnAllPartitions(
        timeout,
        (partitionIndex, remainingTime) ->
            control
                .getStatusWithoutActivations(site, partitionIndex, namespaceId, remainingTime)
                .thenApply(
                    status -> {
                      if (status.getNeedsDetachment()) {
                        throw new ApiException(
                            Code.UNAVAILABLE, "site " + site + " has not recorded its detachment");
                      }
                      return status;
                    }));
  }

  private CompletableFuture<PartitionStatus> readStatus(
      NamespaceRecord namespace,
      int partitionIndex,
      String site,
      String relaySite,
      Duration remainingTime) {
    RelayedPartitionCall.Builder call =
        createCall(site, partitionIndex, extendLastCall(remainingTime));
    call.getGetStatusBuilder().setNamespaceId(namespace.getId());
    return relay.callPartition(call.build(), relaySite);
  }

  private static RelayedPartitionCall.Builder createCall(
      String site, int partitionIndex, Duration timeout) {
    return RelayedPartitionCall.newBuilder()
        .setSite(site)
        .setPartitionIndex(partitionIndex)
        .setTimeoutMillis(timeout.toMillis());
  }

  private CompletableFuture<SiteProgress> measureProgress(
      String namespaceId, String site, Duration timeout) {
    return callAllPartitions(
            partitionIndex ->
                control
                    .getStatusWithoutActivations(site, partitionIndex, namespaceId, timeout)
                    .thenApply(Optional::of)
                    .exceptionally(_ -> Optional.empty()))
        .thenApply(responses -> responses.stream().flatMap(Optional::stream).toList())
        .thenApply(
            statuses ->
                new SiteProgress(
                    site,
                    (int)
                        statuses.stream()
                            .filter(status -> !status.getRecovering() && !status.getMissingTails())
                            .count(),
                    statuses.stream().mapToLong(ReplicationProbe::countEntries).sum(),
                    statuses.stream().filter(PartitionStatus::getAwaitsSnapshot).count(),
                    statuses.stream().anyMatch(PartitionStatus::getMissingTails),
                    statuses.stream().anyMatch(PartitionStatus::getRecovering),
                    statuses.size() < partitionCount,
                    statuses.stream().anyMatch(status -> status.getFullDiskNodesCount() > 0),
                    statuses.stream().anyMatch(status -> status.getAwaitedVersionsCount() > 0)));
  }

  private <T> CompletableFuture<List<T>> retryOnAllPartitions(
      Duration timeout, BiFunction<Integer, Duration, CompletableFuture<T>> call) {
    long deadlineNanos = clock.getMonotonicNanos() + timeout.toNanos();
    Supplier<Duration> remainingTime =
        () -> Duration.ofNanos(Math.max(0, deadlineNanos - clock.getMonotonicNanos()));
    return callAllPartitions(
        partitionIndex ->
            Futures.retryWhileUnavailable(
                    loop,
                    RETRY_INTERVAL,
                    remainingTime,
                    () -> call.apply(partitionIndex, remainingTime.get()))
                .exceptionally(
                    failure -> {
                      String cause = Futures.requireApiException(failure).getMessage();
                      throw new ApiException(
                          Code.ABORTED, "partition " + partitionIndex + ": " + cause);
                    }));
  }

  private <T> CompletableFuture<List<T>> callAllPartitions(IntFunction<CompletableFuture<T>> call) {
    return Futures.collectAll(IntStream.range(0, partitionCount).mapToObj(call).toList());
  }

  private static PartitionStatus requireLowLag(PartitionStatus status, String targetSite) {
    PeerLag lag =
        status.getPeersList().stream()
            .filter(peer -> peer.getSite().equals(targetSite))
            .findFirst()
            .orElse(PeerLag.getDefaultInstance());
    if (!lag.getReachable() || lag.getReceivingSnapshot()) {
      String state = lag.getReceivingSnapshot() ? "is receiving a snapshot" : "is unreachable";
      throw new ApiException(Code.UNAVAILABLE, "site " + targetSite + " " + state);
    }
    if (lag.getAgeMillis() > MAX_GRACEFUL_LAG.toMillis()) {
      throw new ApiException(
          Code.UNAVAILABLE, "site %s lags by %d ms".formatted(targetSite, lag.getAgeMillis()));
    }
    return status;
  }

  static String describeMissingTails(String site) {
    return "site %s has restarted, and can have shown events that only an unreachable site has; reconnect or retire that site"
        .formatted(site);
  }

  /** Otherwise the timeout of the last call would hide the cause of the earlier refusals. */
  private static Duration extendLastCall(Duration remainingTime) {
    return Comparators.max(remainingTime, COMPARISON_TIMEOUT);
  }

  private static PartitionStatus requireFreeSpace(PartitionStatus status, String site) {
    if (status.getFullDiskNodesCount() > 0) {
      throw new ApiException(
          Code.FAILED_PRECONDITION,
          "the disks of the nodes %s of site %s are full"
              .formatted(status.getFullDiskNodesList(), site));
    }
    return status;
  }

  private static PartitionStatus requireRecovered(PartitionStatus status, String site) {
    if (status.getRecovering()) {
      throw new ApiException(Code.UNAVAILABLE, "site " + site + " is catching up");
    }
    if (status.getMissingTails()) {
      throw new ApiException(Code.UNAVAILABLE, describeMissingTails(site));
    }
    return status;
  }

  private static long countEntries(PartitionStatus status) {
    return status.getLogsList().stream().mapToLong(log -> log.getWatermark().getSequence()).sum();
  }

  /**
   * @param partitionCount how many partitions answer and have caught up
   */
  record SiteProgress(
      String site,
      int partitionCount,
      long entryCount,
      long pendingSnapshotCount,
      boolean hasMissingTails,
      boolean isRecovering,
      boolean hasSilentPartition,
      boolean hasFullDisk,
      boolean awaitsTail) {}
}
