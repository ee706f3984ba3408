package dev.anabranch.cluster.membership;

import com.google.common.collect.Comparators;
import com.google.common.collect.EvictingQueue;
import dev.anabranch.cluster.runtime.NodeClock;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** The latest samples of one latency. A sample that has not ended counts with its age. */
final class LatencyWindow {
  static final int SAMPLE_COUNT = 10;

  /** A garbage collection or a flush delays a few samples on a healthy node. */
  private static final int IGNORED_SAMPLE_COUNT = 3;

  /** The latency is low again once this many consecutive samples are. */
  private static final int RECENT_SAMPLE_COUNT = 3;

  private record Sample(long startNanos, CompletableFuture<Long> endNanos) {}

  private final NodeClock clock;
  private final Queue<Sample> samples = EvictingQueue.create(SAMPLE_COUNT);

  LatencyWindow(NodeClock clock) {
    this.clock = clock;
  }

  /** Starts a sample. Any thread can end it by running the result; only the first run counts. */
  Runnable startSample() {
    Sample sample = new Sample(clock.getMonotonicNanos(), new CompletableFuture<>());
    samples.add(sample);
    return () -> sample.endNanos().complete(clock.getMonotonicNanos());
  }

  void addSample(long latencyNanos) {
    samples.add(new Sample(0, CompletableFuture.completedFuture(latencyNanos)));
  }

  /** Returns the highest latency after the ignored samples, or zero if there are too few. */
  Duration getLatency() {
    long nowNanos = clock.getMonotonicNanos();
    List<Duration> latencies =
        samples.stream()
            .map(
                sample ->
                    Duration.ofNanos(sample.endNanos().getNow(nowNanos) - sample.startNanos()))
            .toList();
    Duration sustained =
        latencies.stream()
            .sorted(Comparator.reverseOrder())
            .skip(IGNORED_SAMPLE_COUNT)
            .findFirst()
            .orElse(Duration.ZERO);
    Duration recent =
        latencies.reversed().stream()
            .limit(RECENT_SAMPLE_COUNT)
            .max(Comparator.naturalOrder())
            .orElse(Duration.ZERO);
    return Comparators.min(sustained, recent);
  }
}
