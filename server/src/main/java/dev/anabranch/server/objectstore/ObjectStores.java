package dev.anabranch.server.objectstore;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;

/** A node's access to object storage. Thread-safe. */
public interface ObjectStores {
  /** Blocking. Throws {@code FAILED_PRECONDITION} if the node is not configured for {@code url}. */
  ObjectStore openStore(ObjectStoreUrl url);

  /** Returns the executor for calls of one store. No other work waits for its threads. */
  Executor getExecutor(ObjectStoreUrl url);

  /** Runs the blocking {@code task} on a thread of its store, which also completes the result. */
  default <T> CompletableFuture<T> callStore(ObjectStoreUrl url, Function<ObjectStore, T> task) {
    try {
      return CompletableFuture.supplyAsync(() -> task.apply(openStore(url)), getExecutor(url));
    } catch (RejectedExecutionException _) {
      return CompletableFuture.failedFuture(
          new ApiException(Code.UNAVAILABLE, "Too many calls wait for the store of " + url));
    }
  }
}
