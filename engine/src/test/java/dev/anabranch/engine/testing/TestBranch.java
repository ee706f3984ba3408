package dev.anabranch.engine.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.base.CaseFormat;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.rpc.Code;
import dev.anabranch.engine.activity.ActivityTaskHandler;
import dev.anabranch.engine.message.MessageReceiver;
import dev.anabranch.engine.message.Outbox;
import dev.anabranch.engine.reconciliation.LegacySteps;
import dev.anabranch.engine.reconciliation.ReinjectionHandler;
import dev.anabranch.engine.reconciliation.RolledBackInputs;
import dev.anabranch.engine.run.CancelHandler;
import dev.anabranch.engine.run.ResetBase;
import dev.anabranch.engine.run.ResetHandler;
import dev.anabranch.engine.run.StartHandler;
import dev.anabranch.engine.run.StartResult;
import dev.anabranch.engine.run.TerminateHandler;
import dev.anabranch.engine.signal.SignalHandler;
import dev.anabranch.engine.state.DeadlineHandler;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.DecisionContext;
import dev.anabranch.engine.state.DispatchableTask;
import dev.anabranch.engine.state.DispatchableTasks;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.TaskTokens;
import dev.anabranch.engine.state.TransitionApplier;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.engine.task.StartedWorkflowTask;
import dev.anabranch.engine.task.WorkflowTaskCompletion;
import dev.anabranch.engine.task.WorkflowTaskCompletionHandler;
import dev.anabranch.engine.task.WorkflowTaskHandler;
import dev.anabranch.engine.update.UpdateHandler;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.namespace.NamespaceSettings;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.MessageReply;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.protocol.transition.WorkflowMessage;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.WorkflowType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.RecordActivityTaskHeartbeatRequest;
import io.temporal.api.workflowservice.v1.RecordActivityTaskHeartbeatResponse;
import io.temporal.api.workflowservice.v1.RequestCancelWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.ResetWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskFailedRequest;
import io.temporal.api.workflowservice.v1.SignalWithStartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.TerminateWorkflowExecutionRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One branch of one workflow ID, with a manual clock. After each decision it checks that the live
 * state equals a fresh fold of the serialized transitions.
 */
public final class TestBranch {
  public static final long START_MILLIS = 1_800_000_000_000L;

  private final String workflowId;
  private final List<Transition> transitions = new ArrayList<>();
  private RandomGenerator random = new SplittableRandom(1);
  private WorkflowLimits limits = WorkflowLimits.DEFAULTS;
  private NamespaceSettings settings = NamespaceSettings.getDefaultInstance();
  private WorkflowState state = WorkflowState.getDefaultInstance();
  private long failoverVersion = 1;
  private AtomicLong lastVersionOfAllForks = new AtomicLong(failoverVersion);
  private long nowMillis = START_MILLIS;

  private boolean omitsVersion3StepKeys;
  private int formatVersion = FormatVersions.CURRENT;

  public TestBranch(String workflowId) {
    this.workflowId = workflowId;
  }

  /** Returns a branch whose run has its first workflow task scheduled. */
  public static TestBranch createStarted() {
    TestBranch branch = new TestBranch("shipment");
    branch.start(_ -> {});
    return branch;
  }

  /** Returns a copy that continues under the next failover version. */
  public TestBranch fork() {
    TestBranch copy = new TestBranch(workflowId);
    copy.transitions.addAll(transitions);
    copy.state = state;
    copy.limits = limits;
    copy.settings = settings;
    copy.nowMillis = nowMillis;
    copy.lastVersionOfAllForks = lastVersionOfAllForks;
    copy.failoverVersion = lastVersionOfAllForks.incrementAndGet();
    copy.random = new SplittableRandom(random.nextLong());
    return copy;
  }

