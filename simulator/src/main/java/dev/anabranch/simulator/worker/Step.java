package dev.anabranch.simulator.worker;

import java.time.Duration;
import java.util.List;

/** One statement of a scripted workflow. The workflow completes after its last step. */
public sealed interface Step {
  /** The type of every scripted activity. */
  String ACTIVITY_TYPE = "ScriptedStep";

  /** Returns a step with one activity that takes 10 ms and succeeds. */
  static RunActivities runActivity() {
    return runActivity(Duration.ofMillis(10));
  }

  static RunActivities runActivity(Duration duration) {
    return new RunActivities(1, duration, 0, false);
  }

  /**
   * Runs activities in parallel, with the IDs {@code step-<step index>-<activity index>}, and waits
   * for all. An activity that takes more than a second sends heartbeats.
   *
   * @param failureCount how many attempts of each activity fail before one succeeds
   * @param dependsOnSignals whether the input contains the signals received so far, which makes
   *     this and all later steps differ between branches with different signals. The IDs are then
   *     name-based UUIDs, as in the Java SDK
   */
  record RunActivities(int count, Duration duration, int failureCount, boolean dependsOnSignals)
      implements Step {}

  /**
   * Schedules an activity and a short timer. When either ends, it schedules a second activity with
   * {@code fairnessKey}, and then waits for all three.
   */
  record RunOverlappingActivities(Duration duration, String fairnessKey) implements Step {}

  record Sleep(Duration duration) implements Step {}

  /** Waits until the run has received a signal with this name, at any time. */
  record AwaitSignal(String signalName) implements Step {}

  /** Runs the remaining steps in a new run. */
  record ContinueAsNew() implements Step {}

  /** Fails the run, which its retry policy can start again. */
  record Fail() implements Step {}

  /** Starts a child with the ID {@code <workflow ID>/<step index>} and waits until it closes. */
  record RunChild(List<Step> steps) implements Step {}

  /**
   * Like {@link RunChild}, and also signals the child. Its input contains the signals received so
   * far, so a branch with other signals replaces the child.
   */
  record RunSignaledChild(List<Step> steps) implements Step {}

  /**
   * Runs one activity, of which every second execution fails for good, and then a compensating
   * activity if it did.
   */
  record RunCompensatedActivity(Duration duration) implements Step {}

  /** Signals another workflow and waits for the outcome. */
  record SendSignal(String workflowId, String signalName) implements Step {}
}
