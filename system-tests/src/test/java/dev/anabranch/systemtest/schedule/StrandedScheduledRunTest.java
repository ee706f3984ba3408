package dev.anabranch.systemtest.schedule;

import static dev.anabranch.systemtest.fixture.ScheduleSteps.chooseTimeOfAnotherLeader;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.createPausedSchedule;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.createTrigger;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.patchSchedule;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.updateSchedule;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_SKIP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.systemtest.fixture.PartitionLeaders;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A schedule and its workflow are in different partitions, whose tails arrive separately. */
final class StrandedScheduledRunTest {
  private static final int PARTITION_COUNT = 3;

  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withPartitionCount(PARTITION_COUNT));
  private final ScenarioClient west = scenario.getSite("west").getClient();
  private final PartitionLeaders leaders = new PartitionLeaders(scenario, PARTITION_COUNT);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipPolicyHoldsWhenOnlyTheEndOfTheEarlierRunIsStranded(boolean isDeleted) {
    ScenarioClient east = scenario.getSite("east").getClient();
    scenario.runFor(Duration.ofSeconds(15));
    createPausedSchedule(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
    Instant time = chooseTimeOfAnotherLeader(leaders);
    Instant laterTime = chooseLaterTime(time);
    patchSchedule(east, createTrigger(time));
    scenario.runFor(Duration.ofSeconds(2));
    leaders.holdReplicationOf("shipment-" + time);
    if (isDeleted) {
      deleteWorkflow(east, time);
    } else {
      scenario.getSite("east").startWorker();
      east.awaitResult("shipment-" + time);
    }
    patchSchedule(east, createTrigger(laterTime));
    scenario.runFor(Duration.ofSeconds(1));
    scenario.getSite("east").holdReplication();

    west.failOverByForce();
    scenario.runFor(Duration.ofSeconds(10));

    assertThat(west.listRuns()).filteredOn(run -> !run.hasCloseTime()).hasSizeLessThan(2);
  }

  @Test
  void strandedRunIsStartedAgainUnderItsOwnWorkflowId() {
    scenario.runFor(Duration.ofSeconds(15));
    createPausedSchedule(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
    Instant time = chooseTimeOfAnotherLeader(leaders);
    NetworkFault workflowHold = leaders.holdReplicationOf("shipment-" + time);
    patchSchedule(scenario.getSite("east").getClient(), createTrigger(time));
    scenario.runFor(Duration.ofSeconds(2));
    west.failOverByForce();

    updateSchedule(
        west, each -> each.getActionBuilder().getStartWorkflowBuilder().setWorkflowId("freight"));
    patchSchedule(west, createTrigger());
    scenario.runFor(Duration.ofSeconds(5));
    workflowHold.heal();
    scenario.runFor(Duration.ofSeconds(15));

    assertThat(west.listRuns())
        .filteredOn(run -> !run.hasCloseTime())
        .map(run -> run.getExecution().getWorkflowId())
        .containsExactly("shipment-" + time);
  }

  @Test
  void skipPolicyHoldsWhenOnlyTheStartOfADeletedRunReplicatesLate() {
    ScenarioClient east = scenario.getSite("east").getClient();
    scenario.runFor(Duration.ofSeconds(15));
    createPausedSchedule(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
    Instant time = chooseTimeOfAnotherLeader(leaders);
    NodeId workflowLeader = leaders.findLeader("shipment-" + time);
    AtomicBoolean dropsLaterFrames = new AtomicBoolean();
    scenario
        .getNetwork()
        .dropFrames(
            Route.matchReplication()
                .and(route -> dropsLaterFrames.get() && route.source().equals(workflowLeader)),
            1);
    NetworkFault startHold = leaders.holdReplicationOf("shipment-" + time);
    patchSchedule(east, createTrigger(time));
    scenario.runFor(Duration.ofMillis(300));
    dropsLaterFrames.set(true);
    deleteWorkflow(east, time);
    patchSchedule(east, createTrigger(chooseLaterTime(time)));
    scenario.runFor(Duration.ofMillis(300));
    startHold.heal();
    scenario.runFor(Duration.ofMillis(300));

    west.failOverByForce();
    scenario.runFor(Duration.ofSeconds(10));

    assertThat(west.listRuns()).filteredOn(run -> !run.hasCloseTime()).hasSizeLessThan(2);
  }

  /** Returns a time after {@code time} whose workflow has another partition leader. */
  private Instant chooseLaterTime(Instant time) {
    return Stream.iterate(time.plusSeconds(1), each -> each.plusSeconds(1))
        .filter(
            each ->
                !leaders
                    .findLeader("shipment-" + each)
                    .equals(leaders.findLeader("shipment-" + time)))
        .findFirst()
        .orElseThrow();
  }

  /** Its answer would wait for the replication that the test holds. */
  private void deleteWorkflow(ScenarioClient east, Instant time) {
    east.getChannel()
        .sendCall(
            WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod(),
            scenario
                .getRequests()
                .createDelete(RequestFactory.createExecution("shipment-" + time, "")),
            ApiChannel.CALL_TIMEOUT);
    scenario.runFor(Duration.ofMillis(100));
  }
}
