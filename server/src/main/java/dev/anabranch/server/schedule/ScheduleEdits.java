package dev.anabranch.server.schedule;

import static java.nio.file.StandardOpenOption.CREATE;

import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Times;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.job.JobDefinition;
import dev.anabranch.protocol.job.JobProgress;
import dev.anabranch.protocol.job.ScheduleEdit;
import dev.anabranch.protocol.job.ScheduleProgress;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.job.Job;
import dev.anabranch.server.job.JobInputs;
import dev.anabranch.server.job.JobRuns;
import dev.anabranch.server.partition.WorkflowTransaction;
import io.temporal.api.enums.v1.ScheduleOverlapPolicy;
import io.temporal.api.schedule.v1.Schedule;
import io.temporal.api.schedule.v1.ScheduleOrBuilder;
import io.temporal.api.schedule.v1.SchedulePatch;
import io.temporal.api.schedule.v1.ScheduleState;
import io.temporal.api.workflowservice.v1.CreateScheduleRequest;
import io.temporal.api.workflowservice.v1.PatchScheduleRequest;
import io.temporal.api.workflowservice.v1.UpdateScheduleRequest;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Applies clients' changes to a schedule. Each is an input, so it survives a rollback (R7).
 *
 * <p>The later of two edits wins, separately for the definition and for the paused state. An edit
 * that loses, or whose schedule has been deleted or replaced, is recorded as refused.
 */
public final class ScheduleEdits {
  private static final String EDIT_FIELD = "AnabranchScheduleEdit";

  private final Decision decision;
  private final ScheduleEdit edit;
  private final TransitionId originId;

  private ScheduleEdits(Decision decision, ScheduleEdit edit, TransitionId originId) {
    this.decision = decision;
    this.edit = edit;
    this.originId = originId;
  }

  /** Applies an edit that only losing branches have, and appends its receipt. */
  public static InputDisposition reinjectEdit(Decision decision, WorkflowInput input) {
    ScheduleEdit edit =
        StoredRows.parseRow(
            ScheduleEdit.parser(), JobInputs.getData(input, EDIT_FIELD).toByteArray());
    int recordCount = decision.getRecordCount();
    boolean isApplied;
    try {
      isApplied = new ScheduleEdits(decision, edit, input.getReceipt().getOriginId()).applyEdit();
    } catch (ApiException refusal) {
      decision.truncateRecords(recordCount);
      isApplied = false;
    }
    return JobInputs.appendReceipt(decision, input, isApplied);
  }

  /**
   * Applies a client's request. Unless {@code requestId} is empty, {@code update} must have looked
   * up its {@link InputIds#forScheduleEdit}.
   */
  static void acceptEdit(WorkflowTransaction update, String requestId, ScheduleEdit.Builder edit) {
    Decision decision = update.getDecision();
    edit.setTimeMillis(decision.getTimeMillis());
    if (!edit.hasCreate()) {
      ScheduleEditor schedule = ScheduleEditor.loadSchedule(decision.getRun());
      ScheduleState stored = schedule.getDefinition().getSchedule().getState();
      ScheduleState requested = edit.getUpdate().getSchedule().getState();
      edit.setCreationRequestId(schedule.getJob().definition().getCreationRequestId())
          .setKeepsPaused(requested.getPaused() == stored.getPaused())
          .setKeepsActionLimit(
              requested.getLimitedActions() == stored.getLimitedActions()
                  && requested.getRemainingActions() == stored.getRemainingActions());
    }
    new ScheduleEdits(decision, edit.build(), decision.getContext().transitionId()).applyEdit();
    if (!edit.hasDelete()) {
      JobRuns.checkSize(decision);
    }
    boolean isUnused =
        !requestId.isEmpty() && !update.hasInput(InputIds.forScheduleEdit(requestId));
    String inputId = InputIds.forScheduleEdit(isUnused ? requestId : decision.generateUuid());
    JobInputs.appendInput(decision, inputId, EDIT_FIELD, edit.build().toByteString());
  }

  /** Returns false if later edits have superseded all of this one. */
  private boolean applyEdit() {
    Job lastJob = Job.findInRun(decision.getRun());
    boolean isLatestUpdate =
        lastJob == null
            ? !precedesDeletedRun()
            : isLatest(lastJob.progress().getSchedule().getUpdateOriginId());
    if (edit.hasCreate()) {
      return isLatestUpdate
          && (decision.hasOpenRun()
              ? redefineSchedule(edit.getCreate())
              : createSchedule(edit.getCreate(), lastJob));
    }
    if (lastJob == null || !namesSchedule(lastJob)) {
      return false;
    }
    if (!decision.hasOpenRun()) {
      return edit.hasDelete();
    }
    ScheduleEditor schedule = ScheduleEditor.loadSchedule(decision);
    return switch (edit.getRequestCase()) {
      case UPDATE ->
          isLatestUpdate
              ? updateSchedule(schedule, edit.getUpdate())
              : applyPausedState(schedule, edit.getUpdate().getSchedule().getState());
      case PATCH -> patchSchedule(schedule, edit.getPatch());
      case DELETE -> isLatestUpdate && deleteSchedule(schedule);
      case CREATE, REQUEST_NOT_SET -> false;
    };
  }

