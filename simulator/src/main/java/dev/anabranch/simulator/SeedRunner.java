package dev.anabranch.simulator;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Runs a range of seeds on several threads. Each seed runs on one thread and shares no state. */
public final class SeedRunner {
  private SeedRunner() {}

  /**
   * Passes each result to {@code resultHandler}, one at a time, in order of completion. No further
   * seed starts once the handler has returned false.
   */
  public static void runSeeds(
      long firstSeed,
      long seedCount,
      int threadCount,
      LongFunction<SeedResult> runSeed,
      Predicate<SeedResult> resultHandler) {
    AtomicLong nextIndex = new AtomicLong();
    Runnable runUntilDone =
        () -> {
          for (long index = nextIndex.getAndIncrement();
              index < seedCount;
              index = nextIndex.getAndIncrement()) {
            SeedResult result = runSeed.apply(firstSeed + index);
            synchronized (nextIndex) {
              if (!resultHandler.test(result)) {
                nextIndex.set(seedCount);
              }
            }
          }
        };
    try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
      IntStream.range(0, threadCount)
          .mapToObj(_ -> CompletableFuture.runAsync(runUntilDone, threads))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }
}
