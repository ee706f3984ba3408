package dev.anabranch.testkit.client;

import java.util.random.RandomGenerator;

/** Uneven traffic: a few keys are far busier than the rest. */
public final class Zipf {
  private Zipf() {}

  /** Returns an index below {@code count}, with a probability of about {@code 1 / (index + 1)}. */
  public static int sampleIndex(RandomGenerator random, int count) {
    // The inverse distribution function of the density 1 / x on [1, count + 1).
    return Math.min(count, (int) Math.pow(count + 1, random.nextDouble())) - 1;
  }
}
