package dev.anabranch.cluster.pages;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.anabranch.cluster.runtime.ThreadedRuntime;
import dev.anabranch.cluster.storage.BlockBatch;
import dev.anabranch.cluster.storage.BlockWriter;
import dev.anabranch.cluster.storage.FileDisk;
import dev.anabranch.cluster.wal.LogPosition;
import dev.anabranch.cluster.wal.LogScanner;
import dev.anabranch.cluster.wal.WriteAheadLog;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Prints figures of journal/page-files.md and journal/write-ahead-log.md. It is not part of the
 * build: run it with {@code ./mvnw -pl cluster -am test -Dtest=DiskBenchmark}.
 */
final class DiskBenchmark {
  private static final int FILE_COUNT = 32;
  private static final int PAGES_PER_FILE = 4096;
  private static final int PAGES_PER_ROUND = 1024;
  private static final int ROUND_COUNT = 32;

  private final Random random = new Random(1);

  @TempDir Path directory;

  @Test
  void measurePageWrites() throws IOException {
    var disk = new FileDisk(directory);
    List<PageFile> files =
        IntStream.range(0, FILE_COUNT).mapToObj(index -> new PageFile(disk, "" + index)).toList();
    try (var batched = new BlockBatch(disk.openBlockWriter());
        var single = new BlockBatch(new BlockWriter() {})) {
      for (int endIndex = 32; endIndex <= PAGES_PER_FILE; endIndex += 32) {
        writeRandomPages(files, endIndex, batched);
      }
      for (int run = 0; run < 3; run++) {
        measureWrites("single", files, single);
        measureWrites("batched", files, batched);
        measureReads(files);
      }
    }
  }

  /** Appends 32 MB a second, and truncates the log as checkpoints do. */
  @Test
  void measureLogSyncs() throws IOException {
    var disk = new FileDisk(directory);
    var record = BytesValue.of(ByteString.copyFrom(new byte[32_000]));
    List<Long> latencies = new ArrayList<>();
    List<Long> switchLatencies = new ArrayList<>();
    try (var runtime =
            ThreadedRuntime.start(
                new ThreadedRuntime.Settings(1, 1, Duration.ZERO),
                new SimpleMeterRegistry(),
                (_, failure) -> {
                  throw new AssertionError(failure);
                });
        var log =
            WriteAheadLog.open(
                runtime, disk, 64 << 20, LogScanner.scanLog(disk, (_, _) -> {}), false)) {
      for (int lastSegment = 1; lastSegment < 13; ) {
        long startNanos = System.nanoTime();
        int segment = LogPosition.getSegment(log.append(record));
        var synced = new CompletableFuture<Long>();
        log.sync(() -> synced.complete((System.nanoTime() - startNanos) / 1000));
        (segment == lastSegment ? latencies : switchLatencies).add(synced.join());
        if (segment != lastSegment && segment % 3 == 0) {
          log.deleteSegmentsBefore(segment);
        }
        lastSegment = segment;
        LockSupport.parkNanos(startNanos + MILLISECONDS.toNanos(1) - System.nanoTime());
      }
    }
    Collections.sort(latencies);
    System.out.printf(
        "sync: p50 %d, p99 %d, p99.9 %d us; with a new segment: %s%n",
        latencies.get(latencies.size() / 2),
        latencies.get(latencies.size() * 99 / 100),
        latencies.get(latencies.size() * 999 / 1000),
        switchLatencies);
  }

  private void measureWrites(String name, List<PageFile> files, BlockBatch batch)
      throws IOException {
    long startNanos = getCpuNanos();
    for (int round = 0; round < ROUND_COUNT; round++) {
      writeRandomPages(files, PAGES_PER_FILE, batch);
    }
    printCpu(name + " write of one page", startNanos, ROUND_COUNT * PAGES_PER_ROUND);
  }

  private void measureReads(List<PageFile> files) {
    long startNanos = getCpuNanos();
    int readCount = 10_000;
    for (int index = 0; index < readCount; index++) {
      files
          .get(random.nextInt(FILE_COUNT))
          .readPages(random.nextInt(PAGES_PER_FILE), new byte[4 * PageReader.PAGE_BYTES]);
    }
    printCpu("read of four pages", startNanos, readCount);
  }

  private void writeRandomPages(List<PageFile> files, int endIndex, BlockBatch batch)
      throws IOException {
    ByteString content = ByteString.copyFromUtf8("x".repeat(3000));
    for (PageFile file : files) {
      SortedMap<Long, ByteString> contentByIndex = new TreeMap<>();
      random
          .longs(PAGES_PER_ROUND / FILE_COUNT, 0, endIndex)
          .forEach(index -> contentByIndex.put(index, content));
      file.writePages(contentByIndex, batch);
    }
    batch.flushBlocks();
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static void printCpu(String name, long startNanos, int operationCount) {
    System.out.printf("%s: %.1f us%n", name, (getCpuNanos() - startNanos) / 1e3 / operationCount);
  }
}
