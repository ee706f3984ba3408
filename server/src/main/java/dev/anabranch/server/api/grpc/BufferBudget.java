package dev.anabranch.server.api.grpc;

import dev.anabranch.engine.state.Errors;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the bytes that the transport buffers for one connection in one direction, so that clients
 * that stop sending or reading cannot fill the node's memory. Thread-safe.
 */
final class BufferBudget {
  static final long MAX_CONNECTION_BYTES = 96 << 20;

  /** Above this total, only a connection with few buffered bytes can add a message. */
  static final long MAX_NODE_BYTES = 192 << 20;

  /** Above this total, that message must also fit into {@link #GUARANTEED_CONNECTION_BYTES}. */
  private static final long CRITICAL_NODE_BYTES = 288 << 20;

  private static final long GUARANTEED_CONNECTION_BYTES = 64 << 10;

  private final String description;
  private final AtomicLong nodeBytes;
  private final AtomicLong connectionBytes = new AtomicLong();

  BufferBudget(String description, AtomicLong nodeBytes) {
    this.description = description;
    this.nodeBytes = nodeBytes;
  }

  /** Throws {@code RESOURCE_EXHAUSTED} unless a new message of {@code byteCount} bytes fits. */
  void requireCapacity(long byteCount) {
    long limit =
        nodeBytes.get() < MAX_NODE_BYTES ? MAX_CONNECTION_BYTES : GUARANTEED_CONNECTION_BYTES;
    Errors.requireBelowLimit(description, connectionBytes.get(), limit);
    requireCapacityToContinue(byteCount);
  }

  /** Like {@link #requireCapacity}, for further bytes of a message, whose end frees memory. */
  void requireCapacityToContinue(long byteCount) {
    if (nodeBytes.get() >= CRITICAL_NODE_BYTES) {
      Errors.requireBelowLimit(
          description, connectionBytes.get() + byteCount, GUARANTEED_CONNECTION_BYTES);
    }
  }

  /** Adds buffered bytes, or removes them if {@code byteCount} is negative. */
  void addBytes(long byteCount) {
    connectionBytes.addAndGet(byteCount);
    nodeBytes.addAndGet(byteCount);
  }
}
