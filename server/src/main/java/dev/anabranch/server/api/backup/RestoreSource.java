package dev.anabranch.server.api.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.consensus.InitialState;
import dev.anabranch.cluster.consensus.WriteBatch;
import dev.anabranch.protocol.backup.BackupManifest;
import dev.anabranch.protocol.backup.SnapshotInfo;
import dev.anabranch.protocol.consensus.StateChunk;
import dev.anabranch.protocol.membership.RestoreInfo;
import dev.anabranch.protocol.namespace.DirectoryDelta;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.SiteRecord;
import dev.anabranch.server.config.NodeConfig;
import dev.anabranch.server.namespace.DirectorySnapshot;
import dev.anabranch.server.namespace.FailoverVersions;
import dev.anabranch.server.namespace.MetadataTable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Founds a site's groups with the rows of a backup.
 *
 * <p>The site's metadata is not in a backup. The restored site therefore registers as a new
 * incarnation, which revokes its failover versions, and it issues no transition ID twice.
 */
public final class RestoreSource implements InitialState {
  private final BackupFiles files;
  private final RestoreInfo info;
  private final DirectoryDelta directory;
  private final Map<GroupId, SnapshotInfo> snapshots = new TreeMap<>();
  private final Map<GroupId, Long> readPositions = new ConcurrentHashMap<>();

  private RestoreSource(BackupFiles files, RestoreInfo info, DirectoryDelta directory) {
    this.files = files;
    this.info = info;
    this.directory = directory;
  }

  /**
   * Checks that the backup belongs to the site of {@code config}.
   *
   * @param areAllSitesLost whether to restore the namespaces too. Other sites normally have newer
   *     ones. It is implied if the deployment has one site.
   */
  public static RestoreSource openBackup(
      BackupFiles files, NodeConfig config, boolean areAllSitesLost) throws IOException {
    BackupManifest manifest = files.readManifest();
    checkEqual("deployment", manifest.getDeployment(), config.deployment());
    checkEqual("site", manifest.getSite(), config.site());
    checkEqual("partitions", manifest.getPartitionCount(), config.partitions());
    if (manifest.getDeclarationPending() && !areAllSitesLost) {
      throw new IOException(
          "the backup's site had declared the other sites lost, so restoring it needs --all-sites-lost");
    }
    RestoreInfo.Builder info = RestoreInfo.newBuilder().setBackupId(manifest.getBackupId());
    DirectoryDelta directory = BackupContents.readContents(files, manifest);
    checkSites(DirectorySnapshot.EMPTY.applyDelta(directory), config.getSiteNames());
    if (areAllSitesLost || config.sites().size() == 1) {
      info.getDirectoryBuilder()
          .setRevision(directory.getRevision())
          .setCreateMillis(Timestamps.toMillis(manifest.getCreateTime()));
    }
    var source = new RestoreSource(files, info.build(), directory);
    for (SnapshotInfo snapshot : manifest.getSnapshotsList()) {
      if (snapshot.getId().hasPartition() || info.hasDirectory()) {
        source.snapshots.put(BackupFiles.getGroup(snapshot.getId()), snapshot);
      }
    }

    return source;
  }

  /** Returns the backup's namespaces, also if they are not restored. */
  public DirectoryDelta getDirectory() {
    return directory;
  }

  @Override
  public RestoreInfo describeRestore() {
    return info;
  }

  @Override
  public OptionalLong findAppliedIndex(GroupId group) {
    SnapshotInfo snapshot = snapshots.get(group);
    return snapshot == null ? OptionalLong.empty() : OptionalLong.of(snapshot.getAppliedIndex());
  }

  @Override
  public StateChunk readChunk(GroupId group, ByteString startKey) throws IOException {
    long position = startKey.isEmpty() ? 0 : requireNonNull(readPositions.get(group));
    BackupFiles.StoredChunk stored =
        files.readChunk(requireNonNull(snapshots.get(group)).getId(), position);
    readPositions.put(group, stored.endPosition());
    return stored.chunk().getLast() ? markRestored(group, stored.chunk()) : stored.chunk();
  }

  /** A failover version names its site by the index in {@code configuredSites}. */
  private static void checkSites(DirectorySnapshot directory, List<String> configuredSites)
      throws IOException {
    for (SiteRecord site : directory.listSites()) {
      if (!configuredSites.contains(site.getName())) {
        throw new IOException(
            "the backup's deployment has the site %s, but the configuration has only %s"
                .formatted(site.getName(), configuredSites));
      }
    }
    for (NamespaceRecord namespace : directory.listLiveNamespaces()) {
      checkSiteIndex(namespace.getActiveSite(), namespace.getFailoverVersion(), configuredSites);
      for (FailoverRecord failover : namespace.getFailoversList()) {
        checkSiteIndex(failover.getSourceSite(), failover.getSourceVersion(), configuredSites);
      }
    }
  }

  private static void checkSiteIndex(String site, long version, List<String> configuredSites)
      throws IOException {
    int siteIndex = FailoverVersions.getSiteIndex(version);
    if (configuredSites.indexOf(site) != siteIndex) {
      throw new IOException(
          "the backup's deployment has the site %s at index %d of its sites, but the configuration has %s"
              .formatted(site, siteIndex, configuredSites));
    }
  }

  private StateChunk markRestored(GroupId group, StateChunk lastChunk) {
    if (!group.equals(GroupId.GLOBAL_METADATA)) {
      return lastChunk;
    }
    WriteBatch mark = new WriteBatch();
    mark.put(
        MetadataTable.RESTORED.startKey().build(),
        Longs.toByteArray(info.getDirectory().getCreateMillis()));
    return lastChunk.toBuilder()
        .setWrites(lastChunk.getWrites().concat(mark.drainEncoded()))
        .build();
  }

  private static void checkEqual(String key, Object backupValue, Object configValue)
      throws IOException {
    if (!backupValue.equals(configValue)) {
      throw new IOException(
          "the backup has %s %s, but the configuration has %s"
              .formatted(key, backupValue, configValue));
    }
  }
}
