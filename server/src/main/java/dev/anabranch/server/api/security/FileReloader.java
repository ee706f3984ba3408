package dev.anabranch.server.api.security;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads certificates and keys again when their files change. A failed reload keeps the old ones,
 * and is repeated, because a certificate can become valid later.
 */
final class FileReloader implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(FileReloader.class);
  private static final int POLL_INTERVAL_SECONDS = 2;

  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("security-reloader").daemon().factory());

  /** Material that is read from files. */
  interface Reloadable {
    List<Path> getFiles();

    /** Changes nothing if it fails. */
    void loadFiles() throws IOException;
  }

  /** Loads {@code material} now, and after each change. */
  @SuppressWarnings("FutureReturnValueIgnored") // reloadIfChanged logs its failures.
  <T extends Reloadable> T watchFiles(T material) throws IOException {
    AtomicReference<String> digest = new AtomicReference<>(computeDigest(material));
    material.loadFiles();
    executor.scheduleWithFixedDelay(
        () -> reloadIfChanged(material, digest),
        POLL_INTERVAL_SECONDS,
        POLL_INTERVAL_SECONDS,
        TimeUnit.SECONDS);
    return material;
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private static void reloadIfChanged(Reloadable material, AtomicReference<String> lastDigest) {
    try {
      String digest = computeDigest(material);
      if (!digest.equals(lastDigest.get())) {
        material.loadFiles();
        lastDigest.set(digest);
        LOG.info("Reloaded {}", material.getFiles());
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("Keeping the previous content of {}: {}", material.getFiles(), e.getMessage());
    }
  }

  private static String computeDigest(Reloadable material) throws IOException {
    Hasher hasher = Hashing.sha256().newHasher();
    for (Path file : material.getFiles()) {
      hasher.putBytes(Files.readAllBytes(file));
    }
    return hasher.hash().toString();
  }
}
