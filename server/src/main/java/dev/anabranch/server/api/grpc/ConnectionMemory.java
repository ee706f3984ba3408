package dev.anabranch.server.api.grpc;

import dev.anabranch.cluster.runtime.MemoryBudget;
import io.grpc.Attributes;
import io.grpc.ServerTransportFilter;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that one client connection can use. Large calls wait for the {@link MemoryBudget}s.
 * The {@link BufferBudget}s are higher limits, at which calls are refused.
 *
 * @param nodeReceiving large requests of all connections, from their first byte to their dispatch
 * @param nodeProcessing large requests of all connections, from their dispatch to their response
 * @param responses large responses, from before they are built until the client has read them
 */
record ConnectionMemory(
    BufferBudget requestBuffers,
    BufferBudget responseBuffers,
    MemoryBudget nodeReceiving,
    MemoryBudget nodeProcessing,
    MemoryBudget responses) {
  static final Attributes.Key<ConnectionMemory> KEY = Attributes.Key.create("connection-memory");
  static final long NODE_RECEIVING_BYTES = 64 << 20;

  /** A request is copied about eight times on its way into the logs of three replicas. */
  static final long NODE_PROCESSING_BYTES = 12 << 20;

  private static final long RESPONSE_BYTES = 16 << 20;

  /** Returns the filter that gives each connection of one server its budgets. */
  static ServerTransportFilter createTransportFilter(MemoryBudget nodeReceiving) {
    AtomicLong requestBytes = new AtomicLong();
    AtomicLong responseBytes = new AtomicLong();
    MemoryBudget nodeProcessing = new MemoryBudget(NODE_PROCESSING_BYTES);
    return new ServerTransportFilter() {
      @Override
      public Attributes transportReady(Attributes attributes) {
        ConnectionMemory memory =
            new ConnectionMemory(
                new BufferBudget("bytes of incomplete requests on this connection", requestBytes),
                new BufferBudget(
                    "bytes of responses that this connection has not read", responseBytes),
                nodeReceiving,
                nodeProcessing,
                new MemoryBudget(RESPONSE_BYTES));
        return attributes.toBuilder().set(KEY, memory).build();
      }
    };
  }
}
