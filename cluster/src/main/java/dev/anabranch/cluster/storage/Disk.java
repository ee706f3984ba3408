package dev.anabranch.cluster.storage;

import java.io.IOException;
import java.util.List;

/**
 * The files of a node's data directory, by relative path. Calls block. A power cut can undo any
 * write, creation, rename or deletion that has not been synced.
 */
public interface Disk {
  /** Opens {@code path}, creating the file and its directories if they do not exist. */
  DiskFile openFile(String path) throws IOException;

  /** Opens an existing file for small writes that are each followed by a sync. */
  default LogOutput openLogOutput(String path) throws IOException {
    return openFile(path);
  }

  /** Like {@link #openFile}, for aligned blocks of 4 KiB that the page cache should not hold. */
  default DiskFile openUncachedFile(String path) throws IOException {
    return openFile(path);
  }

  default BlockWriter openBlockWriter() {
    return new BlockWriter() {};
  }

  default BlockReader openBlockReader() {
    return new BlockReader() {};
  }

  /** Returns whether only the reserve for work in progress is free. It waits for no device. */
  boolean isFull();

  /** Includes the reserve. It waits for no device. */
  long getFreeBytes();

  /** Returns the sorted file names in {@code directory}; none if it does not exist. */
  List<String> listFiles(String directory) throws IOException;

  void deleteFile(String path) throws IOException;

  /** Atomically replaces {@code targetPath}. */
  void renameFile(String sourcePath, String targetPath) throws IOException;

  /** Makes creations, renames and deletions in {@code directory} durable. */
  void syncDirectory(String directory) throws IOException;
}
