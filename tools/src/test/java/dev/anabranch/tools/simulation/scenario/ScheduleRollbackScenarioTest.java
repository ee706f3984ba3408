package dev.anabranch.tools.simulation.scenario;

import static dev.anabranch.protocol.reconciliation.InputOutcome.INPUT_OUTCOME_DROPPED;
import static dev.anabranch.protocol.reconciliation.InputOutcome.INPUT_OUTCOME_REINJECTED;
import static dev.anabranch.tools.simulation.scenario.FailoverFixture.SMALL;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.SCHEDULE_ID;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.createDefinition;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.createPausedSchedule;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.createSchedule;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.createTrigger;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.deleteSchedule;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.describeSchedule;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.limitActions;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.patchSchedule;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.setScript;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.updateSchedule;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_ALLOW_ALL;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_BUFFER_ALL;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_SKIP;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_TERMINATE_OTHER;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_COMPLETED;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_RUNNING;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.util.Durations;
import dev.anabranch.protocol.reconciliation.InputOutcome;
import dev.anabranch.protocol.reconciliation.RolledBackInput;
import dev.anabranch.tools.simulation.environment.Route;
import io.temporal.api.enums.v1.ScheduleOverlapPolicy;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.schedule.v1.Schedule;
import io.temporal.api.schedule.v1.SchedulePatch;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.PatchScheduleRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The actions and edits of a schedule that lie in east's lag window. Without the confirmation of
 * closes, several runs are stranded under every policy, as at a site of release 0.2.0.
 */
@ParameterizedClass
@ValueSource(booleans = {true, false})
final class ScheduleRollbackScenarioTest {
  private final boolean confirmsCloses;
  private final Scenario scenario;
  private final SimulatedSite eastSite;
  private final ScenarioClient east;
  private final ScenarioClient west;

  ScheduleRollbackScenarioTest(boolean confirmsCloses) {
    this.confirmsCloses = confirmsCloses;
    scenario = Scenario.start(confirmsCloses ? SMALL : SMALL);
    eastSite = scenario.getSite("east");
    east = eastSite.getClient();
    west = scenario.getSite("west").getClient();
  }

  @ParameterizedTest
  @ValueSource(strings = {"BUFFER_ALL", "ALLOW_ALL"})
  void triggerThatIsRetriedAtTheNewSiteRunsOnce(String policy) {
    createPausedSchedule(
        scenario, ScheduleOverlapPolicy.valueOf("SCHEDULE_OVERLAP_POLICY_" + policy));
    PatchScheduleRequest trigger =
        PatchScheduleRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setScheduleId(SCHEDULE_ID)
            .setRequestId("trigger")
            .setPatch(createTrigger())
            .build();
    eastSite.holdReplication();
    east.call(WorkflowServiceGrpc.getPatchScheduleMethod(), trigger);
    scenario.runFor(Duration.ofSeconds(2));

    west.failOverByForce();
    west.call(WorkflowServiceGrpc.getPatchScheduleMethod(), trigger);
    scenario.getSite("west").startWorker();
    reconcileSites();

    assertThat(west.listRuns())
        .extracting(WorkflowExecutionInfo::getStatus)
        .containsExactly(WORKFLOW_EXECUTION_STATUS_COMPLETED, WORKFLOW_EXECUTION_STATUS_TERMINATED);
    assertThat(describeSchedule(west).getInfo().getActionCount()).isOne();
  }

