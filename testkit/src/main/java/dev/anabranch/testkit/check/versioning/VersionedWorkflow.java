package dev.anabranch.testkit.check.versioning;

import io.temporal.activity.ActivityOptions;
import io.temporal.common.VersioningBehavior;
import io.temporal.common.converter.EncodedValues;
import io.temporal.workflow.ActivityStub;
import io.temporal.workflow.DynamicSignalHandler;
import io.temporal.workflow.DynamicWorkflow;
import io.temporal.workflow.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs one activity per signal. Its workflow type is the name of its versioning behavior. */
public final class VersionedWorkflow implements DynamicWorkflow {
  public static final String TASK_QUEUE = "versioned";
  public static final String STEP_SIGNAL = "step";
  public static final String FINISH_SIGNAL = "finish";

  private static final Duration ACTIVITY_TIMEOUT = Duration.ofSeconds(10);

  private final VersioningBehavior behavior =
      VersioningBehavior.valueOf(Workflow.getInfo().getWorkflowType());
  private int pendingStepCount;
  private boolean isFinishing;

  @Override
  public Object execute(EncodedValues arguments) {
    Workflow.registerListener((DynamicSignalHandler) (name, _) -> handleSignal(name));
    ActivityStub activities =
        Workflow.newUntypedActivityStub(
            ActivityOptions.newBuilder().setStartToCloseTimeout(ACTIVITY_TIMEOUT).build());
    List<String> buildIds = new ArrayList<>();
    Workflow.await(() -> pendingStepCount > 0 || isFinishing);
    while (pendingStepCount > 0) {
      pendingStepCount--;
      buildIds.add(activities.execute("GetBuildId", String.class));
      Workflow.await(() -> pendingStepCount > 0 || isFinishing);
    }
    return buildIds;
  }

  @Override
  public VersioningBehavior getVersioningBehavior() {
    return behavior;
  }

  private void handleSignal(String name) {
    if (name.equals(STEP_SIGNAL)) {
      pendingStepCount++;
    } else {
      isFinishing = true;
    }
  }
}
