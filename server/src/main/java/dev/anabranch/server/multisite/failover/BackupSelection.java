package dev.anabranch.server.multisite.failover;

import static dev.anabranch.protocol.namespace.FailoverKind.FAILOVER_KIND_AUTOMATIC;

import com.google.protobuf.Empty;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.namespace.DirectoryChange;
import dev.anabranch.server.namespace.DirectoryClient;
import dev.anabranch.server.namespace.NamespaceEpochs;
import dev.anabranch.server.namespace.NamespaceEpochs.SiteBackup;
import dev.anabranch.server.namespace.NamespaceSites;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the backups that sites are being restored from, and takes one for each namespace. */
record BackupSelection(FailoverContext context, EventLoop sessionLoop) {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupSelection.class);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  /**
   * Asks the voters, which have just elected this leader.
   *
   * @param needsEverySite whether to wait for an answer from each site that has voters
   */
  CompletableFuture<List<SiteBackup>> readBackups(boolean needsEverySite) {
    List<NodeId> voters = context.topology().getGlobalVoters();
    return Futures.collectAll(voters.stream().map(this::readBackup).toList())
        .thenComposeAsync(
            answers -> {
              Map<String, SiteBackup> backupsBySite = new TreeMap<>();
              answers.stream()
                  .flatMap(List::stream)
                  .forEach(
                      backup ->
                          backupsBySite.merge(
                              backup.site(),
                              backup,
                              (first, second) -> isPresent(first) ? first : second));
              List<NodeId> awaitedNodes =
                  voters.stream()
                      .filter(voter -> !backupsBySite.containsKey(voter.site()))
                      .toList();
              if (!needsEverySite || awaitedNodes.isEmpty()) {
                return CompletableFuture.completedFuture(
                    backupsBySite.values().stream().filter(BackupSelection::isPresent).toList());
              }
              LOGGER.warn("The restore waits for {} to describe their backups", awaitedNodes);
              return Futures.awaitDelay(sessionLoop, RETRY_INTERVAL)
                  .thenCompose(_ -> readBackups(needsEverySite));
            },
            sessionLoop);
  }

  /** The result is empty if {@code voter} does not answer. */
  private CompletableFuture<List<SiteBackup>> readBackup(NodeId voter) {
    return context
        .transport()
        .call(voter, DirectoryClient.READ_BACKUP, Empty.getDefaultInstance(), READ_TIMEOUT)
        .handle(
            (contents, failure) ->
                failure == null ? List.of(new SiteBackup(voter.site(), contents)) : List.of());
  }

  private static boolean isPresent(SiteBackup backup) {
    return backup.contents().getRevision() > 0;
  }

  /** Begins an epoch of each namespace with its newest backup, and makes that site active. */
  void beginEpochs(DirectoryChange change, List<SiteBackup> backups) {
    for (NamespaceRecord namespace : change.getBase().listLiveNamespaces()) {
      NamespaceEpochs.selectBackup(namespace, backups)
          .ifPresent(backup -> beginEpoch(change, namespace.getId(), backup));
    }
  }

  private void beginEpoch(DirectoryChange change, String namespaceId, SiteBackup backup) {
    NamespaceRecord namespace = NamespaceSites.cancelChange(change.getNamespace(namespaceId));
    String source = backup.site();
    List<String> deploymentSites = context.topology().getSites();
    List<String> sites =
        deploymentSites.stream()
            .filter(site -> site.equals(source) || namespace.getSitesList().contains(site))
            .toList();
    List<String> retiredSites =
        namespace.getRetiredSitesList().stream().filter(site -> !site.equals(source)).toList();
    long previousNumber =
        Math.max(namespace.getEpoch().getNumber(), backup.getPosition(namespace).getEpochNumber());
    change.putNamespace(
        namespace.toBuilder()
            .clearSites()
            .addAllSites(sites)
            .clearRetiredSites()
            .addAllRetiredSites(retiredSites)
            .clearExcludedSites()
            .clearDetachment()
            .setReplicated(sites.size() + retiredSites.size() > 1)
            .setEpoch(
                NamespaceEpochs.createEpoch(
                        previousNumber, context.runtime().getClock().getWallClockMillis())
                    .setPendingSourceSite(source)));
    FailoverEditor editor = new FailoverEditor(context.runtime().getClock(), deploymentSites);
    editor.startAttempt(
        change,
        namespaceId,
        FailoverRecord.newBuilder()
            .setKind(FAILOVER_KIND_AUTOMATIC)
            .setTargetSite(source)
            .setSourceLost(true)
            .setReason("restored from the backup of site " + source));
    editor.completeAttempt(change, namespaceId, source);
  }
}
