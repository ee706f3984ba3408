package dev.anabranch.server.failover;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.RegisterSiteCommand;
import dev.anabranch.protocol.namespace.SiteRecord;
import dev.anabranch.protocol.namespace.SiteReplacement;
import dev.anabranch.server.namespace.DirectorySnapshot;
import dev.anabranch.server.namespace.NamespaceSites;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Refuses a backup whose garbage-collection watermarks a restore of the other sites has made
 * invalid.
 *
 * <p>A namespace that has continued from older backups can have open workflows that this backup has
 * reclaimed. Its site would lack them, and its snapshots would truncate them at the other sites. A
 * tree is reclaimed one tombstone retention after its last transition at the earliest, so that
 * needs backups that are further apart.
 */
final class SiteReplacements {
  private static final int MAX_REPLACEMENT_COUNT = 16;

  private SiteReplacements() {}

  /** Returns {@code successor} with the replacements of {@code previous}, and its own. */
  static SiteRecord addReplacement(
      SiteRecord successor,
      SiteRecord previous,
      RegisterSiteCommand command,
      List<String> liveSites,
      long nowMillis) {
    if (previous.getIncarnation() == 0) {
      return successor;
    }
    List<SiteReplacement> earlier = previous.getReplacementsList();
    int firstIndex = Math.max(0, earlier.size() + 1 - MAX_REPLACEMENT_COUNT);
    return successor.toBuilder()
        .addAllReplacements(earlier.subList(firstIndex, earlier.size()))
        .addReplacements(
            SiteReplacement.newBuilder()
                .setRegisterMillis(nowMillis)
                .addAllLiveSites(liveSites)
                .setBackupMillis(command.getBackupMillis()))
        .build();
  }

  /** Refuses {@code command} if a namespace of its site has continued from much older backups. */
  static void checkBackupTime(DirectorySnapshot directory, RegisterSiteCommand command) {
    long backupMillis = command.getBackupMillis();
    SiteRecord site = directory.getSite(command.getSite());
    // A restore waits for the data of a site that is neither retired nor replaced.
    if (backupMillis == 0
        || (!site.getRetired() && listReplacementsAfter(site, backupMillis).isEmpty())) {
      return;
    }
    for (NamespaceRecord namespace : directory.listLiveNamespaces()) {
      if (!NamespaceSites.isMember(namespace, command.getSite())) {
        continue;
      }
      long restoredMillis = findRestoredMillis(directory, namespace, command);
      long limitMillis = restoredMillis + command.getTombstoneRetentionMillis();
      if (restoredMillis != 0 && backupMillis > limitMillis) {
        throw new ApiException(
            Code.FAILED_PRECONDITION,
            "Namespace %s has continued from a backup of %s, and the backup of site %s, from %s, can have deleted its open workflows. Stop the site and empty its data directories. Then restore it from a backup from before %s, or start it without one."
                .formatted(
                    namespace.getName(),
                    Instant.ofEpochMilli(restoredMillis),
                    command.getSite(),
                    Instant.ofEpochMilli(backupMillis),
                    Instant.ofEpochMilli(limitMillis)));
      }
    }
  }

  /**
   * Returns the time of the newest backup from which the other sites of {@code namespace} have
   * continued without the data that they had at the backup of {@code command}. It is zero if one
   * still has that data, or has fetched it from a live site, or if none has used a backup.
   */
  private static long findRestoredMillis(
      DirectorySnapshot directory, NamespaceRecord namespace, RegisterSiteCommand command) {
    long dataMillis =
        getDataMillis(directory.getSite(command.getSite()), command.getBackupMillis());
    Set<String> sitesWithData = new TreeSet<>(namespace.getSitesList());
    sitesWithData.addAll(namespace.getRetiredSitesList());
    List<Map.Entry<String, SiteReplacement>> replacements =
        sitesWithData.stream()
            .flatMap(
                site ->
                    listReplacementsAfter(directory.getSite(site), dataMillis).stream()
                        .map(replacement -> Map.entry(site, replacement)))
            .sorted(Comparator.comparingLong(entry -> entry.getValue().getRegisterMillis()))
            .toList();
    long restoredMillis = 0;
    for (Map.Entry<String, SiteReplacement> entry : replacements) {
      String site = entry.getKey();
      boolean hadData = sitesWithData.remove(site);
      if (!Collections.disjoint(sitesWithData, entry.getValue().getLiveSitesList())) {
        sitesWithData.add(site);
      } else if (hadData && !site.equals(command.getSite())) {
        restoredMillis = Math.max(restoredMillis, entry.getValue().getBackupMillis());
      }
    }
    sitesWithData.remove(command.getSite());
    return Collections.disjoint(sitesWithData, namespace.getSitesList()) ? restoredMillis : 0;
  }

  /** A backup that was taken at a retired site can have rows as old as its last registration. */
  private static long getDataMillis(SiteRecord site, long backupMillis) {
    if (site.getRetireMillis() == 0 || backupMillis < site.getRetireMillis()) {
      return backupMillis;
    }
    return site.getReplacementsCount() == 0
        ? 0
        : site.getReplacementsList().getLast().getRegisterMillis();
  }

  private static List<SiteReplacement> listReplacementsAfter(SiteRecord site, long timeMillis) {
    return site.getReplacementsList().stream()
        .filter(replacement -> replacement.getRegisterMillis() > timeMillis)
        .toList();
  }
}
