package dev.anabranch.testkit.check.record;

/** The input of a checked step. It states what the worker has seen of the run's history. */
public final class StepInput {
  private StepInput() {}

  public static String formatInput(int stepIndex, String previousResult, int signalCount) {
    return "step %d after '%s' and %d signals".formatted(stepIndex, previousResult, signalCount);
  }
}
