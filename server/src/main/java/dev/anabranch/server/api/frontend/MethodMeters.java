package dev.anabranch.server.api.frontend;

import com.google.common.base.Suppliers;
import com.google.rpc.Code;
import dev.anabranch.server.partition.metrics.LatencyTimers;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;

/** The meters of one API method. Each is registered at its first use. Thread-safe. */
final class MethodMeters {
  private final MeterRegistry registry;
  private final String methodName;
  private final Supplier<Timer> timer;
  private final AtomicReferenceArray<Counter> countersByCode =
      new AtomicReferenceArray<>(Code.values().length);

  MethodMeters(MeterRegistry registry, String methodName) {
    this.registry = registry;
    this.methodName = methodName;
    this.timer =
        Suppliers.memoize(
            () ->
                LatencyTimers.createTimer(
                    registry, "anabranch.frontend.latency", Tags.of("method", methodName)));
  }

  Timer getTimer() {
    return timer.get();
  }

  void countCall(Code code) {
    Counter counter = countersByCode.get(code.getNumber());
    if (counter == null) {
      counter =
          registry.counter(
              "anabranch.frontend.requests", "method", methodName, "code", code.name());
      countersByCode.set(code.getNumber(), counter);
    }
    counter.increment();
  }
}
