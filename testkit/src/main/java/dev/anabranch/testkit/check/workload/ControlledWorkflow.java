package dev.anabranch.testkit.check.workload;

import io.temporal.workflow.SignalMethod;
import io.temporal.workflow.UpdateMethod;
import io.temporal.workflow.UpdateValidatorMethod;
import io.temporal.workflow.WorkflowInterface;
import io.temporal.workflow.WorkflowMethod;

/** Runs steps until it is stopped. An update and a cancellation each run one more step. */
@WorkflowInterface
public interface ControlledWorkflow {
  String TYPE = "Controlled";

  /** The validator rejects an update whose ID ends in this. */
  String INVALID_SUFFIX = "-invalid";

  /** A scheduled workflow completes after one step. */
  @WorkflowMethod(name = TYPE)
  void runSteps(String operationId);

  @SignalMethod(name = CheckedWorkflow.INPUT_SIGNAL)
  void receiveInput(String operationId);

  @SignalMethod(name = CheckedWorkflow.FINISH_SIGNAL)
  void requestFinish();

  /** Returns a value that no other execution of the update returns. */
  @UpdateMethod(name = CheckedWorkflow.UPDATE)
  String runUpdateStep(String operationId);

  @UpdateValidatorMethod(updateName = CheckedWorkflow.UPDATE)
  void validateUpdate(String operationId);
}
