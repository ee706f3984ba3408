package dev.anabranch.testkit.check.record;

import io.temporal.api.history.v1.HistoryEvent;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the clients of control operations and their workers saw. The operations on one workflow or
 * schedule are sequential.
 *
 * @param finalRuns the runs that the active site lists after the faults
 * @param outage null if the scenario has no period in which control operations must succeed
 */
public record ControlRecord(
    List<Operation> operations,
    List<StepExecution> executions,
    List<FinalRun> finalRuns,
    @Nullable Outage outage) {
  public static final ControlRecord EMPTY =
      new ControlRecord(List.of(), List.of(), List.of(), null);

  /** The input of a step that no control operation has caused. */
  public static final String REGULAR_STEP_INPUT = "regular";

  /** The input of the step after a cancellation. That of an update's step is the update ID. */
  public static final String COMPENSATION_INPUT = "compensation";

  /** The requests of a client. */
  public enum Kind {
    START,
    /** A start under a new request ID, which the open run must refuse. */
    CONFLICTING_START,
    SIGNAL,
    UPDATE,
    /** An update that the validator rejects. */
    INVALID_UPDATE,
    CANCELLATION,
    TERMINATION,
    DELETION,
    RESET,
    /** A start with {@code TERMINATE_EXISTING}. */
    REPLACEMENT,
    BATCH_TERMINATION,
    SCHEDULE_CREATION,
    SCHEDULE_UPDATE,
    SCHEDULE_PAUSE,
    SCHEDULE_DELETION;

    public boolean isControlOperation() {
      return this != START && this != CONFLICTING_START && this != SIGNAL;
    }
  }

  /** The answer to the last attempt of an operation. */
  public enum Answer {
    ACKNOWLEDGED,
    REFUSED,
    NONE
  }

  /**
   * One request with all its attempts.
   *
   * @param targetId the ID of the workflow or schedule
   * @param id a unique text, which the effect of the request contains
   * @param call the site of the last attempt, and the time of all attempts
   * @param result a run ID, the result of an update, or the reason of a refusal
   * @param failedSites the sites at which an attempt had an unknown outcome
   * @param firstFailure the error of the first such attempt, or empty
   */
  public record Operation(
      Kind kind,
      String targetId,
      String id,
      Call call,
      Answer answer,
      String result,
      Set<String> failedSites,
      String firstFailure) {
    /** Returns whether a refusal can be the answer to the repeat of a request that took effect. */
    public boolean isUnrecognizableRetry() {
      return switch (kind) {
        case TERMINATION, DELETION, BATCH_TERMINATION, SCHEDULE_DELETION -> !failedSites.isEmpty();
        default -> false;
      };
    }
  }

  /** An activity that a worker began. The server reports both times. */
  public record StepExecution(
      String workflowId, String runId, String input, long scheduledMillis, long startedMillis) {}

  public List<Operation> listOperations(Answer answer) {
    return operations.stream().filter(operation -> operation.answer() == answer).toList();
  }

  public List<FinalRun> listRuns(String workflowId) {
    return finalRuns.stream().filter(run -> run.workflowId().equals(workflowId)).toList();
  }

  /** Returns the final events that {@code operation} has caused. */
  public List<HistoryEvent> listEffects(Operation operation) {
    return listRuns(operation.targetId()).stream()
        .flatMap(run -> run.events().stream())
        .filter(event -> getOperationId(event).equals(operation.id()))
        .toList();
  }

  /** Returns the {@link Operation#id} that {@code event} contains, or an empty string. */
  public static String getOperationId(HistoryEvent event) {
    return switch (event.getEventType()) {
      case EVENT_TYPE_WORKFLOW_EXECUTION_STARTED ->
          SdkPayloads.decodeText(event.getWorkflowExecutionStartedEventAttributes().getInput());
      case EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED ->
          SdkPayloads.decodeText(event.getWorkflowExecutionSignaledEventAttributes().getInput());
      case EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED ->
          event.getWorkflowExecutionUpdateAcceptedEventAttributes().getProtocolInstanceId();
      case EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_COMPLETED ->
          event.getWorkflowExecutionUpdateCompletedEventAttributes().getMeta().getUpdateId();
      case EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED ->
          event.getWorkflowExecutionCancelRequestedEventAttributes().getCause();
      default -> event.getWorkflowExecutionTerminatedEventAttributes().getReason();
    };
  }
}
