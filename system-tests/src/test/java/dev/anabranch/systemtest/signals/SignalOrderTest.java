package dev.anabranch.systemtest.signals;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_SCHEDULED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_TIMER_FIRED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.StrandedTailFixture;
import io.temporal.api.command.v1.Command;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A re-injected signal follows the steps and timers that preceded it on the losing branch. */
class SignalOrderTest extends StrandedTailFixture {
  private static final Duration PASS_DURATION = Duration.ofMillis(200);
  private static final String SCHEDULED = EVENT_TYPE_ACTIVITY_TASK_SCHEDULED.name();
  private static final String COMPLETED = RESULT.name();
  private static final String FIRED = EVENT_TYPE_TIMER_FIRED.name();

  @Test
  void signalFollowsSequentialStepsAndSharesTheTaskOfTheLastResult() {
    sendSignal(east, "invoice");
    for (int number = 1; number <= 3; number++) {
      runTask(east, createStep(number));
      completeCharge(east, startCharge(east));
    }
    sendSignal(east, "ship");
    forkAndHeal();

    runTask(central, createStep(1));
    runTask(central, createStep(2));
    var completion =
        createTaskCompletion(pollWorkflowTask(central), createStep(3)).toBuilder()
            .setReturnNewWorkflowTask(true);
    central
        .getClient()
        .callOnce(WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(), completion.build());
    scenario.runFor(Duration.ofMillis(200));

    assertThat(getStepResults(central)).containsExactly("1@east", "2@east", "3@east");
    assertThat(central.getClient().getHistory(WORKFLOW_ID, ""))
        .extracting(HistoryEvent::getEventType)
        .endsWith(RESULT, EventType.EVENT_TYPE_WORKFLOW_TASK_SCHEDULED, SIGNAL);
    finishScenario();
  }

  @Test
  void signalThatArrivedDuringAStepFollowsItsSchedulingAndPrecedesItsResult() {
    sendSignal(east, "invoice");
    runTask(east, createStep(1));
    var attempt = startCharge(east);
    sendSignal(east, "approved");
    completeCharge(east, attempt);
    forkAndHeal();

    runTask(central, createStep(1));

    assertThat(listEvents()).containsExactly("fork", "invoice", SCHEDULED, "approved", COMPLETED);
    finishScenario();
  }

  @Test
  void eachSignalOfALoopFollowsItsStep() {
    sendSignal(east, "invoice");
    for (int number = 1; number <= 3; number++) {
      runTask(east, createStep(number));
      completeCharge(east, startCharge(east));
      sendSignal(east, "approve-" + number);
    }
    forkAndHeal();

    for (int number = 1; number <= 3; number++) {
      runTask(central, createStep(number));
      scenario.runFor(PASS_DURATION);
    }

    assertThat(listEvents())
        .containsExactly(
            "fork",
            "invoice",
            SCHEDULED,
            COMPLETED,
            "approve-1",
            SCHEDULED,
            COMPLETED,
            "approve-2",
            SCHEDULED,
            COMPLETED,
            "approve-3");
    finishScenario();
  }

  @Test
  void allResultsOfTheTaskOfASignalWaitForIt() {
    sendSignal(east, "invoice");
    runTask(east, createStep(1), createStep(2));
    completeCharge(east, startCharge(east));
    completeCharge(east, startCharge(east));
    sendSignal(east, "cancel");
    forkAndHeal();
    var firstTask = pollWorkflowTask(central);
    var nextTask = startWorkflowPoll();

    completeTask(central, firstTask, createStep(1), createStep(2));

    assertThat(listNewEvents(nextTask)).containsExactly(RESULT, RESULT, SIGNAL);
    finishScenario();
  }

