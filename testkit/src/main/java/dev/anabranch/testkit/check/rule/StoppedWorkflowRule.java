package dev.anabranch.testkit.check.rule;

import com.google.common.collect.Multimaps;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.testkit.check.record.CheckRecord;
import dev.anabranch.testkit.check.record.ControlRecord;
import dev.anabranch.testkit.check.record.ControlRecord.Answer;
import dev.anabranch.testkit.check.record.ControlRecord.Kind;
import dev.anabranch.testkit.check.record.ControlRecord.Operation;
import dev.anabranch.testkit.check.record.ControlRecord.StepExecution;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * No step is dispatched after an acknowledged termination, deletion, reset or replacement of its
 * run, and no earlier request opens a run after an acknowledged stop. The step of an update or a
 * cancellation runs only if that operation does not roll back.
 */
final class StoppedWorkflowRule implements Rule {
  @Override
  public List<String> findViolations(CheckRecord record) {
    ControlRecord control = record.control();
    List<String> violations = new ArrayList<>();
    var executionsByWorkflowId = Multimaps.index(control.executions(), StepExecution::workflowId);
    for (Operation operation : control.listOperations(Answer.ACKNOWLEDGED)) {
      long answerMillis = operation.call().endMillis() + record.clockTolerance().toMillis();
      List<StepExecution> steps = executionsByWorkflowId.get(operation.targetId());
      steps.stream()
          .filter(
              step ->
                  step.startedMillis() > answerMillis
                      && terminatesRun(operation, step.runId(), steps))
          .findFirst()
          .ifPresent(step -> violations.add(step + " was dispatched after " + operation));
      if (isStop(operation.kind()) && hasOpenRun(control, operation)) {
        violations.add("a run is open after " + operation);
      }
    }
    Set<String> deletedIds = ControlOperationRule.listDeletedIds(control);
    control.executions().stream()
        .filter(step -> !step.input().equals(ControlRecord.REGULAR_STEP_INPUT))
        .filter(step -> !deletedIds.contains(step.workflowId()) && !hasFinalCause(control, step))
        .forEach(step -> violations.add(step + " followed a control operation that rolled back"));
    return violations;
  }

  static boolean hasOpenRun(ControlRecord control, Operation operation) {
    return control.listRuns(operation.targetId()).stream()
        .map(run -> run.events().getLast())
        .anyMatch(
            event ->
                !event.hasWorkflowExecutionTerminatedEventAttributes()
                    && !event.hasWorkflowExecutionCanceledEventAttributes());
  }

  private static boolean isStop(Kind kind) {
    return kind == Kind.CANCELLATION
        || kind == Kind.TERMINATION
        || kind == Kind.DELETION
        || kind == Kind.BATCH_TERMINATION;
  }

  private static boolean terminatesRun(
      Operation operation, String runId, List<StepExecution> steps) {
    return switch (operation.kind()) {
      case TERMINATION, DELETION -> true;
      case RESET, REPLACEMENT ->
          steps.stream()
              .anyMatch(
                  step ->
                      step.runId().equals(runId)
                          && step.startedMillis() < operation.call().startMillis());
      default -> false;
    };
  }

  private static boolean hasFinalCause(ControlRecord control, StepExecution step) {
    return control.listRuns(step.workflowId()).stream()
        .flatMap(run -> run.events().stream())
        .filter(event -> Timestamps.toMillis(event.getEventTime()) <= step.scheduledMillis())
        .anyMatch(
            event ->
                step.input().equals(ControlRecord.COMPENSATION_INPUT)
                    ? event.hasWorkflowExecutionCancelRequestedEventAttributes()
                    : ControlRecord.getOperationId(event).equals(step.input()));
  }
}
