package dev.anabranch.server.api.schedule;

import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.job.ScheduleProgress;
import dev.anabranch.protocol.job.ScheduledAction;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.ChildMode;
import dev.anabranch.server.api.job.Job;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import dev.anabranch.server.partition.store.WorkflowRows;
import io.temporal.api.common.v1.Memo;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Derives the mode of a workflow that a schedule started under format version 1. That version
 * records a start only in the schedule's progress, so this reads the progress of each branch.
 */
public final class ScheduledRunCheck {
  private final WorkflowRows rows;
  private final WorkflowSnapshot snapshot;
  private final ScheduleEditor schedule;
  private final String requestId;

  private ScheduledRunCheck(
      WorkflowRows rows, WorkflowSnapshot snapshot, Job job, String requestId) {
    this.rows = rows;
    this.snapshot = snapshot;
    this.schedule = new ScheduleEditor(job);
    this.requestId = requestId;
  }

  /** Returns the mode of the workflow that the request {@code requestId} started. Blocking. */
  public static ChildMode readMode(WorkflowRows rows, WorkflowSnapshot snapshot, String requestId) {
    Job job = Job.findInRun(snapshot.state().getRun());
    return job == null
        ? ChildMode.CHILD_MODE_RUNNING
        : new ScheduledRunCheck(rows, snapshot, job, requestId).compareBranches();
  }

  private ChildMode compareBranches() {
    Branch winner = snapshot.getBranch();
    for (Branch loser : snapshot.tree().getLosingBranches()) {
      TransitionId forkId = winner.findForkPoint(loser);
      Optional<ScheduledAction> action =
          isPurged(forkId) ? Optional.empty() : findStart(loser, forkId);
      if (action.isPresent()) {
        return findStart(winner, forkId).isPresent()
            ? ChildMode.CHILD_MODE_RUNNING
            : getOrphanMode(action.get());
      }
    }
    return ChildMode.CHILD_MODE_RUNNING;
  }

  private ChildMode getOrphanMode(ScheduledAction action) {
    return Runs.isOpen(snapshot.state().getRun()) && canStartAgain(action)
        ? ChildMode.CHILD_MODE_SUSPENDED
        : ChildMode.CHILD_MODE_TERMINATED;
  }

  private boolean canStartAgain(ScheduledAction action) {
    if (!schedule.getStartRequestId(action).equals(requestId)) {
      // The winning branch has created another schedule with this ID.
      return false;
    }
    ScheduleProgress.Builder progress = schedule.getProgress();
    if (progress.getBufferedActionsList().stream()
        .anyMatch(each -> schedule.getStartRequestId(each).equals(requestId))) {
      return true;
    }
    long nominalMillis = action.getNominalTimeMillis();
    if (action.getManualRequestId().isEmpty()) {
      return schedule.isEnabled()
          && schedule.getTimes().getNextTime(progress.getProcessedThroughMillis()) <= nominalMillis;
    }
    return progress.getBackfillsList().stream()
        .anyMatch(
            backfill ->
                backfill.getRequestId().equals(action.getManualRequestId())
                    && backfill.getAfterMillis() < nominalMillis
                    && nominalMillis <= backfill.getEndMillis());
  }

  /** The purged history of the winning branch can have had the start. */
  private boolean isPurged(TransitionId forkId) {
    var head = rows.findHead();
    return head == null || TransitionIds.isAfter(head.getPurgeBoundaryId(), forkId);
  }

  /** Reads {@code branch} from its last checkpoint before {@code forkId}. */
  private Optional<ScheduledAction> findStart(Branch branch, TransitionId forkId) {
    WorkflowState checkpoint = rows.readLatestCheckpoint(branch.truncateAfter(forkId));
    Memo.Builder memo = checkpoint.getRun().getMemo().toBuilder();
    List<ScheduledAction> starts = new ArrayList<>(listStarts(memo.build()));
    rows.scanTransitions(
        branch.getRangesAfter(checkpoint.getTipId()),
        transition -> {
          transition.getRecordsList().forEach(record -> memo.mergeFrom(getMemo(record.getEvent())));
          starts.addAll(listStarts(memo.build()));
          return starts.isEmpty();
        });
    return starts.stream().findFirst();
  }

  /** Request IDs derive from the creation of the schedule, which can differ between branches. */
  private List<ScheduledAction> listStarts(Memo memo) {
    Job job = Job.findInMemo(memo);
    if (job == null) {
      return List.of();
    }
    ScheduleEditor stored = new ScheduleEditor(job);
    return stored.getProgress().getStartingActionsList().stream()
        .filter(action -> stored.getStartRequestId(action).equals(requestId))
        .toList();
  }

  private static Memo getMemo(HistoryEvent event) {
    return event.hasWorkflowExecutionStartedEventAttributes()
        ? event.getWorkflowExecutionStartedEventAttributes().getMemo()
        : event.getWorkflowPropertiesModifiedEventAttributes().getUpsertedMemo();
  }
}
