package dev.anabranch.testkit.client;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Runs blocking calls on a bounded number of virtual threads. */
public final class Parallel {
  /** An action that can block and fail. */
  @FunctionalInterface
  public interface Action<T> {
    void applyTo(T item) throws IOException;
  }

  private Parallel() {}

  /** Applies {@code action} to each item. Stops at the first failure and rethrows it. */
  public static <T> void runForEach(List<T> items, int concurrency, Action<T> action)
      throws IOException {
    runForRange(items.size(), concurrency, index -> action.applyTo(items.get(index)));
  }

  /** Like {@link #runForEach}, for the indexes below {@code count}. */
  public static void runForRange(int count, int concurrency, Action<Integer> action)
      throws IOException {
    AtomicInteger nextIndex = new AtomicInteger();
    AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
    Runnable loop =
        () -> {
          try {
            int index = nextIndex.getAndIncrement();
            while (index < count && firstFailure.get() == null) {
              action.applyTo(index);
              index = nextIndex.getAndIncrement();
            }
          } catch (IOException | RuntimeException | AssertionError failure) {
            firstFailure.compareAndSet(null, failure);
          }
        };
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int thread = 0; thread < Math.min(concurrency, count); thread++) {
        executor.execute(loop);
      }
    }
    Throwable failure = firstFailure.get();
    if (failure != null) {
      Throwables.throwIfInstanceOf(failure, IOException.class);
      Throwables.throwIfUnchecked(failure);
    }
  }
}
