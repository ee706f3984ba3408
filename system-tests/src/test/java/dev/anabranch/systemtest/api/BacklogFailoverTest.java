package dev.anabranch.systemtest.api;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_SCHEDULED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import io.temporal.api.history.v1.HistoryEvent;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shipments schedule a second step while their first waits, and then change their site. */
class BacklogFailoverTest extends QueueFixture {
  private static final List<String> WORKFLOW_IDS =
      IntStream.range(0, 40).mapToObj(index -> "shipment-" + index).toList();

  /** Longer than an offer of a task lasts. */
  private static final Duration BACKLOG_DURATION = Duration.ofSeconds(40);

  private final SimulatedSite east = scenario.getSite("east");
  private final SimulatedSite west = scenario.getSite("west");

  BacklogFailoverTest() {
    super(ScenarioOptions.DEFAULT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyShipmentWithOverlappingStepsCompletesAtTheNewSite(boolean isForced) {
    updateConfig(createUpdate().setUpdateQueueRateLimit(createRate(0)));
    east.startWorker();
    for (String workflowId : WORKFLOW_IDS) {
      String fairnessKey = workflowId.endsWith("0") ? "carrier" : "";
      east.getClient()
          .startWorkflow(
              workflowId,
              new Step.RunOverlappingActivities(Duration.ofMillis(10), fairnessKey),
              new Step.RunOverlappingActivities(Duration.ofMillis(10), ""));
    }
    WORKFLOW_IDS.forEach(
        id -> east.getClient().awaitEvents(id, EVENT_TYPE_ACTIVITY_TASK_SCHEDULED, 2));
    scenario.runFor(BACKLOG_DURATION);
    assertThat(getBacklogCount()).isEqualTo(2L * WORKFLOW_IDS.size());
    updateConfig(createUpdate().setUpdateQueueRateLimit(createRate(4)));
    scenario.runFor(Duration.ofSeconds(2));
    assertThat(getBacklogCount()).isGreaterThan(WORKFLOW_IDS.size());

    if (isForced) {
      east.killNodes();
      west.getClient().failOverByForce();
    } else {
      west.getClient().failOverGracefully();
    }
    west.getNodes().forEach(scenario::checkIndexes);
    west.startWorker();

    for (String workflowId : WORKFLOW_IDS) {
      west.getClient().awaitResult(workflowId);
      assertThat(west.getClient().getHistory(workflowId, ""))
          .filteredOn(HistoryEvent::hasActivityTaskCompletedEventAttributes)
          .hasSize(4);
    }
    scenario.finish();
  }

  private long getBacklogCount() {
    return worker.describeActivityQueue().getStats().getApproximateBacklogCount();
  }
}
