package dev.anabranch.cluster.consensus;

import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.storage.KeyValueStore;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Flushes the store on its own thread. Requests made during a flush share the next. Thread-safe.
 */
final class StoreFlusher {
  private final NodeRuntime runtime;
  private final KeyValueStore store;
  private final Executor executor;
  private @Nullable CompletableFuture<Void> nextFlush;
  private boolean isNextFlushUrgent;

  StoreFlusher(NodeRuntime runtime, KeyValueStore store) {
    this.runtime = runtime;
    this.store = store;
    executor = runtime.createSerialExecutor("store-flusher");
  }

  /** Completes when all earlier writes are durable. A failure halts the node instead. */
  synchronized CompletableFuture<Void> flushStore() {
    isNextFlushUrgent = true;
    return flushStorePaced();
  }

  /** Like {@link #flushStore}, for a caller that no request or transfer waits for. */
  synchronized CompletableFuture<Void> flushStorePaced() {
    if (nextFlush == null) {
      var flush = new CompletableFuture<Void>();
      nextFlush = flush;
      executor.execute(() -> runFlush(flush));
    }
    return nextFlush;
  }

  private void runFlush(CompletableFuture<Void> flush) {
    boolean isUrgent;
    synchronized (this) {
      isUrgent = isNextFlushUrgent;
      isNextFlushUrgent = false;
      nextFlush = null;
    }
    try {
      if (isUrgent) {
        store.flush();
      } else {
        store.flushPaced();
      }
    } catch (RuntimeException exception) {
      runtime.halt("cannot flush the store: " + exception.getMessage(), exception);
      return;
    }
    flush.complete(null);
  }
}
