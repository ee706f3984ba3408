package dev.anabranch.testkit.check.workload;

import dev.anabranch.testkit.check.record.StepText;
import io.temporal.activity.ActivityOptions;
import io.temporal.common.RetryOptions;
import io.temporal.failure.ChildWorkflowFailure;
import io.temporal.workflow.ChildWorkflowOptions;
import io.temporal.workflow.Workflow;
import java.time.Duration;

/** The implementation of {@link CheckedWorkflow}. Public for the SDK's reflection. */
public final class CheckedWorkflowRunner implements CheckedWorkflow {
  /** Short, so that a task whose site has failed is retried within the scenario. */
  static final Duration TASK_TIMEOUT = Duration.ofSeconds(4);

  private final Step step = createStepStub();
  private int signalCount;
  private boolean finishRequested;

  @Override
  public void runSteps(Parameters parameters) {
    boolean continuesAsNew = parameters.generation() >= 0;
    String result = "";
    for (int index = 0; index < parameters.stepCount() && !finishRequested; index++) {
      result = step.executeStep(StepText.formatInput(index, result, signalCount));
      if (continuesAsNew && index == parameters.stepCount() / 2) {
        runChild(parameters.generation());
      } else if (parameters.pauseMillis() > 0) {
        Workflow.await(Duration.ofMillis(parameters.pauseMillis()), () -> finishRequested);
      }
    }
    if (continuesAsNew && !finishRequested) {
      Workflow.continueAsNew(
          new Parameters(
              parameters.stepCount(), parameters.pauseMillis(), parameters.generation() + 1));
    }
  }

  @Override
  public void receiveInput(String inputId) {
    signalCount++;
  }

  @Override
  public void requestFinish() {
    signalCount++;
    finishRequested = true;
  }

  @Override
  public String echoInput(String inputId) {
    return inputId;
  }

  static Step createStepStub() {
    return Workflow.newActivityStub(
        Step.class,
        ActivityOptions.newBuilder()
            .setStartToCloseTimeout(TASK_TIMEOUT)
            .setRetryOptions(RetryOptions.newBuilder().setBackoffCoefficient(1).build())
            .build());
  }

  private static void runChild(int generation) {
    ChildWorkflowOptions options =
        ChildWorkflowOptions.newBuilder()
            .setWorkflowId(Workflow.getInfo().getWorkflowId() + "-child-" + generation)
            .setWorkflowTaskTimeout(TASK_TIMEOUT)
            .build();
    try {
      Workflow.newChildWorkflowStub(CheckedWorkflow.class, options)
          .runSteps(new Parameters(1, 0, -1));
    } catch (ChildWorkflowFailure _) {
      // A losing branch or a reset can leave a running child with this ID.
    }
  }
}
