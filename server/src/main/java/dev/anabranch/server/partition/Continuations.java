package dev.anabranch.server.partition;

import dev.anabranch.cluster.runtime.NodeRuntime;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Continuations that run at once, in the completing task, and do not swallow exceptions. */
public final class Continuations {
  private Continuations() {}

  /**
   * Calls one of the two handlers when {@code future} completes. An exception from a handler halts
   * the node, as one from a loop task does, because it can leave a change half staged.
   */
  public static <T> void handleOrHalt(
      NodeRuntime runtime,
      CompletableFuture<T> future,
      Consumer<T> resultHandler,
      Consumer<Throwable> failureHandler) {
    future.whenComplete(
        (result, failure) -> {
          try {
            if (failure == null) {
              resultHandler.accept(result);
            } else {
              failureHandler.accept(failure);
            }
          } catch (RuntimeException | Error e) {
            runtime.halt("a partition task failed", e);
          }
        });
  }
}
