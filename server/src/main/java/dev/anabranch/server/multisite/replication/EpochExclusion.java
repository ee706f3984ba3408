package dev.anabranch.server.multisite.replication;

import com.google.protobuf.Empty;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.DirectoryCommand;
import dev.anabranch.protocol.namespace.EpochCommand;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.namespace.NamespaceEpochs;
import dev.anabranch.server.namespace.NamespaceSites;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Reports a partition's rows of another epoch to the directory, and drops them on request. */
final class EpochExclusion {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  private final ReplicationSession session;
  private final PartitionEpochs epochs;
  private final Consumer<String> changeHandler;
  private final Set<String> reportedNamespaceIds = new HashSet<>();

  /** {@code changeHandler} takes a namespace ID, and calls {@link #handleNamespaceChange}. */
  EpochExclusion(ReplicationSession session, Consumer<String> changeHandler) {
    this.session = session;
    this.epochs = session.restartGuard().getEpochs();
    this.changeHandler = changeHandler;
  }

  void handleNamespaceChange(String namespaceId, boolean hasRows) {
    // The incarnation is read first, because another thread can set it in between.
    long incarnation = session.context().authority().getSiteIncarnation();
    NamespaceRecord namespace = session.findLiveNamespace(namespaceId);
    String site = session.getLocalSite();
    if (namespace == null || !namespace.getSitesList().contains(site)) {
      return;
    }
    epochs.adoptEpoch(namespace, hasRows);
    if (epochs.isCurrent(namespace)
        || namespace.getExcludedSitesList().contains(site)
        || !reportedNamespaceIds.add(namespaceId)) {
      return;
    }
    DirectoryCommand.Builder command =
        DirectoryCommand.newBuilder()
            .setExcludeSite(
                NamespaceEpochs.startCommand(namespace).setSite(site).setIncarnation(incarnation));
    session.continueWith(
        session.context().directoryClient().sendCommand(command, CALL_TIMEOUT),
        _ -> scheduleCheck(namespaceId),
        _ -> scheduleCheck(namespaceId));
  }

  /** Keeps the rows of the current epoch, unless this site has left the namespace. */
  CompletableFuture<Empty> dropRows(EpochCommand request) {
    boolean isStale = session.context().directory().getRevision() < request.getNamespaceRevision();
    NamespaceRecord namespace = session.findLiveNamespace(request.getNamespaceId());
    if (isStale || namespace == null || !session.context().authority().isSiteRegistered()) {
      throw new ApiException(
          Code.UNAVAILABLE,
          "Site %s does not have the current record of the namespace."
              .formatted(session.getLocalSite()));
    }
    boolean keepsRows =
        epochs.isCurrent(namespace) && NamespaceSites.isMember(namespace, session.getLocalSite());
    return (keepsRows ? session.leader().confirmLeadership() : epochs.dropRows(namespace.getId()))
        .thenApply(_ -> Empty.getDefaultInstance());
  }

  private void scheduleCheck(String namespaceId) {
    session.schedule(
        RETRY_INTERVAL,
        () -> {
          reportedNamespaceIds.remove(namespaceId);
          changeHandler.accept(namespaceId);
        });
  }
}
