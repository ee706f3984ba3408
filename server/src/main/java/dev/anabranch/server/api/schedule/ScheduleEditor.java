package dev.anabranch.server.api.schedule;

import static io.temporal.api.enums.v1.IndexedValueType.INDEXED_VALUE_TYPE_BOOL;
import static io.temporal.api.enums.v1.IndexedValueType.INDEXED_VALUE_TYPE_KEYWORD;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_UNSPECIFIED;

import com.google.protobuf.util.Timestamps;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Times;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.job.JobProgress;
import dev.anabranch.protocol.job.PendingBackfill;
import dev.anabranch.protocol.job.ScheduleDefinition;
import dev.anabranch.protocol.job.ScheduleProgress;
import dev.anabranch.protocol.job.ScheduledAction;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.api.job.Job;
import dev.anabranch.server.api.job.JobRuns;
import dev.anabranch.server.api.job.JobType;
import dev.anabranch.server.namespace.attribute.SearchAttributeTypes;
import io.temporal.api.common.v1.SearchAttributes;
import io.temporal.api.enums.v1.ScheduleOverlapPolicy;
import io.temporal.api.schedule.v1.BackfillRequest;
import io.temporal.api.schedule.v1.Schedule;
import io.temporal.api.schedule.v1.SchedulePatch;
import io.temporal.api.schedule.v1.ScheduleState;
import io.temporal.api.schedule.v1.TriggerImmediatelyRequest;
import java.time.Instant;

/** A mutable copy of one schedule. It turns the spec's times and the patches into actions. */
final class ScheduleEditor {
  private static final String PAUSED_ATTRIBUTE = "TemporalSchedulePaused";
  private static final int MAX_BUFFERED_ACTION_COUNT = 1_000;
  private static final int MAX_TIMES_PER_CALL = 100;
  private static final int MAX_BACKFILL_COUNT = 100;

  private final Job job;
  private final ScheduleDefinition.Builder definition;
  private final ScheduleProgress.Builder progress;

  ScheduleEditor(Job job) {
    this.job = job;
    this.definition = job.definition().getSchedule().toBuilder();
    this.progress = job.progress().getSchedule().toBuilder();
    if (progress.getReservedActionCount() > 0) {
      addRemainingActions(progress.getReservedActionCount());
      progress.clearReservedActionCount();
    }
  }

  /** Returns the schedule that {@code run} stores, or throws {@code NOT_FOUND}. */
  static ScheduleEditor loadSchedule(RunState run) {
    Job job = Job.findInOpenRun(run);
    if (job == null || !job.definition().hasSchedule()) {
      throw Errors.createNotFound("schedule not found");
    }
    return new ScheduleEditor(job);
  }

  /** Returns the job as it was loaded. */
  Job getJob() {
    return job;
  }

  ScheduleDefinition.Builder getDefinition() {
    return definition;
  }

  ScheduleProgress.Builder getProgress() {
    return progress;
  }

  boolean isPaused() {
    return definition.getSchedule().getState().getPaused();
  }

  /** Returns the ID of the request that starts {@code action}, which is equal on all branches. */
  String getStartRequestId(ScheduledAction action) {
    Instant nominalTime = Instant.ofEpochMilli(action.getNominalTimeMillis());
    return action.getRequestId().isEmpty()
        ? job.deriveRequestId(nominalTime + "/" + action.getManualRequestId())
        : action.getRequestId();
  }

  SpecTimes getTimes() {
    return new SpecTimes(definition.getSchedule().getSpec(), definition.getScheduleId());
  }

  /** Returns whether the spec's times start actions. Triggers and backfills always do. */
  boolean isEnabled() {
    ScheduleState state = definition.getSchedule().getState();
    return !state.getPaused() && (!state.getLimitedActions() || state.getRemainingActions() > 0);
  }

  /** An update contains the count, so a change of it makes earlier conflict tokens stale. */
  void addRemainingActions(long count) {
    ScheduleState state = definition.getSchedule().getState();
    if (state.getLimitedActions()) {
      definition
          .getScheduleBuilder()
          .getStateBuilder()
          .setRemainingActions(state.getRemainingActions() + count);
      definition.setRevision(definition.getRevision() + 1);
    }
  }

  void countMissedTime() {
    progress
        .getInfoBuilder()
        .setMissedCatchupWindow(progress.getInfo().getMissedCatchupWindow() + 1);
  }

  boolean isInCatchUpWindow(long dueMillis, long nowMillis) {
    return nowMillis - dueMillis
        <= Times.toMillis(definition.getSchedule().getPolicies().getCatchupWindow());
  }

