package dev.anabranch.systemtest.schedule;

import static dev.anabranch.systemtest.fixture.ScheduleSteps.SCHEDULE_ID;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.createDefinition;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.createPatch;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.createPausedSchedule;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.createSchedule;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.createTrigger;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.deleteSchedule;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.describeSchedule;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.limitActions;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.patchSchedule;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.setScript;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.updateSchedule;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_ALLOW_ALL;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_BUFFER_ALL;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_SKIP;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_COMPLETED;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_RUNNING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.reconciliation.InputOutcome;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.RolledBackInput;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import io.temporal.api.enums.v1.ScheduleOverlapPolicy;
import io.temporal.api.schedule.v1.Schedule;
import io.temporal.api.schedule.v1.SchedulePatch;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.DescribeScheduleResponse;
import io.temporal.api.workflowservice.v1.PatchScheduleRequest;
import io.temporal.api.workflowservice.v1.UpdateScheduleRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A schedule's acknowledged changes survive a forced failover, and its losing branch does nothing.
 */
final class ScheduleConfirmationTest {
  private final Scenario scenario = Scenario.start(ScenarioOptions.DEFAULT.withNodesPerSite(1));
  private final SimulatedSite eastSite = scenario.getSite("east");
  private final ScenarioClient east = eastSite.getClient();
  private final ScenarioClient west = scenario.getSite("west").getClient();

  @Test
  void updateAndPauseStand() {
    createSchedule(scenario, createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_SKIP));
    updateSchedule(east, each -> each.getPoliciesBuilder().setPauseOnFailure(true));
    patchSchedule(east, SchedulePatch.newBuilder().setPause("incident"));

