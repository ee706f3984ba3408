package dev.anabranch.server.partition;

import com.google.protobuf.util.Timestamps;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.RollbackTermination;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.partition.RunFate;
import dev.anabranch.protocol.partition.RunRecord;
import dev.anabranch.protocol.reconciliation.RunEventRange;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.RunStarted;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.server.partition.store.WorkflowRows;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.WorkflowExecutionTerminatedEventAttributes;
import java.util.ArrayList;
import java.util.List;

/**
 * Presents a run whose start is on a losing branch as terminated. Its history is its first event
 * and a termination, which depend only on the starting transition and so are equal at all sites.
 */
public final class RolledBackRuns {
  private static final long TERMINATION_EVENT_ID = 2;

  private RolledBackRuns() {}

  /** Returns a record for each run that the losing {@code transition} starts. */
  public static List<RunRecord> createRecords(Transition transition) {
    List<RunRecord> records = new ArrayList<>(0);
    for (TransitionRecord record : transition.getRecordsList()) {
      if (record.hasRunStarted()) {
        records.add(createRecord(transition, record.getRunStarted()));
      }
    }
    return records;
  }

  /**
   * Returns the termination of each run that is lost while {@code oldWinner} wins, and that a
   * switch to {@code newWinner} revives. Blocking.
   */
  public static List<RunEventRange> listRevivedRuns(
      WorkflowRows rows, Branch oldWinner, Branch newWinner) {
    List<RunEventRange> terminations = new ArrayList<>(0);
    if (oldWinner.contains(newWinner.getTipId()) || newWinner.contains(oldWinner.getTipId())) {
      return terminations;
    }
    rows.scanRunRecords(
        null,
        records -> {
          for (RunRecord record : records) {
            if (record.getFate() == RunFate.RUN_FATE_LOST
                && newWinner.contains(record.getTransitionId())
                && !oldWinner.contains(record.getTransitionId())) {
              terminations.add(
                  RunEventRange.newBuilder()
                      .setRunId(record.getRun().getRunId())
                      .setFirstEventId(TERMINATION_EVENT_ID)
                      .setLastEventId(TERMINATION_EVENT_ID)
                      .build());
            }
          }
          return true;
        });
    return terminations;
  }

  /** The first event equals the stored one, which is shown again if its branch wins later. */
  static List<HistoryEvent> getEvents(RunRecord record) {
    RunState lostRun = record.getRun();
    HistoryEvent firstEvent =
        record.getFirstEvent().toBuilder()
            .setEventId(1)
            .setEventType(EventType.EVENT_TYPE_WORKFLOW_EXECUTION_STARTED)
            .setWorkflowExecutionStartedEventAttributes(lostRun.getStart())
            .build();
    return List.of(firstEvent, lostRun.getCloseEvent());
  }

  private static RunRecord createRecord(Transition transition, RunStarted origin) {
    List<HistoryEvent> events = Transitions.getEvents(transition, origin.getRunId());
    HistoryEvent firstEvent =
        events.isEmpty() ? HistoryEvent.getDefaultInstance() : events.getFirst();
    String reason =
        "Rolled back after a failover: transition %s, which started this run, is on a losing branch."
            .formatted(TransitionIds.formatId(transition.getId()));
    HistoryEvent closeEvent =
        HistoryEvent.newBuilder()
            .setEventId(TERMINATION_EVENT_ID)
            .setEventTime(Timestamps.fromMillis(transition.getTimestampMillis()))
            .setEventType(EventType.EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED)
            .setVersion(transition.getId().getFailoverVersion())
            .setWorkflowExecutionTerminatedEventAttributes(
                WorkflowExecutionTerminatedEventAttributes.newBuilder()
                    .setReason(reason)
                    .setIdentity(RollbackTermination.LOST_START.getIdentity()))
            .build();
    RunState run =
        RunState.newBuilder()
            .setRunId(origin.getRunId())
            .setStatus(WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED)
            .setStart(firstEvent.getWorkflowExecutionStartedEventAttributes())
            .setOrigin(origin)
            .setStartTimeMillis(transition.getTimestampMillis())
            .setNextEventId(closeEvent.getEventId() + 1)
            .setCloseEvent(closeEvent)
            .build();
    return RunRecords.createRecord(RunFate.RUN_FATE_LOST, transition.getId(), run).toBuilder()
        .setFirstEvent(firstEvent.toBuilder().clearAttributes())
        .build();
  }
}
