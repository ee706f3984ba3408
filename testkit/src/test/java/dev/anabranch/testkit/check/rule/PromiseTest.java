package dev.anabranch.testkit.check.rule;

import static dev.anabranch.testkit.check.rule.RecordBuilder.RUN_ID;
import static dev.anabranch.testkit.check.rule.RecordBuilder.WORKFLOW_ID;
import static dev.anabranch.testkit.check.rule.RecordBuilder.createCall;
import static dev.anabranch.testkit.check.rule.RecordBuilder.createDispatch;
import static dev.anabranch.testkit.check.rule.RecordBuilder.createRetry;
import static dev.anabranch.testkit.check.rule.RecordBuilder.createSignal;
import static dev.anabranch.testkit.check.rule.RecordBuilder.createView;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.protocol.namespace.Durability;
import dev.anabranch.protocol.namespace.FailoverKind;
import dev.anabranch.protocol.namespace.FailoverState;
import dev.anabranch.protocol.reconciliation.InputOutcome;
import dev.anabranch.testkit.check.record.CheckRecord;
import dev.anabranch.testkit.check.record.Isolation;
import dev.anabranch.testkit.check.record.Observation;
import dev.anabranch.testkit.check.record.Observation.Confirmation;
import dev.anabranch.testkit.check.record.Observation.OpenRun;
import dev.anabranch.testkit.check.record.Observation.OpenRunList;
import dev.anabranch.testkit.check.record.Observation.StepDispatch;
import dev.anabranch.testkit.check.record.Observation.Write;
import dev.anabranch.testkit.check.record.Observation.WriteKind;
import dev.anabranch.testkit.check.record.SdkPayloads;
import dev.anabranch.testkit.check.record.StepText;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.enums.v1.WorkflowTaskFailedCause;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each test changes a correct record, and expects exactly the named promises to be violated. */
class PromiseTest {
  private final RecordBuilder record = new RecordBuilder();

  @Test
  void acceptsReportedRollbackInsideWindow() {
    assertViolated();
  }

  @Test
  void detectsSavedStepThatRunsAgain() {
    addObservations(createRetry(record.firstStep, "east", 1_500));
    assertViolated(Promise.SAVED_STEPS);
  }

  @Test
  void detectsRepetitionBeforeTheFailoverThatRollsTheStepBack() {
    addObservations(createRetry(record.lostStep, "east", 3_300));
    assertViolated(Promise.SAVED_STEPS);
  }

  @Test
  void detectsRepetitionAtTheSiteThatSavedTheStepAfterAFailback() {
    record
        .namespace
        .getNamespaceBuilder()
        .setActiveSite("east")
        .setFailoverVersion(30)
        .addFailoversBuilder()
        .setKind(FailoverKind.FAILOVER_KIND_FORCED)
        .setState(FailoverState.FAILOVER_STATE_COMPLETED)
        .setSourceSite("west")
        .setSourceVersion(22)
        .setTargetSite("east")
        .setTargetVersion(30)
        .setStartTime(Timestamps.fromMillis(12_000))
        .setEndTime(Timestamps.fromMillis(17_000));
    addObservations(createRetry(record.lostStep, "east", 18_000));
    assertThat(Promise.SAVED_STEPS.findViolations(record.build(true)))
        .singleElement()
        .asString()
        .contains("lost-result", "ran again");
  }

  @Test
  void detectsLostStepThatNoRecordLists() {
    record.rollback.clearSteps();
    assertViolated(Promise.SAVED_STEPS);
  }

  @Test
  void acceptsConfirmationUpToTheLagWindow() {
    addObservations(new Confirmation(createCall("east", 2_000), 0, 10, RecordBuilder.WATERMARK));
    assertViolated();
  }

  @Test
  void detectsConfirmedTransitionThatMissesAnActivationAndRollsBack() {
    addObservations(
        new Confirmation(createCall("east", 3_000), 0, 10, RecordBuilder.WATERMARK + 1));
    assertThat(Promise.CONFIRMED_HISTORY.findViolations(record.build(true)))
        .satisfiesExactly(
            violation -> assertThat(violation).contains("east rolled back shipment"),
            violation -> assertThat(violation).contains("version 22 activated without it"));
  }

