package dev.anabranch.server.multisite.failover;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.namespace.DirectoryDelta;
import dev.anabranch.protocol.namespace.DirectoryRevision;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.namespace.DirectoryChange;
import dev.anabranch.server.namespace.DirectoryClient;
import dev.anabranch.server.namespace.DirectoryStore;
import dev.anabranch.server.namespace.FailoverVersions;
import dev.anabranch.server.namespace.MetadataTable;
import dev.anabranch.server.namespace.NamespaceEpochs.SiteBackup;
import dev.anabranch.server.namespace.RetentionPeriods;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a global group that has lost committed revisions from using them, or their failover
 * versions, again. It runs before the leader serves.
 *
 * <ul>
 *   <li>A site's copy also arrives with its lease, so it can be ahead of the replicas from which
 *       the group resumes after the loss of most of its disks. The group adopts the newest copy,
 *       and waits for a silent site that can have the only one.
 *   <li>The backup of a site that is being restored is a copy too. It proves nothing about later
 *       revisions, so it does not end that wait.
 *   <li>After a restore of all sites no copy exists. The group skips as many revisions and
 *       failovers as the wall clock has milliseconds, because nothing else distinguishes two
 *       restores of one backup. It does the same if most voters are at sites with new disks.
 *   <li>A restore of all sites also takes one backup for each namespace: {@link BackupSelection}.
 *   <li>The group of an only site that was created again starts from {@link DirectoryCopies}.
 * </ul>
 */
