package dev.anabranch.server.objectstore;

import java.util.concurrent.Executor;

/** A node's access to object storage. Thread-safe. */
public interface ObjectStores {
  /** Blocking. Throws {@code FAILED_PRECONDITION} if the node is not configured for {@code url}. */
  ObjectStore openStore(ObjectStoreUrl url);

  /** Returns the executor for calls of stores. No other work waits for its threads. */
  Executor getExecutor();
}
