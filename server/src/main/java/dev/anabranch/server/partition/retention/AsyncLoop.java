package dev.anabranch.server.partition.retention;

import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Repeats an asynchronous step, with a stack and a chain of futures of constant size. */
final class AsyncLoop {
  private AsyncLoop() {}

  /** Runs {@code step} on {@code loop} until it completes with false, or fails. */
  static CompletableFuture<Void> repeatStep(
      EventLoop loop, Supplier<CompletableFuture<Boolean>> step) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    runStep(loop, step, result);
    return result;
  }

  private static void runStep(
      EventLoop loop, Supplier<CompletableFuture<Boolean>> step, CompletableFuture<Void> result) {
    Futures.handleOutcome(
        Futures.callOnLoop(loop, step),
        loop,
        (continues, failure) -> {
          if (failure != null) {
            result.completeExceptionally(failure);
          } else if (continues) {
            runStep(loop, step, result);
          } else {
            result.complete(null);
          }
        });
  }
}
