package dev.anabranch.server.leader.matching;

import dev.anabranch.engine.state.Errors;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the heap that one kind of state of polls takes on a node. A namespace can hold four times
 * what remains free, so another always finds room. Concurrent additions can exceed the limit by one
 * each. Thread-safe.
 */
final class PollMemory {
  private static final int SHARE_FACTOR = 4;

  private final String description;
  private final long capacityBytes;
  private final AtomicLong totalBytes = new AtomicLong();
  private final Map<String, Account> accountsByNamespaceId = new ConcurrentHashMap<>();

  PollMemory(String subject, long capacityBytes) {
    this.description = "bytes of this namespace's " + subject + " on this node";
    this.capacityBytes = capacityBytes;
  }

  /** A string takes up to two bytes per character. */
  static int estimateBytes(String text) {
    return 2 * text.length();
  }

  Account getAccount(String namespaceId) {
    return accountsByNamespaceId.computeIfAbsent(namespaceId, _ -> new Account());
  }

  /** The bytes of one namespace. */
  final class Account {
    private final AtomicLong heldBytes = new AtomicLong();

    /** Throws {@code RESOURCE_EXHAUSTED} if the account is full. */
    void requireCapacity() {
      Errors.requireBelowLimit(description, heldBytes.get(), getLimit());
    }

    boolean isFull() {
      return heldBytes.get() >= getLimit();
    }

    /** Removes bytes if {@code byteCount} is negative. */
    void addBytes(long byteCount) {
      heldBytes.addAndGet(byteCount);
      totalBytes.addAndGet(byteCount);
    }

    private long getLimit() {
      return SHARE_FACTOR * Math.max(0, capacityBytes - totalBytes.get());
    }
  }
}
