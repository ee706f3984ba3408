package dev.anabranch.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.temporal.api.command.v1.Command;
import io.temporal.api.command.v1.ScheduleActivityTaskCommandAttributes;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.history.v1.History;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.WorkflowExecutionSignaledEventAttributes;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import org.junit.jupiter.api.Test;

class StepTracerTest {
  private static final long INTENDED_MICROS = 1_000;
  private static final SignalWorkflowExecutionRequest SIGNAL =
      SignalWorkflowExecutionRequest.newBuilder()
          .setWorkflowExecution(WorkflowExecution.newBuilder().setWorkflowId("load-a-7"))
          .setInput(
              ScriptReplayer.encodePayloads(new SignalPayload(0, INTENDED_MICROS, false).toBytes()))
          .build();

  private long nowMicros;
  private final StepTracer tracer = new StepTracer(() -> nowMicros);

  @Test
  void stepIsDividedIntoPhasesAndCountedOnceAfterARollback() {
    observeAt(1_010, SIGNAL);
    observeAt(1_210, createWorkflowTask());
    observeAt(1_240, createCompletion());
    observeAt(2_000, createActivity(0));
    observeAt(8_000, SIGNAL);
    tracer.observeSignalOutcome(SIGNAL, Status.Code.OK);
    observeAt(9_000, createActivity(3));

    var rows = tracer.takeSteps();
    assertThat(rows).containsOnlyKeys(80);
    assertThat(rows.get(80)).containsExactly(1, 10, 200, 30, 760);
    assertThat(tracer.getPendingStepCount()).isZero();
  }

  @Test
  void refusalEndsATraceUnlessAnEarlierAttemptCanHaveSucceeded() {
    observeAt(1_010, SIGNAL);
    tracer.observeSignalOutcome(SIGNAL, Status.Code.RESOURCE_EXHAUSTED);
    assertThat(tracer.getPendingStepCount()).isZero();

    observeAt(1_020, SIGNAL);
    tracer.observeSignalOutcome(SIGNAL, Status.Code.UNAVAILABLE);
    observeAt(1_030, SIGNAL);
    tracer.observeSignalOutcome(SIGNAL, Status.Code.RESOURCE_EXHAUSTED);
    assertThat(tracer.getPendingStepCount()).isEqualTo(1);
  }

  private void observeAt(long timeMicros, Object message) {
    nowMicros = timeMicros;
    tracer.observeMessage(message);
  }

  private static PollWorkflowTaskQueueResponse createWorkflowTask() {
    var event =
        HistoryEvent.newBuilder()
            .setEventId(5)
            .setWorkflowExecutionSignaledEventAttributes(
                WorkflowExecutionSignaledEventAttributes.newBuilder().setInput(SIGNAL.getInput()));
    return PollWorkflowTaskQueueResponse.newBuilder()
        .setWorkflowExecution(SIGNAL.getWorkflowExecution())
        .setHistory(History.newBuilder().addEvents(event))
        .build();
  }

  private static RespondWorkflowTaskCompletedRequest createCompletion() {
    var attributes = ScheduleActivityTaskCommandAttributes.newBuilder().setInput(encodeStep(0));
    return RespondWorkflowTaskCompletedRequest.newBuilder()
        .addCommands(Command.newBuilder().setScheduleActivityTaskCommandAttributes(attributes))
        .build();
  }

  private static PollActivityTaskQueueResponse createActivity(int stepIndex) {
    return PollActivityTaskQueueResponse.newBuilder().setInput(encodeStep(stepIndex)).build();
  }

  private static Payloads encodeStep(int stepIndex) {
    return ScriptReplayer.encodePayloads(
        new StepPayload(7, stepIndex, INTENDED_MICROS, false).toBytes(false));
  }
}