  public <T> T decide(Function<Decision, T> handler) {
    TransitionId id =
        TransitionId.newBuilder()
            .setFailoverVersion(failoverVersion)
            .setOriginSequence(transitions.size() + 1)
            .build();
    Decision decision =
        new Decision(
            state,
            new DecisionContext(
                "id",
                "default",
                workflowId,
                id,
                formatVersion,
                nowMillis,
                random,
                limits,
                settings,
                UnaryOperator.identity()));
    T result = handler.apply(decision);
    if (decision.hasRecords()) {
      Transition.Builder transition = decision.toTransition().toBuilder();
      if (omitsVersion3StepKeys) {
        transition
            .getRecordsBuilderList()
            .forEach(record -> record.clearFailedStep().clearStepKeyHasTaskQueue());
      }
      transitions.add(copySerialized(transition.build()));
      TransitionApplier applier =
          new TransitionApplier(WorkflowState.getDefaultInstance(), _ -> {});
      transitions.forEach(applier::applyTransition);
      state = applier.getState();
      if (!omitsVersion3StepKeys) {
        assertThat(decision.getState()).isEqualTo(state);
      }
    }
    return result;
  }

  public void execute(Consumer<Decision> handler) {
    decide(
        decision -> {
          handler.accept(decision);
          return decision;
        });
  }

  public StartResult start(Consumer<StartWorkflowExecutionRequest.Builder> customizer) {
    var request =
        StartWorkflowExecutionRequest.newBuilder()
            .setWorkflowId(workflowId)
            .setRequestId("start-" + random.nextLong())
            .setWorkflowType(WorkflowType.newBuilder().setName("Shipment"))
            .setTaskQueue(Runs.toNormalQueue("shipments"));
    customizer.accept(request);
    return decide(
        decision -> StartHandler.startWorkflow(decision, request.build(), this::findInput));
  }

  /** The name is also the request ID. */
  public void signal(String name) {
    var request =
        SignalWorkflowExecutionRequest.newBuilder().setSignalName(name).setRequestId(name);
    InputOccurrence earlier = findInput(InputIds.forSignal(name));
    execute(decision -> SignalHandler.signalWorkflow(decision, request.build(), earlier));
  }

  public StartResult signalWithStart(String name) {
    var request =
        SignalWithStartWorkflowExecutionRequest.newBuilder()
            .setWorkflowId(workflowId)
            .setWorkflowType(WorkflowType.newBuilder().setName("Shipment"))
            .setTaskQueue(Runs.toNormalQueue("shipments"))
            .setSignalName(name)
            .setRequestId(name);
    InputOccurrence earlier = findInput(InputIds.forSignal(name));
    return decide(decision -> SignalHandler.signalWithStart(decision, request.build(), earlier));
  }

  public void requestCancel() {
    execute(
        decision ->
            CancelHandler.requestCancel(
                decision,
                RequestCancelWorkflowExecutionRequest.getDefaultInstance(),
                /* isDuplicate= */ false));
  }

  public void terminate() {
    execute(
        decision ->
            TerminateHandler.terminateWorkflow(
                decision, TerminateWorkflowExecutionRequest.getDefaultInstance()));
  }

  public void admitUpdate(String updateId) {
    execute(
        decision -> UpdateHandler.admitUpdate(decision, UpdateMessages.createRequest(updateId)));
  }

  /** Resets the current run, keeping the events before {@code finishEventId}. */
  public String reset(long finishEventId) {
    var request =
        ResetWorkflowExecutionRequest.newBuilder()
            .setRequestId("reset-" + random.nextLong())
            .setWorkflowTaskFinishEventId(finishEventId);
    ResetBase base = ResetBase.forCurrentRun(getRun(), getHistory());
    return decide(decision -> ResetHandler.reset(decision, request.build(), base, this::findInput));
  }

  public StartedWorkflowTask startTask() {
    return decide(decision -> WorkflowTaskHandler.startTask(decision, "worker", "", true))
        .orElseThrow();
  }

  public TaskToken getTaskToken() {
    return TaskTokens.parseToken(
        StartedWorkflowTask.fromState("id", state).response().getTaskToken());
  }

  /** Completes the workflow task, and starts it first if necessary. */
  public WorkflowTaskCompletion completeTask(Command... commands) {
    return completeTask(request -> request.addAllCommands(List.of(commands)));
  }

  public WorkflowTaskCompletion completeTask(
      Consumer<RespondWorkflowTaskCompletedRequest.Builder> customizer) {
    TaskToken token = ensureStartedTask();
    var request = RespondWorkflowTaskCompletedRequest.newBuilder();
    customizer.accept(request);
    return decide(
        decision ->
            WorkflowTaskCompletionHandler.handleCompletion(decision, token, request.build()));
  }

