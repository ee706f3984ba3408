package dev.anabranch.server.replication;

import dev.anabranch.protocol.namespace.DirectoryCommand;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.RaiseVersionCommand;
import dev.anabranch.server.namespace.NamespaceSites;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Sends a {@link RaiseVersionCommand} while a namespace of one site has a log above its version.
 * The loss of the site's metadata leaves such a log, for example in a backup.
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
        || !NamespaceSites.isOnlySite(namespace, session.getLocalSite())
        || !pendingNamespaceIds.add(namespaceId)) {
      return;
    }
    DirectoryCommand.Builder command =
        DirectoryCommand.newBuilder()
            .setRaiseVersion(
                RaiseVersionCommand.newBuilder()
                    .setNamespaceId(namespaceId)
                    .setStoredVersion(latest.getVersion()));
    session.continueWith(
        session.context().directoryClient().sendCommand(command, CALL_TIMEOUT),
        _ -> scheduleCheck(namespaceId),
        _ -> scheduleCheck(namespaceId));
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
