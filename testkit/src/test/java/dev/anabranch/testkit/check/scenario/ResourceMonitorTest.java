package dev.anabranch.testkit.check.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.testkit.check.scenario.ResourceMonitor.Resource;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ResourceMonitorTest {
  private static final int SAMPLE_COUNT = 24;

  private final ResourceMonitor monitor = new ResourceMonitor();

  @Test
  void reportsSteadyGrowthAsLeak() {
    for (long index = 0; index < SAMPLE_COUNT; index++) {
      monitor.addSample(
          "east-1", 1, Map.of(Resource.THREADS, 40L, Resource.FILE_DESCRIPTORS, 100 + 10 * index));
    }

    assertThat(monitor.findLeaks())
        .singleElement()
        .asString()
        .startsWith("FILE_DESCRIPTORS of east-1");
  }

  @Test
  void acceptsCacheThatFillsAndSingleSpike() {
    for (long index = 0; index < SAMPLE_COUNT; index++) {
      long heapMebibytes = index == SAMPLE_COUNT - 1 ? 500 : Math.min(100, 10 + 15 * index);
      monitor.addSample("east-1", 1, Map.of(Resource.LIVE_HEAP, heapMebibytes));
    }

    assertThat(monitor.findLeaks()).isEmpty();
  }
}
