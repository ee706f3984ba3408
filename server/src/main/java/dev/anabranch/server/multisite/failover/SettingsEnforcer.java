package dev.anabranch.server.multisite.failover;

import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.protocol.namespace.UpdateNamespaceCommand;
import dev.anabranch.server.namespace.DirectorySnapshot;
import dev.anabranch.server.namespace.NamespaceSites;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Delays the answer to an update of the settings that protect data, until the active site can no
 * longer act on the previous ones. Either each of its partitions has passed a barrier at the
 * update's revision, or its leases below that revision have ended. Runs on the global leader.
 */
record SettingsEnforcer(
    EventLoop controlLoop, LeaderSession session, VoterMonitor monitor, ReplicationProbe probe) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** {@code directory} must be committed, and include {@code command}. */
  CompletableFuture<Void> awaitEnforcement(
      UpdateNamespaceCommand command, DirectorySnapshot directory) {
    SettingsUpdate settings = command.getSettings();
    NamespaceRecord namespace = directory.findById(command.getNamespaceId());
    boolean changesDurability = settings.hasDurability() || settings.hasMultiSiteActivityTypes();
    boolean changesExpiry = settings.hasRetention() || settings.hasArchiveUrl();
    if (namespace == null || !(changesExpiry || (changesDurability && namespace.getReplicated()))) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<?> barrier =
        probe.applyBarrier(namespace.getActiveSite(), namespace, LeaseProtocol.GRANT_DURATION);
    return NamespaceSites.isOnlySite(namespace, namespace.getActiveSite())
        ? requireBarrier(namespace, barrier)
        : pollProgress(namespace, barrier);
  }

  /**
   * A namespace of one site writes without a lease, also if it has yet to learn that another is
   * joining. So only the barrier shows the enforcement.
   */
  private CompletableFuture<Void> requireBarrier(
      NamespaceRecord namespace, CompletableFuture<?> barrier) {
    return barrier.handleAsync(
        (_, failure) -> {
          if (failure != null) {
            throw new ApiException(
                Code.ABORTED,
                "The settings are saved, but site %s can still delete runs by the previous retention and archive (%s). Repeat the command."
                    .formatted(
                        namespace.getActiveSite(),
                        Futures.requireApiException(failure).getMessage()));
          }
          return null;
        },
        controlLoop);
  }

  private CompletableFuture<Void> pollProgress(
      NamespaceRecord namespace, CompletableFuture<?> barrier) {
    return Futures.awaitDelay(controlLoop, POLL_INTERVAL)
        .thenCompose(
            _ -> {
              if (barrier.state() == Future.State.SUCCESS
                  || monitor.isRevoked(namespace.getActiveSite(), namespace.getRevision())) {
                return CompletableFuture.completedFuture(null);
              }
              if (!session.isOpen()) {
                throw new ApiException(
                    Code.UNAVAILABLE,
                    "The global metadata leader changed before site %s enforced the settings."
                        .formatted(namespace.getActiveSite()));
              }
              return pollProgress(namespace, barrier);
            });
  }
}
