package dev.anabranch.cluster.storage;

import static dev.anabranch.cluster.storage.CompactionPacer.MAX_BYTES_PER_SECOND;
import static dev.anabranch.cluster.storage.CompactionPacer.MAX_SHARED_BYTES_PER_SECOND;
import static dev.anabranch.cluster.storage.CompactionPacer.MIN_BYTES_PER_SECOND;
import static dev.anabranch.cluster.storage.CompactionPacer.computeBytesPerSecond;
import static dev.anabranch.cluster.storage.CompactionPacer.computeSharedLimit;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

final class CompactionPacerTest {
  @Test
  void rateFollowsThePendingBytes() {
    assertThat(computeBytesPerSecond(0, 0)).isEqualTo(MIN_BYTES_PER_SECOND);
    assertThat(computeBytesPerSecond(9_000_000_000L, 12))
        .isEqualTo(2 * computeBytesPerSecond(4_500_000_000L, 12));
  }

  @Test
  void flushFinishesInTwoSecondsAndSpeedsUpAsTheNextMemtableFills() {
    assertThat(computeSharedLimit(MIN_BYTES_PER_SECOND, 0, 0.9))
        .isEqualTo(2 * MIN_BYTES_PER_SECOND);
    assertThat(computeSharedLimit(MIN_BYTES_PER_SECOND, 128 << 20, 1.2)).isEqualTo(80 << 20);
    assertThat(computeSharedLimit(MIN_BYTES_PER_SECOND, 128 << 20, 1.5)).isEqualTo(320 << 20);
    assertThat(computeSharedLimit(MIN_BYTES_PER_SECOND, 1 << 20, 2.25))
        .isEqualTo(MAX_SHARED_BYTES_PER_SECOND);
  }

  @Test
  void flushTakesNothingFromTheRateOfCompactions() {
    long readRate = 4 * MIN_BYTES_PER_SECOND;
    long flushRate = computeSharedLimit(0, 32 << 20, 1);

    assertThat(computeSharedLimit(readRate, 32 << 20, 1) - flushRate).isEqualTo(2 * readRate);
  }

  /** At saturation, up to five files arrive during a compaction that only the processor limits. */
  @Test
  void rateStopsLimitingFiveFilesBeforeCallsAreRefused() {
    int fileCount = 0;
    while (computeBytesPerSecond(0, fileCount) < 16 * MIN_BYTES_PER_SECOND) {
      fileCount++;
    }

    assertThat(CompactionPacer.computeWritePressure(0, fileCount + 5)).isZero();
  }

  @Test
  void limitReturnsOnlyAfterTheLastSuspension(@TempDir Path directory) throws RocksDBException {
    RocksDB.loadLibrary();
    try (RocksTuning tuning = new RocksTuning(8 << 20);
        RocksDB database = RocksDB.open(tuning.getOptions(), directory.toString())) {
      CompactionPacer pacer = tuning.getCompactionPacer();
      pacer.suspendLimit();
      pacer.suspendLimit();

      pacer.resumeLimit();
      pacer.updateLimit(database);
      assertThat(pacer.getRateLimiter().getBytesPerSecond()).isEqualTo(MAX_SHARED_BYTES_PER_SECOND);

      pacer.resumeLimit();
      pacer.updateLimit(database);
      assertThat(pacer.getRateLimiter().getBytesPerSecond()).isEqualTo(2 * MIN_BYTES_PER_SECOND);
    }
  }

  @Test
  void flushPassesTheRateLimiter(@TempDir Path directory) throws RocksDBException {
    RocksDB.loadLibrary();
    byte[] value = new byte[100_000];
    new Random(1).nextBytes(value);
    try (RocksTuning tuning = new RocksTuning(8 << 20);
        RocksDB database = RocksDB.open(tuning.getOptions(), directory.toString());
        FlushOptions options = new FlushOptions().setWaitForFlush(true)) {
      database.put(new byte[] {1}, value);
      database.flush(options);

      assertThat(tuning.getCompactionPacer().getRateLimiter().getTotalBytesThrough())
          .isGreaterThan(value.length);
    }
  }

  @Test
  void writePressureRisesGraduallyAndIsFullBeforeWritesSlowDown() {
    assertThat(CompactionPacer.computeWritePressure(8L << 30, 28)).isZero();
    assertThat(CompactionPacer.computeWritePressure(0, 36)).isBetween(0.4, 0.6);
    assertThat(CompactionPacer.computeWritePressure(0, RocksTuning.SLOWDOWN_LEVEL_0_FILE_COUNT - 4))
        .isOne();
    assertThat(CompactionPacer.computeWritePressure(RocksTuning.SLOWDOWN_PENDING_BYTES - 1, 0))
        .isOne();
  }

  @Test
  void rateIsAtItsMaximumBeforeWritesSlowDown() {
    RocksDB.loadLibrary();
    try (RocksTuning tuning = new RocksTuning(8 << 20)) {
      int fileCount = tuning.getOptions().level0SlowdownWritesTrigger() * 3 / 4;
      long pendingBytes = tuning.getOptions().softPendingCompactionBytesLimit() * 3 / 4;

      assertThat(computeBytesPerSecond(0, fileCount)).isEqualTo(MAX_BYTES_PER_SECOND);
      assertThat(computeBytesPerSecond(pendingBytes, 0)).isEqualTo(MAX_BYTES_PER_SECOND);
    }
  }
}
