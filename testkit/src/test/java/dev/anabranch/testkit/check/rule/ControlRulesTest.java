package dev.anabranch.testkit.check.rule;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Timestamps;
import dev.anabranch.testkit.check.record.Call;
import dev.anabranch.testkit.check.record.ControlRecord;
import dev.anabranch.testkit.check.record.ControlRecord.Answer;
import dev.anabranch.testkit.check.record.ControlRecord.Kind;
import dev.anabranch.testkit.check.record.ControlRecord.Operation;
import dev.anabranch.testkit.check.record.ControlRecord.StepExecution;
import dev.anabranch.testkit.check.record.FinalRun;
import dev.anabranch.testkit.check.record.Outage;
import dev.anabranch.testkit.check.record.SdkPayloads;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** East holds its replication from 10 s and dies at 30 s. West takes over at 35 s. */
final class ControlRulesTest {
  private static final String WORKFLOW_ID = "shipment";
  private static final String RUN_ID = "run";
  private static final String OPERATION_ID = "request";

  private final List<Operation> operations = new ArrayList<>();
  private final List<StepExecution> executions = new ArrayList<>();
  private final List<FinalRun> runs = new ArrayList<>();
  private boolean isOutagePermanent;

  @ParameterizedTest
  @CsvSource({"original,1000,0", "changed,1000,1", "original,40000,1"})
  void updateKeepsItsResultAndItsTime(String finalResult, long eventMillis, int expectedCount) {
    addOperation(Kind.UPDATE, "east", 1_000, Answer.ACKNOWLEDGED, "original");
    HistoryEvent.Builder event =
        createEvent(EventType.EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_COMPLETED, eventMillis);
    var completion = event.getWorkflowExecutionUpdateCompletedEventAttributesBuilder();
    completion.getMetaBuilder().setUpdateId(OPERATION_ID);
    completion.getOutcomeBuilder().setSuccess(SdkPayloads.encodeValue(finalResult));
    addRun(event);

    assertThat(findViolations(Promise.CONTROL_OPERATIONS)).hasSize(expectedCount);
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "UPDATE",
        "CANCELLATION",
        "TERMINATION",
        "DELETION",
        "RESET",
        "REPLACEMENT",
        "BATCH_TERMINATION"
      })
  void rejectsAcknowledgedOperationWithoutEffect(Kind kind) {
    addOperation(kind, "east", 1_000, Answer.ACKNOWLEDGED, "other-run");
    addRun(createEvent(EventType.EVENT_TYPE_WORKFLOW_EXECUTION_STARTED, 0));

    assertThat(findViolations(Promise.CONTROL_OPERATIONS)).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"SCHEDULE_UPDATE", "SCHEDULE_PAUSE", "SCHEDULE_DELETION"})
  void rejectsActionThatIgnoresScheduleChange(Kind kind) {
    String scheduleId = WORKFLOW_ID + FinalRun.SCHEDULED_ID_MARKER;
    Call call = RecordBuilder.createCall("east", 1_500);
    operations.add(
        new Operation(kind, scheduleId, OPERATION_ID, call, Answer.ACKNOWLEDGED, "", Set.of(), ""));
    List<HistoryEvent> events =
        List.of(createEvent(EventType.EVENT_TYPE_WORKFLOW_EXECUTION_STARTED, 0).build());
    runs.add(new FinalRun(scheduleId + "-1970-01-01T00:00:01Z", RUN_ID, events));
    assertThat(findViolations(Promise.CONTROL_OPERATIONS)).isEmpty();

    runs.add(new FinalRun(scheduleId + "-1970-01-01T00:00:02Z", RUN_ID, events));

    assertThat(findViolations(Promise.CONTROL_OPERATIONS)).hasSize(1);
  }

  @Test
  void rejectsStepAndRunAfterTermination() {
    addOperation(Kind.TERMINATION, "east", 1_000, Answer.ACKNOWLEDGED, "");
    addTerminatedRun();
    addExecution(ControlRecord.REGULAR_STEP_INPUT, 900);
    assertThat(findViolations(Promise.STOPPED_WORKFLOWS)).isEmpty();

    addExecution(ControlRecord.REGULAR_STEP_INPUT, 40_000);
    addRun(createEvent(EventType.EVENT_TYPE_WORKFLOW_EXECUTION_STARTED, 40_000));

    assertThat(findViolations(Promise.STOPPED_WORKFLOWS)).hasSize(2);
  }

  @Test
  void rejectsStepOfLostUpdate() {
    addTerminatedRun();
    addExecution("lost-update", 20_000);

    assertThat(findViolations(Promise.STOPPED_WORKFLOWS))
        .singleElement()
        .asString()
        .contains("rolled back");
  }

  @Test
  void rejectsEffectOfRefusedRequest() {
    addOperation(Kind.TERMINATION, "east", 1_000, Answer.REFUSED, "NOT_FOUND");
    addTerminatedRun();

    assertThat(findViolations(Promise.REFUSALS))
        .singleElement()
        .asString()
        .contains("in the final history");
  }

  @ParameterizedTest
  @CsvSource({"false,70000,1", "true,50000,1", "true,70000,0"})
  void strandedWorkflowIsNotFoundOnlyAfterRetirement(
      boolean isPermanent, long signalMillis, int expectedCount) {
    isOutagePermanent = isPermanent;
    addOperation(Kind.START, "east", 20_000, Answer.ACKNOWLEDGED, RUN_ID);
    addOperation(Kind.SIGNAL, "west", signalMillis, Answer.REFUSED, "NOT_FOUND");

    assertThat(findViolations(Promise.REFUSALS)).hasSize(expectedCount);
  }

  @Test
  void allowsOnePercentOfFailuresOutsideHoldAndFailover() {
    IntStream.range(0, 99)
        .forEach(_ -> addOperation(Kind.UPDATE, "west", 40_000, Answer.ACKNOWLEDGED, ""));
    addOperation(Kind.UPDATE, "east", 20_000, Answer.NONE, "");
    addOperation(Kind.UPDATE, "west", 40_000, Answer.NONE, "");
    assertThat(findViolations(Promise.CONTROL_AVAILABILITY)).isEmpty();

    Call retriedCall = RecordBuilder.createCall("west", 40_000);
    operations.add(
        new Operation(
            Kind.UPDATE,
            WORKFLOW_ID,
            OPERATION_ID,
            retriedCall,
            Answer.ACKNOWLEDGED,
            "",
            Set.of("west"),
            "UNAVAILABLE"));

    assertThat(findViolations(Promise.CONTROL_AVAILABILITY)).hasSize(2);
  }

  private void addOperation(
      Kind kind, String site, long startMillis, Answer answer, String result) {
    Call call = RecordBuilder.createCall(site, startMillis);
    operations.add(
        new Operation(kind, WORKFLOW_ID, OPERATION_ID, call, answer, result, Set.of(), ""));
  }

  private void addExecution(String input, long startedMillis) {
    executions.add(new StepExecution(WORKFLOW_ID, RUN_ID, input, startedMillis, startedMillis));
  }

  private void addTerminatedRun() {
    HistoryEvent.Builder event =
        createEvent(EventType.EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED, 1_000);
    event.getWorkflowExecutionTerminatedEventAttributesBuilder().setReason(OPERATION_ID);
    addRun(event);
  }

  private void addRun(HistoryEvent.Builder event) {
    runs.add(new FinalRun(WORKFLOW_ID, RUN_ID, List.of(event.build())));
  }

  private static HistoryEvent.Builder createEvent(EventType type, long timeMillis) {
    return HistoryEvent.newBuilder()
        .setEventType(type)
        .setEventTime(Timestamps.fromMillis(timeMillis));
  }

  private List<String> findViolations(Promise promise) {
    RecordBuilder builder = new RecordBuilder();
    Outage outage = new Outage("east", 0, 10_000, 30_000, 35_000, 60_000, isOutagePermanent);
    builder.control = new ControlRecord(operations, executions, runs, outage);
    return promise.findViolations(builder.build(/* completesRun= */ true));
  }
}
