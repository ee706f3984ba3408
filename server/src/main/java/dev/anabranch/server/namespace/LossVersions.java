package dev.anabranch.server.namespace;

import com.google.protobuf.util.Timestamps;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The failover versions of a namespace whose activation can have lacked confirmed history. */
public final class LossVersions {
  /** How many recent failovers a namespace record keeps. */
  public static final int MAX_RECENT_FAILOVER_COUNT = 200;

  /** A scan that a later loss has interrupted is assumed to have ended after this time. */
  private static final Duration MAX_SCAN_DURATION = Duration.ofDays(7);

  private LossVersions() {}

  /**
   * The only site of a namespace can be restored from a backup that it took as a standby. A full
   * list of failovers can have lost the record of its move.
   */
  public static boolean canHaveStandbyData(NamespaceRecord namespace) {
    return namespace.getReplicated()
        || namespace.getFailoversCount() >= MAX_RECENT_FAILOVER_COUNT
        || namespace.getFailoversList().stream()
            .anyMatch(failover -> !failover.getSourceSite().equals(namespace.getActiveSite()));
  }

  /**
   * Returns a version that rises with each possible loss, or 0. Only earlier versions can have lost
   * entries.
   */
  public static long getLatest(NamespaceRecord namespace) {
    return listAfterLostSites(namespace).stream()
        .reduce(
            Math.max(namespace.getDeclaredVersion(), namespace.getFailoverVersionFloor()),
            Math::max);
  }

  /** Returns the loss version for which the active site scans the senders of messages, or 0. */
  public static long getScanVersion(@Nullable NamespaceRecord namespace) {
    long lossVersion = namespace == null ? 0 : getLatest(namespace);
    // Until the namespace has left the versions of the loss, their watermarks still advance.
    return namespace != null
            && canHaveStandbyData(namespace)
            && namespace.getFailoverVersion() >= lossVersion
        ? lossVersion
        : 0;
  }

  /**
   * Returns the recent versions that follow one of a lost site, if a majority of the sites has ever
   * been lost.
   */
  public static List<Long> listAfterLostSites(NamespaceRecord namespace) {
    long lostSiteCount =
        namespace.getRetiredSitesCount()
            + namespace.getSitesList().stream()
                .filter(namespace::containsReplacementIncarnations)
                .count();
    List<FailoverRecord> failovers =
        namespace.getFailoversList().stream()
            .filter(failover -> failover.getSourceLost() && failover.getTargetVersion() > 0)
            .toList();
    // A namespace of one site records no replacement incarnation.
    boolean isMajorityLost =
        !namespace.getReplicated()
            || 2 * lostSiteCount > namespace.getSitesCount() + namespace.getRetiredSitesCount();
    if (failovers.isEmpty() || !isMajorityLost) {
      return List.of();
    }
    long earliestMillis =
        Timestamps.toMillis(failovers.getLast().getEndTime()) - MAX_SCAN_DURATION.toMillis();
    return failovers.stream()
        .filter(failover -> Timestamps.toMillis(failover.getEndTime()) >= earliestMillis)
        .map(FailoverRecord::getTargetVersion)
        .toList();
  }
}
