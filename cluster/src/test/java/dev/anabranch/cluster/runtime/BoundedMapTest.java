package dev.anabranch.cluster.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SequencedMap;
import org.junit.jupiter.api.Test;

class BoundedMapTest {
  private static final List<String> KEYS = List.of("first", "second", "first", "third");

  @Test
  void fifoMapEvictsOldestInsertion() {
    SequencedMap<String, Integer> map = BoundedMap.createFifoMap(2);
    KEYS.forEach(key -> map.putIfAbsent(key, 0));

    assertThat(map.keySet()).containsExactly("second", "third");
  }

  @Test
  void putLastCountsAsInsertion() {
    SequencedMap<String, Integer> map = BoundedMap.createFifoMap(2);
    KEYS.forEach(key -> map.putLast(key, 0));

    assertThat(map.keySet()).containsExactly("first", "third");
  }

  @Test
  void lruMapEvictsLeastRecentlyUsedEntry() {
    SequencedMap<String, Integer> map = BoundedMap.createLruMap(2);
    KEYS.forEach(key -> map.computeIfAbsent(key, String::length));

    assertThat(map.keySet()).containsExactly("first", "third");
  }
}
