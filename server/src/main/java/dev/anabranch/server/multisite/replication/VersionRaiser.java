package dev.anabranch.server.multisite.replication;

import dev.anabranch.protocol.namespace.DirectoryCommand;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.RaiseVersionCommand;
import dev.anabranch.server.namespace.DirectoryClient;
import dev.anabranch.server.namespace.NamespaceSites;
import dev.anabranch.server.namespace.SurvivorDeclarations;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Sends a {@link RaiseVersionCommand} while a namespace has a log above its version, which this
 * site has written under a declaration that no longer exists. The loss of the site's metadata
 * leaves such a log, for example in a backup.
 */
final class VersionRaiser {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  private final ReplicationSession session;
  private final OriginLogs logs;
  private final Set<String> pendingNamespaceIds = new HashSet<>();

  VersionRaiser(ReplicationSession session, OriginLogs logs) {
    this.session = session;
    this.logs = logs;
  }

  void handleNamespaceChange(String namespaceId) {
    NamespaceRecord namespace = session.findLiveNamespace(namespaceId);
    OriginLog latest = logs.findLatestLog(namespaceId);
    if (namespace == null
        || latest == null
        || latest.getVersion() <= namespace.getFailoverVersion()
        || !canRaiseVersion(namespace, latest.getVersion())
        || !pendingNamespaceIds.add(namespaceId)) {
      return;
    }
    DirectoryCommand.Builder command =
        DirectoryCommand.newBuilder()
            .setRaiseVersion(
                RaiseVersionCommand.newBuilder()
                    .setNamespaceId(namespaceId)
                    .setStoredVersion(latest.getVersion()));
    DirectoryClient client = session.context().directoryClient();
    session.continueWith(
        client
            .readDeclaration(CALL_TIMEOUT)
            .thenCompose(
                declaration ->
                    // The node can have the directory before it has the site's declaration.
                    declaration.getFailoverVersion() >= latest.getVersion()
                            && SurvivorDeclarations.isPending(
                                client.getCachedDirectory(), declaration)
                        ? CompletableFuture.completedFuture(client.getCachedDirectory())
                        : client.sendCommand(command, CALL_TIMEOUT)),
        _ -> scheduleCheck(namespaceId),
        _ -> scheduleCheck(namespaceId));
  }

  /** Only the writer knows whether its declaration is pending, unless it has left the namespace. */
  private boolean canRaiseVersion(NamespaceRecord namespace, long storedVersion) {
    return NamespaceSites.isOnlySite(namespace, session.getLocalSite())
        || session.isLocalVersion(storedVersion)
        || namespace.getSitesList().stream()
            .noneMatch(site -> session.isOriginSite(site, storedVersion));
  }

  private void scheduleCheck(String namespaceId) {
    session.schedule(
        RETRY_INTERVAL,
        () -> {
          pendingNamespaceIds.remove(namespaceId);
          handleNamespaceChange(namespaceId);
        });
  }
}