  @Test
  void detectsMultiSiteStepThatStartsOnALosingBranchRollsBackAndRunsAgain() {
    record
        .namespace
        .getNamespaceBuilder()
        .getSettingsBuilder()
        .addMultiSiteActivityTypes(StepText.ACTIVITY_TYPE);
    assertThat(Promise.MULTI_SITE.findViolations(record.build(true)))
        .satisfiesExactly(
            violation -> assertThat(violation).contains("lost-result", "rolled back"),
            violation -> assertThat(violation).contains("started on a branch that lost"),
            violation -> assertThat(violation).contains("lost-result", "ran again"));
  }

  @Test
  void resetSchedulesOnlyThePendingStepAndOnlyAtItsEventTime() {
    StepDispatch pendingStep = createDispatch("west", 30_000, "third", RecordBuilder.SECOND_RESULT);
    StepDispatch laterStep = createDispatch("west", 30_001, "third", RecordBuilder.SECOND_RESULT);
    StepDispatch completedStep =
        createDispatch("west", 29_000, "second", RecordBuilder.FIRST_RESULT);
    addObservations(pendingStep, laterStep, completedStep);
    addResetEvent(completedStep.scheduledMillis());
    record
        .addFinalEvent(EventType.EVENT_TYPE_ACTIVITY_TASK_SCHEDULED)
        .getActivityTaskScheduledEventAttributesBuilder()
        .setInput(SdkPayloads.encodeValue(pendingStep.input()));
    addResetEvent(pendingStep.scheduledMillis());

    var result = record.build(true);
    assertThat(LosingBranchRule.findLostDispatches(result, result.getFinalRuns()))
        .containsExactlyInAnyOrder(record.lostStep, laterStep, completedStep);
  }

  @Test
  void detectsAcknowledgedSignalThatRollsBackInAMultiSiteNamespace() {
    record
        .namespace
        .getNamespaceBuilder()
        .getSettingsBuilder()
        .setDurability(Durability.DURABILITY_MULTI_SITE);
    record
        .rollback
        .addInputsBuilder()
        .setInputId("signal/stranded")
        .setOutcome(InputOutcome.INPUT_OUTCOME_REINJECTED);
    assertThat(Promise.MULTI_SITE.findViolations(record.build(true)))
        .anySatisfy(violation -> assertThat(violation).contains("inputId=stranded", "rolled back"));
  }

  @Test
  void detectsTwoOpenRunsInList() {
    addObservations(new OpenRunList(createCall("west", 100), WORKFLOW_ID, List.of("a", "b")));
    assertViolated(Promise.SINGLE_OPEN_RUN);
  }

  @Test
  void detectsTwoOpenRunsInDescriptions() {
    addAlternatingOpenRuns(100);
    assertViolated(Promise.SINGLE_OPEN_RUN);
  }

  @Test
  void acceptsRunThatReopensAtReportedSwitch() {
    addAlternatingOpenRuns(19_850);
    assertViolated();
  }

  @Test
  void detectsChangeBeforeTheReportedRange() {
    addObservations(createView("east", 19_995, 1, 2, 30, 4, 5, 6));
    assertViolated(Promise.STABLE_ORDER);
  }

  @Test
  void detectsChangeAtSiteThatReportsNoSwitch() {
    addObservations(
        createView("west", 19_000, 1, 2, 3, 40), createView("west", 21_000, 1, 2, 3, 4));
    assertViolated(Promise.STABLE_ORDER);
  }

  @Test
  void detectsChangeBeforeTheSwitchIsReported() {
    addObservations(createView("east", 15_000, 1, 2, 3, 4, 5, 6));
    assertViolated(Promise.STABLE_ORDER);
  }

  @Test
  void detectsHistoryThatBecomesShorter() {
    addObservations(createView("east", 22_000, 1, 2, 3));
    assertViolated(Promise.STABLE_ORDER);
  }

