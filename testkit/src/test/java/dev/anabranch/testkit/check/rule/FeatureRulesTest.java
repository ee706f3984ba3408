package dev.anabranch.testkit.check.rule;

import static dev.anabranch.testkit.check.rule.RecordBuilder.createCall;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableListMultimap;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.protocol.admin.DescribeNamespaceResponse;
import dev.anabranch.protocol.reconciliation.RollbackKind;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.RunEventRange;
import dev.anabranch.testkit.check.record.CheckRecord;
import dev.anabranch.testkit.check.record.ControlRecord;
import dev.anabranch.testkit.check.record.FinalRun;
import dev.anabranch.testkit.check.record.Observation;
import dev.anabranch.testkit.check.record.Observation.StepDispatch;
import dev.anabranch.testkit.check.record.PublishedReports;
import dev.anabranch.testkit.check.record.PublishedReports.SiteRollback;
import dev.anabranch.testkit.check.record.RetentionRecord;
import dev.anabranch.testkit.check.record.RetentionRecord.RunView;
import dev.anabranch.testkit.check.record.SdkPayloads;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.WorkflowTaskFailedCause;
import io.temporal.api.history.v1.HistoryEvent;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The rules for children, resets, schedules and retention, on small records. */
class FeatureRulesTest {
  private static final long CLOSE_MILLIS = 1_000;
  private static final Duration RETENTION = Duration.ofSeconds(3);
  private static final WorkflowExecution CHILD =
      WorkflowExecution.newBuilder().setWorkflowId("child").setRunId("child").build();

  private final List<FinalRun> runs = new ArrayList<>();
  private final List<Observation> observations = new ArrayList<>();
  private final List<RunView> views = new ArrayList<>();
  private final ImmutableListMultimap.Builder<String, SiteRollback> rollbacks =
      ImmutableListMultimap.builder();

  @Test
  void detectsStartedChildThatDoesNotExistUnlessItRolledBack() {
    addRun("parent", createChildStarted());
    assertThat(findViolations(Promise.RELATED_RUNS)).hasSize(1);

    addRollback("child", 0);
    assertThat(findViolations(Promise.RELATED_RUNS)).isEmpty();
  }

  @Test
  void detectsChildOfAnotherParent() {
    addRun("child", createStart("parent"));
    addRun("parent", createChildStarted());
    assertThat(findViolations(Promise.RELATED_RUNS)).isEmpty();

    addRun("other", createChildStarted());
    assertThat(findViolations(Promise.RELATED_RUNS)).hasSize(1);
  }

  @Test
  void detectsResultOfChildThatHasNotCompleted() {
    HistoryEvent.Builder completed = HistoryEvent.newBuilder();
    completed
        .getChildWorkflowExecutionCompletedEventAttributesBuilder()
        .setWorkflowExecution(CHILD);
    addRun("parent", completed);
    addRun("child", createStart("parent"));

    assertThat(findViolations(Promise.RELATED_RUNS)).hasSize(1);
  }

  @Test
  void detectsResetThatChangesTheCopiedEvents() {
    HistoryEvent.Builder reset = HistoryEvent.newBuilder().setEventId(2);
    reset
        .getWorkflowTaskFailedEventAttributesBuilder()
        .setCause(WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_RESET_WORKFLOW)
        .setBaseRunId("base");
    addRun("base", createSignal("first"), createSignal("second"));
    addRun("correct", createSignal("first"), reset);
    assertThat(findViolations(Promise.RELATED_RUNS)).isEmpty();

    addRun("wrong", createSignal("second"), reset);
    assertThat(findViolations(Promise.RELATED_RUNS)).hasSize(1);
  }

  @Test
  void detectsRepeatedSkippedAndEarlyScheduledTimes() {
    addScheduledRun(1, 1);
    addScheduledRun(2, 9);
    assertThat(findViolations(Promise.SCHEDULE)).isEmpty();

    addScheduledRun(2, 9);
    addScheduledRun(4, 3);
    assertThat(findViolations(Promise.SCHEDULE))
        .satisfiesExactly(
            violation -> assertThat(violation).endsWith("twice"),
            violation -> assertThat(violation).endsWith("early"),
            violation -> assertThat(violation).contains("nothing between"));
  }

  @Test
  void detectsRepeatedScheduledTimeWhoseOrphanHasNoRollback() {
    addScheduledRun(1, 1);
    addRun(
        runs.getFirst().workflowId(),
        runs.getFirst().events().getFirst().toBuilder(),
        createOrphanTermination());
    assertThat(findViolations(Promise.SCHEDULE)).hasSize(1);

    addRollback("temporal-sys-scheduler:check" + FinalRun.SCHEDULED_ID_MARKER, 0);
    assertThat(findViolations(Promise.SCHEDULE)).isEmpty();
  }

