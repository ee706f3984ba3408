package dev.anabranch.cluster.storage;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The absolute directory of a {@link RocksStore}, and the marker file that records corruption in
 * it.
 */
record StoreDirectory(Path path) {
  private static final Logger logger = LoggerFactory.getLogger(StoreDirectory.class);
  private static final String MARKER_FILE_NAME = "CORRUPT";

  /** RocksDB reports these as I/O errors, which only their text tells from others. */
  private static final Pattern UNREADABLE_FILE =
      Pattern.compile(
          "While [^/]*read[^/]*(?<directory>/.*)/(\\d+\\.sst|MANIFEST-\\d+):"
              + " (No such file or directory|Input/output error)");

  /**
   * Returns whether {@code exception} reports a failed checksum, or a table or manifest of this
   * store that is missing or unreadable.
   */
  boolean isCorruption(RocksDBException exception) {
    Status status = exception.getStatus();
    if (status == null) {
      return false;
    }
    Matcher matcher = UNREADABLE_FILE.matcher(String.valueOf(status.getState()));
    return status.getCode() == Status.Code.Corruption
        || (matcher.find() && Path.of(matcher.group("directory")).equals(path));
  }

  boolean isMarkedCorrupt() {
    return Files.exists(path.resolve(MARKER_FILE_NAME));
  }

  /** Returns the exception to throw. After corruption it also writes the marker file. */
  RuntimeException convertException(RocksDBException exception) {
    String message = "store in " + path + ": " + exception.getMessage();
    if (!isCorruption(exception)) {
      return new UncheckedIOException(message, new IOException(message, exception));
    }
    StorageCorruptionException corruption = new StorageCorruptionException(message, exception);
    try {
      Files.writeString(path.resolve(MARKER_FILE_NAME), message);
    } catch (IOException markerFailure) {
      corruption.addSuppressed(markerFailure);
    }
    return corruption;
  }

  /** Renames the directory with the suffix ".corrupt", replacing an older one, and recreates it. */
  void replaceWithEmpty() throws IOException {
    Path corruptPath = path.resolveSibling(path.getFileName() + ".corrupt");
    logger.warn(
        "The store in {} is corrupt. Moving it to {} and starting empty", path, corruptPath);
    if (Files.exists(corruptPath)) {
      MoreFiles.deleteRecursively(corruptPath);
    }
    Files.move(path, corruptPath);
    FileDisk.createDirectories(path);
  }
}
