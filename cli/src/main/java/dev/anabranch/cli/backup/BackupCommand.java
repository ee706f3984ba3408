package dev.anabranch.cli.backup;

import dev.anabranch.cli.AddressOptions;
import dev.anabranch.cli.OutputOptions;
import dev.anabranch.cluster.storage.FileDisk;
import dev.anabranch.protocol.backup.BackupManifest;
import dev.anabranch.protocol.backup.SnapshotInfo;
import dev.anabranch.server.api.backup.BackupFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Creates and checks backups. {@code server --restore-from} restores one. */
@Command(
    name = "backup",
    description = "Back up a running site, and check or compare backups.",
    footer = {
      "",
      "Examples:",
      "  anabranch backup create --address east-1:7233 --dir /backups/east-monday",
      "  anabranch backup verify --dir /backups/east-monday",
      "  anabranch backup compare /backups/east-monday /backups/west-tuesday",
      "",
      "To restore, start every node of the site with an empty data directory and:",
      "  anabranch server --config node.yaml --restore-from /backups/east-monday",
      "Then run once:",
      "  anabranch site init east --address east-1:7233"
    })
public final class BackupCommand {
  @Command(name = "create", description = "Copy one moment of a site into an empty directory.")
  void createBackup(
      @Mixin AddressOptions address,
      @Mixin OutputOptions output,
      @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The target.")
          Path directory)
      throws IOException {
    var files = new BackupFiles(new FileDisk(directory));
    if (!files.isEmpty()) {
      throw new IllegalArgumentException(directory + " is not empty. Choose a new directory.");
    }
    BackupSummary summary =
        address.callSite(
            channel -> {
              try {
                return new BackupDownload(channel, files, output::printProgress).downloadBackup();
              } catch (IOException exception) {
                throw new UncheckedIOException(exception);
              }
            });
    output.print(summary, summary::printText);
  }

  @Command(
      name = "compare",
      description = "Name the newest backup of each namespace, which a restore of all sites takes.")
  void compareBackups(
      @Mixin OutputOptions output,
      @Parameters(paramLabel = "DIR", arity = "1..*", description = "The backups.")
          List<Path> directories)
      throws IOException {
    BackupComparison comparison = BackupComparison.compareBackups(directories);
    output.print(comparison, comparison::printText);
  }

  @Command(name = "verify", description = "Read a backup and check every checksum.")
  void verifyBackup(
      @Mixin OutputOptions output,
      @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The backup.")
          Path directory)
      throws IOException {
    var files = new BackupFiles(FileDisk.openReadOnly(directory));
    BackupManifest manifest = files.readManifest();
    long sizeBytes = 0;
    for (SnapshotInfo snapshot : manifest.getSnapshotsList()) {
      sizeBytes += files.verifyGroup(snapshot.getId());
    }
    BackupSummary summary = BackupSummary.create(manifest, sizeBytes);
    output.print(summary, summary::printText);
  }
}
