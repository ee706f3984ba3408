package dev.anabranch.server.multisite.failover;

import dev.anabranch.cluster.storage.Disk;
import dev.anabranch.cluster.storage.StorageCorruptionException;
import dev.anabranch.cluster.storage.ValueFile;
import dev.anabranch.protocol.namespace.DirectoryDelta;
import java.io.IOException;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the namespaces of the backup that a node is restored from, until its site has registered.
 * {@link DirectoryRecovery} can need them after a restart without {@code --restore-from}.
 */
public final class BackupDirectoryFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupDirectoryFile.class);
  private static final String PATH = "backup-namespaces";
  private static final int FORMAT_VERSION = 1;

  private final Disk disk;
  private final DirectoryDelta directory;
  private boolean exists;

  private BackupDirectoryFile(Disk disk, DirectoryDelta directory) {
    this.disk = disk;
    this.directory = directory;
    this.exists = directory.getRevision() > 0;
  }

  /** Blocks to store {@code backupDirectory}, or to read the stored one if it is empty. */
  public static BackupDirectoryFile openFile(Disk disk, DirectoryDelta backupDirectory)
      throws IOException {
    ValueFile file = new ValueFile(disk, PATH, FORMAT_VERSION);
    if (backupDirectory.getRevision() > 0) {
      file.writeValue(backupDirectory.toByteArray());
      return new BackupDirectoryFile(disk, backupDirectory);
    }
    byte[] value;
    try {
      value = file.readValue();
    } catch (StorageCorruptionException e) {
      // Without the cause, because a repair from the peers would not replace this file.
      throw new IOException(
          e.getMessage() + "; start this node with --restore-from again, to finish its restore");
    }
    return new BackupDirectoryFile(
        disk,
        value == null ? DirectoryDelta.getDefaultInstance() : DirectoryDelta.parseFrom(value));
  }

  DirectoryDelta getDirectory() {
    return directory;
  }

  /** Deletes the file on {@code executor}, at the first call. Call it on the control loop. */
  void deleteFile(Executor executor) {
    if (!exists) {
      return;
    }
    exists = false;
    executor.execute(
        () -> {
          try {
            disk.deleteFile(PATH);
            disk.syncDirectory("");
          } catch (IOException e) {
            LOGGER.warn("Cannot delete the file {}; the next start repeats that", PATH, e);
          }
        });
  }
}
