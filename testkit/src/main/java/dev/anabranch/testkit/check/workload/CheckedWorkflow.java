package dev.anabranch.testkit.check.workload;

import dev.anabranch.testkit.check.record.StepText;
import io.temporal.activity.ActivityInterface;
import io.temporal.activity.ActivityMethod;
import io.temporal.workflow.SignalMethod;
import io.temporal.workflow.UpdateMethod;
import io.temporal.workflow.WorkflowInterface;
import io.temporal.workflow.WorkflowMethod;

/** The workflow of a check: steps, timers, signals, updates, children and continue-as-new. */
@WorkflowInterface
public interface CheckedWorkflow {
  String TYPE = "Checked";
  String INPUT_SIGNAL = "input";
  String FINISH_SIGNAL = "finish";
  String UPDATE = "update";

  /**
   * The parameters of a run.
   *
   * @param pauseMillis the timer between steps
   * @param generation the number of earlier runs in the chain; negative for a run that completes by
   *     itself instead of continuing as new
   */
  record Parameters(int stepCount, int pauseMillis, int generation) {}

  /** The one activity. */
  @ActivityInterface
  interface Step {
    /** Returns a value that no other execution returns. */
    @ActivityMethod(name = StepText.ACTIVITY_TYPE)
    String executeStep(String input);
  }

  @WorkflowMethod(name = TYPE)
  void runSteps(Parameters parameters);

  @SignalMethod(name = INPUT_SIGNAL)
  void receiveInput(String inputId);

  @SignalMethod(name = FINISH_SIGNAL)
  void requestFinish();

  @UpdateMethod(name = UPDATE)
  String echoInput(String inputId);
}
