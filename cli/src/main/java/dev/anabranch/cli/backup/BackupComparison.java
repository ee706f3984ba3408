package dev.anabranch.cli.backup;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.util.Timestamps;
import dev.anabranch.cli.TextTable;
import dev.anabranch.cluster.storage.FileDisk;
import dev.anabranch.protocol.backup.BackupManifest;
import dev.anabranch.protocol.namespace.BackupPosition;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.api.backup.BackupContents;
import dev.anabranch.server.api.backup.BackupFiles;
import dev.anabranch.server.namespace.DirectorySnapshot;
import dev.anabranch.server.namespace.NamespaceEpochs;
import dev.anabranch.server.namespace.NamespaceEpochs.SiteBackup;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * What {@code backup compare} prints: the choice that a restore of all sites would make.
 *
 * @param directorySource the backup with the newest list of namespaces and their settings
 */
public record BackupComparison(String directorySource, List<Row> rows) {
  /** The rows of one namespace in one backup. */
  public record Row(
      String namespace,
      String backup,
      String site,
      String createTime,
      long epochNumber,
      long failoverVersion,
      long entryCount,
      boolean newest,
      boolean required) {}

  static BackupComparison compareBackups(List<Path> directories) throws IOException {
    List<BackupManifest> manifests = new ArrayList<>();
    List<SiteBackup> backups = new ArrayList<>();
    for (Path directory : directories) {
      try {
        var files = new BackupFiles(FileDisk.openReadOnly(directory));
        BackupManifest manifest = files.readManifest();
        manifests.add(manifest);
        backups.add(
            new SiteBackup(manifest.getSite(), BackupContents.readContents(files, manifest)));
      } catch (IOException exception) {
        throw new IOException(
            "cannot read " + directory + ": " + exception.getMessage(), exception);
      }
      checkArgument(
          manifests.getLast().getDeployment().equals(manifests.getFirst().getDeployment()),
          "%s and %s are backups of different deployments",
          directories.getFirst(),
          directory);
    }
    SiteBackup directorySource =
        Collections.max(
            backups,
            Comparator.comparingLong((SiteBackup backup) -> backup.contents().getRevision())
                .thenComparing(
                    backup -> manifests.get(backups.indexOf(backup)).getCreateTime(),
                    Timestamps.comparator()));
    List<Row> rows = new ArrayList<>();
    for (NamespaceRecord namespace :
        DirectorySnapshot.EMPTY.applyDelta(directorySource.contents()).listLiveNamespaces()) {
      List<Integer> requiredIndexes =
          NamespaceEpochs.listRequiredBackups(namespace, backups).stream()
              .map(backups::indexOf)
              .toList();
      for (int index = 0; index < backups.size(); index++) {
        BackupPosition position = backups.get(index).getPosition(namespace);
        rows.add(
            new Row(
                namespace.getName(),
                directories.get(index).toString(),
                backups.get(index).site(),
                Timestamps.toString(manifests.get(index).getCreateTime()),
                position.getEpochNumber(),
                position.getFailoverVersion(),
                position.getEntryCount(),
                requiredIndexes.indexOf(index) == 0,
                requiredIndexes.contains(index)));
      }
    }
    rows.sort(Comparator.comparing(Row::namespace));
    return new BackupComparison(directories.get(backups.indexOf(directorySource)).toString(), rows);
  }

  private static String formatChoice(Row row) {
    if (row.newest()) {
      return "yes";
    }
    return row.required() ? "no, but required" : "";
  }

  void printText(PrintWriter writer) {
    TextTable table =
        new TextTable(
            "NAMESPACE", "BACKUP", "SITE", "CREATED", "EPOCH", "VERSION", "ENTRIES", "NEWEST");
    for (Row row : rows) {
      table.addRow(
          row.namespace(),
          row.backup(),
          row.site(),
          row.createTime(),
          row.epochNumber(),
          row.failoverVersion(),
          row.entryCount(),
          formatChoice(row));
    }
    table.print(writer);
    writer.printf("The newest list of namespaces and their settings is in %s.%n", directorySource);
    List<String> missingNamespaces =
        new ArrayList<>(rows.stream().map(Row::namespace).distinct().toList());
    rows.stream().filter(Row::newest).forEach(row -> missingNamespaces.remove(row.namespace()));
    missingNamespaces.forEach(
        name -> writer.printf("No backup of a site of namespace %s has its workflows.%n", name));
  }
}
