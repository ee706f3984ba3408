package dev.anabranch.systemtest.signals;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.StrandedTailFixture;
import io.temporal.api.command.v1.Command;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The winner replays a random losing branch of parallel steps and signals, some of which arrived
 * during a task. It schedules each step with exactly the signals that the losing branch had seen.
 * The results of a signal's task share a task with it, and all earlier results precede that task.
 * Results can reach an earlier task otherwise, as salvage permits.
 */
class RandomSignalOrderTest extends StrandedTailFixture {
  private static final long[] REGRESSION_SEEDS = {46, 147};
  private static final int OPERATION_COUNT = 30;
  private static final int LARGE_SIGNAL_BYTES = 150_000;
  private static final int LINK_BYTES_PER_SECOND = 500_000;
  private static final String SIGNAL_PREFIX = "signal-";

  private final List<LostTask> lostTasks = new ArrayList<>();
  private final List<PollActivityTaskQueueResponse> attempts = new ArrayList<>();
  private int stepCount;

  /** {@code seenInputs} has the signals and results of this task and of all earlier ones. */
  private record LostTask(Set<String> seenInputs, List<Command> commands) {}

  static LongStream listSeeds() {
    return LongStream.concat(
        LongStream.of(REGRESSION_SEEDS),
        LongStream.rangeClosed(1, Long.getLong("signalOrder.seedCount", 30)));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void winnerDecidesWithTheSignalsThatTheLosingBranchHadSeen(long seed) {
    runLosingBranch(new SplittableRandom(seed), /* signalBytes= */ 0);
    forkAndHeal();

    replayLosingBranch(seed);
  }

  /** An even seed has a worker that polls throughout, and an odd one a worker that starts late. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void winnerDecidesEquallyWhileTheTailArrivesInParts(long seed) {
    runLosingBranch(new SplittableRandom(seed), LARGE_SIGNAL_BYTES);
    east.killNodes();
    forkAtCentral();
    scenario.getNetwork().healAll();
    scenario.runFor(Duration.ofSeconds(1));
    scenario
        .getNetwork()
        .limitBandwidth(
            Route.matchReplication().and(Route.matchSite("east")), LINK_BYTES_PER_SECOND);
    east.startNodes();
    if (seed % 2 == 1) {
      scenario.waitUntil("the first re-injection", () -> getSignals(central).size() > 1);
      scenario.runFor(Duration.ofSeconds(2));
    }

    replayLosingBranch(seed);
  }

  private void replayLosingBranch(long seed) {
    int nextIndex = 0;
    Set<String> previousInputs = Set.of();
    while (nextIndex < lostTasks.size()) {
      PollWorkflowTaskQueueResponse task = pollWorkflowTask(central);
      Set<String> seenInputs = listInputs(central, task);
      checkSignalsOfResults(seenInputs);
      checkResultsOfSignals(previousInputs, seenInputs);
      previousInputs = seenInputs;
      List<Command> commands = new ArrayList<>();
      while (nextIndex < lostTasks.size()
          && seenInputs.containsAll(lostTasks.get(nextIndex).seenInputs())) {
        LostTask lostTask = lostTasks.get(nextIndex++);
        if (!lostTask.commands().isEmpty()) {
          assertThat(selectSignals(seenInputs)).isEqualTo(selectSignals(lostTask.seenInputs()));
        }
        commands.addAll(lostTask.commands());
      }
      completeTask(central, task, commands.toArray(Command[]::new));
      // An immediate poll races the pass that releases a signal.
      scenario.runFor(Duration.ofMillis(seed % 2 * 200));
    }

    finishScenario();
    assertThat(getStepResults(central)).hasSize(stepCount).allMatch(text -> text.endsWith("@east"));
  }

  private void runLosingBranch(SplittableRandom random, int signalBytes) {
    sendSignal(east, SIGNAL_PREFIX + "first");
    completeLostTask(pollWorkflowTask(east), random.nextInt(1, 4));
    boolean hasUnseenInput = false;
    PollWorkflowTaskQueueResponse startedTask = null;
    for (int index = 0; index < OPERATION_COUNT; index++) {
      int choice = random.nextInt(5);
      if (choice < 2 && startedTask == null && hasUnseenInput) {
        startedTask = pollWorkflowTask(east);
        hasUnseenInput = false;
      } else {
        if (choice < 4 && !attempts.isEmpty()) {
          completeCharge(east, attempts.remove(random.nextInt(attempts.size())));
        } else {
          sendRandomSignal(SIGNAL_PREFIX + index, random, signalBytes);
        }
        hasUnseenInput = true;
      }
      if (startedTask != null && (random.nextInt(3) > 0 || index == OPERATION_COUNT - 1)) {
        completeLostTask(startedTask, random.nextInt(3));
        startedTask = null;
      }
    }
    attempts.forEach(attempt -> completeCharge(east, attempt));
    if (hasUnseenInput || !attempts.isEmpty()) {
      completeLostTask(pollWorkflowTask(east), 0);
    }
  }

  private void sendRandomSignal(String name, SplittableRandom random, int byteCount) {
    byte[] data = new byte[byteCount];
    random.nextBytes(data);
    var request = scenario.getRequests().createSignal(WORKFLOW_ID, name).toBuilder();
    request.getInputBuilder().addPayloadsBuilder().setData(ByteString.copyFrom(data));
    east.getClient().sendSignal(request.build());
  }

  private void completeLostTask(PollWorkflowTaskQueueResponse task, int newStepCount) {
    List<Command> commands = new ArrayList<>();
    for (int index = 0; index < newStepCount; index++) {
      stepCount++;
      commands.add(createCharge(stepCount, TextPayloads.encodeText("step-" + stepCount)));
    }
    completeTask(east, task, commands.toArray(Command[]::new));
    commands.forEach(_ -> attempts.add(startCharge(east)));
    lostTasks.add(new LostTask(listInputs(east, task), commands));
  }

  private void checkSignalsOfResults(Set<String> seenInputs) {
    for (String input : seenInputs) {
      LostTask firstTask =
          lostTasks.stream()
              .filter(task -> task.seenInputs().contains(input))
              .findFirst()
              .orElseThrow();
      assertThat(seenInputs)
          .as("the inputs with %s", input)
          .containsAll(selectSignals(firstTask.seenInputs()));
    }
  }

  private void checkResultsOfSignals(Set<String> previousInputs, Set<String> seenInputs) {
    Set<String> earlierResults = Set.of();
    for (LostTask lostTask : lostTasks) {
      Set<String> signals = selectSignals(lostTask.seenInputs());
      Set<String> results = Sets.difference(lostTask.seenInputs(), signals);
      if (!seenInputs.containsAll(signals)) {
        return;
      }
      if (!previousInputs.containsAll(signals) && hasNewSignal(lostTask)) {
        assertThat(previousInputs).as("the inputs before %s", signals).containsAll(earlierResults);
        assertThat(seenInputs).as("the inputs with %s", signals).containsAll(results);
      }
      earlierResults = results;
    }
  }

  private boolean hasNewSignal(LostTask lostTask) {
    int index = lostTasks.indexOf(lostTask);
    return index == 0
        || !lostTasks.get(index - 1).seenInputs().containsAll(selectSignals(lostTask.seenInputs()));
  }

  private static Set<String> selectSignals(Set<String> inputs) {
    Set<String> signals = new HashSet<>(inputs);
    signals.removeIf(input -> !input.startsWith(SIGNAL_PREFIX));
    return signals;
  }

  /** The task has only the first page of a large history. */
  private static Set<String> listInputs(SimulatedSite site, PollWorkflowTaskQueueResponse task) {
    Set<String> inputs = new HashSet<>();
    for (HistoryEvent event :
        site.getClient().getHistory(WORKFLOW_ID, "").subList(0, (int) task.getStartedEventId())) {
      String signalName = event.getWorkflowExecutionSignaledEventAttributes().getSignalName();
      if (signalName.startsWith(SIGNAL_PREFIX)) {
        inputs.add(signalName);
      } else if (event.getEventType() == RESULT) {
        inputs.add(
            TextPayloads.decodeText(event.getActivityTaskCompletedEventAttributes().getResult()));
      }
    }
    return inputs;
  }
}