  public void failTask() {
    TaskToken token = ensureStartedTask();
    execute(
        decision ->
            WorkflowTaskHandler.handleFailure(
                decision, token, RespondWorkflowTaskFailedRequest.getDefaultInstance()));
  }

  public TaskToken startActivity(long scheduledEventId) {
    return TaskTokens.parseToken(
        decide(
                decision ->
                    ActivityTaskHandler.startAttempt(decision, scheduledEventId, "worker", ""))
            .orElseThrow()
            .getTaskToken());
  }

  public void completeActivity(TaskToken token, String result) {
    var request =
        RespondActivityTaskCompletedRequest.newBuilder().setResult(Commands.toPayloads(result));
    execute(decision -> ActivityTaskHandler.handleCompletion(decision, token, request.build()));
  }

  public void failActivity(TaskToken token, String type) {
    var request =
        RespondActivityTaskFailedRequest.newBuilder().setFailure(Commands.createFailure(type));
    execute(decision -> ActivityTaskHandler.handleFailure(decision, token, request.build()));
  }

  public RecordActivityTaskHeartbeatResponse recordHeartbeat(TaskToken token, String details) {
    var request =
        RecordActivityTaskHeartbeatRequest.newBuilder().setDetails(Commands.toPayloads(details));
    return decide(
        decision -> ActivityTaskHandler.recordHeartbeat(decision, token, request.build()));
  }

  /** Moves the clock, backwards if {@code millis} is negative, and fires what is due. */
  public void advanceTime(long millis) {
    nowMillis += millis;
    execute(DeadlineHandler::fireDueDeadlines);
  }

  /** Like {@link #advanceTime}, at a site that has yet to fire the deadlines. */
  public void advanceClock(long millis) {
    nowMillis += millis;
  }

  /** Accounts for the inputs that {@code loser} has and this branch lacks. */
  public List<InputDisposition> reinjectFrom(TestBranch loser) {
    return reinjectFrom(loser, /* lossVersion= */ 0);
  }

  private List<InputDisposition> reinjectFrom(TestBranch loser, long lossVersion) {
    List<InputDisposition> dispositions = new ArrayList<>();
    List<WorkflowInput> inputs =
        loser.transitions.stream()
            .filter(transition -> !transitions.contains(transition))
            .flatMap(transition -> RolledBackInputs.listInputs(transition).stream())
            .toList();
    for (WorkflowInput input : inputs) {
      if (!getInputIds().contains(input.getReceipt().getInputId())) {
        ResetBase base = ResetBase.forCurrentRun(getRun(), getHistory());
        dispositions.add(
            decide(
                decision ->
                    ReinjectionHandler.reinjectInput(
                        decision, input, this::findInput, base, lossVersion)));
      }
    }
    return dispositions;
  }

  /** As {@link #reinjectFrom(TestBranch)}, after an activation that lacked confirmed history. */
  public List<InputDisposition> reinjectAfterLoss(TestBranch loser) {
    return reinjectFrom(loser, failoverVersion);
  }

  /** Returns how many of the steps that {@code loser} saved this branch takes over now. */
  public long salvageFrom(TestBranch loser) {
    long salvagedCount = 0;
    for (CompletedStep step : listLostSteps(loser)) {
      salvagedCount += LostSteps.offerStep(this, loser, step) ? 1 : 0;
    }
    return salvagedCount;
  }

  /** Returns the steps of {@code loser} as a site stores them for this branch. */
  public List<CompletedStep> listLostSteps(TestBranch loser) {
    List<CompletedStep> steps = new ArrayList<>();
    if (loser.omitsVersion3StepKeys) {
      LegacySteps derivation = new LegacySteps(getRun().getRunId());
      transitions.forEach(derivation.createWinnerVisitor());
      loser.transitions.forEach(derivation.createLoserVisitor(steps::add));
    } else {
      loser.transitions.forEach(each -> steps.addAll(Transitions.getCompletedSteps(each)));
    }
    return steps;
  }

