package dev.anabranch.cluster.runtime;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * A map that evicts its first entry when an insertion exceeds its size limit. Unlike a cache
 * library's policy, that is deterministic, as the simulator requires. Not thread-safe.
 */
public final class BoundedMap<K, V> extends LinkedHashMap<K, V> {
  private static final long serialVersionUID = 1L;
  private static final int INITIAL_CAPACITY = 16;
  private static final float LOAD_FACTOR = 0.75f;

  private final int maxSize;

  private BoundedMap(int maxSize, boolean accessOrder) {
    super(INITIAL_CAPACITY, LOAD_FACTOR, accessOrder);
    this.maxSize = maxSize;
  }

  /** Returns a map that evicts the oldest insertion. {@code putLast} counts as an insertion. */
  public static <K, V> SequencedMap<K, V> createFifoMap(int maxSize) {
    return new BoundedMap<>(maxSize, /* accessOrder= */ false);
  }

  /** Returns a map that evicts the least recently used entry. */
  public static <K, V> SequencedMap<K, V> createLruMap(int maxSize) {
    return new BoundedMap<>(maxSize, /* accessOrder= */ true);
  }

  @Override
  protected boolean removeEldestEntry(Map.Entry<K, V> eldest) {
    return size() > maxSize;
  }
}