  /** {@link #redefineSchedule} records its creation among the recent requests. */
  private boolean namesSchedule(Job job) {
    String requestId = edit.getCreationRequestId();
    return job.definition().getCreationRequestId().equals(requestId)
        || job.progress().getSchedule().getRecentRequestIdsList().contains(requestId);
  }

  /**
   * Applies a re-injected creation as an update of the schedule whose deletion was refused. That
   * keeps its buffered actions and its running workflow.
   */
  private boolean redefineSchedule(CreateScheduleRequest request) {
    UpdateScheduleRequest.Builder update =
        UpdateScheduleRequest.newBuilder()
            .setRequestId(request.getRequestId())
            .setSchedule(request.getSchedule())
            .setMemo(request.getMemo())
            .setSearchAttributes(request.getSearchAttributes());
    updateSchedule(ScheduleEditor.loadSchedule(decision), update.build());
    applyPatch(
        ScheduleEditor.loadSchedule(decision), request.getInitialPatch(), request.getRequestId());
    return true;
  }

  private boolean createSchedule(CreateScheduleRequest request, @Nullable Job lastJob) {
    // This branch has run the times up to the deletion under the schedule that is replaced.
    long processedMillis = edit.getTimeMillis();
    if (isReinjected() && lastJob != null) {
      processedMillis =
          Math.max(processedMillis, lastJob.progress().getSchedule().getProcessedThroughMillis());
    } else if (!decision.getState().getDeletedRunId().isEmpty()) {
      processedMillis = decision.getTimeMillis();
    }
    JobProgress.Builder progress = JobProgress.newBuilder();
    progress
        .getScheduleBuilder()
        .setProcessedThroughMillis(processedMillis)
        .setUpdateOriginId(originId)
        .getInfoBuilder()
        .setCreateTime(Times.toTimestamp(edit.getTimeMillis()));
    JobDefinition.Builder definition =
        JobDefinition.newBuilder().setCreationRequestId(request.getRequestId());
    definition
        .getScheduleBuilder()
        .setScheduleId(request.getScheduleId())
        .setSchedule(request.getSchedule())
        .setMemo(request.getMemo())
        .setSearchAttributes(request.getSearchAttributes())
        .setRevision(1);
    ScheduleEditor schedule = new ScheduleEditor(new Job(definition.build(), progress.build()));
    if (lastJob != null && !isLatest(lastJob.progress().getSchedule().getPauseOriginId())) {
      ScheduleState state = lastJob.definition().getSchedule().getSchedule().getState();
      schedule.setPaused(
          state.getPaused(), state.getNotes(), lastJob.progress().getSchedule().getPauseOriginId());
    }
    schedule.getActionLimit().recordTakeover(decision);
    applyPatch(schedule, request.getInitialPatch(), request.getRequestId());
    return true;
  }

  private boolean updateSchedule(ScheduleEditor schedule, UpdateScheduleRequest request) {
    ScheduleProgress.Builder progress = schedule.getProgress();
    schedule.recordRequest(request.getRequestId());
    schedule.bufferDueActions(decision.getTimeMillis());
    ScheduleState stored = schedule.getDefinition().getSchedule().getState();
    Schedule.Builder updated = request.getSchedule().toBuilder();
    ScheduleState.Builder state = updated.getStateBuilder();
    if (!isLatest(progress.getPauseOriginId())) {
      state.setPaused(stored.getPaused()).setNotes(stored.getNotes());
    } else if (edit.getKeepsPaused()) {
      state.setPaused(stored.getPaused());
    } else {
      progress.setPauseOriginId(originId);
      recordUnpauseTime(schedule, state.getPaused());
    }
    if (edit.getKeepsActionLimit()) {
      state
          .setLimitedActions(stored.getLimitedActions())
          .setRemainingActions(stored.getRemainingActions());
    } else {
      progress.clearReservedActionCount();
    }
    progress.setUpdateOriginId(originId);
    if (!getWorkflowIdPrefix(updated)
        .equals(getWorkflowIdPrefix(schedule.getDefinition().getSchedule()))) {
      new ScheduleRollbacks(decision, schedule).pinWorkflowIds();
    }
    schedule.replaceSchedule(updated.build(), decision.getTimeMillis());
    schedule.getActionLimit().recordTakeover(decision);
    if (request.hasSearchAttributes()) {
      schedule.getDefinition().setSearchAttributes(request.getSearchAttributes());
    }
    if (request.hasMemo()) {
      schedule.getDefinition().setMemo(request.getMemo());
    }
    schedule.saveSchedule(decision);
    return true;
  }

