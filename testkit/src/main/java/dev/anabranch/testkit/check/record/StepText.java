package dev.anabranch.testkit.check.record;

/** The input and the result of a checked step. */
public final class StepText {
  public static final String ACTIVITY_TYPE = "ExecuteStep";

  private StepText() {}

  /** The input states what the worker has seen of the run's history. */
  public static String formatInput(int stepIndex, String previousResult, int signalCount) {
    return "step %d after '%s' and %d signals".formatted(stepIndex, previousResult, signalCount);
  }

  /** The result identifies the execution and the input that it received. */
  public static String formatResult(String input, long executionId) {
    return getResultPrefix(input) + Long.toHexString(executionId);
  }

  public static boolean isResultOf(String input, String result) {
    return result.startsWith(getResultPrefix(input));
  }

  private static String getResultPrefix(String input) {
    return Integer.toHexString(input.hashCode()) + "-";
  }
}
