package dev.anabranch.testkit.check.rule;

import com.google.protobuf.util.Timestamps;
import dev.anabranch.testkit.check.record.CheckRecord;
import dev.anabranch.testkit.check.record.ControlRecord;
import dev.anabranch.testkit.check.record.ControlRecord.Answer;
import dev.anabranch.testkit.check.record.ControlRecord.Kind;
import dev.anabranch.testkit.check.record.ControlRecord.Operation;
import dev.anabranch.testkit.check.record.FinalRun;
import dev.anabranch.testkit.check.record.SdkPayloads;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The final histories have the effect of each acknowledged control operation, with its result. The
 * effect is older than the acknowledgement, so it has not rolled back and been applied again.
 */
final class ControlOperationRule implements Rule {
  @Override
  public List<String> findViolations(CheckRecord record) {
    ControlRecord control = record.control();
    Set<String> deletedIds = listDeletedIds(control);
    return control.listOperations(Answer.ACKNOWLEDGED).stream()
        .filter(
            operation ->
                operation.kind() == Kind.DELETION || !deletedIds.contains(operation.targetId()))
        .filter(operation -> !hasEffect(record, operation))
        .map(operation -> "the final history lacks the original effect of " + operation)
        .toList();
  }

  /** Returns the workflow IDs whose histories a client can have deleted. */
  static Set<String> listDeletedIds(ControlRecord control) {
    return control.operations().stream()
        .filter(operation -> operation.kind() == Kind.DELETION)
        .map(Operation::targetId)
        .collect(Collectors.toSet());
  }

  private static boolean hasEffect(CheckRecord record, Operation operation) {
    ControlRecord control = record.control();
    long answerMillis = operation.call().endMillis() + record.clockTolerance().toMillis();
    List<FinalRun> runs = control.listRuns(operation.targetId());
    List<HistoryEvent> effects = control.listEffects(operation);
    List<HistoryEvent> originalEffects =
        effects.stream()
            .filter(event -> Timestamps.toMillis(event.getEventTime()) <= answerMillis)
            .toList();
    return switch (operation.kind()) {
      case UPDATE ->
          originalEffects.stream().anyMatch(event -> hasResult(event, operation.result()));
      // A stop at a site that lacks the start makes that start lose.
      case CANCELLATION, TERMINATION -> runs.isEmpty() || !originalEffects.isEmpty();
      // Only the runs that an earlier reset or replacement has terminated remain.
      case DELETION ->
          runs.stream().allMatch(run -> wasTerminatedBy(run, operation.call().startMillis()));
      case RESET, REPLACEMENT ->
          runs.stream().anyMatch(run -> run.runId().equals(operation.result()));
      case BATCH_TERMINATION -> !effects.isEmpty();
      case SCHEDULE_UPDATE ->
          listLaterActions(control, operation, answerMillis).stream()
              .allMatch(
                  run ->
                      ControlRecord.getOperationId(run.events().getFirst()).equals(operation.id()));
      case SCHEDULE_PAUSE, SCHEDULE_DELETION ->
          listLaterActions(control, operation, answerMillis).isEmpty();
      case INVALID_UPDATE -> false;
      // The update that follows the creation of a schedule is refused if that has rolled back.
      case SCHEDULE_CREATION, START, CONFLICTING_START, SIGNAL -> true;
    };
  }

  private static boolean wasTerminatedBy(FinalRun run, long timeMillis) {
    HistoryEvent lastEvent = run.events().getLast();
    return lastEvent.hasWorkflowExecutionTerminatedEventAttributes()
        && Timestamps.toMillis(lastEvent.getEventTime()) <= timeMillis;
  }

  private static boolean hasResult(HistoryEvent event, String result) {
    var outcome = event.getWorkflowExecutionUpdateCompletedEventAttributes().getOutcome();
    return SdkPayloads.decodeText(outcome.getSuccess()).equals(result);
  }

  private static List<FinalRun> listLaterActions(
      ControlRecord control, Operation change, long answerMillis) {
    return control.finalRuns().stream()
        .filter(run -> run.isScheduled() && run.getScheduleId().equals(change.targetId()))
        .filter(run -> run.getScheduledTime().toEpochMilli() > answerMillis)
        .toList();
  }
}
