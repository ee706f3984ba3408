package dev.anabranch.cli.backup;

import com.google.protobuf.util.Timestamps;
import dev.anabranch.protocol.backup.BackupManifest;
import java.io.PrintWriter;

/** What the {@code backup} commands print. */
public record BackupSummary(
    String backupId,
    String deployment,
    String site,
    String createTime,
    int partitionCount,
    long sizeBytes) {

  static BackupSummary create(BackupManifest manifest, long sizeBytes) {
    return new BackupSummary(
        manifest.getBackupId(),
        manifest.getDeployment(),
        manifest.getSite(),
        Timestamps.toString(manifest.getCreateTime()),
        manifest.getPartitionCount(),
        sizeBytes);
  }

  void printText(PrintWriter writer) {
    writer.printf(
        "Backup %s is complete: site %s of %s at %s, %d partitions, %,d bytes.%n",
        backupId, site, deployment, createTime, partitionCount, sizeBytes);
  }
}
