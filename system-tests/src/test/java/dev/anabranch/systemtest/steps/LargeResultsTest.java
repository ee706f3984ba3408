package dev.anabranch.systemtest.steps;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.ManualTasks;
import dev.anabranch.systemtest.fixture.MemoryFixture;
import dev.anabranch.systemtest.overload.OversizedHistoryScenarioTest;
import io.temporal.api.history.v1.HistoryEvent;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lost results are salvaged from their transitions if they are too large to stay in memory. */
final class LargeResultsTest extends MemoryFixture {
  private static final String WORKFLOW_ID = "shipment";
  private static final String QUEUE_NAME = OversizedHistoryScenarioTest.QUEUE_NAME;
  private static final int STEP_COUNT = 8;
  private static final int RESULT_BYTES = 2_000_000;

  private final SimulatedSite central = scenario.getSite("central");

  LargeResultsTest() {
    super(ScenarioOptions.DEFAULT.withNodesPerSite(1).withPartitionCount(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void omittedResultsAreSalvagedInOrder(boolean schedulesAfterTheTailAndARestart) {
    ManualTasks.startWorkflow(scenario, WORKFLOW_ID, QUEUE_NAME);
    scenario.awaitReplication();
    east.holdReplication();
    scheduleSteps(east);
    for (int index = 0; index < STEP_COUNT; index++) {
      OversizedHistoryScenarioTest.completeActivity(
          east.getClient(), TextPayloads.encodeText(Integer.toString(index).repeat(RESULT_BYTES)));
    }
    List<String> lostResults = listResults(east);
    central.getClient().failOverByForce();
    central.getClient().signalWorkflow(WORKFLOW_ID, "winning");

    if (schedulesAfterTheTailAndARestart) {
      scenario.healFaults();
      scenario.awaitReplication();
      central.killNodes();
      central.startNodes();
      central.getClient().signalWorkflow(WORKFLOW_ID, "restarted");
    }
    scheduleSteps(central);
    scenario.healFaults();
    scenario.awaitReplication();
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(listResults(central)).hasSize(STEP_COUNT).isEqualTo(lostResults);
  }

  private static void scheduleSteps(SimulatedSite site) {
    ManualTasks.completeTask(
        site.getClient(),
        QUEUE_NAME,
        IntStream.range(0, STEP_COUNT)
            .mapToObj(OversizedHistoryScenarioTest::createActivity)
            .toList());
  }

  /** Returns the first character and the length of each result. */
  private static List<String> listResults(SimulatedSite site) {
    return site.getClient().getHistory(WORKFLOW_ID, "").stream()
        .filter(HistoryEvent::hasActivityTaskCompletedEventAttributes)
        .map(event -> event.getActivityTaskCompletedEventAttributes().getResult())
        .map(TextPayloads::decodeText)
        .map(result -> result.charAt(0) + " x " + result.length())
        .toList();
  }
}
