package dev.anabranch.server.namespace;

import dev.anabranch.protocol.namespace.FailoverKind;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.FailoverState;
import java.util.List;
import java.util.function.Predicate;

/** Follows the failover records of a namespace from one version to another. */
public final class FailoverPaths {
  private FailoverPaths() {}

  /** Returns whether only graceful failovers lead from {@code firstVersion} to the current one. */
  public static boolean isLossless(
      List<FailoverRecord> failovers, long firstVersion, long currentVersion) {
    return isReachable(failovers, firstVersion, currentVersion, FailoverPaths::isGraceful);
  }

  public static boolean isGraceful(FailoverRecord failover) {
    return failover.getKind() == FailoverKind.FAILOVER_KIND_GRACEFUL;
  }

  /** Returns whether {@code failover} can have stranded transitions at its source. */
  public static boolean hasLagWindow(FailoverRecord failover) {
    return failover.getState() == FailoverState.FAILOVER_STATE_COMPLETED && !isGraceful(failover);
  }

  /** Returns whether failovers that pass {@code condition} lead to {@code currentVersion}. */
  public static boolean isReachable(
      List<FailoverRecord> failovers,
      long firstVersion,
      long currentVersion,
      Predicate<FailoverRecord> condition) {
    long version = firstVersion;
    for (FailoverRecord failover : failovers) {
      if (failover.getSourceVersion() == version
          && condition.test(failover)
          && failover.getState() == FailoverState.FAILOVER_STATE_COMPLETED) {
        version = failover.getTargetVersion();
      }
    }
    return version == currentVersion;
  }
}
