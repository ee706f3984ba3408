package dev.anabranch.testkit.check.rule;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.primitives.ImmutableIntArray;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.protocol.admin.DescribeNamespaceResponse;
import dev.anabranch.protocol.admin.LagWindow;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.namespace.FailoverKind;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.FailoverState;
import dev.anabranch.protocol.reconciliation.RollbackKind;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.RolledBackRange;
import dev.anabranch.protocol.reconciliation.RolledBackStep;
import dev.anabranch.protocol.reconciliation.RunEventRange;
import dev.anabranch.protocol.replication.Activation;
import dev.anabranch.protocol.replication.LogStatus;
import dev.anabranch.protocol.replication.PartitionStatus;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.testkit.check.record.Call;
import dev.anabranch.testkit.check.record.CheckRecord;
import dev.anabranch.testkit.check.record.ControlRecord;
import dev.anabranch.testkit.check.record.FinalRun;
import dev.anabranch.testkit.check.record.Isolation;
import dev.anabranch.testkit.check.record.Observation;
import dev.anabranch.testkit.check.record.Observation.HistoryView;
import dev.anabranch.testkit.check.record.Observation.SavedStep;
import dev.anabranch.testkit.check.record.Observation.StepDispatch;
import dev.anabranch.testkit.check.record.Observation.Write;
import dev.anabranch.testkit.check.record.Observation.WriteKind;
import dev.anabranch.testkit.check.record.PublishedReports;
import dev.anabranch.testkit.check.record.PublishedReports.SiteRollback;
import dev.anabranch.testkit.check.record.RetentionRecord;
import dev.anabranch.testkit.check.record.SdkPayloads;
import dev.anabranch.testkit.check.record.StepText;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A correct record of one forced failover, for tests to damage.
 *
 * <p>East (version 10) saves step 0. After 2,000 ms its replication stops, and it accepts a signal
 * and saves step 1. West (version 22) takes over between 5,000 and 10,000 ms and runs step 1 again.
 * East reports its rollback at 20,000 ms, and the signal is re-injected.
 */
final class RecordBuilder {
  static final String WORKFLOW_ID = "shipment";
  static final String RUN_ID = "run";
  static final long WATERMARK = 7;
  static final String FIRST_RESULT = StepText.formatResult(StepText.formatInput(0, "", 0), 1);
  static final String SECOND_RESULT =
      StepText.formatResult(StepText.formatInput(1, FIRST_RESULT, 0), 2);

  final StepDispatch firstStep = createDispatch("east", 1_000, "first", "");
  final StepDispatch lostStep = createDispatch("east", 3_000, "second", FIRST_RESULT);
  final List<Observation> observations = new ArrayList<>();
  final List<Isolation> isolations = new ArrayList<>();
  final List<HistoryEvent.Builder> finalEvents = new ArrayList<>();
  final Set<String> lateSignals = new HashSet<>();
  final RollbackRecord.Builder rollback = createRollback();
  final DescribeNamespaceResponse.Builder namespace = createNamespace();
  ControlRecord control = ControlRecord.EMPTY;
  int eventCountAtWest = Integer.MAX_VALUE;

  RecordBuilder() {
    StepDispatch repeatedStep = createDispatch("west", 11_000, "second", FIRST_RESULT);
    observations.addAll(
        List.of(
            firstStep,
            new SavedStep(createCall("east", 1_100), firstStep, FIRST_RESULT),
            lostStep,
            new SavedStep(createCall("east", 3_100), lostStep, "lost-result"),
            createSignal("east", 3_500, "stranded"),
            createView("east", 4_000, 1, 2, 3, 40, 50, 60),
            repeatedStep,
            new SavedStep(createCall("west", 11_100), repeatedStep, SECOND_RESULT),
            createView("east", 21_000, 1, 2, 3, 4, 5, 6, 7)));
    addFinalEvent(EventType.EVENT_TYPE_WORKFLOW_EXECUTION_STARTED);
    addFinalStep(firstStep, FIRST_RESULT);
    addFinalStep(repeatedStep, SECOND_RESULT);
    addFinalSignal("stranded");
  }

  static Call createCall(String site, long startMillis) {
    return new Call(site, startMillis, startMillis + 10);
  }

  static StepDispatch createDispatch(
      String site, long millis, String activityId, String previousResult) {
    String input = StepText.formatInput(previousResult.isEmpty() ? 0 : 1, previousResult, 0);
    return new StepDispatch(
        createCall(site, millis), WORKFLOW_ID, RUN_ID, activityId, input, 1, millis, millis);
  }

  /** Returns a later attempt of {@code step}. */
  static StepDispatch createRetry(StepDispatch step, String site, long millis) {
    return new StepDispatch(
        createCall(site, millis),
        WORKFLOW_ID,
        RUN_ID,
        step.activityId(),
        step.input(),
        2,
        step.scheduledMillis(),
        millis);
  }

