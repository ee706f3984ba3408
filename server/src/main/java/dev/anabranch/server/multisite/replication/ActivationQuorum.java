package dev.anabranch.server.multisite.replication;

import com.google.common.collect.Maps;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.namespace.DirectoryCommand;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.SiteDetachment;
import dev.anabranch.protocol.replication.AcceptanceBound;
import dev.anabranch.protocol.replication.LogStatus;
import dev.anabranch.protocol.replication.VersionFenceResponse;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.server.namespace.DirectorySnapshot;
import dev.anabranch.server.namespace.NamespaceEpochs;
import dev.anabranch.server.namespace.NamespaceSites;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * Collects the fences that the activation of one version needs, and the entries that the fenced
 * sites can have confirmed (R9).
 */
final class ActivationQuorum {
  private static final Duration EPOCH_TIMEOUT = Duration.ofSeconds(2);

  private final ReplicationSession session;
  private final OriginLogs logs;
  private final VersionFences fences;
  private final SegmentFetcher fetcher;
  private final NamespaceRecord namespace;
  private final Map<String, VersionFenceResponse> responsesBySite = new TreeMap<>();
  private boolean isFetching;

  ActivationQuorum(
      ReplicationSession session,
      OriginLogs logs,
      VersionFences fences,
      SegmentFetcher fetcher,
      NamespaceRecord namespace) {
    this.session = session;
    this.logs = logs;
    this.fences = fences;
    this.fetcher = fetcher;
    this.namespace = namespace;
  }

  /** Asks {@code site} for its fence, unless its response is final. */
  void requestFence(String site, Runnable onResponse) {
    if (isIntact(site)) {
      return;
    }
    session.continueWith(
        fences.requestFence(site, namespace),
        response -> {
          responsesBySite.put(site, response);
          onResponse.run();
        },
        _ -> {});
  }

  boolean isReached() {
    Set<String> caughtUpSites =
        new HashSet<>(
            Maps.filterValues(responsesBySite, response -> countMissingEntries(response) == 0)
                .keySet());
    caughtUpSites.add(session.getLocalSite());
    NamespaceRecord current = session.findLiveNamespace(namespace.getId());
    if (current != null && current.getDeclarationPending()) {
      return !fences.isRecoveringFromDiskLoss(namespace.getId());
    }
    return current != null
        && responsesBySite.keySet().containsAll(listTailSources(current))
        && (!needsStrandedTails() || caughtUpSites.containsAll(responsesBySite.keySet()))
        && !needsNewEpoch(current)
        && SiteQuorums.isActivationQuorum(
            current,
            caughtUpSites,
            site -> isIntact(site) || isWithinBound(site, current, caughtUpSites),
            isDetachedSiteCovered(current));
  }

  /** Returns whether every site has lost its disks, and the epoch began with other rows. */
  private boolean needsNewEpoch(NamespaceRecord current) {
    DirectorySnapshot directory = session.context().directoryClient().getCachedDirectory();
    List<String> sites = NamespaceEpochs.listSourceSites(current);
    return directory.getFormatVersion() >= FormatVersions.VERSION_4
        && sites.stream().allMatch(this::hasLostDisks)
        && !sites.stream()
            .allMatch(
                site ->
                    NamespaceEpochs.isSource(
                        current, site, directory.getSite(site).getIncarnation()));
  }

  private boolean hasLostDisks(String site) {
    return site.equals(session.getLocalSite())
        ? fences.isRecoveringFromDiskLoss(namespace.getId())
        : responsesBySite
            .getOrDefault(site, VersionFenceResponse.getDefaultInstance())
            .getDisksLost();
  }

