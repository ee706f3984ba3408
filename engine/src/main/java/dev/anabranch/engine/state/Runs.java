package dev.anabranch.engine.state;

import static io.temporal.api.enums.v1.TaskQueueKind.TASK_QUEUE_KIND_NORMAL;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_RUNNING;

import dev.anabranch.protocol.state.ChainStart;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.RunStateOrBuilder;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.taskqueue.v1.TaskQueue;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Predicates and lookups on the state of a run. */
public final class Runs {
  /** The identity in events that no client or worker causes. */
  public static final String SERVER_IDENTITY = "history-service";

  private static final String UUID_LAYOUT = "xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx";

  private Runs() {}

  /** Throws {@code INVALID_ARGUMENT} unless {@code runId} is empty or a UUID. */
  public static void checkRunId(String runId) {
    if (!runId.isEmpty() && !isUuid(runId)) {
      // Tools compare the whole message with Temporal's.
      throw Errors.createInvalidArgument("Invalid RunId.");
    }
  }

  private static boolean isUuid(String text) {
    boolean isValid = text.length() == UUID_LAYOUT.length();
    for (int index = 0; isValid && index < text.length(); index++) {
      char character = text.charAt(index);
      isValid =
          UUID_LAYOUT.charAt(index) == '-' ? character == '-' : HexFormat.isHexDigit(character);
    }
    return isValid;
  }

  public static boolean isOpen(RunStateOrBuilder run) {
    return run.getStatus() == WORKFLOW_EXECUTION_STATUS_RUNNING;
  }

  public static boolean hasStartedTask(RunStateOrBuilder run) {
    return run.getWorkflowTask().getStartedEventId() != 0;
  }

  /** Returns the ID of the first run of the chain that {@code run} belongs to. */
  public static String getFirstRunId(RunStateOrBuilder run) {
    return run.getStart().getFirstExecutionRunId();
  }

  /** Returns the start of the chain of {@code run}, unless only its first run has that. */
  public static Optional<ChainStart> findChainStart(RunStateOrBuilder run) {
    ChainStart start =
        run.hasChainStart()
            ? run.getChainStart()
            : ChainStart.newBuilder()
                .setRunId(run.getRunId())
                .setTransitionId(run.getFirstTransitionId())
                .setTimeMillis(run.getStartTimeMillis())
                .build();
    return Optional.of(start).filter(each -> each.getRunId().equals(getFirstRunId(run)));
  }

  /** Returns a value that changes when the chain of the current {@code run} ends or is replaced. */
  public static String getChainToken(RunState run) {
    return getFirstRunId(run) + "/" + isOpen(run);
  }

  /** Returns the workflow ID of the root execution of {@code run}, which has {@code workflowId}. */
  public static String getRootWorkflowId(RunStateOrBuilder run, String workflowId) {
    return run.getStart().hasRootWorkflowExecution()
        ? run.getStart().getRootWorkflowExecution().getWorkflowId()
        : workflowId;
  }

  /** Returns when the first workflow task was or will be due. */
  public static long getExecutionTimeMillis(RunStateOrBuilder run) {
    return run.getStartTimeMillis() + Times.toMillis(run.getStart().getFirstWorkflowTaskBackoff());
  }

  public static WorkflowExecution toExecution(String workflowId, String runId) {
    return WorkflowExecution.newBuilder().setWorkflowId(workflowId).setRunId(runId).build();
  }

  public static TaskQueue toNormalQueue(String name) {
    return TaskQueue.newBuilder().setName(name).setKind(TASK_QUEUE_KIND_NORMAL).build();
  }

  /** Returns the first element that matches, or null. */
  public static <T> @Nullable T findFirst(List<T> elements, Predicate<T> predicate) {
    int index = findIndex(elements, predicate);
    return index < 0 ? null : elements.get(index);
  }

  /** Returns the index of the first element that matches, or -1. */
  public static <T> int findIndex(List<T> elements, Predicate<T> predicate) {
    for (int index = 0; index < elements.size(); index++) {
      if (predicate.test(elements.get(index))) {
        return index;
      }
    }
    return -1;
  }
}
