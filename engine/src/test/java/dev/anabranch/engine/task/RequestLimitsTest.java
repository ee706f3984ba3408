package dev.anabranch.engine.task;

import static dev.anabranch.engine.testing.Commands.cancelTimer;
import static dev.anabranch.engine.testing.Commands.recordMarker;
import static dev.anabranch.engine.testing.Commands.scheduleActivity;
import static dev.anabranch.engine.testing.Commands.startTimer;
import static dev.anabranch.engine.testing.Commands.upsertMemo;
import static dev.anabranch.engine.testing.TestBranch.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.util.Durations;
import com.google.rpc.Code;
import com.sun.management.ThreadMXBean;
import dev.anabranch.engine.activity.ActivityControlHandler;
import dev.anabranch.engine.run.TerminateHandler;
import dev.anabranch.engine.signal.SignalHandler;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.StateSizeLimit;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.engine.testing.TestBranch;
import dev.anabranch.engine.testing.UpdateMessages;
import dev.anabranch.protocol.ClientMessages;
import dev.anabranch.protocol.transition.Transition;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.common.v1.Priority;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.failure.v1.Failure;
import io.temporal.api.history.v1.MarkerRecordedEventAttributes;
import io.temporal.api.protocol.v1.Message;
import io.temporal.api.taskqueue.v1.StickyExecutionAttributes;
import io.temporal.api.update.v1.Outcome;
import io.temporal.api.update.v1.Response;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateActivityOptionsRequest;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests within the 4 MiB limit whose effect would be too large, deep or slow to store. */
class RequestLimitsTest {
  private static final String LONG_NAME = "x".repeat(100_000);

  private final TestBranch branch = TestBranch.createStarted();

  @Test
  void refusesAPriorityThatIsTooLargeToInherit() {
    Priority priority = Priority.newBuilder().setFairnessKey(LONG_NAME).build();

    assertFailsWith(
        Code.INVALID_ARGUMENT,
        () -> new TestBranch("parent").start(request -> request.setPriority(priority)));
  }

  @Test
  void refusesACronScheduleThatIsTooLongToEvaluate() {
    String schedule = "1,".repeat(1_000) + "2 * * * *";

    assertFailsWith(
        Code.INVALID_ARGUMENT,
        () -> new TestBranch("cron").start(request -> request.setCronSchedule(schedule)));
  }

  @Test
  void refusesAStickyQueueNameThatIsTooLongForTaskTokens() {
    var attributes = StickyExecutionAttributes.newBuilder();
    attributes.getWorkerTaskQueueBuilder().setName(LONG_NAME);

    assertFailsWith(
        Code.INVALID_ARGUMENT,
        () -> branch.completeTask(request -> request.setStickyAttributes(attributes)));
  }

  @Test
  void refusesMoreCommandsThanAHistoryCanHold() {
    int commandCount = WorkflowLimits.DEFAULTS.maxHistoryEventCount() + 1;
    List<Command> commands = Collections.nCopies(commandCount, recordMarker("note"));

    assertFailsWith(
        Code.INVALID_ARGUMENT,
        () -> branch.completeTask(request -> request.addAllCommands(commands)));
  }

  @Test
  void shortensAnUpdateOutcomeThatIsTooDeepToStore() throws InvalidProtocolBufferException {
    Failure failure = Failure.getDefaultInstance();
    for (int level = 0; level < ClientMessages.MAX_NESTING_DEPTH; level++) {
      failure = Failure.newBuilder().setCause(failure).build();
    }
    var response = Response.newBuilder().setOutcome(Outcome.newBuilder().setFailure(failure));
    Message acceptance = UpdateMessages.acceptUpdate("reroute");
    Message completion =
        UpdateMessages.completeUpdate("reroute").toBuilder()
            .setBody(Any.pack(response.build()))
            .build();
    branch.admitUpdate("reroute");

    WorkflowTaskCompletion result =
        branch.completeTask(request -> request.addMessages(acceptance).addMessages(completion));

    assertThat(result.rejection()).isNull();
    assertThat(branch.getEventTypes(1)).contains("WorkflowExecutionUpdateCompleted");
    Transition transition = branch.getTransitions().getLast();
    CodedInputStream input = transition.toByteString().newCodedInput();
    input.setRecursionLimit(ClientMessages.MAX_NESTING_DEPTH);
    assertThat(Transition.parser().parseFrom(input)).isEqualTo(transition);
  }

  @Test
  void failsTheTaskWhoseUpsertsCopyTooManyKeys() {
    List<Command> commands =
        IntStream.range(0, 2_000).mapToObj(index -> upsertMemo("key-" + index, "value")).toList();

    assertThat(branch.fork().completeTask(request -> request.addAllCommands(commands)).rejection())
        .hasMessageContaining("exceed 1000000");
    assertThat(
            branch
                .completeTask(request -> request.addAllCommands(commands.subList(0, 1_000)))
                .rejection())
        .isNull();
    assertThat(branch.getRun().getMemo().getFieldsCount()).isEqualTo(1_000);
  }