  /** Replaces the schedule. The new spec applies to actions due after {@code nowMillis}. */
  void replaceSchedule(Schedule schedule, long nowMillis) {
    SpecTimes oldTimes = getTimes();
    long delayedMillis = oldTimes.getNextTime(progress.getProcessedThroughMillis());
    boolean hasDelayedAction =
        isEnabled() && delayedMillis <= nowMillis && oldTimes.addJitter(delayedMillis) > nowMillis;
    definition.setSchedule(schedule).setRevision(definition.getRevision() + 1);
    SpecTimes times = getTimes();
    if (hasDelayedAction
        && isEnabled()
        && times.getNextTime(delayedMillis - 1) == delayedMillis
        && times.addJitter(delayedMillis) <= nowMillis) {
      // The update has shortened the jitter of an action that was waiting for it.
      bufferAction(delayedMillis, nowMillis, SCHEDULE_OVERLAP_POLICY_UNSPECIFIED, "");
    }
    skipDueTimes(nowMillis);
    progress.getInfoBuilder().setUpdateTime(Times.toTimestamp(nowMillis));
  }

  /** Adds the trigger and the backfills of {@code patch}. */
  void addManualActions(SchedulePatch patch, String requestId, long nowMillis) {
    if (patch.hasTriggerImmediately()) {
      TriggerImmediatelyRequest trigger = patch.getTriggerImmediately();
      boolean hasTime =
          trigger.hasScheduledTime() && Timestamps.isValid(trigger.getScheduledTime());
      long millis = hasTime ? Times.toMillis(trigger.getScheduledTime()) : nowMillis;
      bufferAction(millis, millis, trigger.getOverlapPolicy(), requestId);
    }
    patch.getBackfillRequestList().forEach(backfill -> addBackfill(backfill, requestId));
  }

  void setPaused(boolean paused, String notes, TransitionId originId) {
    progress.setPauseOriginId(originId);
    definition.getScheduleBuilder().getStateBuilder().setPaused(paused).setNotes(notes);
    definition.setRevision(definition.getRevision() + 1);
  }

  /** Buffers a bounded number of the times that are due, and of the times of backfills. */
  void bufferDueActions(long nowMillis) {
    if (isEnabled()) {
      bufferRegularActions(getTimes(), nowMillis);
    } else if (getTimes().getNextTime(progress.getProcessedThroughMillis()) <= nowMillis) {
      // Without the condition, each poll of a waiting schedule would write a transition.
      skipDueTimes(nowMillis);
    }
    if (canAdvanceBackfill()) {
      // A budget of its own, so that the regular times cannot starve the backfill.
      advanceBackfill(getTimes());
    }
  }

  /** Stores the schedule with the time at which it next has work. */
  void saveSchedule(Decision decision) {
    SearchAttributes attributes =
        definition.getSearchAttributes().toBuilder()
            .putIndexedFields(
                SearchAttributeTypes.SCHEDULE_ID,
                SearchAttributeTypes.createPayload(
                    INDEXED_VALUE_TYPE_KEYWORD, definition.getScheduleId()))
            .putIndexedFields(
                PAUSED_ATTRIBUTE,
                SearchAttributeTypes.createPayload(INDEXED_VALUE_TYPE_BOOL, isPaused()))
            .build();
    Job updated =
        new Job(
            job.definition().toBuilder().setSchedule(definition).build(),
            JobProgress.newBuilder()
                .setSchedule(progress)
                .setWakeTimeMillis(getWakeTimeMillis())
                .build());
    JobRuns.saveJob(decision, JobType.SCHEDULE, updated, attributes);
  }

  private long getWakeTimeMillis() {
    boolean awaitsFailure =
        definition.getSchedule().getPolicies().getPauseOnFailure()
            && progress.getInfo().getRunningWorkflowsCount() > 0;
    if (awaitsFailure
        || progress.getBufferedActionsCount() > 0
        || progress.getStartingActionsCount() > 0
        || progress.getBackfillsCount() > 0) {
      // A time in the past that changes only with progress, so that a waiting schedule is polled.
      return 1 + progress.getInfo().getActionCount() + progress.getInfo().getOverlapSkipped();
    }
    SpecTimes times = getTimes();
    long dueMillis = times.addJitter(times.getNextTime(progress.getProcessedThroughMillis()));
    return isEnabled() && dueMillis != SpecTimes.NEVER ? dueMillis : 0;
  }

