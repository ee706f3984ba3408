package dev.anabranch.simulator;

import dev.anabranch.simulator.worker.Step;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Generates short workflows. Each seed has its own mix of steps. */
final class ScriptGenerator {
  static final String AWAITED_SIGNAL_NAME = "proceed";

  private final RandomGenerator random;
  private final List<String> workflowIds;
  private final WeightedChoice<StepKind> kinds;
  private final int maxStepCount;

  private enum StepKind {
    ACTIVITY,
    OVERLAPPING_ACTIVITIES,
    SLEEP,
    AWAIT_SIGNAL,
    CONTINUE_AS_NEW,
    CHILD,
    SEND_SIGNAL
  }

  ScriptGenerator(RandomGenerator random, List<String> workflowIds) {
    this.random = random;
    this.workflowIds = workflowIds;
    this.maxStepCount = random.nextInt(2, 10);
    this.kinds =
        new WeightedChoice<>(
            random,
            List.of(StepKind.values()),
            kind -> kind == StepKind.ACTIVITY ? 5 : random.nextInt(3));
  }

  List<Step> generateScript() {
    List<Step> steps = new ArrayList<>(generateSteps(maxStepCount));
    if (random.nextInt(8) == 0) {
      steps.add(new Step.Fail());
    }
    return steps;
  }

  private List<Step> generateSteps(int maxCount) {
    return IntStream.range(0, random.nextInt(maxCount + 1))
        .mapToObj(_ -> generateStep(maxCount))
        .toList();
  }

  private Step generateStep(int maxCount) {
    return switch (kinds.drawItem()) {
      case ACTIVITY ->
          new Step.RunActivities(
              random.nextInt(4) == 0 ? random.nextInt(2, 4) : 1,
              Duration.ofMillis(random.nextInt(random.nextInt(4) == 0 ? 3000 : 600)),
              random.nextInt(6) == 0 ? random.nextInt(1, 3) : 0,
              random.nextInt(6) == 0);
      case OVERLAPPING_ACTIVITIES ->
          new Step.RunOverlappingActivities(
              Duration.ofMillis(random.nextInt(600)),
              WeightedChoice.drawUniformly(random, List.of("", "first", "second")));
      case SLEEP -> new Step.Sleep(Duration.ofMillis(random.nextInt(1, 3000)));
      case AWAIT_SIGNAL -> new Step.AwaitSignal(AWAITED_SIGNAL_NAME);
      case CONTINUE_AS_NEW -> new Step.ContinueAsNew();
      case CHILD -> new Step.RunChild(generateSteps(maxCount / 3));
      case SEND_SIGNAL ->
          new Step.SendSignal(WeightedChoice.drawUniformly(random, workflowIds), "message");
    };
  }
}