  /** A result that arrives during a workflow task has no event ID. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyTheResultsThatAPrecedingStepNeedsAreSalvagedBeforeTheSignal(boolean isBuffered) {
    sendSignal(east, "invoice");
    runTask(east, createStep(1), createStep(2));
    var firstAttempt = startCharge(east);
    var secondAttempt = startCharge(east);
    if (isBuffered) {
      sendSignal(east, "note");
      var task = pollWorkflowTask(east);
      completeCharge(east, firstAttempt);
      completeTask(east, task);
    } else {
      completeCharge(east, firstAttempt);
    }
    runTask(east, createStep(3));
    completeCharge(east, secondAttempt);
    sendSignal(east, "cancel");
    completeCharge(east, startCharge(east));
    forkAndHeal();

    runTask(central, createStep(1), createStep(2));
    scenario.runFor(PASS_DURATION);
    if (isBuffered) {
      runTask(central);
      scenario.runFor(PASS_DURATION);
    }
    assertThat(getStepResults(central)).hasSize(1);
    var task = pollWorkflowTask(central);
    var nextTask = startWorkflowPoll();
    completeTask(central, task, createStep(3));

    assertThat(listNewEvents(nextTask)).startsWith(RESULT, SIGNAL);
    finishScenario();
  }

  @Test
  void signalDoesNotWaitForAStepThatTheWinnerHasRunItself() {
    sendSignal(east, "invoice");
    for (int number = 1; number <= 2; number++) {
      runTask(east, createStep(number));
      completeCharge(east, startCharge(east));
    }
    sendSignal(east, "cancel");
    central.getClient().failOverByForce();
    sendSignal(central, "fork");
    runTask(central, createStep(1));
    completeCharge(central, startCharge(central));
    runTask(central, createStep(2));
    startCharge(central);

    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(3));

    assertThat(listEvents()).endsWith(COMPLETED, "invoice", "cancel");
    finishScenario();
  }

  @Test
  void busyWinnerOnAnotherPathGetsAllSignalsAfterOneTask() {
    runCharge(east, "x");
    IntStream.range(0, 20).forEach(_ -> sendSignal(east, "note"));
    forkAndHeal();
    var task = pollWorkflowTask(central);
    sendSignal(central, "live");

    completeTask(central, task);
    scenario.runFor(Duration.ofMillis(100));

    assertThat(getSignals(central)).hasSize(23);
    finishScenario();
  }

  @Test
  void signalsReachTheWinnerWithoutAWorker() {
    for (int index = 0; index < 5; index++) {
      runCharge(east, "x" + index);
    }
    sendSignal(east, "ship");
    forkAndHeal();

    scenario.runFor(Duration.ofSeconds(10));

    assertThat(getSignals(central)).hasSize(7);
    finishScenario();
  }

  @Test
  void heldSignalPrecedesATimerOfTheWinner() {
    runCharge(east, "x");
    sendSignal(east, "ship");
    central.getClient().failOverByForce();
    sendSignal(central, "fork");
    runTask(central, createTimer(Duration.ofSeconds(6)));

    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(7));

    assertThat(listEvents()).containsExactly("fork", "invoice", "ship", FIRED);
    finishScenario();
  }

  @Test
  void signalsStopWaitingOnceTheWinnerSchedulesAnotherStep() {
    for (int index = 0; index < 3; index++) {
      runCharge(east, "x" + index);
    }
    forkAndHeal();

    runTask(central, createStep(7));

    assertThat(getSignals(central)).hasSize(4);
    finishScenario();
  }

  @Test
  void signalFollowsTheTaskThatHadSeenTheLastResult() {
    sendSignal(east, "invoice");
    runTask(east, createStep(1));
    completeCharge(east, startCharge(east));
    runTask(east);
    sendSignal(east, "approve");
    forkAndHeal();
    var firstTask = pollWorkflowTask(central);
    var nextTask = startWorkflowPoll();

    completeTask(central, firstTask, createStep(1));

    assertThat(listNewEvents(nextTask)).containsExactly(RESULT);
  }

  /** The result arrives one transition ahead of the signal, and no worker polls. */
  @Test
  void signalJoinsTheTaskOfAResultThatIsAlreadySalvaged() {
    strandCancellationBehindResult();

    restartEastOnLimitedLink();
    central
        .getClient()
        .pollUntil(
            "the signal's arrival",
            () -> listRollbacks(central),
            records -> records.toString().contains("cancel"));
    scenario.runFor(Duration.ofSeconds(1));

    assertTasksOfCancellation(startWorkflowPoll());
  }

  @Test
  void pollingWorkerGetsNoResultWithoutTheSignalThatArrivesAfterIt() {
    strandCancellationBehindResult();
    var firstTask = startWorkflowPoll();

    restartEastOnLimitedLink();

    assertTasksOfCancellation(firstTask);
  }

  /** Requires the three tasks of the losing branch. */
  private void assertTasksOfCancellation(
      CompletableFuture<PollWorkflowTaskQueueResponse> firstTask) {
    assertThat(listNewEvents(firstTask)).containsExactly(SIGNAL);
    var secondTask = startWorkflowPoll();
    completeTask(central, scenario.getScheduler().awaitResult(firstTask));
    assertThat(listNewEvents(secondTask)).containsExactly(RESULT);
    var thirdTask = startWorkflowPoll();
    completeTask(central, scenario.getScheduler().awaitResult(secondTask), createStep(3));
    assertThat(listNewEvents(thirdTask)).containsExactly(RESULT, SIGNAL, RESULT);
    finishScenario();
  }

  private void strandCancellationBehindResult() {
    sendSignal(east, "invoice");
    runTask(east, createStep(1), createStep(2));
    var booking = startCharge(east);
    completeCharge(east, startCharge(east));
    runTask(east, createStep(3));
    completeCharge(east, booking);
    var cancel = scenario.getRequests().createSignal(WORKFLOW_ID, "cancel").toBuilder();
    byte[] data = new byte[300_000];
    new Random(1).nextBytes(data);
    cancel.getInputBuilder().addPayloadsBuilder().setData(ByteString.copyFrom(data));
    east.getClient().sendSignal(cancel.build());
    completeCharge(east, startCharge(east));
    east.killNodes();
    central.getClient().failOverByForce();
    sendSignal(central, "fork");
    runTask(central, createStep(1), createStep(2));
  }

