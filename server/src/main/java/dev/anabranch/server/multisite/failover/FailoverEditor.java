package dev.anabranch.server.multisite.failover;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.Timestamp;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.protocol.namespace.FailoverKind;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.FailoverState;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.namespace.DirectoryChange;
import dev.anabranch.server.namespace.FailoverPaths;
import dev.anabranch.server.namespace.FailoverVersions;
import dev.anabranch.server.namespace.LossVersions;
import dev.anabranch.server.namespace.NamespaceEditor;
import dev.anabranch.server.namespace.NamespaceSites;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state transitions of a failover attempt in a namespace record.
 *
 * <pre>
 * graceful:           DRAINING -> COMPLETED or ABORTED
 * forced, automatic:  REVOKING -> COMPLETED, or ABORTED by a newer revocation
 * </pre>
 */
final class FailoverEditor {
  private static final Logger LOGGER = LoggerFactory.getLogger(FailoverEditor.class);
  private static final int MAX_WINDOW_COUNT_PER_SITE = 32;

  private final NodeClock clock;
  private final List<String> deploymentSites;

  FailoverEditor(NodeClock clock, List<String> deploymentSites) {
    this.clock = clock;
    this.deploymentSites = deploymentSites;
  }

  /** Records {@code attempt}, which has a kind and a target. It supersedes a pending attempt. */
  void startAttempt(DirectoryChange change, String namespaceId, FailoverRecord.Builder attempt) {
    // This node's configuration can predate the target site.
    NamespaceEditor.checkKnownSite(deploymentSites, attempt.getTargetSite());
    if (change.getNamespace(namespaceId).hasPendingFailover()) {
      abortAttempt(change, namespaceId, "superseded by attempt " + change.getRevision());
    }
    NamespaceRecord namespace = change.getNamespace(namespaceId);
    attempt
        .setAttemptId(change.getRevision())
        .setState(
            attempt.getKind() == FailoverKind.FAILOVER_KIND_GRACEFUL
                ? FailoverState.FAILOVER_STATE_DRAINING
                : FailoverState.FAILOVER_STATE_REVOKING)
        .setSourceSite(namespace.getActiveSite())
        .setSourceVersion(namespace.getFailoverVersion())
        .setStartTime(getCurrentTime());
    logAttempt(namespace, attempt);
    change.putNamespace(namespace.toBuilder().setPendingFailover(attempt));
  }

  /** Activates {@code targetSite}. The source site's lease must have been released or revoked. */
  void completeAttempt(DirectoryChange change, String namespaceId, String targetSite) {
    NamespaceRecord namespace = change.getNamespace(namespaceId);
    long version =
        FailoverVersions.getNextVersion(
            Math.max(namespace.getFailoverVersion(), namespace.getFailoverVersionFloor())
                + countSkippedVersions(namespace),
            deploymentSites.indexOf(targetSite));
    finishAttempt(
        change,
        NamespaceSites.activateSite(namespace.toBuilder(), targetSite, version),
        namespace.getPendingFailover().toBuilder()
            .setState(FailoverState.FAILOVER_STATE_COMPLETED)
            .setTargetSite(targetSite)
            .setTargetVersion(version));
  }

  void abortAttempt(DirectoryChange change, String namespaceId, String reason) {
    NamespaceRecord namespace = change.getNamespace(namespaceId);
    finishAttempt(
        change,
        namespace.toBuilder(),
        namespace.getPendingFailover().toBuilder()
            .setState(FailoverState.FAILOVER_STATE_ABORTED)
            .setAbortReason(reason));
  }

  /**
   * The directory of the only site can be an old copy, whose next versions have been used since.
   * Its versions therefore rise with the wall clock, by one of this site per millisecond.
   */
  private long countSkippedVersions(NamespaceRecord namespace) {
    if (deploymentSites.size() > 1) {
      return 0;
    }
    long previousMillis =
        namespace.getFailoversCount() == 0
            ? 0
            : Timestamps.toMillis(namespace.getFailoversList().getLast().getEndTime());
    return FailoverVersions.INCREMENT * Math.max(0, clock.getWallClockMillis() - previousMillis);
  }

  private void finishAttempt(
      DirectoryChange change, NamespaceRecord.Builder namespace, FailoverRecord.Builder attempt) {
    namespace.clearPendingFailover().addFailovers(attempt.setEndTime(getCurrentTime()));
    removeOldRecords(namespace);
    logAttempt(namespace.build(), attempt);
    change.putNamespace(namespace);
  }

  /**
   * Keeps the recent attempts, and each site's last lag windows. Only the partitions know whether a
   * window is open. A site's windows close in order, so its last one stands for any that is
   * dropped. Its renewals count separately, because one restart of a large site causes dozens.
   */
  static void removeOldRecords(NamespaceRecord.Builder namespace) {
    Multiset<String> windowSites = HashMultiset.create();
    Multiset<String> renewalSites = HashMultiset.create();
    int firstRecentIndex = namespace.getFailoversCount() - LossVersions.MAX_RECENT_FAILOVER_COUNT;
    for (int index = namespace.getFailoversCount() - 1; index >= 0; index--) {
      FailoverRecord failover = namespace.getFailovers(index);
      Multiset<String> counts =
          failover.getSourceSite().equals(failover.getTargetSite()) ? renewalSites : windowSites;
      boolean keepsWindow =
          FailoverPaths.hasLagWindow(failover)
              && counts.add(failover.getSourceSite(), 1) < MAX_WINDOW_COUNT_PER_SITE;
      if (index < firstRecentIndex && !keepsWindow) {
        namespace.removeFailovers(index);
      }
    }
  }

  private Timestamp getCurrentTime() {
    return Timestamps.fromMillis(clock.getWallClockMillis());
  }

  private static void logAttempt(NamespaceRecord namespace, FailoverRecord.Builder attempt) {
    LOGGER.info(
        "Proposing {} for {} {} of namespace {} from {} to {}: {}",
        attempt.getState(),
        attempt.getKind(),
        attempt.getAttemptId(),
        namespace.getName(),
        attempt.getSourceSite(),
        attempt.getTargetSite(),
        attempt.getAbortReason().isEmpty() ? attempt.getReason() : attempt.getAbortReason());
  }
}
