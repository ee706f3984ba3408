package dev.anabranch.server.partition.context;

import dev.anabranch.cluster.storage.Disk;
import dev.anabranch.cluster.storage.SlotFile;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;

/** The files of a node's {@code DiskCache}s, and their common size limit. Thread-safe. */
public final class DiskCacheDirectory {
  public static final String NAME = "cache";

  private final Disk disk;
  private final AtomicLong availableBytes;
  private final AtomicLong fileCount = new AtomicLong();

  /** Deletes the files of an earlier process. */
  public DiskCacheDirectory(Disk disk, long limitBytes, MeterRegistry registry) throws IOException {
    this.disk = disk;
    this.availableBytes = new AtomicLong(limitBytes);
    deleteFiles(disk);
    registry.gauge(
        "anabranch.partition.disk.cache.bytes", availableBytes, bytes -> limitBytes - bytes.get());
  }

  public static void deleteFiles(Disk disk) throws IOException {
    for (String fileName : disk.listFiles(NAME)) {
      disk.deleteFile(NAME + "/" + fileName);
    }
  }

  public SlotFile createFile() {
    return new SlotFile(disk, NAME + "/" + fileCount.incrementAndGet(), availableBytes);
  }
}
