package dev.anabranch.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.simulator.environment.VirtualEnvironment;
import java.time.Duration;
import java.util.function.LongToDoubleFunction;
import org.junit.jupiter.api.Test;

/** Connects a pacer to a source whose commit latency depends on the rate of the transfer. */
final class TransferPacerTest {
  private static final long MEBIBYTE = 1 << 20;
  private static final double BASE_LATENCY_MILLIS = 4;

  private final VirtualEnvironment environment = new VirtualEnvironment(1);
  private final NodeClock clock =
      environment.getMachine(new NodeId("east", "east-1")).startProcess().getClock();
  private final TransferPacer pacer = new TransferPacer(clock, 1024 * MEBIBYTE);
  private final CommitLatencyMonitor monitor = new CommitLatencyMonitor(clock);

  @Test
  void reachesItsLimitWhileCommitsAreUnaffected() {
    assertThat(measureRate(_ -> BASE_LATENCY_MILLIS)).isBetween(1000L, 1030L);
  }

  @Test
  void staysBelowTheRateThatDoublesTheCommitLatency() {
    assertThat(measureRate(rate -> BASE_LATENCY_MILLIS * (1 + rate / 400.0))).isBetween(100L, 250L);
  }

  @Test
  void keepsItsMinimumOnAnOverloadedSource() {
    assertThat(measureRate(_ -> 10 * BASE_LATENCY_MILLIS)).isBetween(31L, 33L);
  }

  /** Returns the mean MiB per second from the fifth second of a transfer on. */
  private long measureRate(LongToDoubleFunction latencyMillisByRate) {
    for (int index = 0; index < 100; index++) {
      environment.getScheduler().runFor(Duration.ofMillis(10));
      recordCommit(BASE_LATENCY_MILLIS);
    }
    copyChunks(5, latencyMillisByRate);
    return copyChunks(10, latencyMillisByRate) / MEBIBYTE / 10;
  }

  private long copyChunks(int seconds, LongToDoubleFunction latencyMillisByRate) {
    long endNanos = clock.getMonotonicNanos() + Duration.ofSeconds(seconds).toNanos();
    long byteCount = 0;
    while (endNanos - clock.getMonotonicNanos() > 0) {
      TransferPacer.Reservation reservation = pacer.reserveChunk();
      environment.getScheduler().runFor(reservation.delay());
      byteCount += reservation.byteCount();
      recordCommit(latencyMillisByRate.applyAsDouble(pacer.getBytesPerSecond() / MEBIBYTE));
      pacer.recordFetch(clock.getMonotonicNanos(), monitor.recordChunk());
    }
    return byteCount;
  }

  private void recordCommit(double latencyMillis) {
    monitor.recordCommit(clock.getMonotonicNanos() - (long) (latencyMillis * 1e6));
  }
}