  /** An older response can be from an earlier incarnation, whose successor has other rows. */
  void requestEpochIfNeeded() {
    NamespaceRecord current = session.findLiveNamespace(namespace.getId());
    if (current != null
        && needsNewEpoch(current)
        && NamespaceEpochs.listSourceSites(current).stream()
            .map(responsesBySite::get)
            .filter(Objects::nonNull)
            .allMatch(response -> response.getNamespaceRevision() == current.getRevision())) {
      DirectoryCommand.Builder command =
          DirectoryCommand.newBuilder().setBeginEpoch(NamespaceEpochs.startCommand(current));
      Futures.logUnexpectedFailure(
          session.context().directoryClient().sendCommand(command, EPOCH_TIMEOUT));
    }
  }

  /** Returns the sites that have not answered, if the quorum needs one of them. */
  List<String> listAwaitedSites() {
    boolean isCatchingUp =
        responsesBySite.values().stream().anyMatch(response -> countMissingEntries(response) > 0);
    return isReached() || isCatchingUp
        ? List.of()
        : namespace.getSitesList().stream()
            .filter(
                site -> !site.equals(session.getLocalSite()) && !responsesBySite.containsKey(site))
            .toList();
  }

  /**
   * Returns whether this site has every confirmed entry that the recovering {@code site} accepted.
   */
  private boolean isWithinBound(String site, NamespaceRecord current, Set<String> caughtUpSites) {
    if (site.equals(session.getLocalSite()) && !fences.isDiskStateKnown(namespace.getId())) {
      return false;
    }
    AcceptanceBound bound =
        site.equals(session.getLocalSite())
            ? fences.getAcceptanceBound(current)
            : responsesBySite
                .getOrDefault(site, VersionFenceResponse.getDefaultInstance())
                .getAcceptanceBound();
    boolean hasLaterActivation =
        bound.getFailoverVersion() > 0
            && logs.describeLogs(namespace.getId()).stream()
                .filter(log -> log.getWatermark().getFailoverVersion() > bound.getFailoverVersion())
                .anyMatch(log -> hasConfirmableEntries(log.getActivation().getWatermarksList()));
    return hasLaterActivation
        || (bound.getWatermarksCount() > 0 && hasConfirmableEntries(bound.getWatermarksList()))
        || (bound.getBarrierRevision() > 0
            && caughtUpSites.stream()
                .filter(other -> !other.equals(site))
                .anyMatch(
                    other ->
                        isIntact(other) || hasCompletedBarrier(other, bound.getBarrierRevision())));
  }

  private boolean hasConfirmableEntries(List<Watermark> positions) {
    return positions.stream()
        .allMatch(position -> getCommittedSequence(position) >= getConfirmableSequence(position));
  }

  /** Starts to pull from the fenced site that brings the quorum closest with the fewest entries. */
  void fetchMissingEntries() {
    if (isFetching) {
      return;
    }
    Comparator<VersionFenceResponse> order =
        Comparator.comparing(VersionFenceResponse::getRecovering)
            .thenComparingLong(this::countMissingEntries);
    responsesBySite.entrySet().stream()
        .filter(entry -> countMissingEntries(entry.getValue()) > 0)
        .min(Map.Entry.comparingByValue(order))
        .ifPresent(entry -> fetchFrom(entry.getKey(), entry.getValue(), this::getRequiredSequence));
  }

  /** Fetches each log of {@code response} up to {@code endSequence}, earliest version first. */
  private void fetchFrom(
      String site, VersionFenceResponse response, ToLongFunction<Watermark> endSequence) {
    Optional<Watermark> incomplete =
        response.getLogsList().stream()
            .map(LogStatus::getWatermark)
            .filter(position -> getCommittedSequence(position) < endSequence.applyAsLong(position))
            .findFirst();
    isFetching = incomplete.isPresent() && !isReached();
    if (!isFetching) {
      return;
    }
    session.continueWith(
        fetcher.fetchNextSegment(
            site, namespace.getId(), incomplete.orElseThrow().getFailoverVersion()),
        // The parent of a confirmable entry can be part of a stranded tail that has won.
        stored ->
            fetchFrom(
                site, response, stored.getParentMissing() ? Watermark::getSequence : endSequence),
        _ -> {
          // The site can have failed, or lost its disks, since its response.
          responsesBySite.remove(site);
          isFetching = false;
        });
  }

