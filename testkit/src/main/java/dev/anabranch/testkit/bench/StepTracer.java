package dev.anabranch.testkit.bench;

import com.google.common.collect.Lists;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedResponse;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Follows each signal of a {@link SignalWorkload} to the first execution of its step, by observing
 * the calls of clients and workers. It identifies a step by its signal's intended time, because a
 * rollback gives step indexes to other signals. Thread-safe.
 *
 * <p>The four phases end when the signal is first sent, when a worker last got it in a workflow
 * task, when that worker scheduled the activity, and when a worker gets the activity.
 */
final class StepTracer implements ClientInterceptor {
  private final LongSupplier clockMicros;
  private final StepBreakdown breakdown = new StepBreakdown();
  private final Map<StepKey, Trace> traces = new ConcurrentHashMap<>();
  private final Map<CallOutcome, LongAdder> callCounts = new ConcurrentHashMap<>();

  private record StepKey(int workflowIndex, long intendedMicros) {}

  private record CallOutcome(String fullMethodName, Status.Code code) {}

  private static final class Trace {
    final long signalMicros;
    volatile long taskMicros;
    volatile long commandMicros;

    /** Whether an attempt of the signal has ended with an unknown outcome. */
    boolean isUncertain;

    /** A step can run before a retry of its signal is accepted, so a trace ends after both. */
    boolean isAccepted;

    boolean isExecuted;

    Trace(long signalMicros) {
      this.signalMicros = signalMicros;
    }
  }

  StepTracer(LongSupplier clockMicros) {
    this.clockMicros = clockMicros;
  }

  /** See {@link StepBreakdown#takeRows}. */
  Map<Integer, long[]> takeSteps() {
    return breakdown.takeRows();
  }

  /** Returns the calls that have ended since the previous call, by "METHOD CODE". */
  Map<String, Long> takeCallCounts() {
    Map<String, Long> counts = new TreeMap<>();
    callCounts.forEach(
        (outcome, counter) ->
            counts.put(
                MethodDescriptor.extractBareMethodName(outcome.fullMethodName())
                    + " "
                    + outcome.code(),
                counter.sumThenReset()));
    counts.values().removeIf(count -> count == 0);
    return counts;
  }

  /** Returns the number of signals that are in progress, or whose step has not run. */
  int getPendingStepCount() {
    return traces.size();
  }

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
      private volatile @Nullable SignalWorkflowExecutionRequest signal;

      @Override
      public void sendMessage(Q request) {
        signal = request instanceof SignalWorkflowExecutionRequest sent ? sent : null;
        observeMessage(request);
        super.sendMessage(request);
      }

      @Override
      public void start(Listener<R> listener, Metadata headers) {
        super.start(
            new SimpleForwardingClientCallListener<>(listener) {
              @Override
              public void onMessage(R response) {
                observeMessage(response);
                super.onMessage(response);
              }

              @Override
              public void onClose(Status status, Metadata trailers) {
                var outcome = new CallOutcome(method.getFullMethodName(), status.getCode());
                callCounts.computeIfAbsent(outcome, _ -> new LongAdder()).increment();
                if (signal != null) {
                  observeSignalOutcome(signal, status.getCode());
                }
                super.onClose(status, trailers);
              }
            },
            headers);
      }
    };
  }

  void observeMessage(Object message) {
    switch (message) {
      case SignalWorkflowExecutionRequest signal -> observeSignal(signal);
      case PollWorkflowTaskQueueResponse task -> observeWorkflowTask(task);
      case RespondWorkflowTaskCompletedRequest completion ->
          completion.getCommandsList().forEach(this::observeCommand);
      case RespondWorkflowTaskCompletedResponse response ->
          response.getActivityTasksList().forEach(this::observeActivity);
      case PollActivityTaskQueueResponse task when task.hasInput() -> observeActivity(task);
      default -> {}
    }
  }

  void observeSignalOutcome(SignalWorkflowExecutionRequest signal, Status.Code code) {
    traces.computeIfPresent(
        getSignalKey(signal.getWorkflowExecution(), signal.getInput()),
        (_, trace) -> {
          if (code == Status.Code.OK) {
            trace.isAccepted = true;
            return trace.isExecuted ? null : trace;
          }
          trace.isUncertain |= code != Status.Code.RESOURCE_EXHAUSTED;
          return trace.isUncertain ? trace : null;
        });
  }

  private void observeSignal(SignalWorkflowExecutionRequest signal) {
    if (!SignalPayload.decodeFrom(ScriptReplayer.decodePayloads(signal.getInput())).isFinal()) {
      traces.putIfAbsent(
          getSignalKey(signal.getWorkflowExecution(), signal.getInput()),
          new Trace(clockMicros.getAsLong()));
    }
  }

  private void observeWorkflowTask(PollWorkflowTaskQueueResponse task) {
    for (HistoryEvent event : Lists.reverse(task.getHistory().getEventsList())) {
      if (event.getEventId() <= task.getPreviousStartedEventId()) {
        return;
      }
      if (event.hasWorkflowExecutionSignaledEventAttributes()) {
        Payloads input = event.getWorkflowExecutionSignaledEventAttributes().getInput();
        Trace trace = traces.get(getSignalKey(task.getWorkflowExecution(), input));
        if (trace != null) {
          trace.taskMicros = clockMicros.getAsLong();
        }
      }
    }
  }

  private void observeCommand(Command command) {
    if (command.hasScheduleActivityTaskCommandAttributes()) {
      Trace trace =
          traces.get(getStepKey(command.getScheduleActivityTaskCommandAttributes().getInput()));
      if (trace != null && trace.commandMicros <= trace.taskMicros) {
        trace.commandMicros = clockMicros.getAsLong();
      }
    }
  }

  private void observeActivity(PollActivityTaskQueueResponse task) {
    traces.computeIfPresent(
        getStepKey(task.getInput()),
        (key, trace) -> {
          recordExecution(key, trace);
          return trace.isAccepted ? null : trace;
        });
  }

  private void recordExecution(StepKey key, Trace trace) {
    if (!trace.isExecuted) {
      trace.isExecuted = true;
      // A signal on a later page of its task's history has no time of its own.
      long commandMicros = Math.max(trace.signalMicros, trace.commandMicros);
      long taskMicros = trace.taskMicros == 0 ? commandMicros : trace.taskMicros;
      breakdown.recordStep(
          key.intendedMicros(),
          trace.signalMicros,
          Math.min(taskMicros, commandMicros),
          commandMicros,
          clockMicros.getAsLong());
    }
  }

  private static StepKey getSignalKey(WorkflowExecution execution, Payloads input) {
    String workflowId = execution.getWorkflowId();
    return new StepKey(
        Integer.parseInt(workflowId.substring(workflowId.lastIndexOf('-') + 1)),
        SignalPayload.decodeFrom(ScriptReplayer.decodePayloads(input)).intendedTimeMicros());
  }

  private static StepKey getStepKey(Payloads input) {
    StepPayload step = StepPayload.decodeFrom(ScriptReplayer.decodePayloads(input), false);
    return new StepKey(step.workflowIndex(), step.triggerTimeMicros());
  }
}
