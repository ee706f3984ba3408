package dev.anabranch.server.api.grpc;

import dev.anabranch.cluster.runtime.MemoryBudget;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * The memory that one client connection can use. Large calls wait for the {@link MemoryBudget}s.
 * The {@link BufferBudget}s are higher limits, at which calls are refused.
 *
 * @param receiving large requests of this connection, from their first byte to their last
 * @param nodeReceiving large requests of all connections, from their first byte to their dispatch
 * @param nodeProcessing large requests of all connections, from their dispatch to their response
 * @param responses large responses, from before they are built until the client has read them
 */
record ConnectionMemory(
    BufferBudget requestBuffers,
    BufferBudget responseBuffers,
    MemoryBudget receiving,
    MemoryBudget nodeReceiving,
    MemoryBudget nodeProcessing,
    MemoryBudget responses) {
  static final long NODE_RECEIVING_BYTES = 64 << 20;

  /** A request is copied about eight times on its way into the logs of three replicas. */
  static final long NODE_PROCESSING_BYTES = 12 << 20;

  private static final long RECEIVING_BYTES = 8 << 20;
  private static final long RESPONSE_BYTES = 16 << 20;

  /** Returns the source of the budgets of each connection of one listener. */
  static Supplier<ConnectionMemory> createFactory() {
    AtomicLong requestBytes = new AtomicLong();
    AtomicLong responseBytes = new AtomicLong();
    MemoryBudget nodeReceiving = new MemoryBudget(NODE_RECEIVING_BYTES);
    MemoryBudget nodeProcessing = new MemoryBudget(NODE_PROCESSING_BYTES);
    return () ->
        new ConnectionMemory(
            new BufferBudget("bytes of incomplete requests on this connection", requestBytes),
            new BufferBudget("bytes of responses that this connection has not read", responseBytes),
            new MemoryBudget(RECEIVING_BYTES),
            nodeReceiving,
            nodeProcessing,
            new MemoryBudget(RESPONSE_BYTES));
  }
}
