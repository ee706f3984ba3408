package dev.anabranch.server.namespace;

import dev.anabranch.engine.state.Errors;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Divides a capacity that calls can hold for long among the namespaces. A namespace can hold four
 * times what remains free, so it gets 80% alone, and another always finds room. Concurrent
 * additions can exceed the limit by one each. Thread-safe.
 */
public final class NamespaceShares {
  private static final int SHARE_FACTOR = 4;

  private final String description;
  private final long capacity;
  private final AtomicLong totalAmount = new AtomicLong();
  private final Map<String, Long> amountsByNamespace = new ConcurrentHashMap<>();

  /** {@code description} is the plural noun that follows the amount in a refusal. */
  public NamespaceShares(String description, long capacity) {
    this.description = description;
    this.capacity = capacity;
  }

  /** Returns the capacity of which a namespace alone gets {@code namespaceLimit}. */
  public static long toCapacity(long namespaceLimit) {
    return namespaceLimit + namespaceLimit / SHARE_FACTOR;
  }

  /** Returns the task that releases {@code amount}, or throws {@code RESOURCE_EXHAUSTED}. */
  public Runnable reserveAmount(String namespace, long amount) {
    Account account = getAccount(namespace);
    account.requireCapacity();
    account.addAmount(amount);
    return () -> account.addAmount(-amount);
  }

  public Account getAccount(String namespace) {
    return new Account(namespace);
  }

  /** The amount of one namespace. */
  public final class Account {
    private final String namespace;

    private Account(String namespace) {
      this.namespace = namespace;
    }

    /** Throws {@code RESOURCE_EXHAUSTED} if the account is full. */
    public void requireCapacity() {
      requireCapacity(capacity);
    }

    /** For a call that may use only {@code usableCapacity} of the capacity. */
    public void requireCapacity(long usableCapacity) {
      Errors.requireBelowLimit(description, getAmount(), getLimit(usableCapacity));
    }

    public boolean isFull() {
      return getAmount() >= getLimit(capacity);
    }

    /** Subtracts if {@code amount} is negative. */
    public void addAmount(long amount) {
      if (amount == 0) {
        // An entry with the amount 0 would never be removed.
        return;
      }
      amountsByNamespace.merge(
          namespace, amount, (held, _) -> held == -amount ? null : held + amount);
      totalAmount.addAndGet(amount);
    }

    private long getAmount() {
      return amountsByNamespace.getOrDefault(namespace, 0L);
    }

    private long getLimit(long usableCapacity) {
      return SHARE_FACTOR * Math.max(0, usableCapacity - totalAmount.get());
    }
  }
}