  @Test
  void detectsRollbackAtTheWatermark() {
    record.rollback.getLostRangesBuilder(0).setFirstSequence(RecordBuilder.WATERMARK);
    assertViolated(Promise.LAG_WINDOW);
  }

  @Test
  void detectsLossBeforeTheTimeWindow() {
    record.namespace.getWindowsBuilder(0).setStartTime(Timestamps.fromMillis(3_200));
    assertViolated(Promise.LAG_WINDOW);
  }

  @Test
  void acceptsLateAcknowledgementOfLostStepOnlyForRepeatThatWinnerCanUse() {
    record.observations.add(
        new Observation.SavedStep(
            RecordBuilder.createCall("west", 10_500), record.lostStep, "lost-result"));
    record.finalEvents.get(4).setEventTime(Timestamps.fromMillis(11_100));
    record.finalEvents.getLast().setEventTime(Timestamps.fromMillis(20_000));
    assertThat(Promise.LAG_WINDOW.findViolations(record.build(false))).hasSize(1);

    record.observations.add(
        new Observation.FailedCompletion(
            RecordBuilder.createCall("east", 3_100), RecordBuilder.WORKFLOW_ID, "lost-result"));
    assertThat(Promise.LAG_WINDOW.findViolations(record.build(false))).isEmpty();

    record.observations.add(
        new Observation.SavedStep(
            RecordBuilder.createCall("west", 12_000), record.lostStep, "lost-result"));
    assertThat(Promise.LAG_WINDOW.findViolations(record.build(false))).hasSize(1);
  }

  @Test
  void detectsLossInGracefulFailover() {
    record
        .namespace
        .getNamespaceBuilder()
        .getFailoversBuilder(0)
        .setKind(FailoverKind.FAILOVER_KIND_GRACEFUL);
    assertViolated(Promise.LAG_WINDOW);
  }

  @Test
  void detectsLostSignal() {
    addObservations(createSignal("east", 3_600, "dropped"));
    assertViolated(Promise.INPUT_DELIVERY);
  }

  @Test
  void acceptsSignalThatIsReportedLate() {
    addObservations(createSignal("east", 3_600, "late"));
    record.lateSignals.add("late");
    assertViolated();
  }

  @Test
  void detectsDuplicateSignal() {
    record.addFinalSignal("stranded");
    assertViolated(Promise.INPUT_DELIVERY);
  }

  @Test
  void detectsStartThatVanishesUnreported() {
    addObservations(new Write(createCall("east", 3_600), WORKFLOW_ID, "gone", WriteKind.START, ""));
    assertViolated(Promise.INPUT_DELIVERY);
  }

  @Test
  void detectsDispatchFromLosingBranch() {
    addObservations(createRetry(record.lostStep, "west", 25_000));
    assertThat(findViolated(record.build(true))).contains(Promise.LOSING_BRANCH);
  }

  @Test
  void detectsWriteAtStandbySite() {
    addDeliveredSignal("west", 2_000);
    assertViolated(Promise.ACTIVE_SITE);
  }

  @Test
  void acceptsWriteAtOldSiteUntilItsSuccessorWrites() {
    addDeliveredSignal("east", 8_000);
    addDeliveredSignal("west", 9_000);
    assertViolated();
  }

  @Test
  void detectsWriteAtOldSiteAfterItsSuccessorWrote() {
    addDeliveredSignal("west", 8_000);
    addDeliveredSignal("east", 9_000);
    assertViolated(Promise.ACTIVE_SITE);
  }

  @Test
  void detectsWriteAtIsolatedSiteAfterItsLease() {
    record.isolations.add(new Isolation("east", 2_000, 15_000));
    addDeliveredSignal("east", 9_000);
    assertViolated(Promise.ACTIVE_SITE);
  }

  @Test
  void detectsSitesThatDiffer() {
    record.eventCountAtWest = 5;
    assertViolated(Promise.CONVERGENCE);
  }

  @Test
  void detectsRunThatNeverCloses() {
    assertThat(findViolated(record.build(false))).containsExactly(Promise.CONVERGENCE);
  }