    assertThroughFailover(
        () -> {
          Schedule schedule = describeSchedule(west).getSchedule();
          assertThat(schedule.getState().getPaused()).isTrue();
          assertThat(schedule.getPolicies().getPauseOnFailure()).isTrue();
        });
  }

  @Test
  void deletionStands() {
    createSchedule(scenario, createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_SKIP));
    deleteSchedule(east);

    assertThroughFailover(
        () -> {
          assertThatThrownBy(() -> describeSchedule(west)).hasMessage("schedule not found");
          assertThatThrownBy(() -> patchSchedule(west, createTrigger()))
              .hasMessage("schedule not found");
        });
  }

  @Test
  void replacementAndAllItsEditsStand() {
    createPausedSchedule(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
    deleteSchedule(east);
    createSchedule(scenario, createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_BUFFER_ALL));
    for (int editIndex = 0; editIndex <= 22; editIndex++) {
      patchSchedule(east, SchedulePatch.newBuilder().setPause("edit " + editIndex));
    }

    assertThroughFailover(
        () -> {
          patchSchedule(west, createTrigger());
          Schedule schedule = describeSchedule(west).getSchedule();
          assertThat(schedule.getState().getNotes()).isEqualTo("edit 22");
          assertThat(schedule.getPolicies().getOverlapPolicy())
              .isEqualTo(SCHEDULE_OVERLAP_POLICY_BUFFER_ALL);
        });
  }

  /** The site dies before the plan, the start or the record of the start is confirmed. */
  @ParameterizedTest
  @ValueSource(ints = {0, 25, 50, 75, 100, 150, 200, 300})
  void triggerStartsOneWorkflow(int delayMillis) {
    createPausedSchedule(scenario, SCHEDULE_OVERLAP_POLICY_ALLOW_ALL);
    patchSchedule(east, createTrigger());
    scenario.runFor(Duration.ofMillis(delayMillis));

    assertThroughFailover(
        () -> {
          assertThat(west.listRuns())
              .map(WorkflowExecutionInfo::getStatus)
              .containsExactly(WORKFLOW_EXECUTION_STATUS_RUNNING);
          assertThat(describeSchedule(west).getInfo().getActionCount()).isOne();
        });
  }

  @Test
  void completedTriggerOfADeletedScheduleIsNotReportedAsDropped() {
    createPausedSchedule(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
    patchSchedule(east, createTrigger());
    scenario.runFor(Duration.ofSeconds(1));
    cutReplication();
    eastSite.startWorker();
    scenario.runFor(Duration.ofSeconds(5));

    west.failOverByForce();
    deleteSchedule(west);
    reconcileSites();

    assertThat(west.listRuns())
        .map(WorkflowExecutionInfo::getStatus)
        .containsExactly(WORKFLOW_EXECUTION_STATUS_COMPLETED);
    assertNoInputIsReinjectedOrDropped();
  }

  @Test
  void changeWithoutACurrentStandbyHasNoEffect() {
    createPausedSchedule(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
    cutReplication();
    scenario.runFor(Duration.ofSeconds(5));

    sendUnacknowledged(createPatch(createTrigger().setUnpause("refused")));
    reconcileSites();

    assertThat(describeSchedule(east).getSchedule().getState().getPaused()).isTrue();
    assertThat(east.listRuns()).isEmpty();
  }

  @Test
  void unacknowledgedChangeOfALosingBranchIsNotAppliedAndItsTokenIsStale() {
    createPausedSchedule(scenario, SCHEDULE_OVERLAP_POLICY_ALLOW_ALL);
    cutReplication();
    sendUnacknowledged(createPatch(createTrigger().setUnpause("lost")));
    DescribeScheduleResponse lost = describeSchedule(east);

    west.failOverByForce();
    patchSchedule(west, SchedulePatch.newBuilder().setPause("winner"));
    reconcileSites();

    assertThat(lost.getSchedule().getState().getNotes()).isEqualTo("lost");
    assertThat(describeSchedule(west).getSchedule().getState().getNotes()).isEqualTo("winner");
    assertThat(west.listRuns()).isEmpty();
    assertNoInputIsReinjectedOrDropped();
    UpdateScheduleRequest update =
        UpdateScheduleRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setScheduleId(SCHEDULE_ID)
            .setSchedule(lost.getSchedule())
            .setConflictToken(lost.getConflictToken())
            .build();
    assertThatThrownBy(() -> west.call(WorkflowServiceGrpc.getUpdateScheduleMethod(), update))
        .hasMessageContaining("changed since the conflict token was read");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void unacknowledgedTriggerThatIsRetriedRunsOnce(boolean hasTailArrived, boolean hasTailLost) {
    createPausedSchedule(scenario, SCHEDULE_OVERLAP_POLICY_ALLOW_ALL);
    cutReplication();
    PatchScheduleRequest trigger = createPatch(createTrigger());
    sendUnacknowledged(trigger);
    west.failOverByForce();
    if (hasTailLost) {
      patchSchedule(west, SchedulePatch.newBuilder().setPause("winner"));
    }
    if (hasTailArrived) {
      reconcileSites();
    }

    west.call(WorkflowServiceGrpc.getPatchScheduleMethod(), trigger);
    reconcileSites();

    assertThat(west.listRuns()).hasSize(1);
    assertThat(describeSchedule(west).getInfo().getActionCount()).isOne();
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"SCHEDULE_OVERLAP_POLICY_UNSPECIFIED", "UNRECOGNIZED"})
  void unconfirmedPlanStartsAndStopsNoWorkflow(ScheduleOverlapPolicy policy) {
    createSchedule(scenario, createDefinition(scenario, policy));
    east.pollUntil("the first workflow", east::listRuns, runs -> !runs.isEmpty());
    scenario.runFor(Duration.ofSeconds(1));

    cutReplication();
    scenario.runFor(Duration.ofSeconds(20));

    assertThat(east.listRuns())
        .hasSize(1)
        .allSatisfy(
            run -> assertThat(east.getHistory(run.getExecution().getWorkflowId(), "")).hasSize(2));
    west.failOverByForce();
    reconcileSites();
    assertThat(
            scenario
                .getLedger()
                .getTree("temporal-sys-scheduler:" + SCHEDULE_ID)
                .getLosingTransitions())
        .isNotEmpty();
    deleteSchedule(west);
    scenario.finish();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void actionLimitHoldsThroughAForcedFailover(boolean hasWorkerAtEast) {
    Schedule.Builder schedule = createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
    setScript(scenario, schedule);
    createSchedule(scenario, limitActions(schedule, 4));
    scenario.awaitReplication();
    eastSite.holdReplication();
    if (hasWorkerAtEast) {
      eastSite.startWorker();
    }
    scenario.runFor(Duration.ofSeconds(10));

    west.failOverByForce();
    scenario.getSite("west").startWorker();
    scenario.runFor(Duration.ofSeconds(15));
    reconcileSites();

    assertThat(west.listRuns())
        .extracting(WorkflowExecutionInfo::getStatus)
        .containsOnly(WORKFLOW_EXECUTION_STATUS_COMPLETED)
        .hasSize(4);
    assertThat(describeSchedule(west).getInfo().getActionCount()).isEqualTo(4);
  }

  @Test
  void strandedSignalDoesNotReopenAWorkflowBesideTheNextOne() {
    Schedule.Builder schedule = createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
    schedule.getSpecBuilder().clearInterval();
    setScript(scenario, schedule, new Step.AwaitSignal("release"));
    createSchedule(scenario, schedule);
    patchSchedule(east, createTrigger(Instant.EPOCH));
    scenario.runFor(Duration.ofSeconds(1));
    String workflowId = "shipment-" + Instant.EPOCH;
    cutReplication();
    east.signalWorkflow(workflowId, "quote");
    west.failOverByForce();
    scenario.getSite("west").startWorker();
    west.signalWorkflow(workflowId, "release");
    west.awaitResult(workflowId);
    patchSchedule(west, createTrigger());

    reconcileSites();

    assertThat(west.listRuns())
        .map(WorkflowExecutionInfo::getStatus)
        .containsExactly(WORKFLOW_EXECUTION_STATUS_RUNNING, WORKFLOW_EXECUTION_STATUS_COMPLETED);
    assertThat(west.listRollbacks())
        .flatMap(RollbackRecord::getInputsList)
        .map(RolledBackInput::getOutcome)
        .containsExactly(InputOutcome.INPUT_OUTCOME_LATE);
  }

  /** Cuts east's power at once, and runs {@code assertions} before and after its return. */
  private void assertThroughFailover(Runnable assertions) {
    eastSite.holdReplication();
    eastSite.cutPower();
    west.failOverByForce();
    scenario.runFor(Duration.ofSeconds(5));
    assertions.run();
    reconcileSites();
    assertions.run();
    assertNoInputIsReinjectedOrDropped();
    scenario.finish();
  }

  private void assertNoInputIsReinjectedOrDropped() {
    assertThat(west.listRollbacks())
        .flatMap(RollbackRecord::getInputsList)
        .filteredOn(input -> input.getInputId().startsWith("schedule/"))
        .map(RolledBackInput::getOutcome)
        .doesNotContain(InputOutcome.INPUT_OUTCOME_REINJECTED, InputOutcome.INPUT_OUTCOME_DROPPED);
  }

  private void sendUnacknowledged(PatchScheduleRequest patch) {
    assertThatThrownBy(() -> east.callOnce(WorkflowServiceGrpc.getPatchScheduleMethod(), patch))
        .isInstanceOfSatisfying(
            ApiException.class, error -> assertThat(error.getCode()).isEqualTo(Code.UNAVAILABLE));
  }

  private void cutReplication() {
    scenario.awaitReplication();
    scenario
        .getNetwork()
        .cutRoutes(Route.matchReplication().and(route -> route.source().site().equals("east")));
  }

  private void reconcileSites() {
    scenario.runFor(Duration.ofSeconds(5));
    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(20));
  }
}
