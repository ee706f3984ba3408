package dev.anabranch.systemtest.differential;

import io.temporal.workflow.QueryMethod;
import io.temporal.workflow.SignalMethod;
import io.temporal.workflow.UpdateMethod;
import io.temporal.workflow.UpdateValidatorMethod;
import io.temporal.workflow.WorkflowInterface;
import io.temporal.workflow.WorkflowMethod;
import java.util.List;

/** Interprets a program, and returns a line for the outcome of each step. */
@WorkflowInterface
public interface ProgramWorkflow {
  /** The memo field that names the step at which the workflow waits for its client. */
  String REMAINING_COUNT_KEY = "remainingCount";

  @WorkflowMethod
  List<String> runProgram(List<Step> steps, List<String> earlierOutcomes);

  @SignalMethod
  void resume(String value);

  @UpdateMethod
  String applyUpdate(String value);

  @UpdateValidatorMethod(updateName = "applyUpdate")
  void validateUpdate(String value);

  @QueryMethod
  List<String> getOutcomes();
}
