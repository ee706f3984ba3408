package dev.anabranch.systemtest.signals;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.client.TextPayloads;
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
 * The winner replays a random losing branch of parallel steps and signals. It schedules each step
 * with exactly the signals that the losing branch had seen, and sees no result without the signals
 * of that result's task. Results can reach an earlier task otherwise, as salvage permits.
 */
class RandomSignalOrderTest extends StrandedTailFixture {
  private static final int OPERATION_COUNT = 30;
  private static final String SIGNAL_PREFIX = "signal-";

  private final List<LostTask> lostTasks = new ArrayList<>();
  private final List<PollActivityTaskQueueResponse> attempts = new ArrayList<>();
  private int stepCount;

  /** {@code seenInputs} has the signals and results of this task and of all earlier ones. */
  private record LostTask(Set<String> seenInputs, List<Command> commands) {}

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("signalOrder.seedCount", 30));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void winnerDecidesWithTheSignalsThatTheLosingBranchHadSeen(long seed) {
    runLosingBranch(new SplittableRandom(seed));
    forkAndHeal();

    int nextIndex = 0;
    while (nextIndex < lostTasks.size()) {
      PollWorkflowTaskQueueResponse task = pollWorkflowTask(central);
      Set<String> seenInputs = listInputs(task);
      checkSignalsOfResults(seenInputs);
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

  private void runLosingBranch(SplittableRandom random) {
    sendSignal(east, SIGNAL_PREFIX + "first");
    runLostTask(random.nextInt(1, 4));
    boolean hasTask = false;
    for (int index = 0; index < OPERATION_COUNT; index++) {
      int choice = random.nextInt(5);
      if (choice < 2 && hasTask) {
        runLostTask(random.nextInt(3));
        hasTask = false;
      } else if (choice < 4 && !attempts.isEmpty()) {
        completeCharge(east, attempts.remove(random.nextInt(attempts.size())));
        hasTask = true;
      } else {
        sendSignal(east, SIGNAL_PREFIX + index);
        hasTask = true;
      }
    }
    attempts.forEach(attempt -> completeCharge(east, attempt));
    if (hasTask || !attempts.isEmpty()) {
      runLostTask(0);
    }
  }

  private void runLostTask(int newStepCount) {
    PollWorkflowTaskQueueResponse task = pollWorkflowTask(east);
    List<Command> commands = new ArrayList<>();
    for (int index = 0; index < newStepCount; index++) {
      stepCount++;
      commands.add(createCharge(stepCount, TextPayloads.encodeText("step-" + stepCount)));
    }
    completeTask(east, task, commands.toArray(Command[]::new));
    commands.forEach(_ -> attempts.add(startCharge(east)));
    lostTasks.add(new LostTask(listInputs(task), commands));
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

  private static Set<String> selectSignals(Set<String> inputs) {
    Set<String> signals = new HashSet<>(inputs);
    signals.removeIf(input -> !input.startsWith(SIGNAL_PREFIX));
    return signals;
  }

  private static Set<String> listInputs(PollWorkflowTaskQueueResponse task) {
    Set<String> inputs = new HashSet<>();
    for (HistoryEvent event : task.getHistory().getEventsList()) {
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
