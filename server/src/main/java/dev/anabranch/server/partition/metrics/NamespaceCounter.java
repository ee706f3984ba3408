package dev.anabranch.server.partition.metrics;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;

/** A counter with the label {@code namespace}. Thread-safe. */
public final class NamespaceCounter {
  private final BoundedMeters<String, Counter> counters;

  public NamespaceCounter(MeterRegistry registry, String meterName) {
    counters =
        new BoundedMeters<>(
            namespace -> registry.counter(meterName, "namespace", namespace),
            () -> registry.counter(meterName, "namespace", BoundedMeters.OVERFLOW_LABEL));
  }

  public void incrementCount(String namespace) {
    counters.getMeters(namespace).increment();
  }
}