record DirectoryRecovery(
    FailoverContext context,
    LeaderSession session,
    DirectoryStore store,
    DirectoryDelta storedCopy) {
  private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryRecovery.class);

  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  /** After this many reads, a silent site counts as one with new disks. */
  private static final int MAX_READ_ATTEMPTS = 4;

  /** Completes on the session's loop with the store, whose changes have committed. */
  static CompletableFuture<DirectoryStore> loadStore(
      FailoverContext context, LeaderSession session, DirectoryDelta storedCopy) {
    return DirectoryStore.loadStore(session)
        .thenCompose(
            store -> new DirectoryRecovery(context, session, store, storedCopy).recoverDirectory());
  }

  private CompletableFuture<DirectoryStore> recoverDirectory() {
    byte[] restartKey = MetadataTable.COMPARED_RESTART.startKey().build();
    byte[] restoredKey = MetadataTable.RESTORED.startKey().build();
    byte[] restartId = Longs.toByteArray(session.getRestartId());
    boolean hasRestartId = session.getRestartId() != 0;
    return session
        .read(
            reader ->
                new StoredState(
                    hasRestartId && !Arrays.equals(reader.get(restartKey), restartId),
                    Optional.ofNullable(reader.get(restoredKey)).map(Longs::fromByteArray)))
        .thenCompose(
            stored ->
                readCopies(stored, 1)
                    .thenCompose(
                        copies ->
                            readBackups(stored)
                                .thenAcceptAsync(
                                    backups -> stageRecovery(stored, copies, backups),
                                    context.runtime().getControlLoop())))
        .thenCompose(_ -> store.awaitCommit())
        .thenApply(_ -> store);
  }

  private void stageRecovery(
      StoredState stored, Map<String, DirectoryDelta> copies, List<SiteBackup> backups) {
    boolean isRecreated = store.getStaged().getRevision() == 0 && storedCopy.getRevision() > 0;
    if (isRecreated) {
      adoptCopy(storedCopy);
    }
    copies.values().forEach(this::adoptCopy);
    adoptCopy(context.cache().getSnapshot().createDelta(store.getStaged().getRevision()));
    backups.stream()
        .map(SiteBackup::contents)
        .filter(this::hasKnownNamespaces)
        .max(Comparator.comparingLong(DirectoryDelta::getRevision))
        .ifPresent(this::adoptBackup);
    if (stored.hasRestarted()) {
      session.put(
          MetadataTable.COMPARED_RESTART.startKey().build(),
          Longs.toByteArray(session.getRestartId()));
    }
    if (stored.isRestored()) {
      DirectoryChange change = skipLostHistory(stored.backupMillis().orElseThrow());
      new BackupSelection(context, session.getLoop()).beginEpochs(change, backups);
      store.stageDelta(change.buildDelta());
      session.delete(MetadataTable.RESTORED.startKey().build());
    } else if (isRecreated
        || !backups.isEmpty()
        || (context.isMultiSite() && stored.hasRestarted() && mayHaveLostRevisions(copies))) {
      // The lost sites can have used later versions.
      store.stageDelta(skipLostHistory(/* backupMillis= */ Long.MAX_VALUE).buildDelta());
    }
  }

  private CompletableFuture<List<SiteBackup>> readBackups(StoredState stored) {
    return context.isMultiSite() && (stored.hasRestarted() || stored.isRestored())
        ? new BackupSelection(context, session.getLoop()).readBackups(stored.isRestored())
        : CompletableFuture.completedFuture(List.of());
  }

  /** A record is never removed, so a backup that lacks one is older or of another deployment. */
  private boolean hasKnownNamespaces(DirectoryDelta backup) {
    Set<String> backupIds =
        Set.copyOf(Lists.transform(backup.getNamespacesList(), NamespaceRecord::getId));
    return store.getStaged().listNamespaces().stream()
        .allMatch(namespace -> backupIds.contains(namespace.getId()));
  }

  /** Completes with the copy of each site that has answered. */
  private CompletableFuture<Map<String, DirectoryDelta>> readCopies(
      StoredState stored, int attempt) {
    if (!context.isMultiSite() || !(stored.hasRestarted() || stored.isRestored())) {
      return CompletableFuture.completedFuture(Map.of());
    }
    List<String> sites =
        context.topology().getSites().stream()
            .filter(site -> !store.getStaged().getSite(site).getRetired())
            .toList();
    return Futures.collectAll(sites.stream().map(this::readCopy).toList())
        .thenComposeAsync(
            answers -> {
              Map<String, DirectoryDelta> copies = new TreeMap<>();
              answers.forEach(copies::putAll);
              List<String> awaitedSites =
                  sites.stream().filter(site -> mayHaveOnlyCopy(site, copies)).toList();
              boolean awaitsMajority =
                  attempt < MAX_READ_ATTEMPTS && hasMostVoters(site -> !copies.containsKey(site));
              if (stored.isRestored() || (awaitedSites.isEmpty() && !awaitsMajority)) {
                return CompletableFuture.completedFuture(copies);
              }
              if (!awaitedSites.isEmpty()) {
                LOGGER.warn(
                    "Waiting for the sites {}, which can have the only copy of changes to the namespaces. Start them, with empty data directories if their disks are lost",
                    awaitedSites);
              }
              return Futures.awaitDelay(session.getLoop(), RETRY_INTERVAL)
                  .thenCompose(_ -> readCopies(stored, attempt + 1));
            },
            session.getLoop());
  }

  /** The result is empty if {@code site} does not answer. */
  private CompletableFuture<Map<String, DirectoryDelta>> readCopy(String site) {
    DirectoryRevision request =
        DirectoryRevision.newBuilder().setRevision(store.getStaged().getRevision()).build();
    return context
        .router()
        .callLeader(
            site, GroupId.SITE_METADATA, DirectoryClient.READ_AT_SITE, request, READ_TIMEOUT)
        .handle((copy, failure) -> failure == null ? Map.of(site, copy) : Map.of());
  }

  /**
   * Returns whether {@code site} is silent, and the voters of the other sites that are empty or
   * silent are a majority. They can have committed revisions without any replica that still exists.
   */
  private boolean mayHaveOnlyCopy(String site, Map<String, DirectoryDelta> copies) {
    List<NodeId> voters = context.topology().getGlobalVoters();
    long unprovenCount =
        voters.stream()
            .map(NodeId::site)
            .filter(other -> !other.equals(site))
            .filter(
                other ->
                    copies.getOrDefault(other, DirectoryDelta.getDefaultInstance()).getRevision()
                        == 0)
            .count();
    return !copies.containsKey(site)
        && store.getStaged().getSite(site).getIncarnation() != 0
        && 2 * unprovenCount > voters.size();
  }

  /** Returns whether the sites without a copy from before the restart can have committed alone. */
  private boolean mayHaveLostRevisions(Map<String, DirectoryDelta> copies) {
    return hasMostVoters(
        site -> {
          DirectoryDelta copy = copies.get(site);
          return copy == null || copy.getFromNewIncarnation();
        });
  }

  /** Returns whether the registered sites that match {@code sitePredicate} have most voters. */
  private boolean hasMostVoters(Predicate<String> sitePredicate) {
    List<NodeId> voters = context.topology().getGlobalVoters();
    long matchCount =
        voters.stream()
            .map(NodeId::site)
            .filter(site -> store.getStaged().getSite(site).getIncarnation() != 0)
            .filter(sitePredicate)
            .count();
    return 2 * matchCount > voters.size();
  }

  private void adoptCopy(DirectoryDelta copy) {
    if (copy.getRevision() > store.getStaged().getRevision()) {
      LOGGER.warn(
          "The global group has lost the revisions after {}; adopting a site's copy at revision {}",
          store.getStaged().getRevision(),
          copy.getRevision());
      store.stageDelta(copy.toBuilder().clearFromNewIncarnation().build());
    }
  }

  /** The records get a new revision, because the backup of a last running site has altered them. */
  private void adoptBackup(DirectoryDelta backup) {
    long revision = store.getStaged().getRevision();
    if (backup.getRevision() <= revision) {
      return;
    }
    LOGGER.warn(
        "The global group has lost the revisions after {}; adopting a restored site's backup at revision {}",
        revision,
        backup.getRevision());
    DirectoryChange change =
        new DirectoryChange(store.getStaged(), backup.getRevision() - revision);
    backup.getNamespacesList().stream()
        .filter(namespace -> namespace.getRevision() > revision)
        .forEach(namespace -> change.putNamespace(namespace.toBuilder()));
    backup.getSitesList().forEach(change::putSite);
    change.raiseFormatVersion(backup.getFormatVersion());
    store.stageDelta(change.buildDelta());
  }

  private DirectoryChange skipLostHistory(long backupMillis) {
    long nowMillis = context.runtime().getClock().getWallClockMillis();
    DirectoryChange change = new DirectoryChange(store.getStaged(), nowMillis);
    for (NamespaceRecord namespace : change.getBase().listLiveNamespaces()) {
      long version = Math.max(namespace.getFailoverVersion(), namespace.getFailoverVersionFloor());
      change.putNamespace(
          namespace.toBuilder()
              .setSettings(
                  RetentionPeriods.resumeGracePeriod(
                      namespace.getSettings(), backupMillis, nowMillis))
              .setFailoverVersionFloor(
                  FailoverVersions.getDeclaredVersion(
                      version, FailoverVersions.getSiteIndex(version), nowMillis)));
    }
    return change;
  }

  /**
   * @param backupMillis present if the group has just been restored
   */
  private record StoredState(boolean hasRestarted, Optional<Long> backupMillis) {
    boolean isRestored() {
      return backupMillis.isPresent();
    }
  }
}