  /**
   * Returns whether the attached sites together have all that the detached site has accepted.
   *
   * <p>A recovering site can have sent it entries and lost them since, if the detachment has ended.
   * That site's record is then newer than {@code current}.
   */
  private boolean isDetachedSiteCovered(NamespaceRecord current) {
    SiteDetachment detachment = current.getDetachment();
    boolean isRecordStale =
        responsesBySite.values().stream()
            .filter(VersionFenceResponse::getRecovering)
            .anyMatch(response -> response.getNamespaceRevision() > current.getRevision());
    return detachment.getComplete()
        && !isRecordStale
        && NamespaceSites.listAttachedSites(current).stream()
            .anyMatch(
                site ->
                    isIntact(site) || hasCompletedBarrier(site, detachment.getBarrierRevision()));
  }

  /** Returns false if the disks of {@code site} are copies from before that barrier. */
  private boolean hasCompletedBarrier(String site, long barrierRevision) {
    long completedRevision =
        site.equals(session.getLocalSite())
            ? fences.getCompletedBarrierRevision(namespace.getId())
            : responsesBySite
                .getOrDefault(site, VersionFenceResponse.getDefaultInstance())
                .getCompletedBarrierRevision();
    return completedRevision >= barrierRevision;
  }

  /**
   * Returns the sites that can have the only copy of a tail for which {@link TailRecovery} waits.
   */
  private List<String> listTailSources(NamespaceRecord current) {
    long versionLimit = fences.getMissingTailsBeforeVersion(namespace.getId());
    Set<Long> completeVersions =
        new CompleteVersions(session, logs, fences).listVersions(namespace.getId());
    return current.getFailoversList().stream()
        .filter(CompleteVersions::canHaveTailAtSource)
        .filter(failover -> failover.getSourceVersion() < versionLimit)
        .filter(failover -> !completeVersions.contains(failover.getSourceVersion()))
        .map(FailoverRecord::getSourceSite)
        .filter(site -> current.getSitesList().contains(site))
        .filter(site -> !site.equals(session.getLocalSite()))
        .toList();
  }

  /** A recovering partition can have shown a stranded tail that only other sites still store. */
  private boolean needsStrandedTails() {
    return fences.isRecovering(namespace.getId())
        || fences.getMissingTailsBeforeVersion(namespace.getId()) > 0;
  }

  private boolean isIntact(String site) {
    if (site.equals(session.getLocalSite())) {
      return !fences.isRecovering(namespace.getId());
    }
    VersionFenceResponse response = responsesBySite.get(site);
    return response != null && !response.getRecovering();
  }

  private long countMissingEntries(VersionFenceResponse response) {
    return response.getLogsList().stream()
        .map(LogStatus::getWatermark)
        .mapToLong(
            position -> Math.max(0, getRequiredSequence(position) - getCommittedSequence(position)))
        .sum();
  }

  private long getRequiredSequence(Watermark position) {
    return needsStrandedTails() ? position.getSequence() : getConfirmableSequence(position);
  }

  /** Excludes a tail that an earlier failover stranded, by the lag windows that any site knows. */
  private long getConfirmableSequence(Watermark position) {
    long version = position.getFailoverVersion();
    return responsesBySite.values().stream()
        .flatMap(response -> response.getLogsList().stream())
        .filter(log -> log.getWatermark().getFailoverVersion() > version)
        .mapToLong(
            later ->
                Watermarks.getOrStart(later.getActivation().getWatermarksList(), version)
                    .getSequence())
        .reduce(
            logs.limitToLagWindows(namespace.getId(), version, position.getSequence()), Math::min);
  }

  private long getCommittedSequence(Watermark position) {
    List<Watermark> committed = logs.listCommittedWatermarks(namespace.getId());
    return Watermarks.getOrStart(committed, position.getFailoverVersion()).getSequence();
  }
}
