package dev.anabranch.server.api.schedule;

import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_ALLOW_ALL;

import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.history.TransitionRange;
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
import java.util.stream.Stream;

/**
 * Derives the mode of a workflow that a schedule started under format version 1. That version
 * records a start only in the schedule's progress, so this reads the progress of each branch.
 *
 * <p>The workflow of a trigger or a backfill always runs, because no other branch repeats it.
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
    for (Branch loser : snapshot.tree().getLosingBranches()) {
      TransitionId forkId = snapshot.getBranch().findForkPoint(loser);
      Optional<ScheduledAction> action = findStart(loser.getRangesAfter(forkId));
      if (action.isPresent()) {
        boolean allowsOverlap =
            action.get().getOverlapPolicy() == SCHEDULE_OVERLAP_POLICY_ALLOW_ALL;
        return allowsOverlap || canWinnerHaveStart(forkId)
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
    ScheduleProgress.Builder progress = schedule.getProgress();
    long nextTimeMillis = schedule.getTimes().getNextTime(progress.getProcessedThroughMillis());
    return (schedule.isEnabled() && nextTimeMillis <= action.getNominalTimeMillis())
        || progress.getBufferedActionsList().stream()
            .anyMatch(each -> schedule.getStartRequestId(each).equals(requestId));
  }

  private boolean canWinnerHaveStart(TransitionId forkId) {
    var head = rows.findHead();
    if (head == null || TransitionIds.isAfter(head.getPurgeBoundaryId(), forkId)) {
      return true;
    }
    Branch winner = snapshot.getBranch();
    WorkflowState checkpoint = rows.readLatestCheckpoint(winner.truncateAfter(forkId));
    return streamStarts(checkpoint.getRun().getMemo()).findAny().isPresent()
        || findStart(winner.getRangesAfter(checkpoint.getTipId())).isPresent();
  }

  private Optional<ScheduledAction> findStart(List<TransitionRange> ranges) {
    List<ScheduledAction> starts = new ArrayList<>();
    rows.scanTransitions(
        ranges,
        transition -> {
          transition.getRecordsList().stream()
              .flatMap(record -> streamStarts(getMemo(record.getEvent())))
              .forEach(starts::add);
          return starts.isEmpty();
        });
    return starts.stream().findFirst();
  }

  private Stream<ScheduledAction> streamStarts(Memo memo) {
    return Job.parseProgress(memo).getSchedule().getStartingActionsList().stream()
        .filter(action -> action.getManualRequestId().isEmpty())
        .filter(action -> schedule.getStartRequestId(action).equals(requestId));
  }

  private static Memo getMemo(HistoryEvent event) {
    return event.hasWorkflowExecutionStartedEventAttributes()
        ? event.getWorkflowExecutionStartedEventAttributes().getMemo()
        : event.getWorkflowPropertiesModifiedEventAttributes().getUpsertedMemo();
  }
}
