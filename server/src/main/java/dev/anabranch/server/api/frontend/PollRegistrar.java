package dev.anabranch.server.api.frontend;

import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.leader.matching.QueueKey;
import java.util.concurrent.CompletableFuture;

/** Records which task queues the workers of each version poll. */
public interface PollRegistrar {
  /**
   * Completes once the directory lists {@code queue} in its version: at once if it already does.
   */
  CompletableFuture<NamespaceRecord> registerQueue(
      NamespaceRecord namespace, QueueKey queue, CallContext context);
}
