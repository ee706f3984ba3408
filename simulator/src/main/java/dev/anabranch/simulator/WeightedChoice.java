package dev.anabranch.simulator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;

/** Draws items with probabilities in proportion to small integer weights. */
final class WeightedChoice<T> {
  private final RandomGenerator random;
  private final List<T> repeatedItems = new ArrayList<>();

  WeightedChoice(RandomGenerator random, List<T> items, ToIntFunction<T> weight) {
    this.random = random;
    items.forEach(item -> repeatedItems.addAll(Collections.nCopies(weight.applyAsInt(item), item)));
  }

  static <T> T drawUniformly(RandomGenerator random, List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  boolean hasItem(T item) {
    return repeatedItems.contains(item);
  }

  T drawItem() {
    return drawUniformly(random, repeatedItems);
  }
}
