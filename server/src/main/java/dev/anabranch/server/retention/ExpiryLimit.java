package dev.anabranch.server.retention;

import java.util.concurrent.CompletableFuture;

/** Keeps closed runs that other work still reads beyond their retention. */
@FunctionalInterface
public interface ExpiryLimit {
  /** Returns the latest close time of a run that may expire. The future completes on any thread. */
  CompletableFuture<Long> readMaxCloseMillis(String namespaceId);
}
