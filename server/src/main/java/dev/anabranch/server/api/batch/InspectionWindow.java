package dev.anabranch.server.api.batch;

import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds the targets of one page that are being loaded, so that live calls do not queue behind the
 * whole page. The operations that follow are not bounded, because they wait for another site.
 */
final class InspectionWindow {
  private static final int WINDOW_SIZE = 25;

  /** A partition without a leader must not hold up the targets of the others. */
  private static final Duration MAX_HOLD_TIME = Duration.ofMillis(100);

  private final EventLoop loop;

  /** Each completes when the inspection with that index has left the window. */
  private final List<CompletableFuture<?>> exits = new ArrayList<>();

  InspectionWindow(EventLoop loop) {
    this.loop = loop;
  }

  /** Call it from one thread. */
  <T> CompletableFuture<T> runInspection(Supplier<CompletableFuture<T>> inspection) {
    CompletableFuture<Void> exit = new CompletableFuture<>();
    Supplier<CompletableFuture<T>> start =
        () -> {
          var _ = loop.schedule(MAX_HOLD_TIME, () -> exit.complete(null));
          CompletableFuture<T> result = inspection.get();
          Futures.handleOutcome(result, (_, _) -> exit.complete(null));
          return result;
        };
    exits.add(exit);
    return exits.size() <= WINDOW_SIZE
        ? start.get()
        : exits.get(exits.size() - 1 - WINDOW_SIZE).thenCompose(_ -> start.get());
  }
}
