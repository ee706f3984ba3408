package dev.anabranch.systemtest.schedule;

import static dev.anabranch.systemtest.fixture.ScheduleSteps.createDefinition;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.createSchedule;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.setScript;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_SKIP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.worker.SimulatedWorker;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.schedule.v1.Schedule;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The close of a scheduled run rolls back while its schedule waits for a second site. */
final class ScheduleCloseRollbackTest extends ThreeSiteFixture {
  ScheduleCloseRollbackTest() {
    super(OPTIONS.withNodesPerSite(3).withPartitionCount(3));
  }

  @ParameterizedTest
  @ValueSource(ints = {3_000, 3_300, 3_600, 3_900, 4_200, 4_500, 4_800, 5_100})
  void reopenedRunStillBlocksTheNextAction(int lagMillis) {
    Schedule.Builder schedule = createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
    setScript(scenario, schedule, AWAIT_RELEASE);
    createSchedule(scenario, schedule);
    SimulatedWorker worker = east.startWorker();
    east.getClient()
        .pollUntil("the first run", east.getClient()::listRuns, runs -> !runs.isEmpty());
    String workflowId = east.getClient().listRuns().getFirst().getExecution().getWorkflowId();
    scenario.runFor(Duration.ofSeconds(1));
    scenario.awaitReplication();
    List<NetworkFault> holds =
        List.of(
            holdReplication(east, central),
            holdReplication(east, west),
            holdReplication(west, central),
            holdReplication(west, east));
    east.getClient().signalWorkflow(workflowId, "release");
    scenario.runFor(Duration.ofSeconds(1));
    worker.kill();
    west.getClient().failOverByForce();
    west.getClient().signalWorkflow(workflowId, "rival");
    NetworkFault isolation = west.isolate();
    east.getClient().failOverByForce();
    isolation.heal();
    // The switch can then fall between the schedule's read of the close and its confirmation.
    scenario.getNetwork().delayFrames(Route.matchClass(TrafficClass.DATA), Duration.ofMillis(300));
    scenario.runFor(Duration.ofMillis(lagMillis));
    assertThat(listOpenRuns()).isEmpty();

    holds.forEach(NetworkFault::heal);
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(listOpenRuns()).containsExactly(workflowId);
  }

  @Test
  void closeThatArrivesAfterASecondFailoverDoesNotWaitForTheDeadSite() {
    Schedule.Builder schedule = createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
    setScript(scenario, schedule, AWAIT_RELEASE);
    createSchedule(scenario, schedule);
    SimulatedWorker worker = east.startWorker();
    east.getClient()
        .pollUntil("the first run", east.getClient()::listRuns, runs -> !runs.isEmpty());
    String workflowId = east.getClient().listRuns().getFirst().getExecution().getWorkflowId();
    scenario.runFor(Duration.ofSeconds(1));
    scenario.awaitReplication();
    NetworkFault hold = east.holdReplication();
    east.getClient().signalWorkflow(workflowId, "release");
    east.getClient().awaitResult(workflowId);
    worker.kill();
    central.getClient().failOverByForce();
    central.killNodes();
    west.getClient().failOverByForce();

    hold.heal();

    west.getClient().pollUntil("the next run", west.getClient()::listRuns, runs -> runs.size() > 1);
  }

  private List<String> listOpenRuns() {
    return east.getClient().listRuns().stream()
        .filter(run -> !run.hasCloseTime())
        .map(run -> run.getExecution().getWorkflowId())
        .filter(id -> id.startsWith(WORKFLOW_ID))
        .toList();
  }
}
