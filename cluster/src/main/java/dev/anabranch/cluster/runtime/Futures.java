package dev.anabranch.cluster.runtime;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Continuations and combinators for futures whose expected failure is an {@link ApiException}.
 *
 * <p>The build rejects a future that is dropped. A chain of stages therefore ends in one of the
 * {@code void} methods here, none of which discards an unexpected exception.
 */
public final class Futures {
  private static final Logger LOGGER = LoggerFactory.getLogger(Futures.class);

  private Futures() {}

  /**
   * Calls {@code handler} in the thread that completes {@code future}, with the result or the
   * failure. An exception from {@code handler} is logged.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The dependent stage has no outcome of its own.
  public static <T extends @Nullable Object> void handleOutcome(
      CompletableFuture<T> future, BiConsumer<T, @Nullable Throwable> handler) {
    future.whenComplete(
        (result, failure) -> {
          try {
            handler.accept(result, failure);
          } catch (RuntimeException | Error exception) {
            LOGGER.error("The handler of a future has failed", exception);
          }
        });
  }

  /** Calls {@code handler} as a task of {@code loop}, so an exception from it halts the node. */
  public static <T extends @Nullable Object> void handleOutcome(
      CompletableFuture<T> future, EventLoop loop, BiConsumer<T, @Nullable Throwable> handler) {
    handleOutcome(future, (result, failure) -> loop.execute(() -> handler.accept(result, failure)));
  }

  /**
   * Runs one of the two handlers as a task of {@code loop}. An exception from a handler halts the
   * node, as does a failure that is not an {@link ApiException}.
   */
  public static <T> void handleOnLoop(
      EventLoop loop,
      CompletableFuture<T> future,
      Consumer<? super T> successHandler,
      Consumer<ApiException> failureHandler) {
    handleOutcome(
        future,
        loop,
        (result, failure) -> {
          if (failure == null) {
            successHandler.accept(result);
          } else {
            failureHandler.accept(requireApiException(failure));
          }
        });
  }

  /**
   * Calls one of the two handlers in the task that completes {@code future}. An exception from a
   * handler halts the node, because it can leave a change half staged.
   */
  public static <T> void handleOrHalt(
      NodeRuntime runtime,
      CompletableFuture<T> future,
      Consumer<T> successHandler,
      Consumer<Throwable> failureHandler) {
    handleOutcome(
        future,
        (result, failure) -> {
          try {
            if (failure == null) {
              successHandler.accept(result);
            } else {
              failureHandler.accept(failure);
            }
          } catch (RuntimeException | Error exception) {
            runtime.halt("a partition task failed", exception);
          }
        });
  }

  /**
   * Calls {@code handler} if {@code future} succeeds. An {@link ApiException} or a cancellation
   * must need no handling. Any other failure is logged.
   */
  public static <T extends @Nullable Object> void handleSuccess(
      CompletableFuture<T> future, Consumer<T> handler) {
    handleOutcome(
        future,
        (result, failure) -> {
          if (failure == null) {
            handler.accept(result);
          } else if (!isExpectedFailure(unwrapFailure(failure))) {
            LOGGER.error("Unexpected failure of a future", unwrapFailure(failure));
          }
        });
  }

  /** Like {@link #handleSuccess}, for a {@code task} that does not use the result. */
  public static void runOnSuccess(CompletableFuture<?> future, Runnable task) {
    handleSuccess(future, _ -> task.run());
  }

  /** Like {@link #handleSuccess}, for a {@code future} that nothing waits for. */
  public static void logUnexpectedFailure(CompletableFuture<?> future) {
    handleSuccess(future, _ -> {});
  }

  private static boolean isExpectedFailure(@Nullable Throwable failure) {
    return failure instanceof ApiException || failure instanceof CancellationException;
  }

  /** Starts {@code operation} on {@code loop}. What it throws fails the returned future. */
  public static <T> CompletableFuture<T> callOnLoop(
      Executor loop, Supplier<CompletableFuture<T>> operation) {
    return CompletableFuture.completedFuture(operation).thenComposeAsync(Supplier::get, loop);
  }

  /** Completes {@code target} as {@code source} completes. */
  public static <T> void forwardResult(CompletableFuture<T> source, CompletableFuture<T> target) {
    Futures.handleOutcome(
        source,
        (result, failure) -> {
          if (failure == null) {
            target.complete(result);
          } else {
            target.completeExceptionally(failure);
          }
        });
  }

  /** Returns a future that completes on {@code loop} after {@code delay}. */
  public static CompletableFuture<Boolean> awaitDelay(EventLoop loop, Duration delay) {
    CompletableFuture<Boolean> elapsed = new CompletableFuture<>();
    loop.schedule(delay, () -> elapsed.complete(true));
    return elapsed;
  }

  /** Returns the results in order, once all have completed. It fails if any future fails. */
  public static <T> CompletableFuture<List<T>> collectAll(List<CompletableFuture<T>> futures) {
    CompletableFuture<List<T>> results = CompletableFuture.completedFuture(new ArrayList<>());
    for (CompletableFuture<T> future : futures) {
      results =
          results.thenCombine(
              future,
              (list, result) -> {
                list.add(result);
                return list;
              });
    }
    return results;
  }

  /**
   * Repeats {@code operation}, after {@code interval}, while it fails with {@code UNAVAILABLE} and
   * {@code remainingTime} exceeds the interval. The operation must be idempotent.
   */
  public static <T> CompletableFuture<T> retryWhileUnavailable(
      EventLoop loop,
      Duration interval,
      Supplier<Duration> remainingTime,
      Supplier<CompletableFuture<T>> operation) {
    return operation
        .get()
        .exceptionallyCompose(
            failure -> {
              ApiException error = requireApiException(failure);
              if (error.getCode() != Code.UNAVAILABLE
                  || remainingTime.get().compareTo(interval) <= 0) {
                throw error;
              }
              return awaitDelay(loop, interval)
                  .thenCompose(
                      _ -> retryWhileUnavailable(loop, interval, remainingTime, operation));
            });
  }

  /** Unwraps the failure of a future, and throws unless it is an {@link ApiException}. */
  public static ApiException requireApiException(Throwable failure) {
    if (unwrapFailure(failure) instanceof ApiException apiException) {
      return apiException;
    }
    throw new IllegalStateException("Unexpected failure of a future", failure);
  }

  /** Returns what a future failed with, which its dependent stages receive wrapped. */
  public static @Nullable Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException ? failure.getCause() : failure;
  }
}
