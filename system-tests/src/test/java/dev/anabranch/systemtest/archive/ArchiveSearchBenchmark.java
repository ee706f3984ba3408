package dev.anabranch.systemtest.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import dev.anabranch.server.archive.BatchLog;
import dev.anabranch.server.archive.Manifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Times the search for one run among {@code -Darchive.runs} in one partition, on an S3 server. */
class ArchiveSearchBenchmark {
  private static final int RUNS_PER_BATCH = 1000;
  private static final int SEARCH_COUNT = 200;

  @Test
  void measureSearches(@TempDir Path directory) throws IOException {
    int batchCount = Integer.getInteger("archive.runs", 10_000_000) / RUNS_PER_BATCH;
    try (S3Server server = new S3Server(directory)) {
      server.waitUntilWritable();
      SyntheticArchive synthetic = new SyntheticArchive(server.connect(), S3Server.BUCKET_URL);
      IntStream.range(0, batchCount)
          .parallel()
          .forEach(number -> synthetic.appendBatch(number, RUNS_PER_BATCH));
      Stopwatch indexing = Stopwatch.createStarted();
      synthetic.writeIndex(batchCount);
      System.out.printf("index of %d batches: %s%n", batchCount, indexing);
      long[] millis =
          new Random(1)
              .longs(SEARCH_COUNT, 0, (long) batchCount * RUNS_PER_BATCH)
              .map(runIndex -> timeSearch(synthetic, runIndex))
              .sorted()
              .toArray();
      System.out.printf(
          "search and read: median %d ms, maximum %d ms%n",
          millis[SEARCH_COUNT / 2], millis[SEARCH_COUNT - 1]);
    }
  }

  private static long timeSearch(SyntheticArchive synthetic, long runIndex) {
    Stopwatch search = Stopwatch.createStarted();
    long number = synthetic.findBatches(runIndex).getFirst();
    ByteString description =
        synthetic
            .archive
            .runTask(
                (log, _) -> {
                  BatchLog.Batch batch = log.readBatch(number);
                  Manifest.Run run = batch.manifest().runs().get((int) (runIndex % RUNS_PER_BATCH));
                  return log.readSegment(batch, run, log.scanRun(batch, run).description())
                      .getFirst();
                })
            .join();
    assertThat(description.toStringUtf8()).contains(SyntheticArchive.getRunId(runIndex));
    return search.elapsed().toMillis();
  }
}