  @Test
  void detectsWorkerThatMixesBranches() {
    record
        .addFinalEvent(EventType.EVENT_TYPE_ACTIVITY_TASK_SCHEDULED)
        .getActivityTaskScheduledEventAttributesBuilder()
        .setInput(SdkPayloads.encodeValue(StepText.formatInput(2, "lost-result", 1)));
    assertViolated(Promise.WORKFLOW_STATE);
  }

  @Test
  void detectsResultOfAnotherStep() {
    record
        .addFinalEvent(EventType.EVENT_TYPE_ACTIVITY_TASK_SCHEDULED)
        .getActivityTaskScheduledEventAttributesBuilder()
        .setInput(SdkPayloads.encodeValue(StepText.formatInput(2, RecordBuilder.SECOND_RESULT, 1)));
    long scheduledEventId = record.finalEvents.size();
    record
        .addFinalEvent(EventType.EVENT_TYPE_ACTIVITY_TASK_COMPLETED)
        .getActivityTaskCompletedEventAttributesBuilder()
        .setScheduledEventId(scheduledEventId)
        .setResult(SdkPayloads.encodeValue(StepText.formatResult("another input", 3)));
    assertViolated(Promise.WORKFLOW_STATE);
  }

  @Test
  void detectsUpdateWithResultOfAnotherUpdate() {
    record
        .addFinalEvent(EventType.EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED)
        .getWorkflowExecutionUpdateAcceptedEventAttributesBuilder()
        .setProtocolInstanceId("update");
    var completed =
        record
            .addFinalEvent(EventType.EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_COMPLETED)
            .getWorkflowExecutionUpdateCompletedEventAttributesBuilder();
    completed.getMetaBuilder().setUpdateId("update");
    completed.getOutcomeBuilder().setSuccess(SdkPayloads.encodeValue("another update"));
    assertViolated(Promise.WORKFLOW_STATE);
  }

  @Test
  void detectsEarlyTimer() {
    record
        .addFinalEvent(EventType.EVENT_TYPE_TIMER_STARTED)
        .getTimerStartedEventAttributesBuilder()
        .setStartToFireTimeout(Durations.fromSeconds(1));
    long startedEventId = record.finalEvents.size();
    record
        .addFinalEvent(EventType.EVENT_TYPE_TIMER_FIRED)
        .setEventTime(Timestamps.fromMillis(999))
        .getTimerFiredEventAttributesBuilder()
        .setStartedEventId(startedEventId);
    assertViolated(Promise.WORKFLOW_STATE);
  }

  @Test
  void detectsTimerThatTheBranchNeverStarted() {
    record.addFinalEvent(EventType.EVENT_TYPE_TIMER_FIRED);
    assertViolated(Promise.WORKFLOW_STATE);
  }

  private void addObservations(Observation... observations) {
    record.observations.addAll(List.of(observations));
  }

  private void addResetEvent(long millis) {
    record
        .addFinalEvent(EventType.EVENT_TYPE_WORKFLOW_TASK_FAILED)
        .setEventTime(Timestamps.fromMillis(millis))
        .getWorkflowTaskFailedEventAttributesBuilder()
        .setCause(WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_RESET_WORKFLOW);
  }

  private void addDeliveredSignal(String site, long millis) {
    addObservations(createSignal(site, millis, site + millis));
    record.addFinalSignal(site + millis);
  }

  private void addAlternatingOpenRuns(long firstMillis) {
    addObservations(
        new OpenRun(createCall("east", firstMillis), WORKFLOW_ID, RUN_ID),
        new OpenRun(createCall("east", firstMillis + 100), WORKFLOW_ID, "other"),
        new OpenRun(createCall("east", firstMillis + 200), WORKFLOW_ID, RUN_ID));
  }

  private void assertViolated(Promise... expected) {
    assertThat(findViolated(record.build(true))).containsExactly(expected);
  }

  private static List<Promise> findViolated(CheckRecord built) {
    return Arrays.stream(Promise.values())
        .filter(promise -> !promise.findViolations(built).isEmpty())
        .toList();
  }
}