  private void bufferRegularActions(SpecTimes times, long nowMillis) {
    for (int count = 0; count < MAX_TIMES_PER_CALL && !times.isOverBudget(); count++) {
      long nominalMillis = times.getNextTime(progress.getProcessedThroughMillis());
      long dueMillis = times.addJitter(nominalMillis);
      if (dueMillis > nowMillis) {
        return;
      }
      progress.setProcessedThroughMillis(nominalMillis);

      if (!isInCatchUpWindow(dueMillis, nowMillis)) {
        countMissedTime();
      } else {
        bufferAction(nominalMillis, dueMillis, SCHEDULE_OVERLAP_POLICY_UNSPECIFIED, "");
      }
    }
  }

  /** Skips the times up to {@code nowMillis}, except one whose jitter has not elapsed. */
  private void skipDueTimes(long nowMillis) {
    SpecTimes times = getTimes();
    long jitterMillis = Times.toMillis(definition.getSchedule().getSpec().getJitter());
    // A jitter ends before the next time, so only the last time qualifies. Bisection finds it.
    long lowMillis = Math.max(progress.getProcessedThroughMillis(), nowMillis - jitterMillis);
    long highMillis = nowMillis;
    long lastMillis = nowMillis + 1;
    while (lowMillis < highMillis && !times.isOverBudget()) {
      long middleMillis = lowMillis + (highMillis - lowMillis) / 2;
      long nextMillis = times.getNextTime(middleMillis);
      if (nextMillis <= nowMillis) {
        lastMillis = nextMillis;
        lowMillis = nextMillis;
      } else {
        highMillis = middleMillis;
      }
    }
    boolean isDelayed = lastMillis <= nowMillis && times.addJitter(lastMillis) > nowMillis;
    progress.setProcessedThroughMillis(
        Math.max(isDelayed ? lastMillis - 1 : nowMillis, progress.getProcessedThroughMillis()));
  }

  /** Both ends of a backfill are inclusive. */
  private void addBackfill(BackfillRequest backfill, String requestId) {
    if (!Timestamps.isValid(backfill.getStartTime())
        || !Timestamps.isValid(backfill.getEndTime())) {
      throw Errors.createInvalidArgument("A backfill needs a valid start time and end time.");
    }
    if (progress.getBackfillsCount() >= MAX_BACKFILL_COUNT) {
      throw Errors.createInvalidArgument(
          "The schedule has reached its limit of %d unfinished backfills.", MAX_BACKFILL_COUNT);
    }
    progress.addBackfills(
        PendingBackfill.newBuilder()
            .setRequestId(requestId)
            .setAfterMillis(Times.toMillis(backfill.getStartTime()) - 1)
            .setEndMillis(Times.toMillis(backfill.getEndTime()))
            .setOverlapPolicyValue(backfill.getOverlapPolicyValue()));
  }

  /** A backfill waits for a short buffer, so that it never causes an action to be dropped. */
  private boolean canAdvanceBackfill() {
    return progress.getBackfillsCount() > 0
        && progress.getBufferedActionsCount() + progress.getStartingActionsCount()
            < MAX_TIMES_PER_CALL;
  }

  private void advanceBackfill(SpecTimes times) {
    PendingBackfill.Builder backfill = progress.getBackfillsBuilder(0);
    for (int count = 0; count < MAX_TIMES_PER_CALL && !times.isOverBudget(); count++) {
      long nominalMillis = times.getNextTime(backfill.getAfterMillis());
      if (nominalMillis > backfill.getEndMillis()) {
        progress.removeBackfills(0);
        return;
      }
      backfill.setAfterMillis(nominalMillis);
      bufferAction(
          nominalMillis,
          times.addJitter(nominalMillis),
          backfill.getOverlapPolicy(),
          backfill.getRequestId());
    }
  }

  void bufferAction(
      long nominalMillis, long dueMillis, ScheduleOverlapPolicy policy, String manualRequestId) {
    if (progress.getBufferedActionsCount() >= MAX_BUFFERED_ACTION_COUNT) {
      progress.getInfoBuilder().setBufferDropped(progress.getInfo().getBufferDropped() + 1);
      return;
    }
    progress.addBufferedActions(
        ScheduledAction.newBuilder()
            .setNominalTimeMillis(nominalMillis)
            .setDueTimeMillis(dueMillis)
            .setOverlapPolicy(resolvePolicy(policy))
            .setManualRequestId(manualRequestId));
  }

  /** Returns {@code policy}, or the schedule's own if it is unspecified. */
  private ScheduleOverlapPolicy resolvePolicy(ScheduleOverlapPolicy policy) {
    boolean isOverride =
        policy != SCHEDULE_OVERLAP_POLICY_UNSPECIFIED
            && policy != ScheduleOverlapPolicy.UNRECOGNIZED;
    return isOverride ? policy : definition.getSchedule().getPolicies().getOverlapPolicy();
  }
}
