package dev.anabranch.server.schedule;

import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_ALLOW_ALL;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_BUFFER_ALL;

import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.job.ScheduleDefinition;
import dev.anabranch.protocol.job.ScheduleProgress;
import dev.anabranch.protocol.job.ScheduledAction;
import java.util.List;

/**
 * Counts the remaining actions of a schedule. Triggers and backfills use none.
 *
 * <p>After a failover, the earlier site can have run any time that was due before the takeover.
 * Each such time reserves an action, whether or not this site starts it. A start, or an orphan that
 * has run to its end, uses a reservation. The others are returned when the lag window has closed.
 *
 * <p>If the actions do not suffice for all such times, the earlier site can have spent them on
 * other times than this site would. Under a policy that skips times, the reserved ones then wait
 * until all orphans are known.
 */
record ActionLimit(ScheduleDefinition.Builder definition, ScheduleProgress.Builder progress) {
  boolean hasRemainingAction() {
    return !isLimited() || getRemainingCount() > 0;
  }

  boolean permitsAction(ScheduledAction action) {
    return hasRemainingAction() || hasReservation(action);
  }

  /** Notes the time if {@code decision} is the first of its failover version. */
  void recordTakeover(Decision decision) {
    if (isLimited()
        && hasRemainingAction()
        && progress.getFailoverVersion() != decision.getFailoverVersion()) {
      List<ScheduledAction> unreserved =
          progress.getBufferedActionsList().stream()
              .filter(action -> action.getManualRequestId().isEmpty() && !hasReservation(action))
              .toList();
      progress
          .setHasUnreservedTime(awaitsOrphans())
          .setFailoverVersion(decision.getFailoverVersion())
          .setTakeoverTimeMillis(decision.getTimeMillis());
      unreserved.forEach(action -> tryReserveAction(action.getDueTimeMillis()));
    }
  }

  /** Returns false if the time needs a reservation, and no action remains for it. */
  boolean tryReserveAction(long dueMillis) {
    if (!isLimited() || dueMillis > progress.getTakeoverTimeMillis()) {
      return true;
    }
    if (!hasRemainingAction()) {
      progress.setHasUnreservedTime(true);
      return false;
    }
    addRemainingActions(-1);
    progress.setReservedActionCount(progress.getReservedActionCount() + 1);
    return true;
  }

  boolean awaitsOrphans() {
    return progress.getHasUnreservedTime() && progress.getReservedActionCount() > 0;
  }

  /** Returns whether {@code action} must stay in the buffer until all orphans are known. */
  boolean withholdsAction(ScheduledAction action) {
    return awaitsOrphans()
        && action.getManualRequestId().isEmpty()
        && action.getOverlapPolicy() != SCHEDULE_OVERLAP_POLICY_ALLOW_ALL
        && action.getOverlapPolicy() != SCHEDULE_OVERLAP_POLICY_BUFFER_ALL;
  }

  void countAction(ScheduledAction action) {
    if (!isLimited() || !action.getManualRequestId().isEmpty()) {
      return;
    }
    if (hasReservation(action)) {
      progress.setReservedActionCount(progress.getReservedActionCount() - 1);
    } else if (hasRemainingAction()) {
      addRemainingActions(-1);
    }
  }

  void releaseReservations() {
    if (progress.getReservedActionCount() > 0) {
      addRemainingActions(progress.getReservedActionCount());
      progress.clearReservedActionCount();
    }
  }

  private boolean hasReservation(ScheduledAction action) {
    return progress.getReservedActionCount() > 0
        && action.getDueTimeMillis() <= progress.getTakeoverTimeMillis();
  }

  private boolean isLimited() {
    return definition.getSchedule().getState().getLimitedActions();
  }

  private long getRemainingCount() {
    return definition.getSchedule().getState().getRemainingActions();
  }

  /** An update contains the count, so a change of it makes earlier conflict tokens stale. */
  private void addRemainingActions(long count) {
    long remainingCount = getRemainingCount() + count;
    definition.getScheduleBuilder().getStateBuilder().setRemainingActions(remainingCount);
    definition.setRevision(definition.getRevision() + 1);
  }
}
