package dev.anabranch.server.node;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.anabranch.server.node.warmup.SyntheticLoad;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.function.DoubleSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the JIT compiler compile the request path of a node that only replicates, so that the node
 * can take the whole load after a failover. Once per process, it runs synthetic steps on a {@link
 * WarmUpDeployment}. See journal/standby-warm-up.md.
 *
 * <p>The steps are paced, and their threads have the normal priority: a starved Java thread would
 * delay every safepoint of the process.
 */
final class StandbyWarmUp implements Closeable {
  /** The optimizing compiler takes a method after 5,000 calls, or more while it is busy. */
  static final int STEP_COUNT = 30_000;

  /** Below this rate of transitions, uncompiled code is fast enough. */
  static final int MIN_TRANSITIONS_PER_INTERVAL = 200;

  private static final Logger LOG = LoggerFactory.getLogger(StandbyWarmUp.class);
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final Duration RESTART_DELAY = Duration.ofMinutes(1);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);
  private static final int STEPS_PER_SECOND_AND_PROCESSOR = 100;
  private static final int TRANSITIONS_PER_STEP = 2;
  private static final double MAX_UTILIZATION = 0.85;

  private final Path dataDirectory;
  private final NodeLoad nodeLoad;
  private final CountDownLatch stopRequest = new CountDownLatch(1);
  private final Thread thread =
      Thread.ofPlatform().name(WarmUpDeployment.NAME).daemon().unstarted(this::runWhenNeeded);
  private final Stopwatch sampleAge = Stopwatch.createStarted();
  private double sampledDecidedCount;
  private volatile int remainingStepCount;
  private volatile boolean isRunning;

  /** What the real node has done: its total counts of transitions, and its current utilization. */
  record NodeLoad(
      DoubleSupplier decidedCount,
      DoubleSupplier replicatedCount,
      DoubleSupplier catchUpCount,
      DoubleSupplier utilization) {}

  /** Deletes the files of a warm-up that a crash has interrupted. */
  StandbyWarmUp(Path dataDirectory, NodeLoad nodeLoad, int stepCount) throws IOException {
    this.dataDirectory = dataDirectory;
    this.nodeLoad = nodeLoad;
    this.remainingStepCount = stepCount;
    WarmUpDeployment.deleteFiles(dataDirectory.resolve(WarmUpDeployment.NAME));
  }

  /** Returns whether a log event describes the temporary deployment, and not the real node. */
  static boolean isSyntheticEvent(String threadName, String loggerName) {
    return threadName.startsWith(WarmUpDeployment.NAME) && !loggerName.equals(LOG.getName());
  }

  void start() {
    isRunning = true;
    thread.start();
  }

  boolean isRunning() {
    return isRunning;
  }

  int getRemainingStepCount() {
    return remainingStepCount;
  }

  @Override
  public void close() {
    stopRequest.countDown();
    Uninterruptibles.joinUninterruptibly(thread, STOP_TIMEOUT);
  }

  private void runWhenNeeded() {
    try {
      while (remainingStepCount > 0 && waitForReplicationLoad()) {
        LOG.info("Warming up for a failover with {} synthetic steps", remainingStepCount);
        WarmUpDeployment.runWithLoad(dataDirectory, this::canContinue, this::runSteps);
        LOG.info("The warm-up has ended with {} steps remaining", remainingStepCount);
        if (remainingStepCount > 0
            && Uninterruptibles.awaitUninterruptibly(stopRequest, RESTART_DELAY)) {
          return;
        }
      }
    } catch (IOException
        | ExecutionException
        | TimeoutException
        | InterruptedException
        | RuntimeException failure) {
      LOG.warn("The warm-up failed, so the first minute after a failover can be slow", failure);
    } finally {
      isRunning = false;
    }
  }

  /** Returns false after a stop request. A node that is catching up needs its processors. */
  private boolean waitForReplicationLoad() {
    while (true) {
      double previousCount = nodeLoad.replicatedCount().getAsDouble();
      double catchUpCount = nodeLoad.catchUpCount().getAsDouble();
      if (Uninterruptibles.awaitUninterruptibly(stopRequest, SAMPLE_INTERVAL)) {
        return false;
      }
      double replicatedCount = nodeLoad.replicatedCount().getAsDouble() - previousCount;
      boolean isCatchingUp = nodeLoad.catchUpCount().getAsDouble() > catchUpCount;
      if (canContinue() && !isCatchingUp && replicatedCount >= MIN_TRANSITIONS_PER_INTERVAL) {
        return true;
      }
    }
  }

  /** Real requests need the processors, and compile the same code. */
  private boolean canContinue() {
    double decidedCount = nodeLoad.decidedCount().getAsDouble();
    double intervalCount = (double) sampleAge.elapsed().toNanos() / SAMPLE_INTERVAL.toNanos();
    boolean isServing =
        decidedCount - sampledDecidedCount
            >= MIN_TRANSITIONS_PER_INTERVAL * Math.max(1, intervalCount);
    if (intervalCount >= 1) {
      sampledDecidedCount = decidedCount;
      sampleAge.reset().start();
    }
    boolean isWarm = decidedCount >= TRANSITIONS_PER_STEP * STEP_COUNT;
    return !isServing && !isWarm && stopRequest.getCount() > 0;
  }

  private void runSteps(SyntheticLoad load)
      throws ExecutionException, TimeoutException, InterruptedException {
    int stepsPerSecond =
        STEPS_PER_SECOND_AND_PROCESSOR * Runtime.getRuntime().availableProcessors();
    RateLimiter rateLimiter = RateLimiter.create(stepsPerSecond);
    int stepCount = remainingStepCount;
    while (stepCount > 0 && canContinue()) {
      if (nodeLoad.utilization().getAsDouble() > MAX_UTILIZATION) {
        Thread.sleep(PAUSE);
        continue;
      }
      int maxBatchSize = Math.min(stepCount, SyntheticLoad.MAX_BATCH_SIZE);
      int batchSize = ThreadLocalRandom.current().nextInt(maxBatchSize) + 1;
      rateLimiter.acquire(batchSize);
      load.runBatch(batchSize);
      stepCount -= batchSize;
      remainingStepCount = stepCount;
    }
  }
}
