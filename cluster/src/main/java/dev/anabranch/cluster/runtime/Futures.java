package dev.anabranch.cluster.runtime;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Combinators for futures that expect only {@link ApiException} as a failure. */
public final class Futures {
  private Futures() {}

  /**
   * Runs one of the two handlers as a task of {@code loop}. Unlike in a stage of the future, an
   * exception from a handler halts the node, as does a failure that is not an {@link ApiException}.
   */
  public static <T> void handleOnLoop(
      EventLoop loop,
      CompletableFuture<T> future,
      Consumer<? super T> successHandler,
      Consumer<ApiException> failureHandler) {
    future.whenComplete(
        (result, failure) ->
            loop.execute(
                () -> {
                  if (failure == null) {
                    successHandler.accept(result);
                  } else {
                    failureHandler.accept(requireApiException(failure));
                  }
                }));
  }

  /** Starts {@code operation} on {@code loop}. What it throws fails the returned future. */
  public static <T> CompletableFuture<T> callOnLoop(
      EventLoop loop, Supplier<CompletableFuture<T>> operation) {
    return CompletableFuture.supplyAsync(operation, loop).thenCompose(result -> result);
  }

  /** Completes {@code target} as {@code source} completes. */
  public static <T> void forwardResult(CompletableFuture<T> source, CompletableFuture<T> target) {
    source.whenComplete(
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
