package dev.anabranch.server.node;

import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Ints;
import dev.anabranch.cluster.storage.FileDisk;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.server.config.NodeConfig;
import java.io.Closeable;
import java.io.IOException;
import java.io.Reader;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Properties;

/** The exclusive use of a data directory, after a check that it belongs to the configured node. */
final class DataDirectory implements Closeable {
  private static final String IDENTITY_FILE = "identity.properties";
  private static final String RESTORED_FILE = "restore-complete";
  private static final String FORMAT_KEY = "format";
  private static final String SITES_KEY = "sites";

  private final FileChannel lockFile;

  private DataDirectory(FileChannel lockFile) {
    this.lockFile = lockFile;
  }

  /**
   * Creates the directory if it does not exist, and writes the node's identity and the current
   * format version before any other write. From then on older releases refuse it.
   */
  static DataDirectory openDirectory(NodeConfig config) throws IOException {
    Path path = Files.createDirectories(config.dataDirectory());
    FileChannel lockFile =
        FileChannel.open(path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (!tryLock(lockFile)) {
        throw new IOException("data directory " + path + " is in use by another process");
      }
      if (!checkIdentity(config)) {
        writeIdentity(config);
      }
      return new DataDirectory(lockFile);
    } catch (IOException e) {
      lockFile.close();
      throw e;
    }
  }

  /**
   * Returns false if the directory has no identity file, or one with an older format or without the
   * last configured sites. Changes nothing.
   */
  static boolean checkIdentity(NodeConfig config) throws IOException {
    Path file = config.dataDirectory().resolve(IDENTITY_FILE);
    if (!Files.exists(file)) {
      return false;
    }
    Properties stored = new Properties();
    try (Reader reader = Files.newBufferedReader(file, StandardCharsets.ISO_8859_1)) {
      stored.load(reader);
    }
    int formatVersion = parseFormatVersion(config, stored.getProperty(FORMAT_KEY, "(missing)"));
    boolean hasAppendedSites = false;
    for (Map.Entry<String, String> expected : describeIdentity(config).entrySet()) {
      String storedValue = stored.getProperty(expected.getKey(), "(missing)");
      if (expected.getKey().equals(SITES_KEY)
          && expected.getValue().startsWith(storedValue + ",")) {
        hasAppendedSites = true;
      } else if (!expected.getKey().equals(FORMAT_KEY)
          && !storedValue.equals(expected.getValue())) {
        throw new IOException(
            "data directory %s has %s: %s, but this node has %s: %s; correct the configuration or use another directory"
                .formatted(
                    config.dataDirectory(),
                    expected.getKey(),
                    storedValue,
                    expected.getKey(),
                    expected.getValue()));
      }
    }
    return formatVersion == FormatVersions.CURRENT && !hasAppendedSites;
  }

  /** Records that the node has been ready with a backup, and so no longer needs one. */
  static void markRestoreComplete(NodeConfig config) throws IOException {
    Files.write(config.dataDirectory().resolve(RESTORED_FILE), new byte[0]);
    new FileDisk(config.dataDirectory()).syncDirectory("");
  }

  static boolean isRestoreComplete(NodeConfig config) {
    return Files.exists(config.dataDirectory().resolve(RESTORED_FILE));
  }

  private static int parseFormatVersion(NodeConfig config, String text) throws IOException {
    Integer version = Ints.tryParse(text);
    if (version == null || !FormatVersions.isSupported(version)) {
      throw new IOException(
          "data directory %s has format: %s, but this release reads formats %d to %d; start the release that wrote it"
              .formatted(
                  config.dataDirectory(),
                  text,
                  FormatVersions.OLDEST_SUPPORTED,
                  FormatVersions.CURRENT));
    }
    return version;
  }

  @Override
  public void close() throws IOException {
    lockFile.close();
  }

  private static boolean tryLock(FileChannel file) throws IOException {
    try {
      return file.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }

  private static ImmutableMap<String, String> describeIdentity(NodeConfig config) {
    return ImmutableMap.of(
        FORMAT_KEY,
        Integer.toString(FormatVersions.CURRENT),
        "deployment",
        config.deployment(),
        "site",
        config.site(),
        "node",
        config.node(),
        "partitions",
        Integer.toString(config.partitions()),
        "sites",
        String.join(",", config.getSiteNames()));
  }

  private static void writeIdentity(NodeConfig config) throws IOException {
    List<String> lines =
        describeIdentity(config).entrySet().stream()
            .map(entry -> entry.getKey() + "=" + entry.getValue())
            .toList();
    Path temporaryFile = config.dataDirectory().resolve(IDENTITY_FILE + ".tmp");
    Files.write(
        temporaryFile,
        lines,
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    Files.move(
        temporaryFile,
        config.dataDirectory().resolve(IDENTITY_FILE),
        StandardCopyOption.ATOMIC_MOVE);
    new FileDisk(config.dataDirectory()).syncDirectory("");
  }
}
