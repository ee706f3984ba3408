package dev.anabranch.server.partition.metrics;

import com.google.common.base.Suppliers;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** Meters for keys that users choose. Keys beyond a limit share one set of meters. Thread-safe. */
final class BoundedMeters<K, M> {
  /** The label value of the shared meters. */
  static final String OVERFLOW_LABEL = "_other_";

  static final int MAX_KEY_COUNT = 256;

  private final Map<K, M> metersByKey = new ConcurrentHashMap<>();
  private final Function<K, M> factory;
  private final Supplier<M> overflowMeters;

  BoundedMeters(Function<K, M> factory, Supplier<M> overflowFactory) {
    this.factory = factory;
    this.overflowMeters = Suppliers.memoize(overflowFactory::get);
  }

  /** Returns the same meters for {@code key} until the process ends. */
  M getMeters(K key) {
    M meters = metersByKey.get(key);
    return meters != null ? meters : addKey(key);
  }

  private synchronized M addKey(K key) {
    return metersByKey.size() < MAX_KEY_COUNT
        ? metersByKey.computeIfAbsent(key, factory)
        : metersByKey.getOrDefault(key, overflowMeters.get());
  }
}
