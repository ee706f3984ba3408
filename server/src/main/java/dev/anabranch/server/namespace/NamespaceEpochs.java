package dev.anabranch.server.namespace;

import dev.anabranch.protocol.namespace.BackupPosition;
import dev.anabranch.protocol.namespace.DirectoryDelta;
import dev.anabranch.protocol.namespace.EpochCommand;
import dev.anabranch.protocol.namespace.NamespaceEpoch;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The rules of a namespace's epochs.
 *
 * <p>A namespace that continues from a backup has lost the history after it. Another backup, or a
 * former site, can have a part of that history, and can have reclaimed workflows that are now open
 * again. So the namespace begins a new epoch, each partition stores the epoch of its rows, and rows
 * of another epoch take no part in replication.
 */
public final class NamespaceEpochs {
  /** A later version has won against any longer tail of an earlier one. */
  private static final Comparator<BackupPosition> POSITION_ORDER =
      Comparator.comparingLong(BackupPosition::getEpochNumber)
          .thenComparingLong(BackupPosition::getFailoverVersion)
          .thenComparingLong(BackupPosition::getEntryCount);

  /** The backup of {@code site}: its directory, with the positions of its rows. */
  public record SiteBackup(String site, DirectoryDelta contents) {
    /** Returns the default instance if the backup has no rows of {@code namespace}. */
    public BackupPosition getPosition(NamespaceRecord namespace) {
      return contents.getBackupPositionsOrDefault(
          namespace.getId(), BackupPosition.getDefaultInstance());
    }
  }

  private NamespaceEpochs() {}

  /**
   * Returns the backup from which a restore of all sites takes {@code namespace}. The rows that a
   * former site has kept count only if they are newer than the backup of a current site.
   */
  public static Optional<SiteBackup> selectBackup(
      NamespaceRecord namespace, List<SiteBackup> backups) {
    List<String> sites = namespace.getSitesList();
    if (backups.stream().noneMatch(backup -> sites.contains(backup.site()))) {
      return Optional.empty();
    }
    return backups.stream()
        .filter(backup -> backup.getPosition(namespace).getEntryCount() > 0)
        .max(
            Comparator.comparing(
                    (SiteBackup backup) -> backup.getPosition(namespace), POSITION_ORDER)
                .thenComparing(backup -> backup.site().equals(namespace.getActiveSite()))
                .thenComparing(backup -> sites.contains(backup.site()))
                .thenComparing(SiteBackup::site));
  }

  /**
   * Returns the backups with which {@link #selectBackup} makes the same choice as with all {@code
   * backups}. The first is that choice.
   */
  public static List<SiteBackup> listRequiredBackups(
      NamespaceRecord namespace, List<SiteBackup> backups) {
    Optional<SiteBackup> newest = selectBackup(namespace, backups);
    if (newest.isEmpty() || namespace.getSitesList().contains(newest.get().site())) {
      return newest.stream().toList();
    }
    SiteBackup currentSiteBackup =
        backups.stream()
            .filter(backup -> namespace.getSitesList().contains(backup.site()))
            .max(Comparator.comparing(backup -> backup.getPosition(namespace), POSITION_ORDER))
            .orElseThrow();
    return List.of(newest.get(), currentSiteBackup);
  }

  /** Returns an epoch without sources whose number exceeds {@code previousNumber}. */
  public static NamespaceEpoch.Builder createEpoch(long previousNumber, long nowMillis) {
    return NamespaceEpoch.newBuilder().setNumber(Math.max(previousNumber + 1, nowMillis));
  }

  /** Returns the sites whose rows an epoch of {@code namespace} would begin with. */
  public static List<String> listSourceSites(NamespaceRecord namespace) {
    return NamespaceSites.cancelChange(namespace).getSitesList();
  }

  /** Begins an epoch with the rows that the registered incarnations of its sites have. */
  public static void beginEpoch(DirectoryChange change, String namespaceId, long nowMillis) {
    NamespaceRecord namespace = change.getNamespace(namespaceId);
    NamespaceEpoch.Builder epoch = createEpoch(namespace.getEpoch().getNumber(), nowMillis);
    for (String site : listSourceSites(namespace)) {
      epoch.putSourceIncarnations(site, change.getSite(site).getIncarnation());
    }
    change.putNamespace(namespace.toBuilder().setEpoch(epoch));
  }

  /** Returns whether the current epoch began with the rows of that incarnation of {@code site}. */
  public static boolean isSource(NamespaceRecord namespace, String site, long incarnation) {
    return incarnation != 0
        && namespace.getEpoch().getSourceIncarnationsOrDefault(site, 0) == incarnation;
  }

  /** Returns a command that has an effect only while {@code namespace} is the current record. */
  public static EpochCommand.Builder startCommand(NamespaceRecord namespace) {
    return EpochCommand.newBuilder()
        .setNamespaceId(namespace.getId())
        .setNamespaceRevision(namespace.getRevision());
  }

  /** Says why the excluded {@code site} stays out of {@code namespace}, and what ends that. */
  public static String describeExclusion(NamespaceRecord namespace, String site) {
    return "Site %s has rows of another epoch of namespace %s. To delete them and copy the current ones, run 'anabranch namespace drop-rows %s --site %s'"
        .formatted(site, namespace.getName(), namespace.getName(), site);
  }
}