  @Test
  void refusesActivityOptionsWhoseCopiesAreTooLarge() {
    List<Command> commands =
        IntStream.range(0, 50).mapToObj(index -> scheduleActivity("upload-" + index)).toList();
    branch.completeTask(request -> request.addAllCommands(commands));
    var request = UpdateActivityOptionsRequest.newBuilder().setMatchAll(true);
    request.getUpdateMaskBuilder().addPaths("retry_policy");
    request
        .getActivityOptionsBuilder()
        .getRetryPolicyBuilder()
        .addNonRetryableErrorTypes(LONG_NAME);

    assertThat(
            assertFailsWith(
                Code.INVALID_ARGUMENT,
                () ->
                    branch.execute(
                        decision ->
                            ActivityControlHandler.updateOptions(decision, request.build()))))
        .hasMessageContaining("4194304 bytes");
  }

  @Test
  void refusesARecordBeforeTheTransitionExceedsItsLimit() {
    var payload = Payload.newBuilder().setData(ByteString.copyFrom(new byte[2_000_000]));
    var marker =
        MarkerRecordedEventAttributes.newBuilder()
            .putDetails("data", Payloads.newBuilder().addPayloads(payload).build());

    assertThat(
            assertFailsWith(
                Code.INVALID_ARGUMENT,
                () ->
                    branch.execute(
                        decision -> {
                          for (int index = 0; index < 40; index++) {
                            decision.appendEvent(
                                decision
                                    .createEvent(EventType.EVENT_TYPE_MARKER_RECORDED)
                                    .setMarkerRecordedEventAttributes(marker));
                          }
                        })))
        .hasMessageContaining("would add at least 68");
  }

  @Test
  void runThatTimesOutIsRetriedNoSoonerThanASecondAfterItsStart() {
    TestBranch retried = new TestBranch("retried");
    retried.start(
        request ->
            request
                .setWorkflowRunTimeout(Durations.fromMillis(1))
                .getRetryPolicyBuilder()
                .setInitialInterval(Durations.fromMillis(1)));

    retried.advanceTime(1);

    assertThat(retried.getRun().getStart().getAttempt()).isEqualTo(2);
    assertThat(Runs.getExecutionTimeMillis(retried.getRun()))
        .isEqualTo(TestBranch.START_MILLIS + 1_000);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void endsManyTimersWithLinearAllocation(boolean areFired, boolean areCanceled) {
    int timerCount = 16_000;
    List<String> timerIds = IntStream.range(0, timerCount).mapToObj(index -> "t" + index).toList();
    List<Command> starts = timerIds.stream().map(id -> startTimer(id, 1_000)).toList();
    List<Command> cancels = timerIds.reversed().stream().map(id -> cancelTimer(id)).toList();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long initialBytes = threads.getCurrentThreadAllocatedBytes();
    branch.completeTask(request -> request.addAllCommands(starts));

    if (areCanceled) {
      branch.signal("cancel");
      branch.startTask();
    }
    if (areFired) {
      branch.advanceTime(1_000);
    }
    if (areCanceled) {
      assertThat(branch.completeTask(request -> request.addAllCommands(cancels)).rejection())
          .isNull();
    }

    assertThat(branch.getRun().getTimersCount())
        .isEqualTo(areFired || areCanceled ? 0 : timerCount);
    assertThat(branch.getEventTypes(1).contains("TimerFired")).isEqualTo(areFired);
    // Copying the pending timers for each event would allocate 32 KB per timer.
    assertThat((threads.getCurrentThreadAllocatedBytes() - initialBytes) / timerCount)
        .isLessThan(16_000);
  }

  @Test
  void refusesSmallStepsBeyondTheSizeThatCanBeStored() {
    var payload = Payload.newBuilder().setData(ByteString.copyFrom(new byte[1_900_000]));
    Command.Builder activity = scheduleActivity("upload").toBuilder();
    activity
        .getScheduleActivityTaskCommandAttributesBuilder()
        .getInputBuilder()
        .addPayloads(payload);
    // Heartbeat details and buffered events can take a state beyond the history limit.
    branch.setLimits(new WorkflowLimits(2 << 20, 1_000, 2_000, 10_000, 51_200, Integer.MAX_VALUE));
    List<Command> commands = new ArrayList<>();
    for (int index = 0; index * 1_900_000 <= StateSizeLimit.MAX_STORED_STATE_BYTES; index++) {
      activity.getScheduleActivityTaskCommandAttributesBuilder().setActivityId("upload-" + index);
      commands.add(activity.build());
    }
    branch.completeTask(request -> request.addAllCommands(commands));
    var signal = SignalWorkflowExecutionRequest.newBuilder().setSignalName("small").build();

    assertFailsWith(
        Code.RESOURCE_EXHAUSTED,
        () ->
            branch.execute(
                decision -> {
                  SignalHandler.signalWorkflow(decision, signal, /* earlier= */ null);
                  StateSizeLimit.checkStoredSize(decision);
                }));
    branch.execute(
        decision -> {
          TerminateHandler.terminateByServer(decision, "too large");
          StateSizeLimit.checkStoredSize(decision);
        });
  }

  @Test
  void tracksTimerIdsAcrossTheCommandsOfALargeTask() {
    List<Command> starts =
        IntStream.range(0, 20_000).mapToObj(index -> startTimer("t" + index, 1_000)).toList();
    branch.completeTask(
        request ->
            request
                .addAllCommands(starts)
                .addCommands(cancelTimer("t0"))
                .addCommands(startTimer("t0", 1_000)));
    assertThat(branch.getRun().getTimersCount()).isEqualTo(starts.size());
    branch.signal("next task");

    assertThat(branch.completeTask(startTimer("t7", 1)).rejection())
        .hasMessageContaining("TimerId t7 is in use");
  }
}