  /** Held frames deliver the tail in parts, and a timeout between two parts can undo the close. */
  @Test
  void strandedTriggerWhoseTailArrivesInPartsDoesNotTerminateALaterWorkflow() {
    triggerAtBothSites(eastSite::holdReplication, /* hasCompleted= */ true);

    var statuses = west.listRuns().stream().map(WorkflowExecutionInfo::getStatus).toList();
    long actionCount = describeSchedule(west).getInfo().getActionCount();
    assertThat(List.of(statuses, actionCount))
        .isIn(
            List.of(
                List.of(WORKFLOW_EXECUTION_STATUS_RUNNING, WORKFLOW_EXECUTION_STATUS_COMPLETED),
                2L),
            List.of(
                List.of(WORKFLOW_EXECUTION_STATUS_RUNNING, WORKFLOW_EXECUTION_STATUS_TERMINATED),
                1L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void strandedTriggerDoesNotTerminateALaterWorkflow(boolean hasCompleted) {
    triggerAtBothSites(
        hasCompleted ? this::cutReplication : eastSite::holdReplication, hasCompleted);

    assertThat(west.listRuns())
        .extracting(WorkflowExecutionInfo::getStatus)
        .containsExactly(
            WORKFLOW_EXECUTION_STATUS_RUNNING,
            hasCompleted
                ? WORKFLOW_EXECUTION_STATUS_COMPLETED
                : WORKFLOW_EXECUTION_STATUS_TERMINATED);
    assertThat(describeSchedule(west).getInfo().getActionCount()).isEqualTo(hasCompleted ? 2 : 1);
  }

  @Test
  void scheduleContinuesAfterItsUnconfirmedWorkflowIsDeleted() {
    createPausedSchedule(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
    var hold = eastSite.holdReplication();
    patchSchedule(east, createTrigger(Instant.EPOCH));
    scenario.runFor(Duration.ofSeconds(1));
    east.call(
        WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod(),
        scenario.getRequests().createDelete(east.listRuns().getFirst().getExecution()));

    patchSchedule(east, createTrigger());
    scenario.runFor(Duration.ofSeconds(5));
    if (confirmsCloses) {
      assertThat(east.listRuns()).isEmpty();
      hold.heal();
      scenario.runFor(Duration.ofSeconds(5));
    }

    assertThat(east.listRuns()).hasSize(1);
    assertThat(describeSchedule(east).getInfo().getActionCount()).isEqualTo(2);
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
  void orphanThatWasNeverStartedIsAdoptedBeforeItDispatches() {
    createPausedSchedule(scenario, SCHEDULE_OVERLAP_POLICY_BUFFER_ALL);
    RateLimits.setLimit(scenario, "anabranch.max-starts-per-second-per-node", "0");
    eastSite.holdReplication();
    patchSchedule(east, createTrigger());
    scenario.runFor(Duration.ofSeconds(2));
    west.failOverByForce();
    RateLimits.setLimit(scenario, "anabranch.max-starts-per-second-per-node", "");
    patchSchedule(west, createTrigger());
    reconcileSites();

    scenario.getSite("west").startWorker();
    scenario.runFor(Duration.ofSeconds(15));

    assertThat(west.listRuns())
        .extracting(WorkflowExecutionInfo::getStatus)
        .containsExactly(WORKFLOW_EXECUTION_STATUS_COMPLETED, WORKFLOW_EXECUTION_STATUS_COMPLETED);
    scenario.finish();
  }

  @Test
  void strandedTriggerKeepsItsWorkflowThroughAStrandedChangeOfTheWorkflowId() {
    createPausedSchedule(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
    cutReplication();
    patchSchedule(east, createTrigger(Instant.EPOCH));
    scenario.runFor(Duration.ofSeconds(2));
    updateSchedule(
        east,
        schedule -> schedule.getActionBuilder().getStartWorkflowBuilder().setWorkflowId("renamed"));

    west.failOverByForce();
    patchSchedule(west, SchedulePatch.newBuilder().setPause("forks the schedule"));
    scenario.getSite("west").startWorker();
    reconcileSites();

    assertThat(west.listRuns())
        .extracting(run -> run.getExecution().getWorkflowId(), WorkflowExecutionInfo::getStatus)
        .containsExactly(tuple("shipment-" + Instant.EPOCH, WORKFLOW_EXECUTION_STATUS_COMPLETED));
  }

  @Test
  void workflowThatOnlyALosingBranchStartedUnderAllowAllGetsNoTask() {
    createSchedule(
        scenario,
        createDefinition(scenario, ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_ALLOW_ALL));
    patchSchedule(east, SchedulePatch.newBuilder().setPause("at both sites"));
    scenario.awaitReplication();
    int sharedRunCount = east.listRuns().size();
    cutReplication();
    patchSchedule(east, SchedulePatch.newBuilder().setUnpause("only at east"));
    scenario.runFor(Duration.ofSeconds(5));

    west.failOverByForce();
    patchSchedule(west, SchedulePatch.newBuilder().setPause("supersedes the unpause"));
    scenario.getSite("west").startWorker();
    reconcileSites();

    List<WorkflowExecutionInfo> runs = west.listRuns();
    assertThat(runs.subList(0, runs.size() - sharedRunCount))
        .isNotEmpty()
        .allSatisfy(
            run -> {
              assertThat(run.getStatus()).isEqualTo(WORKFLOW_EXECUTION_STATUS_TERMINATED);
              assertThat(west.getHistory(run.getExecution().getWorkflowId(), ""))
                  .noneMatch(HistoryEvent::hasWorkflowTaskStartedEventAttributes);
            });
  }

  @Test
  void workflowsUnderAllowAllContinueAlthoughTheWinnerHasMissedTheirTimes() {
    var schedule =
        createDefinition(scenario, ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_ALLOW_ALL);
    schedule.getPoliciesBuilder().setCatchupWindow(Durations.fromSeconds(10));
    createSchedule(scenario, schedule);
    scenario.awaitReplication();
    cutReplication();
    scenario.runFor(Duration.ofSeconds(20));

    west.failOverByForce();
    reconcileSites();

    assertThat(west.listRuns())
        .isNotEmpty()
        .noneMatch(run -> run.getStatus() == WORKFLOW_EXECUTION_STATUS_TERMINATED);
  }

  @Test
  void strandedPauseAndUpdateAreReinjected() {
    strandEdits(
        () -> {
          updateSchedule(east, each -> each.getPoliciesBuilder().setPauseOnFailure(true));
          patchSchedule(east, SchedulePatch.newBuilder().setPause("incident"));
        });
    reconcileSites();

    Schedule schedule = describeSchedule(west).getSchedule();
    assertThat(schedule.getState().getPaused()).isTrue();
    assertThat(schedule.getPolicies().getPauseOnFailure()).isTrue();
    assertThat(listOutcomes()).containsExactly(INPUT_OUTCOME_REINJECTED, INPUT_OUTCOME_REINJECTED);
  }

  @Test
  void strandedUpdateIsDroppedAfterALaterOneAndItsPauseIsNot() {
    strandEdits(
        () -> {
          updateSchedule(east, each -> each.getPoliciesBuilder().setPauseOnFailure(true));
          patchSchedule(east, SchedulePatch.newBuilder().setPause("incident"));
        });
    updateSchedule(west, each -> each.getSpecBuilder().setJitter(Durations.fromSeconds(1)));
    reconcileSites();

    Schedule schedule = describeSchedule(west).getSchedule();
    assertThat(schedule.getState().getPaused()).isTrue();
    assertThat(schedule.getPolicies().getPauseOnFailure()).isFalse();
    assertThat(schedule.getSpec().hasJitter()).isTrue();
    assertThat(listOutcomes()).containsExactly(INPUT_OUTCOME_DROPPED, INPUT_OUTCOME_REINJECTED);
  }

  @Test
  void strandedUpdateKeepsALaterPause() {
    strandEdits(
        () -> updateSchedule(east, each -> each.getPoliciesBuilder().setPauseOnFailure(true)));
    patchSchedule(west, SchedulePatch.newBuilder().setPause("incident"));
    reconcileSites();

    Schedule schedule = describeSchedule(west).getSchedule();
    assertThat(schedule.getState().getNotes()).isEqualTo("incident");
    assertThat(schedule.getState().getPaused()).isTrue();
    assertThat(schedule.getPolicies().getPauseOnFailure()).isTrue();
  }

  @Test
  void strandedUpdateThatLosesOnlyItsPauseIsNotReportedAsDropped() {
    strandEdits(
        () ->
            updateSchedule(
                east,
                each -> {
                  each.getPoliciesBuilder().setPauseOnFailure(true);
                  each.getStateBuilder().setPaused(true);
                }));
    patchSchedule(west, SchedulePatch.newBuilder().setUnpause("later"));
    reconcileSites();

    Schedule schedule = describeSchedule(west).getSchedule();
    assertThat(schedule.getState().getPaused()).isFalse();
    assertThat(schedule.getPolicies().getPauseOnFailure()).isTrue();
    assertThat(listOutcomes()).containsExactly(InputOutcome.INPUT_OUTCOME_REINJECTED);
  }

  @Test
  @ExpectedToFail(
      value = "A trigger whose workflow has completed is reported as dropped after a deletion",
      withExceptions = AssertionError.class)
  void completedTriggerOfADeletedScheduleIsNotReportedAsDropped() {
    createPausedSchedule(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
    cutReplication();
    eastSite.startWorker();
    patchSchedule(east, createTrigger());
    scenario.runFor(Duration.ofSeconds(5));

    west.failOverByForce();
    deleteSchedule(west);
    reconcileSites();

    assertThat(listOutcomes()).doesNotContain(InputOutcome.INPUT_OUTCOME_DROPPED);
  }

  @Test
  void terminatedTriggerOfADeletedScheduleIsReportedAsDropped() {
    createPausedSchedule(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
    cutReplication();
    patchSchedule(east, createTrigger());
    scenario.runFor(Duration.ofSeconds(5));

    west.failOverByForce();
    deleteSchedule(west);
    reconcileSites();

    assertThat(west.listRuns())
        .extracting(WorkflowExecutionInfo::getStatus)
        .containsExactly(WORKFLOW_EXECUTION_STATUS_TERMINATED);
    assertThat(listOutcomes()).containsExactly(INPUT_OUTCOME_DROPPED);
  }

  @Test
  void strandedDeletionIsReinjected() {
    strandEdits(() -> deleteSchedule(east));
    reconcileSites();

    assertThatThrownBy(() -> describeSchedule(west)).hasMessage("schedule not found");
  }

  @Test
  void strandedReplacementIsReinjected() {
    strandEdits(
        () -> {
          deleteSchedule(east);
          Schedule.Builder schedule = createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
          schedule.getStateBuilder().setPaused(true).setNotes("replacement");
          createSchedule(scenario, schedule);
        });
    reconcileSites();

    assertThat(describeSchedule(west).getSchedule().getState().getNotes()).isEqualTo("replacement");
  }

  @Test
  void reinjectedReplacementKeepsALaterPause() {
    strandEdits(
        () -> {
          deleteSchedule(east);
          createSchedule(scenario, createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_ALLOW_ALL));
        });
    patchSchedule(west, SchedulePatch.newBuilder().setPause("incident"));
    scenario.runFor(Duration.ofSeconds(1));
    reconcileSites();

    Schedule schedule = describeSchedule(west).getSchedule();
    assertThat(schedule.getPolicies().getOverlapPolicy())
        .isEqualTo(SCHEDULE_OVERLAP_POLICY_ALLOW_ALL);
    assertThat(schedule.getState().getPaused()).isTrue();
    assertThat(schedule.getState().getNotes()).isEqualTo("incident");
    assertThat(describeSchedule(west).getInfo().getActionCount()).isZero();
  }

  @Test
  void reinjectedDeletionKeepsTheWorkflowOfAnEarlierTrigger() {
    createPausedSchedule(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
    eastSite.holdReplication();
    patchSchedule(east, createTrigger());
    scenario.runFor(Duration.ofSeconds(2));
    deleteSchedule(east);
    west.failOverByForce();
    patchSchedule(west, SchedulePatch.newBuilder().setPause("rival"));
    reconcileSites();

    scenario.getSite("west").startWorker();
    scenario.runFor(Duration.ofSeconds(10));

    assertThatThrownBy(() -> describeSchedule(west)).hasMessage("schedule not found");
    assertThat(west.listRuns())
        .extracting(WorkflowExecutionInfo::getStatus)
        .containsExactly(WORKFLOW_EXECUTION_STATUS_COMPLETED);
    scenario.finish();
  }

  @Test
  void strandedDeletionIsDroppedWhileALaterTriggerWaits() {
    strandEdits(() -> deleteSchedule(east));
    SchedulePatch.Builder trigger = createTrigger();
    trigger.getTriggerImmediatelyBuilder().setOverlapPolicy(SCHEDULE_OVERLAP_POLICY_BUFFER_ALL);
    patchSchedule(west, trigger);
    reconcileSites();

    assertThat(describeSchedule(west).getInfo().getBufferSize()).isOne();
    assertThat(listOutcomes()).containsExactly(INPUT_OUTCOME_DROPPED);
  }

  /** Returns when west has taken over and has written to the schedule, so that the edits lose. */
  private void strandEdits(Runnable edits) {
    createSchedule(
        scenario, limitActions(createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_SKIP), 1_000));
    scenario.awaitReplication();
    eastSite.holdReplication();
    edits.run();
    west.failOverByForce();
    scenario.runFor(Duration.ofSeconds(5));
  }

  private void cutReplication() {
    scenario
        .getNetwork()
        .cutRoutes(Route.matchReplication().and(route -> route.source().site().equals("east")));
  }

  private void triggerAtBothSites(Runnable replicationFault, boolean hasCompleted) {
    createPausedSchedule(scenario, SCHEDULE_OVERLAP_POLICY_TERMINATE_OTHER);
    replicationFault.run();
    if (hasCompleted) {
      eastSite.startWorker();
    }
    patchSchedule(east, createTrigger());
    scenario.runFor(Duration.ofSeconds(5));

    west.failOverByForce();
    patchSchedule(west, createTrigger());
    reconcileSites();
  }

  private void reconcileSites() {
    scenario.runFor(Duration.ofSeconds(5));
    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(20));
  }

  private List<InputOutcome> listOutcomes() {
    return west.listRollbacks().stream()
        .flatMap(rollback -> rollback.getInputsList().stream())
        .filter(input -> input.getInputId().startsWith("schedule/"))
        .map(RolledBackInput::getOutcome)
        .toList();
  }
}