  /** Delivers every outbox entry for {@code target}, and leaves the entries in the outbox. */
  public void deliverMessagesTo(TestBranch target) {
    for (WorkflowMessage message : state.getOutboxList()) {
      if (message.getTarget().getWorkflowId().equals(target.workflowId)) {

        MessageReply reply =
            target.decide(
                decision -> MessageReceiver.receiveMessage(decision, message, target::findInput));
        if (message.hasChildModeCommand()
            && reply.getOutcome() == MessageReply.Outcome.OUTCOME_ACCEPTED) {
          DetachedCommands.completeCommand(target, message);
        }
        execute(decision -> Outbox.recordReply(decision, message, reply));
      }
    }
  }

  public void setSettings(NamespaceSettings settings) {
    this.settings = settings;
  }

  /** Removes every message from the outbox, as after its effect has been replicated. */
  public void confirmMessages() {
    state
        .getOutboxList()
        .forEach(message -> execute(decision -> Outbox.confirmMessage(decision, message)));
  }

  public void setLimits(WorkflowLimits limits) {
    this.limits = limits;
  }

  /** Stores the steps of later decisions as releases 0.1.0 and 0.2.0 did. */
  public void omitVersion3StepKeys() {
    omitsVersion3StepKeys = true;
  }

  public void setFormatVersion(int formatVersion) {
    this.formatVersion = formatVersion;
  }

  public WorkflowState getState() {
    return state;
  }

  public RunState getRun() {
    return state.getRun();
  }

  public List<Transition> getTransitions() {
    return transitions;
  }

  public List<DispatchableTask> getTasks() {
    return DispatchableTasks.getTasks(state, failoverVersion);
  }

  public List<WorkflowInput> getInputs() {
    return transitions.stream().flatMap(each -> Transitions.getInputs(each).stream()).toList();
  }

  public @Nullable InputOccurrence findInput(String inputId) {
    for (Transition transition : transitions.reversed()) {
      for (TransitionRecord record : transition.getRecordsList().reversed()) {
        if (record.hasCall() && InputIds.forCall(record.getCall().getCallId()).equals(inputId)) {
          return InputOccurrence.newBuilder()
              .setTransitionId(transition.getId())
              .setCallResult(record.getCall().getResult())
              .build();
        }
      }
      for (WorkflowInput input : Transitions.getInputs(transition).reversed()) {
        if (input.getReceipt().getInputId().equals(inputId)) {
          return InputOccurrence.newBuilder()
              .setTransitionId(transition.getId())
              .setDisposition(input.getReceipt().getDisposition())
              .setReinjected(!input.getReceipt().getOriginId().equals(transition.getId()))
              .build();
        }
      }
    }
    return null;
  }

  public List<String> getInputIds() {
    return transitions.stream().flatMap(each -> Transitions.getInputIds(each).stream()).toList();
  }

  public List<HistoryEvent> getHistory() {
    return getHistory(getRun().getRunId());
  }

  public List<HistoryEvent> getHistory(String runId) {
    return transitions.stream()
        .flatMap(each -> Transitions.getEvents(each, runId).stream())
        .toList();
  }

  public HistoryEvent getEvent(int eventId) {
    return getHistory().get(eventId - 1);
  }

  /** Returns the types of the current run's events from {@code firstEventId} on. */
  public List<String> getEventTypes(int firstEventId) {
    return getHistory().stream()
        .skip(firstEventId - 1)
        .map(event -> event.getEventType().name().substring("EVENT_TYPE_".length()))
        .map(name -> CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.UPPER_CAMEL, name))
        .toList();
  }

  public List<String> getSignalNames() {
    return getHistory().stream()
        .filter(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes)
        .map(event -> event.getWorkflowExecutionSignaledEventAttributes().getSignalName())
        .toList();
  }

  /** Asserts that {@code call} throws an {@link ApiException} with {@code code}, and returns it. */
  public static ApiException assertFailsWith(Code code, Runnable call) {
    ApiException exception = catchThrowableOfType(ApiException.class, call::run);
    assertThat(exception).isNotNull();
    assertThat(exception.getCode()).isEqualTo(code);
    return exception;
  }

  private TaskToken ensureStartedTask() {
    if (!Runs.hasStartedTask(getRun())) {
      startTask();
    }
    return getTaskToken();
  }

  private static Transition copySerialized(Transition transition) {
    try {
      return Transition.parseFrom(transition.toByteString());
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }
}
