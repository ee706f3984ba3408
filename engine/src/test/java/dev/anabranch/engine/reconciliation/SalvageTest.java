package dev.anabranch.engine.reconciliation;

import static dev.anabranch.engine.testing.Commands.scheduleActivity;
import static dev.anabranch.engine.testing.Commands.startTimer;
import static dev.anabranch.engine.testing.Commands.toPayloads;
import static dev.anabranch.engine.testing.Commands.toText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.engine.activity.CompletedInputs;
import dev.anabranch.engine.run.DeletionHandler;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.DecisionContext;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.engine.testing.LostSteps;
import dev.anabranch.engine.testing.TestBranch;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.namespace.NamespaceSettings;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.CompletedStep;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.ActivityType;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SalvageTest {
  private static final int LAST_USED_SEQUENCE =
      CompletedInputs.MAX_COUNT + CompletedInputs.MAX_SALVAGED_COUNT + 10;

  private final TestBranch loser = TestBranch.createStarted();

  @Test
  void salvagesEachStepAsTheWinnerReachesIt() {
    loser.completeTask(scheduleActivity("file"));
    TaskToken token = loser.startActivity(5);
    TestBranch winner = loser.fork();
    loser.completeActivity(token, "filed");
    runStep(loser, "book");

    assertThat(winner.salvageFrom(loser)).isEqualTo(1);
    assertThat(toText(winner.getEvent(7).getActivityTaskCompletedEventAttributes().getResult()))
        .isEqualTo("filed");
    winner.signal("shifts the event IDs");
    winner.completeTask(scheduleActivity("book"));
    assertThat(winner.salvageFrom(loser)).isEqualTo(1);
    winner.completeTask(scheduleActivity("book"));
    assertThat(winner.salvageFrom(loser)).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {59_999, 60_000})
  void resultWaitsForAnEarlierInputUntilItsAttemptWouldTimeOut(long elapsedMillis) {
    loser.completeTask(scheduleActivity("file"));
    TaskToken token = loser.startActivity(5);
    TestBranch winner = loser.fork();
    loser.signal("pending");
    TransitionId signalId = loser.getTransitions().getLast().getId();
    loser.completeActivity(token, "filed");
    CompletedStep step = winner.listLostSteps(loser).getFirst();
    DecisionContext context = winner.decide(Decision::getContext);
    Decision decision =
        new Decision(
            winner.getState(),
            new DecisionContext(
                context.namespaceId(),
                context.namespaceName(),
                context.workflowId(),
                context.transitionId(),
                context.formatVersion(),
                context.nowMillis() + elapsedMillis,
                context.random(),
                context.limits(),
                context.settings(),
                context.searchAttributeValidator()));

    SalvageHandler.salvageSteps(
        decision,
        new SalvageHandler.RolledBackSteps(
            Map.of(step.getReceipt().getStepKey(), step),
            /* areUnused= */ false,
            LostSteps.buildTree(winner, loser)),
        signalId);

    assertThat(decision.getRun().getActivitiesList()).hasSize(elapsedMillis < 60_000 ? 1 : 0);
  }

  @Test
  void salvagesNothingPastTheFirstDifference() {
    TestBranch winner = loser.fork();
    runStep(loser, "file");
    runStep(loser, "book");
    winner.completeTask(
        scheduleActivity("file", command -> command.setInput(toPayloads("other"))),
        scheduleActivity("book"));

    assertThat(winner.salvageFrom(loser)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"maersk", "msc"})
  void salvagesAStepAndItsSuccessorsOnlyOnTheSameTaskQueue(String queueName) {
    TestBranch winner = loser.fork();
    loser.completeTask(
        scheduleActivity("book", command -> command.getTaskQueueBuilder().setName("maersk")));
    loser.completeActivity(loser.startActivity(5), "booked");
    runStep(loser, "confirm");

    winner.completeTask(
        scheduleActivity("book", command -> command.getTaskQueueBuilder().setName(queueName)),
        scheduleActivity("confirm"));

    assertThat(winner.salvageFrom(loser)).isEqualTo(queueName.equals("maersk") ? 2 : 0);
  }

  @Test
  void salvagesAStepOfAnEarlierFormatOnItsOwnTaskQueue() {
    TestBranch winner = loser.fork();
    Command book =
        scheduleActivity("book", command -> command.getTaskQueueBuilder().setName("maersk"));
    loser.omitVersion3StepKeys();
    loser.completeTask(book);
    loser.completeActivity(loser.startActivity(5), "booked");

    winner.completeTask(book);

    assertThat(winner.salvageFrom(loser)).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void salvagesTheFailureThatLedToACompensation(boolean isTimeout) {
    TestBranch winner = loser.fork();
    runStep(loser, "reserve");
    Command charge =
        scheduleActivity(
            "charge", command -> command.getRetryPolicyBuilder().setMaximumAttempts(1));
    loser.completeTask(charge);
    TaskToken token = loser.startActivity(loser.getRun().getNextEventId() - 1);
    if (isTimeout) {
      loser.advanceTime(60_000);
    } else {
      loser.failActivity(token, "Declined");
    }
    runStep(loser, "release");

    for (Command command :
        List.of(scheduleActivity("reserve"), charge, scheduleActivity("release"))) {
      winner.completeTask(command);
      salvageSteps(winner);
    }

    assertThat(winner.getEventTypes(1)).isEqualTo(loser.getEventTypes(1));
  }

  @Test
  void doesNotKeepACompensatedStepOfAnEarlierFormatOnItsOwnTaskQueue() {
    assertThat(
            keepsCompensatedStepOfEarlierFormat(
                scheduleActivity(
                    "reserve", command -> command.getTaskQueueBuilder().setName("stock"))))
        .isFalse();
  }

  @Test
  void doesNotKeepACompensatedStepOfAnEarlierFormat() {
    assertThat(keepsCompensatedStepOfEarlierFormat(scheduleActivity("reserve"))).isFalse();
  }

  /** Returns whether the winner salvages {@code reserve}, and dispatches the charge that failed. */
  private boolean keepsCompensatedStepOfEarlierFormat(Command reserve) {
    TestBranch winner = loser.fork();
    Command charge =
        scheduleActivity(
            "charge", command -> command.getRetryPolicyBuilder().setMaximumAttempts(1));
    loser.omitVersion3StepKeys();
    loser.completeTask(reserve);
    loser.completeActivity(loser.startActivity(5), "reserved");
    loser.completeTask(charge);
    loser.failActivity(loser.startActivity(loser.getRun().getNextEventId() - 1), "Declined");
    runStep(loser, "release");

    winner.completeTask(reserve);
    if (winner.salvageFrom(loser) == 0) {
      return false;
    }
    winner.completeTask(charge);
    return winner.salvageFrom(loser) == 0;
  }

  @Test
  void salvagesParallelStepsInTheOrderOfTheirOutcomes() {
    loser.completeTask(scheduleActivity("road"), scheduleActivity("rail"));
    TestBranch winner = loser.fork();
    loser.completeActivity(loser.startActivity(6), "rail");
    loser.completeActivity(loser.startActivity(5), "road");

    salvageSteps(winner);

    assertThat(winner.getHistory())
        .filteredOn(HistoryEvent::hasActivityTaskCompletedEventAttributes)
        .map(event -> toText(event.getActivityTaskCompletedEventAttributes().getResult()))
        .containsExactly("rail", "road");
  }

  @Test
  void lostFailureDoesNotEndAnAttemptOfTheWinner() {
    loser.completeTask(
        scheduleActivity(
            "charge", command -> command.getRetryPolicyBuilder().setMaximumAttempts(1)));
    TestBranch winner = loser.fork();
    loser.failActivity(loser.startActivity(5), "Declined");
    runStep(loser, "release");
    winner.startActivity(5);

    salvageSteps(winner);

    assertThat(winner.getRun().getActivitiesList()).hasSize(1);
  }

  @Test
  void lostFailureDoesNotEndTheBackoffAfterAnAttemptOfTheWinner() {
    loser.completeTask(
        scheduleActivity(
            "charge",
            command -> command.getRetryPolicyBuilder().addNonRetryableErrorTypes("Declined")));
    TestBranch winner = loser.fork();
    loser.failActivity(loser.startActivity(5), "Declined");
    runStep(loser, "release");

    winner.startActivity(5);
    winner.advanceTime(60_000);
    salvageSteps(winner);

    assertThat(winner.getRun().getActivitiesList()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostFailureOfALaterVersionSparesTheAttemptsOfTheWinner(boolean hasTimedOut) {
    TestBranch east = TestBranch.createStarted();
    east.completeTask(
        scheduleActivity(
            "charge",
            command -> command.getRetryPolicyBuilder().addNonRetryableErrorTypes("Declined")));
    TestBranch central = east.fork();
    east.startActivity(5);
    central.failActivity(central.startActivity(5), "Declined");
    TestBranch eastAfterFailback = east.fork();
    eastAfterFailback.signal("claims the branch");
    if (hasTimedOut) {
      eastAfterFailback.advanceTime(60_000);
    }

    assertThat(eastAfterFailback.salvageFrom(central)).isZero();
  }

  /** Apart from the names, the server sees the same as in the next test. */
  @Test
  void resultIsSalvagedAlthoughATimerFollowedItAndTheWinnerHasANewSignal() {
    TestBranch winner = loseStepsAroundTimer("charge", "ship", "tracking");

    assertThat(winner.getRun().getActivitiesList()).isEmpty();
  }

  /** Nothing marks a step as a compensation. */
  @Test
  @ExpectedToFail(
      value = "The winner keeps a result that the losing branch has compensated",
      withExceptions = AssertionError.class)
  void winnerKeepsNoCompensatedResultIfANewSignalSelectsAnotherPath() {
    TestBranch winner = loseStepsAroundTimer("reserve", "release", "paid");

    winner.completeTask(scheduleActivity("ship"));
    salvageSteps(winner);

    assertThat(winner.getHistory())
        .filteredOn(HistoryEvent::hasActivityTaskCompletedEventAttributes)
        .map(event -> toText(event.getActivityTaskCompletedEventAttributes().getResult()))
        .doesNotContain("reserve");
  }

  @Test
  void salvagesNothingAcrossAReset() {
    TestBranch winner = loser.fork();
    runStep(loser, "file");
    winner.completeTask();
    winner.reset(4);
    winner.completeTask(scheduleActivity("file"));

    assertThat(winner.salvageFrom(loser)).isZero();
  }

  @Test
  void salvagesByInputOnceHoweverManyStepsFollow() {
    loser.setSettings(
        NamespaceSettings.newBuilder().addSalvageByInputActivityTypes("charge").build());
    TestBranch winner = loser.fork();
    runCharge(loser, "x");
    runCharge(winner, "y");
    scheduleCharge(winner, "x");
    assertThat(winner.salvageFrom(loser)).isOne();

    TestBranch laterWinner = winner.fork();
    for (int index = 0; index < CompletedInputs.MAX_COUNT; index++) {
      runCharge(laterWinner, "other " + index);
    }
    for (TestBranch branch : List.of(winner, laterWinner)) {
      scheduleCharge(branch, "x");
      assertThat(branch.salvageFrom(loser)).isZero();
    }
  }

  @Test
  void salvagesByInputHoweverManyStepsPrecede() {
    loser.setSettings(
        NamespaceSettings.newBuilder().addSalvageByInputActivityTypes("charge").build());
    TestBranch winner = loser.fork();
    List<String> inputs =
        IntStream.rangeClosed(0, CompletedInputs.MAX_COUNT + 1)
            .mapToObj(Integer::toString)
            .toList();
    inputs.forEach(input -> runCharge(loser, input));
    inputs.forEach(input -> runCharge(winner, "own " + input));

    for (String input : inputs) {
      scheduleCharge(winner, input);
      salvageSteps(winner);
      assertThat(winner.getRun().getActivitiesList()).isEmpty();
    }
    scheduleCharge(winner, inputs.getFirst());
    salvageSteps(winner);

    assertThat(winner.getRun().getActivitiesList()).hasSize(1);
  }

  @Test
  void salvagesByInputLongAfterALaterResult() {
    loser.setSettings(
        NamespaceSettings.newBuilder().addSalvageByInputActivityTypes("charge").build());
    TestBranch winner = loser.fork();
    runCharge(loser, "x");
    runCharge(loser, "y");
    scheduleCharge(winner, "y");
    salvageSteps(winner);
    IntStream.range(0, CompletedInputs.MAX_COUNT)
        .forEach(index -> runCharge(winner, "own " + index));

    scheduleCharge(winner, "x");

    assertThat(winner.salvageFrom(loser)).isOne();
  }

  @Test
  void salvagesByInputInReverseOrder() {
    loser.setSettings(
        NamespaceSettings.newBuilder().addSalvageByInputActivityTypes("charge").build());
    TestBranch winner = loser.fork();
    List<String> inputs =
        IntStream.range(0, CompletedInputs.MAX_COUNT + 10).mapToObj(Integer::toString).toList();
    inputs.forEach(input -> runCharge(loser, input));

    for (String input : inputs.reversed()) {
      scheduleCharge(winner, input);
      salvageSteps(winner);
      assertThat(winner.getRun().getActivitiesList()).isEmpty();
    }
    scheduleCharge(winner, inputs.getLast());
    salvageSteps(winner);

    assertThat(winner.getRun().getActivitiesList()).hasSize(1);
  }

  @Test
  void resultIsNotUsedAgainAfterItsEntryHasLeftBothLists() {
    WorkflowState state = salvageBeyondBothLists();

    assertThat(state.getSalvagedInputsCount()).isEqualTo(CompletedInputs.MAX_SALVAGED_COUNT);
    assertThat(IntStream.rangeClosed(2, LAST_USED_SEQUENCE))
        .allMatch(sequence -> CompletedInputs.canHaveUsed(state, createLostStep(sequence)));
    assertThat(CompletedInputs.canHaveUsed(state, createLostStep(LAST_USED_SEQUENCE + 1)))
        .isFalse();
  }

  @Test
  void resultIsNotUsedAgainAfterAnEarlierReleaseHasEvictedItsEntry() {
    loser.setSettings(
        NamespaceSettings.newBuilder().addSalvageByInputActivityTypes("charge").build());
    TestBranch winner = loser.fork();
    runCharge(loser, "x");
    scheduleCharge(winner, "x");
    salvageSteps(winner);
    IntStream.range(1, CompletedInputs.MAX_COUNT)
        .forEach(index -> runCharge(winner, "own " + index));
    CompletedStep usedStep =
        Transitions.getCompletedSteps(loser.getTransitions().getLast()).getFirst();
    WorkflowState.Builder state = winner.getState().toBuilder();

    state.removeCompletedInputs(0);
    state.addCompletedInputs(state.getCompletedInputs(0).toBuilder().clearResultOriginId());

    assertThat(CompletedInputs.canHaveUsed(state.build(), usedStep)).isTrue();
  }

  @Test
  void tombstoneKeepsNoInputKeys() {
    loser.setSettings(
        NamespaceSettings.newBuilder().addSalvageByInputActivityTypes("charge").build());
    runCharge(loser, "x");
    assertThat(loser.getState().getCompletedInputsList()).hasSize(1);

    loser.decide(
        decision -> {
          DeletionHandler.deleteRun(decision, decision.getRun().getRunId());
          return true;
        });

    assertThat(loser.getState().getCompletedInputsList()).isEmpty();
  }

  /** Returns a winner that has a new signal, and has been offered both lost results. */
  private TestBranch loseStepsAroundTimer(String firstStep, String secondStep, String signalName) {
    loser.completeTask(scheduleActivity(firstStep));
    TestBranch winner = loser.fork();
    loser.completeActivity(loser.startActivity(5), firstStep);
    loser.completeTask(startTimer("timer", 1_000));
    loser.advanceTime(1_000);
    runStep(loser, secondStep);
    winner.signal(signalName);
    salvageSteps(winner);
    return winner;
  }

  /** Returns a state that has used each lost result but that of sequence number 1. */
  private static WorkflowState salvageBeyondBothLists() {
    WorkflowState.Builder state = WorkflowState.newBuilder();
    for (int sequence = 2; sequence <= LAST_USED_SEQUENCE; sequence++) {
      CompletedStep step = createLostStep(sequence);
      CompletedInputs.addInput(
          state,
          step.getReceipt().toBuilder()
              .setSalvaged(true)
              .setResultOriginId(CompletedInputs.getResultOriginId(step))
              .build());
    }
    return state.build();
  }

  private static CompletedStep createLostStep(int sequence) {
    var step = CompletedStep.newBuilder().setFailoverVersion(1).setOriginSequence(sequence);
    step.getReceiptBuilder().setInputKey(sequence);
    return step.build();
  }

  /** Offers {@code winner} all outcomes of the loser at once. */
  private void salvageSteps(TestBranch winner) {
    Map<Long, CompletedStep> stepsByKey =
        loser.getTransitions().stream()
            .flatMap(transition -> Transitions.getCompletedSteps(transition).stream())
            .collect(Collectors.toMap(step -> step.getReceipt().getStepKey(), step -> step));
    winner.execute(
        decision ->
            SalvageHandler.salvageSteps(
                decision,
                new SalvageHandler.RolledBackSteps(
                    stepsByKey, /* areUnused= */ false, LostSteps.buildTree(winner, loser))));
  }

  private static void scheduleCharge(TestBranch branch, String input) {
    ActivityType type = ActivityType.newBuilder().setName("charge").build();
    branch.completeTask(
        scheduleActivity(
            "charge", command -> command.setActivityType(type).setInput(toPayloads(input))));
  }

  private static void runCharge(TestBranch branch, String input) {
    scheduleCharge(branch, input);
    branch.completeActivity(branch.startActivity(branch.getRun().getNextEventId() - 1), input);
  }

  private static void runStep(TestBranch branch, String name) {
    branch.completeTask(scheduleActivity(name));
    branch.completeActivity(branch.startActivity(branch.getRun().getNextEventId() - 1), name);
  }
}
