package dev.anabranch.server.multisite.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CommitTimesTest {
  private static final long COMMIT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int COMMIT_COUNT = 100_000;

  @Test
  void errorIsASmallFractionOfALongBacklog() {
    CommitTimes times = new CommitTimes(0);
    for (int sequence = 1; sequence <= COMMIT_COUNT; sequence++) {
      times.recordCommit(sequence, sequence * COMMIT_INTERVAL_NANOS);
    }

    assertThat(times.findCommitNanos(1)).hasValue(COMMIT_INTERVAL_NANOS);
    long maxErrorNanos = COMMIT_COUNT * COMMIT_INTERVAL_NANOS / 50;
    for (int sequence = 1_000; sequence <= COMMIT_COUNT; sequence += 1_000) {
      times.discardThrough(sequence - 1);
      long expectedNanos = sequence * COMMIT_INTERVAL_NANOS;
      assertThat(times.findCommitNanos(sequence).orElseThrow())
          .isBetween(expectedNanos - maxErrorNanos, expectedNanos);
    }
  }
}
