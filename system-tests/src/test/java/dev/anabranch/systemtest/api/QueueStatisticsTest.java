package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import io.temporal.api.taskqueue.v1.TaskQueueStats;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class QueueStatisticsTest {
  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withSites(List.of("east")).withPartitionCount(4));
  private final SimulatedSite east = scenario.getSite("east");
  private final ManualWorker worker = new ManualWorker(scenario, "east", "worker");

  @Test
  void wholeBacklogIsCountedAlsoAfterARestart() {
    worker.scheduleActivities(
        "shipment",
        IntStream.range(0, 500)
            .mapToObj(index -> ManualWorker.createActivity("step-" + index, 0))
            .toList());
    IntStream.range(0, 100).forEach(_ -> worker.pollActivity());
    scenario.runFor(Duration.ofSeconds(5));

    TaskQueueStats stats = readActivityStats();
    assertThat(stats.getApproximateBacklogCount()).isEqualTo(400);
    assertThat(stats.getApproximateBacklogAge().getSeconds()).isBetween(5L, 10L);
    assertThat(stats.getTasksAddRate()).isBetween(500 / 30f, 500 / 25f);
    assertThat(stats.getTasksDispatchRate()).isBetween(100 / 30f, 100 / 25f);

    east.killNodes();
    east.startNodes();
    scenario.runFor(Duration.ofSeconds(15));
    assertThat(readActivityStats().getApproximateBacklogCount()).isEqualTo(400);
    assertThat(readActivityStats().getTasksAddRate()).isZero();
  }

  @Test
  void ratesIncludeTasksThatNeverWaitAndReturnToZero() {
    east.startWorker();
    for (int index = 0; index < 80; index++) {
      east.getClient().startWorkflow("shipment-" + index, Step.runActivity());
      scenario.runFor(Duration.ofMillis(500));
    }

    TaskQueueStats stats = readActivityStats();
    assertThat(stats.getApproximateBacklogCount()).isZero();
    assertThat(stats.getTasksAddRate()).isBetween(1.8f, 2.1f);
    assertThat(stats.getTasksDispatchRate()).isBetween(1.8f, 2.1f);

    scenario.runFor(Duration.ofSeconds(31));
    assertThat(readActivityStats().getTasksDispatchRate()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "The count omits the partitions without a leader, and does not say so",
      withExceptions = AssertionError.class)
  void countWithoutAQuorumIsCompleteOrRefused() {
    worker.scheduleActivities("shipment", List.of(ManualWorker.createActivity("step", 0)));
    east.getNodes().stream().skip(1).forEach(node -> node.getMachine().killProcess());
    scenario.runFor(Duration.ofSeconds(20));

    try {
      assertThat(readActivityStats().getApproximateBacklogCount()).isOne();
    } catch (ApiException error) {
      assertThat(error.getCode()).isEqualTo(Code.UNAVAILABLE);
    }
  }

  private TaskQueueStats readActivityStats() {
    return worker.describeActivityQueue().getStats();
  }
}
