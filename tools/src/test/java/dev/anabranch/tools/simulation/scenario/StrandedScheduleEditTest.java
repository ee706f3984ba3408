package dev.anabranch.tools.simulation.scenario;

import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.SCHEDULE_ID;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.createDefinition;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.createPausedSchedule;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.createSchedule;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.createTrigger;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.deleteSchedule;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.describeSchedule;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.patchSchedule;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.setScript;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.updateSchedule;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_ALLOW_ALL;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_SKIP;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_COMPLETED;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_FAILED;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_RUNNING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.protocol.reconciliation.InputOutcome;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.RolledBackInput;
import dev.anabranch.tools.simulation.environment.Route;
import dev.anabranch.tools.simulation.worker.Step;
import io.temporal.api.schedule.v1.Schedule;
import io.temporal.api.schedule.v1.ScheduleActionResult;
import io.temporal.api.schedule.v1.SchedulePatch;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.CreateScheduleRequest;
import io.temporal.api.workflowservice.v1.DescribeScheduleResponse;
import io.temporal.api.workflowservice.v1.UpdateScheduleRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** East edits or runs a schedule while its replication is cut, and west takes over by force. */
final class StrandedScheduleEditTest {
  private final Scenario scenario =
      Scenario.start(
          ScenarioOptions.DEFAULT
              .withNodesPerSite(1)
              .withSettings(SettingsUpdate.newBuilder().setRetention(Durations.fromSeconds(60))));
  private final ScenarioClient east = scenario.getSite("east").getClient();
  private final ScenarioClient west = scenario.getSite("west").getClient();

  @Test
  void failedOrphanUnderAllowAllDoesNotPauseItsSchedule() {
    Schedule.Builder schedule = createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_ALLOW_ALL);
    schedule.getSpecBuilder().clearInterval();
    schedule.getPoliciesBuilder().setPauseOnFailure(true);
    setScript(scenario, schedule, new Step.Fail());
    createSchedule(scenario, schedule);
    cutReplication();
    scenario.getSite("east").startWorker();
    patchSchedule(east, createTrigger());
    scenario.runFor(Duration.ofSeconds(5));

    west.failOverByForce();
    updateSchedule(west, each -> each.getStateBuilder().setNotes("the winning branch"));
    reconcileSites();

    assertThat(describeSchedule(west).getInfo().getRecentActionsList())
        .map(ScheduleActionResult::getStartWorkflowStatus)
        .containsExactly(WORKFLOW_EXECUTION_STATUS_FAILED);
    assertThat(describeSchedule(west).getSchedule().getState().getPaused()).isFalse();
  }

  @Test
  void pauseByAnUpdateSurvivesALaterUpdateOfTheDefinition() {
    createSchedule(scenario, createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_SKIP));
    cutReplication();
    updateSchedule(east, each -> each.getStateBuilder().setPaused(true).setNotes("incident"));

    west.failOverByForce();
    updateSchedule(west, each -> each.getPoliciesBuilder().setPauseOnFailure(true));
    reconcileSites();

    Schedule schedule = describeSchedule(west).getSchedule();
    assertThat(schedule.getPolicies().getPauseOnFailure()).isTrue();
    assertThat(schedule.getState().getPaused()).isTrue();
    assertThat(schedule.getState().getNotes()).isEqualTo("incident");
  }

  @Test
  void unpauseByAnUpdateIsNotUndoneByTheFailureThatPrecededIt() {
    Schedule.Builder schedule = createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
    schedule.getSpecBuilder().clearInterval();
    schedule.getPoliciesBuilder().setPauseOnFailure(true);
    schedule.getStateBuilder().setPaused(true);
    setScript(scenario, schedule, new Step.Fail());
    createSchedule(scenario, schedule);
    cutReplication();
    scenario.getSite("east").startWorker();
    patchSchedule(east, createTrigger());
    scenario.runFor(Duration.ofSeconds(5));
    updateSchedule(east, each -> each.getStateBuilder().setPaused(false));

    west.failOverByForce();
    patchSchedule(west, SchedulePatch.newBuilder());
    reconcileSites();

    assertThat(describeSchedule(west).getInfo().getActionCount()).isOne();
    assertThat(describeSchedule(west).getSchedule().getState().getPaused()).isFalse();
  }

  @Test
  void creationDoesNotRestoreAScheduleWhoseLaterDeletionHasExpired() {
    Schedule.Builder schedule = createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
    schedule.getSpecBuilder().clearInterval();
    cutReplication();
    createSchedule(scenario, schedule);

    west.failOverByForce();
    west.call(
        WorkflowServiceGrpc.getCreateScheduleMethod(),
        CreateScheduleRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setScheduleId(SCHEDULE_ID)
            .setSchedule(schedule)
            .build());
    deleteSchedule(west);
    scenario.runFor(Duration.ofMinutes(3));
    reconcileSites();

    assertThatThrownBy(() -> describeSchedule(west)).hasMessage("schedule not found");
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void replacementDoesNotInheritAnEarlierPause(boolean isCut, boolean pausesByUpdate) {
    createSchedule(scenario, createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_SKIP));
    if (isCut) {
      cutReplication();
    } else {
      scenario.awaitReplication();
      scenario.getSite("east").holdReplication();
    }
    if (pausesByUpdate) {
      updateSchedule(east, each -> each.getStateBuilder().setPaused(true));
    } else {
      patchSchedule(east, SchedulePatch.newBuilder().setPause("before the deletion"));
    }
    deleteSchedule(east);
    createSchedule(scenario, createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_ALLOW_ALL));

    west.failOverByForce();
    reconcileSites();

    Schedule schedule = describeSchedule(west).getSchedule();
    assertThat(schedule.getPolicies().getOverlapPolicy())
        .isEqualTo(SCHEDULE_OVERLAP_POLICY_ALLOW_ALL);
    assertThat(schedule.getState().getPaused()).isFalse();
  }

  @Test
  void conflictTokenOfALosingBranchIsStale() {
    createSchedule(scenario, createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_SKIP));
    cutReplication();
    updateSchedule(east, each -> each.getPoliciesBuilder().setPauseOnFailure(true));
    DescribeScheduleResponse description = describeSchedule(east);
    west.failOverByForce();
    patchSchedule(west, SchedulePatch.newBuilder().setPause("incident"));
    UpdateScheduleRequest update =
        UpdateScheduleRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setScheduleId(SCHEDULE_ID)
            .setSchedule(description.getSchedule())
            .setConflictToken(description.getConflictToken())
            .build();

    assertThatThrownBy(() -> west.call(WorkflowServiceGrpc.getUpdateScheduleMethod(), update))
        .hasMessageContaining("changed since the conflict token was read");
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

  @Test
  void backfillUnderSkipStartsNoTimeThatTheOldSiteHadSkipped() {
    createPausedSchedule(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
    cutReplication();
    scenario.getSite("east").startWorker();
    SchedulePatch.Builder backfill = SchedulePatch.newBuilder();
    backfill
        .addBackfillRequestBuilder()
        .setStartTime(Timestamps.fromSeconds(10))
        .setEndTime(Timestamps.fromSeconds(14));
    patchSchedule(east, backfill);
    scenario.runFor(Duration.ofSeconds(5));

    west.failOverByForce();
    updateSchedule(west, each -> each.getStateBuilder().setNotes("the winning branch"));
    reconcileSites();

    assertThat(west.listRuns())
        .map(WorkflowExecutionInfo::getStatus)
        .containsExactly(WORKFLOW_EXECUTION_STATUS_COMPLETED);
    assertThat(describeSchedule(west).getInfo().getOverlapSkipped()).isEqualTo(2);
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
