package dev.anabranch.server.node;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.anabranch.server.node.warmup.SyntheticLoad;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compiles the request path of a node that joins a busy site, before it gets leaders and clients.
 * Uncompiled code cannot carry the node's share of the load. See journal/slow-nodes.md.
 */
final class StartupWarmUp implements Closeable {
  /** About 35 cold steps per second and node. Below that, uncompiled code is fast enough. */
  static final int MIN_PEER_CALLS_PER_SECOND = 300;

  static final Duration TIMEOUT = Duration.ofSeconds(90);

  private static final Logger LOG = LoggerFactory.getLogger(StartupWarmUp.class);
  private static final int MAX_STEP_COUNT = 12_000;
  private static final int BATCH_SIZE = 8;
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);

  private final Path dataDirectory;
  private final Duration timeout;
  private final BooleanSupplier isNeeded;
  private final Runnable completionHandler;
  private final Stopwatch runTime = Stopwatch.createUnstarted();
  private final Thread thread =
      Thread.ofPlatform().name("startup").daemon().unstarted(this::runWarmUp);

  private volatile boolean isClosed;

  /**
   * The warm-up ends early once {@code isNeeded} returns false. {@code completionHandler} runs on
   * the warm-up's thread, also after a failure, but not after {@link #close}.
   */
  StartupWarmUp(
      Path dataDirectory, Duration timeout, BooleanSupplier isNeeded, Runnable completionHandler) {
    this.dataDirectory = dataDirectory;
    this.timeout = timeout;
    this.isNeeded = isNeeded;
    this.completionHandler = completionHandler;
  }

  void start() {
    runTime.start();
    thread.start();
  }

  @Override
  public void close() {
    isClosed = true;
    Uninterruptibles.joinUninterruptibly(thread, STOP_TIMEOUT);
  }

  private void runWarmUp() {
    LOG.info("Warming up for at most {} s, because the site is busy", timeout.toSeconds());
    try {
      WarmUpDeployment.runWithLoad(dataDirectory, this::canContinue, this::runSteps);
    } catch (IOException
        | ExecutionException
        | TimeoutException
        | InterruptedException
        | RuntimeException failure) {
      LOG.warn("The warm-up failed, so the first steps can be slow", failure);
    }
    if (!isClosed) {
      completionHandler.run();
    }
  }

  private void runSteps(SyntheticLoad load)
      throws ExecutionException, TimeoutException, InterruptedException {
    int stepCount = 0;
    while (stepCount < MAX_STEP_COUNT && canContinue()) {
      load.runBatch(BATCH_SIZE);
      stepCount += BATCH_SIZE;
    }
    LOG.info("The warm-up ran {} synthetic steps in {}", stepCount, runTime);
  }

  private boolean canContinue() {
    return !isClosed && runTime.elapsed().compareTo(timeout) < 0 && isNeeded.getAsBoolean();
  }
}