  /** Applies the change of the paused state in an update whose definition is superseded. */
  private boolean applyPausedState(ScheduleEditor schedule, ScheduleState state) {
    if (edit.getKeepsPaused() || !isLatest(schedule.getProgress().getPauseOriginId())) {
      return false;
    }
    schedule.bufferDueActions(decision.getTimeMillis());
    schedule.setPaused(state.getPaused(), state.getNotes(), originId);
    recordUnpauseTime(schedule, state.getPaused());
    schedule.saveSchedule(decision);
    return true;
  }

  private void recordUnpauseTime(ScheduleEditor schedule, boolean pauses) {
    if (!pauses && isReinjected()) {
      schedule.getProgress().setReinjectedUnpauseTimeMillis(edit.getTimeMillis());
    }
  }

  /** Returns whether a later failover version stored a schedule that retention has removed. */
  private boolean precedesDeletedRun() {
    return originId.getFailoverVersion()
        < decision.getState().getDeletedRun().getOrigin().getRootVersion();
  }

  private static String getWorkflowIdPrefix(ScheduleOrBuilder schedule) {
    return schedule.getAction().getStartWorkflow().getWorkflowId();
  }

  private boolean patchSchedule(ScheduleEditor schedule, PatchScheduleRequest request) {
    schedule.recordRequest(request.getRequestId());
    // Times up to now fall under the old state, so that unpausing does not start them.
    schedule.bufferDueActions(decision.getTimeMillis());
    return applyPatch(schedule, request.getPatch(), request.getRequestId());
  }

  private boolean applyPatch(ScheduleEditor schedule, SchedulePatch patch, String requestId) {
    schedule.addManualActions(
        isReinjected() ? limitOverlapPolicies(schedule, patch) : patch,
        requestId,
        edit.getTimeMillis());
    boolean hasActions = patch.hasTriggerImmediately() || patch.getBackfillRequestCount() > 0;
    if (hasActions && isLatest(schedule.getProgress().getManualOriginId())) {
      schedule.getProgress().setManualOriginId(originId);
    }
    boolean pauses = patch.getUnpause().isEmpty();
    String notes = pauses ? patch.getPause() : patch.getUnpause();
    if (!notes.isEmpty() && isLatest(schedule.getProgress().getPauseOriginId())) {
      schedule.setPaused(pauses, notes, originId);
      recordUnpauseTime(schedule, pauses);
    }
    schedule.saveSchedule(decision);
    return hasActions || notes.isEmpty() || schedule.isPaused() == pauses;
  }

  private SchedulePatch limitOverlapPolicies(ScheduleEditor schedule, SchedulePatch patch) {
    UnaryOperator<ScheduleOverlapPolicy> limit =
        policy -> ScheduleActions.getDelayedPolicy(schedule, policy, edit.getTimeMillis());
    SchedulePatch.Builder limited = patch.toBuilder();
    if (patch.hasTriggerImmediately()) {
      var trigger = limited.getTriggerImmediatelyBuilder();
      trigger.setOverlapPolicy(schedule.resolvePolicy(limit.apply(trigger.getOverlapPolicy())));
    }
    for (var backfill : limited.getBackfillRequestBuilderList()) {
      backfill.setOverlapPolicy(schedule.resolvePolicy(limit.apply(backfill.getOverlapPolicy())));
    }
    return limited.build();
  }

  private boolean deleteSchedule(ScheduleEditor schedule) {
    if (!isLatest(schedule.getProgress().getManualOriginId())
        && ScheduleActions.hasManualActions(schedule)) {
      return false;
    }
    if (isReinjected()) {
      new ScheduleRollbacks(decision, schedule).adoptPendingOrphans();
    }
    schedule.getProgress().setUpdateOriginId(originId);
    schedule.saveSchedule(decision);
    JobRuns.finishJob(decision);
    return true;
  }

  /** A client's new request is later than everything on its branch. */
  private boolean isLatest(TransitionId otherOriginId) {
    return !isReinjected() || !TransitionIds.isAfter(otherOriginId, originId);
  }

  private boolean isReinjected() {
    return !originId.equals(decision.getContext().transitionId());
  }
}
