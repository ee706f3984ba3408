package dev.anabranch.testkit.check.record;

import io.temporal.api.history.v1.HistoryEvent;
import java.time.Instant;
import java.util.List;

/** The history of a run of the winning branch, read after the faults have ended. */
public record FinalRun(String workflowId, String runId, List<HistoryEvent> events) {
  /** Occurs in the ID of each workflow that the check's schedule starts. */
  public static final String SCHEDULED_ID_MARKER = "-scheduled";

  /** Returns whether the run was terminated because only a losing branch had started it. */
  public boolean isOrphan() {
    return TerminationIdentity.ORPHAN.matchesEvent(events.getLast());
  }

  public boolean isScheduled() {
    return workflowId.contains(SCHEDULED_ID_MARKER);
  }

  /** Returns the ID of the schedule that started this scheduled workflow. */
  public String getScheduleId() {
    return workflowId.substring(
        0, workflowId.lastIndexOf(SCHEDULED_ID_MARKER) + SCHEDULED_ID_MARKER.length());
  }

  /** Returns the nominal time, in which the ID of a scheduled workflow ends. */
  public Instant getScheduledTime() {
    int index = workflowId.indexOf(SCHEDULED_ID_MARKER) + SCHEDULED_ID_MARKER.length() + 1;
    return Instant.parse(workflowId.substring(index));
  }
}
