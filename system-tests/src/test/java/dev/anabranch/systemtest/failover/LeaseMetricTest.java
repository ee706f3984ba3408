package dev.anabranch.systemtest.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import io.micrometer.core.instrument.search.MeterNotFoundException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The alert on a lost lease fires when this gauge is 0. */
class LeaseMetricTest {
  private static final ScenarioOptions OPTIONS = ScenarioOptions.DEFAULT.withNodesPerSite(1);

  @Test
  void onlyADeploymentOfSeveralSitesHasTheGauge() {
    assertThat(readGauge(OPTIONS)).isPositive();
    assertThatThrownBy(() -> readGauge(OPTIONS.withSites(List.of("east"))))
        .isInstanceOf(MeterNotFoundException.class);
  }

  private static double readGauge(ScenarioOptions options) {
    return Scenario.start(options).getNodes().getFirst().getGaugeValue("anabranch.lease.remaining");
  }
}
