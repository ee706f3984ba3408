package dev.anabranch.simulator.worker;

import dev.anabranch.cluster.runtime.BoundedMap;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Pairs the activity tasks with which two branches have started the same attempt. Only the start
 * transition in their tokens distinguishes them (R4).
 */
public final class RivalTasks {
  private static final int MAX_TASK_COUNT = 4096;

  private final Map<Attempt, PollActivityTaskQueueResponse> tasksByAttempt =
      BoundedMap.createFifoMap(MAX_TASK_COUNT);

  private record Attempt(String runId, String activityId, int number) {}

  /** Records {@code task}, and returns the previous task of its attempt. */
  @Nullable PollActivityTaskQueueResponse replaceTask(PollActivityTaskQueueResponse task) {
    String runId = task.getWorkflowExecution().getRunId();
    return tasksByAttempt.put(new Attempt(runId, task.getActivityId(), task.getAttempt()), task);
  }
}