  private void restartEastOnLimitedLink() {
    scenario.getNetwork().healAll();
    scenario.runFor(Duration.ofSeconds(1));
    scenario
        .getNetwork()
        .limitBandwidth(Route.matchReplication().and(Route.matchSite("east")), 100_000);
    east.startNodes();
  }

  @Test
  void signalFollowsAContinueAsNewAndTheFirstStepOfTheNextRun() {
    replayIntoNextRun();

    assertThat(listEvents()).startsWith(SCHEDULED).contains("ship");
  }

  @Test
  @ExpectedToFail(
      value = "The steps after a lost continue-as-new run again, and a signal overtakes them",
      withExceptions = AssertionError.class)
  void signalFollowsTheSalvagedStepsOfTheNextRun() {
    replayIntoNextRun();

    assertThat(listEvents()).containsExactly(SCHEDULED, COMPLETED);
  }

  private void replayIntoNextRun() {
    Command.Builder continuation =
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_CONTINUE_AS_NEW_WORKFLOW_EXECUTION);
    continuation
        .getContinueAsNewWorkflowExecutionCommandAttributesBuilder()
        .setInput(scenario.getScripts().registerScript(List.of(AWAIT_RELEASE)));
    sendSignal(east, "invoice");
    runTask(east, continuation.build());
    for (int number = 1; number <= 2; number++) {
      runTask(east, createStep(number));
      completeCharge(east, startCharge(east));
    }
    sendSignal(east, "ship");
    forkAndHeal();

    runTask(central, continuation.build());
    scenario.runFor(PASS_DURATION);
    runTask(central, createStep(1));
    scenario.runFor(PASS_DURATION);
  }

  /** A winner that awaits the signal for 3 s sends the same commands, and must get it at once. */
  @Test
  @ExpectedToFail(
      value = "A re-injected signal overtakes a timer that the winner starts again",
      withExceptions = AssertionError.class)
  void signalFollowsATimerThatTheWinnerStartsAgain() {
    Command timer = createTimer(Duration.ofSeconds(3));
    sendSignal(east, "invoice");
    runTask(east, timer);
    runTask(east, createStep(1));
    completeCharge(east, startCharge(east));
    sendSignal(east, "ship");
    forkAndHeal();

    runTask(central, timer);
    scenario.runFor(Duration.ofSeconds(4));

    assertThat(listEvents()).startsWith("fork", "invoice", FIRED);
  }

  private static void runTask(SimulatedSite site, Command... commands) {
    completeTask(site, pollWorkflowTask(site), commands);
  }

  /** An idle poll starts the next task in the transition that schedules it. */
  private CompletableFuture<PollWorkflowTaskQueueResponse> startWorkflowPoll() {
    var request =
        PollWorkflowTaskQueueRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskQueue(RequestFactory.TASK_QUEUE);
    var task =
        central
            .getClient()
            .getChannel()
            .call(
                WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod(),
                request.build(),
                Duration.ofSeconds(70));
    scenario.runFor(PASS_DURATION);
    return task;
  }

  /** Returns the signals and results that no earlier task has seen. */
  private List<EventType> listNewEvents(CompletableFuture<PollWorkflowTaskQueueResponse> poll) {
    PollWorkflowTaskQueueResponse task = scenario.getScheduler().awaitResult(poll);
    return task.getHistory().getEventsList().stream()
        .filter(event -> event.getEventId() > task.getPreviousStartedEventId())
        .map(HistoryEvent::getEventType)
        .filter(List.of(SIGNAL, RESULT)::contains)
        .toList();
  }

  private static Command createStep(int number) {
    return createCharge(number, TextPayloads.encodeText(Integer.toString(number)));
  }

  private static Command createTimer(Duration duration) {
    Command.Builder command =
        Command.newBuilder().setCommandType(CommandType.COMMAND_TYPE_START_TIMER);
    command
        .getStartTimerCommandAttributesBuilder()
        .setTimerId("timer")
        .setStartToFireTimeout(Durations.fromMillis(duration.toMillis()));
    return command.build();
  }

  /**
   * Returns the names of the winner's signals, among the types of its steps' and timers' events.
   */
  private List<String> listEvents() {
    return central.getClient().getHistory(WORKFLOW_ID, "").stream()
        .filter(
            event ->
                List.of(SIGNAL.name(), SCHEDULED, COMPLETED, FIRED)
                    .contains(event.getEventType().name()))
        .map(
            event ->
                event.getEventType() == SIGNAL
                    ? event.getWorkflowExecutionSignaledEventAttributes().getSignalName()
                    : event.getEventType().name())
        .toList();
  }
}