  static Write createSignal(String site, long millis, String inputId) {
    return new Write(createCall(site, millis), WORKFLOW_ID, "", WriteKind.SIGNAL, inputId);
  }

  static HistoryView createView(String site, long millis, int... eventHashes) {
    return new HistoryView(
        createCall(site, millis),
        WORKFLOW_ID,
        RUN_ID,
        1,
        ImmutableIntArray.copyOf(eventHashes),
        true);
  }

  HistoryEvent.Builder addFinalEvent(EventType type) {
    finalEvents.add(
        HistoryEvent.newBuilder().setEventId(finalEvents.size() + 1).setEventType(type));
    return finalEvents.getLast();
  }

  void addFinalSignal(String inputId) {
    addFinalEvent(EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED)
        .getWorkflowExecutionSignaledEventAttributesBuilder()
        .setInput(SdkPayloads.encodeValue(inputId));
  }

  /** Returns the record with the run completed, or open if {@code completesRun} is false. */
  CheckRecord build(boolean completesRun) {
    if (completesRun) {
      addFinalEvent(EventType.EVENT_TYPE_WORKFLOW_EXECUTION_COMPLETED)
          .getWorkflowExecutionCompletedEventAttributesBuilder();
    }
    List<HistoryEvent> events = finalEvents.stream().map(HistoryEvent.Builder::build).toList();
    return new CheckRecord(
        observations,
        isolations,
        ImmutableListMultimap.of(
            "east",
            new FinalRun(WORKFLOW_ID, RUN_ID, events),
            "west",
            new FinalRun(WORKFLOW_ID, RUN_ID, events.stream().limit(eventCountAtWest).toList())),
        new PublishedReports(
            namespace.build(),
            ImmutableListMultimap.of(WORKFLOW_ID, new SiteRollback("east", rollback.build())),
            lateSignals),
        RetentionRecord.EMPTY,
        control,
        Duration.ZERO);
  }

  private void addFinalStep(StepDispatch step, String result) {
    HistoryEvent.Builder scheduled =
        addFinalEvent(EventType.EVENT_TYPE_ACTIVITY_TASK_SCHEDULED)
            .setEventTime(Timestamps.fromMillis(step.scheduledMillis()));
    scheduled
        .getActivityTaskScheduledEventAttributesBuilder()
        .setInput(SdkPayloads.encodeValue(step.input()));
    addFinalEvent(EventType.EVENT_TYPE_ACTIVITY_TASK_COMPLETED)
        .getActivityTaskCompletedEventAttributesBuilder()
        .setScheduledEventId(scheduled.getEventId())
        .setResult(SdkPayloads.encodeValue(result));
  }

  private static RollbackRecord.Builder createRollback() {
    return RollbackRecord.newBuilder()
        .setWorkflowId(WORKFLOW_ID)
        .setKind(RollbackKind.ROLLBACK_KIND_BRANCH_SWITCH)
        .setRecordTime(Timestamps.fromMillis(20_000))
        .setWinningTipId(TransitionId.newBuilder().setFailoverVersion(22))
        .addLostRanges(
            RolledBackRange.newBuilder().setFailoverVersion(10).setFirstSequence(WATERMARK + 1))
        .addRuns(RunEventRange.newBuilder().setRunId(RUN_ID).setFirstEventId(4).setLastEventId(6))
        .addSteps(RolledBackStep.newBuilder().setRunId(RUN_ID).setActivityId("second"));
  }

  private static DescribeNamespaceResponse.Builder createNamespace() {
    DescribeNamespaceResponse.Builder description = DescribeNamespaceResponse.newBuilder();
    description
        .getNamespaceBuilder()
        .setActiveSite("west")
        .setFailoverVersion(22)
        .addFailovers(
            FailoverRecord.newBuilder()
                .setKind(FailoverKind.FAILOVER_KIND_FORCED)
                .setState(FailoverState.FAILOVER_STATE_COMPLETED)
                .setSourceSite("east")
                .setSourceVersion(10)
                .setTargetSite("west")
                .setTargetVersion(22)
                .setStartTime(Timestamps.fromMillis(5_000))
                .setEndTime(Timestamps.fromMillis(10_000)));
    Watermark.Builder watermark =
        Watermark.newBuilder().setFailoverVersion(10).setSequence(WATERMARK);
    return description
        .addWindows(
            LagWindow.newBuilder().setTargetVersion(22).setStartTime(Timestamps.fromMillis(2_000)))
        .addPartitions(
            PartitionStatus.newBuilder()
                .addLogs(
                    LogStatus.newBuilder()
                        .setWatermark(Watermark.newBuilder().setFailoverVersion(22))
                        .setActivation(Activation.newBuilder().addWatermarks(watermark))));
  }
}
