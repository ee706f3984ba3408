package dev.anabranch.server.frontend.grpc;

import dev.anabranch.server.matching.ResourceErrors;
import io.grpc.Attributes;
import io.grpc.ServerTransportFilter;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the responses that one connection has not read yet, so that a client that stops reading
 * cannot fill the node's memory. Thread-safe.
 */
final class ResponseBudget {
  static final Attributes.Key<ResponseBudget> ATTRIBUTE = Attributes.Key.create("response-budget");
  static final long MAX_CONNECTION_BYTES = 32 << 20;

  /** Above this total, a connection is limited to {@link #GUARANTEED_CONNECTION_BYTES}. */
  private static final long MAX_NODE_BYTES = 128 << 20;

  private static final long GUARANTEED_CONNECTION_BYTES = 64 << 10;

  private final AtomicLong nodeBytes;
  private final AtomicLong connectionBytes = new AtomicLong();

  private ResponseBudget(AtomicLong nodeBytes) {
    this.nodeBytes = nodeBytes;
  }

  /** Returns the filter that gives each connection of one server its budget. */
  static ServerTransportFilter createTransportFilter() {
    AtomicLong nodeBytes = new AtomicLong();
    return new ServerTransportFilter() {
      @Override
      public Attributes transportReady(Attributes attributes) {
        return attributes.toBuilder().set(ATTRIBUTE, new ResponseBudget(nodeBytes)).build();
      }
    };
  }

  /** Throws {@code RESOURCE_EXHAUSTED} if the connection has too many unread bytes. */
  void requireCapacity() {
    long limit =
        nodeBytes.get() < MAX_NODE_BYTES ? MAX_CONNECTION_BYTES : GUARANTEED_CONNECTION_BYTES;
    ResourceErrors.requireBelowLimit(
        "bytes of responses that this connection has not read", connectionBytes.get(), limit);
  }

  /** Adds unread bytes, or removes them if {@code byteCount} is negative. */
  void addBytes(long byteCount) {
    connectionBytes.addAndGet(byteCount);
    nodeBytes.addAndGet(byteCount);
  }
}
