package dev.anabranch.cluster.storage;

import static dev.anabranch.cluster.storage.CompactionPacer.MAX_BYTES_PER_SECOND;
import static dev.anabranch.cluster.storage.CompactionPacer.MIN_BYTES_PER_SECOND;
import static dev.anabranch.cluster.storage.CompactionPacer.computeBytesPerSecond;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rocksdb.RocksDB;

final class CompactionPacerTest {
  @Test
  void rateFollowsThePendingBytes() {
    assertThat(computeBytesPerSecond(0, 0)).isEqualTo(MIN_BYTES_PER_SECOND);
    assertThat(computeBytesPerSecond(9_000_000_000L, 12))
        .isEqualTo(2 * computeBytesPerSecond(4_500_000_000L, 12));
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