  @Test
  void detectsStepOfOrphanWhoseParentHasNoRollback() {
    HistoryEvent.Builder scheduled = HistoryEvent.newBuilder();
    scheduled
        .getActivityTaskScheduledEventAttributesBuilder()
        .setInput(SdkPayloads.encodeValue("input"));
    addRun("child", createStart("parent"), scheduled, createOrphanTermination());
    observations.add(
        new StepDispatch(createCall("east", 0), "child", "child", "step", "input", 1, 0, 0));
    assertThat(new LosingBranchRule().findViolations(createRecord())).hasSize(1);

    addRollback("parent", 0);
    assertThat(new LosingBranchRule().findViolations(createRecord())).isEmpty();
  }

  @Test
  void detectsRunThatExpiresEarlyUnlessItsStartRolledBack() {
    addView(500, true);
    addView(3_900, false);
    assertThat(findViolations(Promise.RETENTION)).hasSize(1);

    addRollback("expiring", 0);
    assertThat(findViolations(Promise.RETENTION)).isEmpty();
  }

  @Test
  void detectsRunThatNeverExpires() {
    addView(60_000, true);
    assertThat(findViolations(Promise.RETENTION)).hasSize(1);

    addView(61_000, false);
    assertThat(findViolations(Promise.RETENTION)).isEmpty();
  }

  @Test
  void detectsDeletedRunThatReturnsWithoutSwitchInBetween() {
    addView(500, true);
    addView(5_000, false);
    addView(6_000, true);
    addView(9_000, false);
    addRollback("expiring", 4_000);
    assertThat(findViolations(Promise.RETENTION)).hasSize(1);

    addRollback("expiring", 5_500);
    assertThat(findViolations(Promise.RETENTION)).isEmpty();
  }

  /** Each workflow has one run, whose ID is the workflow ID. */
  private void addRun(String workflowId, HistoryEvent.Builder... events) {
    runs.add(
        new FinalRun(
            workflowId, workflowId, Stream.of(events).map(HistoryEvent.Builder::build).toList()));
  }

  private void addScheduledRun(long nominalSecond, long startSecond) {
    addRun(
        "check" + FinalRun.SCHEDULED_ID_MARKER + "-" + Instant.ofEpochSecond(nominalSecond),
        HistoryEvent.newBuilder().setEventTime(Timestamps.fromSeconds(startSecond)));
  }

  private void addView(long millis, boolean exists) {
    views.add(new RunView(createCall("east", millis), "expiring", "expiring", exists));
  }

  private void addRollback(String workflowId, long recordMillis) {
    RollbackRecord rollback =
        RollbackRecord.newBuilder()
            .setKind(RollbackKind.ROLLBACK_KIND_BRANCH_SWITCH)
            .setRecordTime(Timestamps.fromMillis(recordMillis))
            .addRuns(
                RunEventRange.newBuilder()
                    .setRunId(workflowId)
                    .setFirstEventId(1)
                    .setLastEventId(1))
            .build();
    rollbacks.put(workflowId, new SiteRollback("east", rollback));
  }

  private static HistoryEvent.Builder createStart(String parentId) {
    HistoryEvent.Builder event = HistoryEvent.newBuilder();
    event
        .getWorkflowExecutionStartedEventAttributesBuilder()
        .getParentWorkflowExecutionBuilder()
        .setWorkflowId(parentId);
    return event;
  }

  private static HistoryEvent.Builder createOrphanTermination() {
    HistoryEvent.Builder event = HistoryEvent.newBuilder();
    event.getWorkflowExecutionTerminatedEventAttributesBuilder().setIdentity("anabranch-orphan");
    return event;
  }

  private static HistoryEvent.Builder createChildStarted() {
    HistoryEvent.Builder event = HistoryEvent.newBuilder();
    event.getChildWorkflowExecutionStartedEventAttributesBuilder().setWorkflowExecution(CHILD);
    return event;
  }

  private static HistoryEvent.Builder createSignal(String inputId) {
    HistoryEvent.Builder event = HistoryEvent.newBuilder();
    event
        .getWorkflowExecutionSignaledEventAttributesBuilder()
        .setInput(SdkPayloads.encodeValue(inputId));
    return event;
  }

  private List<String> findViolations(Promise promise) {
    return promise.findViolations(createRecord());
  }

  private CheckRecord createRecord() {
    return new CheckRecord(
        observations,
        List.of(),
        ImmutableListMultimap.<String, FinalRun>builder().putAll("east", runs).build(),
        new PublishedReports(
            DescribeNamespaceResponse.getDefaultInstance(), rollbacks.build(), Set.of()),
        new RetentionRecord(RETENTION, views, Map.of("expiring", CLOSE_MILLIS), rollbacks.build()),
        ControlRecord.EMPTY,
        Duration.ZERO);
  }
}
