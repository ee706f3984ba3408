package dev.anabranch.server.frontend.grpc;

import dev.anabranch.engine.state.Errors;
import io.grpc.Attributes;
import io.grpc.ServerTransportFilter;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the bytes that the transport buffers for one connection in one direction, so that clients
 * that stop sending or reading cannot fill the node's memory. Thread-safe.
 */
final class BufferBudget {
  static final Attributes.Key<BufferBudget> REQUESTS = Attributes.Key.create("request-budget");
  static final Attributes.Key<BufferBudget> RESPONSES = Attributes.Key.create("response-budget");
  static final long MAX_CONNECTION_BYTES = 32 << 20;

  /** Above this total, a connection is limited to {@link #GUARANTEED_CONNECTION_BYTES}. */
  static final long MAX_NODE_BYTES = 128 << 20;

  private static final long GUARANTEED_CONNECTION_BYTES = 64 << 10;

  private final String description;
  private final AtomicLong nodeBytes;
  private final AtomicLong connectionBytes = new AtomicLong();

  private BufferBudget(String description, AtomicLong nodeBytes) {
    this.description = description;
    this.nodeBytes = nodeBytes;
  }

  /** Returns the filter that gives each connection of one server its two budgets. */
  static ServerTransportFilter createTransportFilter() {
    AtomicLong requestBytes = new AtomicLong();
    AtomicLong responseBytes = new AtomicLong();
    return new ServerTransportFilter() {
      @Override
      public Attributes transportReady(Attributes attributes) {
        return attributes.toBuilder()
            .set(
                REQUESTS,
                new BufferBudget("bytes of incomplete requests on this connection", requestBytes))
            .set(
                RESPONSES,
                new BufferBudget(
                    "bytes of responses that this connection has not read", responseBytes))
            .build();
      }
    };
  }

  /** Throws {@code RESOURCE_EXHAUSTED} if the connection has too many buffered bytes. */
  void requireCapacity() {
    long limit =
        nodeBytes.get() < MAX_NODE_BYTES ? MAX_CONNECTION_BYTES : GUARANTEED_CONNECTION_BYTES;
    Errors.requireBelowLimit(description, connectionBytes.get(), limit);
  }

  /** Adds buffered bytes, or removes them if {@code byteCount} is negative. */
  void addBytes(long byteCount) {
    connectionBytes.addAndGet(byteCount);
    nodeBytes.addAndGet(byteCount);
  }
}
