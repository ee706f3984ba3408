package dev.anabranch.server.multisite.replication;

import com.google.common.collect.Lists;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.replication.LogStatus;
import dev.anabranch.protocol.replication.VersionFenceResponse;
import dev.anabranch.protocol.replication.Watermark;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Ends the recovery of a standby partition after a restart, or after the loss of its site's disks.
 *
 * <p>An active site that has activated its version has every transition that is confirmed or can
 * still become so. The partition has therefore recovered once it stores what that site had at some
 * time after the loss. At the active site, {@link Activator} ends the recovery.
 *
 * <p>Before it has any of those entries, the partition stores an {@link AcceptanceBound}. With
 * that, it is the second site of an activation if the active site fails meanwhile.
 *
 * <p>The partition can also have shown a stranded tail that the active site lacks. It fetches those
 * of every other site that responds, and leaves the rest to {@link TailRecovery}.
 */
final class StandbyRecovery {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);
  private static final Duration DETACHED_SITE_TIMEOUT = Duration.ofSeconds(1);

  private final ReplicationSession session;
  private final OriginLogs logs;
  private final VersionFences fences;
  private final SegmentFetcher fetcher;
  private final TailRecovery tailRecovery;
  private final Set<String> recoveringNamespaceIds = new HashSet<>();

  StandbyRecovery(
      ReplicationSession session, OriginLogs logs, VersionFences fences, SegmentFetcher fetcher) {
    this.session = session;
    this.logs = logs;
    this.fences = fences;
    this.fetcher = fetcher;
    this.tailRecovery = new TailRecovery(session, logs, fences);
  }

  void handleNamespaceChange(String namespaceId) {
    fences.recordBound(namespaceId);
    tailRecovery.handleNamespaceChange(namespaceId);
    // The record is read second, so that it is from after a restart.
    boolean isBlocked = session.restartGuard().isBlocked(namespaceId);
    NamespaceRecord namespace = session.findLiveNamespace(namespaceId);
    if (namespace == null
        || namespace.getActiveSite().equals(session.getLocalSite())
        || isBlocked
        || !fences.isRecovering(namespaceId)
        || !recoveringNamespaceIds.add(namespaceId)) {
      return;
    }
    session.continueWith(
        fences.requestFence(namespace.getActiveSite(), namespace),
        response -> handleResponse(namespace, response),
        _ -> scheduleRestart(namespaceId));
  }

  private void handleResponse(NamespaceRecord namespace, VersionFenceResponse response) {
    if (response.getRecovering()) {
      scheduleRestart(namespace.getId());
    } else {
      startCatchUp(namespace, Lists.transform(response.getLogsList(), LogStatus::getWatermark));
    }
  }

  private void startCatchUp(NamespaceRecord namespace, List<Watermark> positions) {
    if (Watermarks.hasActivation(positions, namespace.getFailoverVersion())) {
      fences.recordActivePositions(namespace, positions);
      new CatchUp(namespace, positions).start();
    } else {
      scheduleRestart(namespace.getId());
    }
  }

  private void scheduleRestart(String namespaceId) {
    session.schedule(
        RETRY_INTERVAL,
        () -> {
          recoveringNamespaceIds.remove(namespaceId);
          handleNamespaceChange(namespaceId);
        });
  }

  /** One attempt, which a change of the namespace's record ends. */
  private final class CatchUp {
    private final NamespaceRecord namespace;
    private final List<Watermark> activePositions;
    private final Set<String> pendingSites;
    private final Set<String> respondingSites = new HashSet<>();
    private boolean hasEnded;
    private boolean hasSkippedSite;

    CatchUp(NamespaceRecord namespace, List<Watermark> activePositions) {
      this.namespace = namespace;
      this.activePositions = activePositions;
      this.pendingSites = new TreeSet<>(namespace.getSitesList());
      pendingSites.remove(session.getLocalSite());
      pendingSites.remove(namespace.getActiveSite());
    }

    void start() {
      List.copyOf(pendingSites).forEach(this::requestTails);
      if (namespace.hasDetachment()) {
        session.schedule(DETACHED_SITE_TIMEOUT, this::skipSilentDetachedSite);
      }
      pollPositions();
    }

    private void skipSilentDetachedSite() {
      String site = namespace.getDetachment().getSite();
      if (!respondingSites.contains(site)) {
        skipSite(site);
      }
    }

    private void pollPositions() {
      checkCompletion();
      if (!hasEnded) {
        session.schedule(RETRY_INTERVAL, this::pollPositions);
      }
    }

    private void checkCompletion() {
      if (hasEnded) {
        return;
      }
      NamespaceRecord current = session.findLiveNamespace(namespace.getId());
      if (current == null || current.getRevision() != namespace.getRevision()) {
        hasEnded = true;
        scheduleRestart(namespace.getId());
      } else if (pendingSites.isEmpty() && logs.hasCommitted(namespace.getId(), activePositions)) {
        hasEnded = true;
        long versionAtLoss = fences.getAcceptanceBound(namespace).getFailoverVersion();
        fences.recordCatchUp(namespace);
        if (hasSkippedSite && namespace.getFailoversCount() > 0) {
          fences.setMissingTailsBeforeVersion(namespace.getId(), versionAtLoss);
          tailRecovery.handleNamespaceChange(namespace.getId());
        }
        recoveringNamespaceIds.remove(namespace.getId());
      }
    }

    private void requestTails(String site) {
      if (!hasEnded) {
        session.continueWith(
            fences.requestFence(site, namespace),
            response -> fetchTails(site, response),
            _ -> skipSite(site));
      }
    }

    private void fetchTails(String site, VersionFenceResponse response) {
      respondingSites.add(site);
      Optional<Long> incompleteVersion =
          response.getLogsList().stream()
              .map(LogStatus::getWatermark)
              .filter(position -> !logs.hasCommitted(namespace.getId(), List.of(position)))
              .map(Watermark::getFailoverVersion)
              .filter(version -> version < namespace.getFailoverVersion())
              .findFirst();
      if (hasEnded || incompleteVersion.isEmpty()) {
        finishSite(site);
        return;
      }
      session.continueWith(
          fetcher.fetchNextSegment(site, namespace.getId(), incompleteVersion.orElseThrow()),
          _ -> fetchTails(site, response),
          _ -> session.schedule(RETRY_INTERVAL, () -> requestTails(site)));
    }

    private void skipSite(String site) {
      hasSkippedSite = true;
      finishSite(site);
    }

    private void finishSite(String site) {
      pendingSites.remove(site);
      checkCompletion();
    }
  }
}
