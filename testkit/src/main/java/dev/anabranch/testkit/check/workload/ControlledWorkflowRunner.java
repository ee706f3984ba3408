package dev.anabranch.testkit.check.workload;

import static com.google.common.base.Preconditions.checkArgument;

import dev.anabranch.testkit.check.record.ControlRecord;
import dev.anabranch.testkit.check.record.FinalRun;
import io.temporal.failure.ActivityFailure;
import io.temporal.failure.CanceledFailure;
import io.temporal.workflow.Workflow;
import java.time.Duration;

/** The implementation of {@link ControlledWorkflow}. Public for the SDK's reflection. */
public final class ControlledWorkflowRunner implements ControlledWorkflow {
  private static final Duration STEP_INTERVAL = Duration.ofSeconds(2);

  private final CheckedWorkflow.Step step = CheckedWorkflowRunner.createStepStub();
  private int signalCount;
  private boolean finishRequested;

  @Override
  public void runSteps(String operationId) {
    finishRequested |= Workflow.getInfo().getWorkflowId().contains(FinalRun.SCHEDULED_ID_MARKER);
    try {
      do {
        step.executeStep(ControlRecord.REGULAR_STEP_INPUT);
      } while (!Workflow.await(
          STEP_INTERVAL, () -> finishRequested && Workflow.isEveryHandlerFinished()));
    } catch (ActivityFailure | CanceledFailure cancellation) {
      Workflow.newDetachedCancellationScope(
              () -> step.executeStep(ControlRecord.COMPENSATION_INPUT))
          .run();
      throw cancellation;
    }
  }

  @Override
  public void receiveInput(String operationId) {
    signalCount++;
  }

  @Override
  public void requestFinish() {
    finishRequested = true;
  }

  @Override
  public String runUpdateStep(String operationId) {
    return step.executeStep(operationId) + " after " + signalCount + " signals";
  }

  @Override
  public void validateUpdate(String operationId) {
    checkArgument(!operationId.endsWith(INVALID_SUFFIX), "operationId %s is invalid", operationId);
  }
}
