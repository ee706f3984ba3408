package dev.anabranch.server.api.schedule;

import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Times;
import dev.anabranch.protocol.job.JobDefinition;
import dev.anabranch.protocol.job.JobProgress;
import dev.anabranch.protocol.job.ScheduleEdit;
import dev.anabranch.protocol.job.ScheduledAction;
import dev.anabranch.server.api.job.Job;
import dev.anabranch.server.api.job.JobRuns;
import io.temporal.api.schedule.v1.SchedulePatch;
import io.temporal.api.workflowservice.v1.CreateScheduleRequest;
import io.temporal.api.workflowservice.v1.UpdateScheduleRequest;

/** Applies clients' changes to a schedule. */
record ScheduleEdits(Decision decision) {
  private static final String EDIT_FIELD = "AnabranchScheduleEdit";

  /** Applies the request in {@code edit}, and records it as the input {@code inputId}. */
  void applyEdit(String inputId, ScheduleEdit.Builder edit) {
    ScheduleEditor schedule =
        edit.hasCreate()
            ? createSchedule(edit.getCreate())
            : ScheduleEditor.loadSchedule(decision.getRun());
    if (edit.hasUpdate()) {
      updateSchedule(schedule, edit.getUpdate());
    } else if (edit.hasPatch()) {
      // Times up to now fall under the old state, so that unpausing does not start them.
      schedule.bufferDueActions(decision.getTimeMillis());
      applyPatch(schedule, edit.getPatch().getPatch(), edit.getPatch().getRequestId());
    }
    if (edit.hasDelete()) {
      JobRuns.finishJob(decision);
    } else {
      schedule.saveSchedule(decision);
      JobRuns.checkSize(decision);
    }
    edit.setTimeMillis(decision.getTimeMillis())
        .setCreationRequestId(schedule.getJob().definition().getCreationRequestId());
    JobRuns.recordRequest(decision, inputId, EDIT_FIELD, edit.build().toByteString());
  }

  private ScheduleEditor createSchedule(CreateScheduleRequest request) {
    JobProgress.Builder progress = JobProgress.newBuilder();
    progress
        .getScheduleBuilder()
        .setProcessedThroughMillis(decision.getTimeMillis())
        .setUpdateOriginId(decision.getContext().transitionId())
        .getInfoBuilder()
        .setCreateTime(Times.toTimestamp(decision.getTimeMillis()));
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
    applyPatch(schedule, request.getInitialPatch(), request.getRequestId());
    return schedule;
  }

  private void updateSchedule(ScheduleEditor schedule, UpdateScheduleRequest request) {
    schedule.bufferDueActions(decision.getTimeMillis());
    // An action whose workflow can exist already keeps its ID, so that it does not run twice.
    for (ScheduledAction.Builder action : schedule.getProgress().getStartingActionsBuilderList()) {
      action.setWorkflowId(
          ScheduledWorkflows.createStartRequest(schedule, action.build()).getWorkflowId());
    }
    schedule.getProgress().setUpdateOriginId(decision.getContext().transitionId());
    schedule.replaceSchedule(request.getSchedule(), decision.getTimeMillis());
    if (request.hasSearchAttributes()) {
      schedule.getDefinition().setSearchAttributes(request.getSearchAttributes());
    }
    if (request.hasMemo()) {
      schedule.getDefinition().setMemo(request.getMemo());
    }
  }

  private void applyPatch(ScheduleEditor schedule, SchedulePatch patch, String requestId) {
    schedule.addManualActions(patch, requestId, decision.getTimeMillis());
    boolean pauses = patch.getUnpause().isEmpty();
    String notes = pauses ? patch.getPause() : patch.getUnpause();
    if (!notes.isEmpty()) {
      schedule.setPaused(pauses, notes, decision.getContext().transitionId());
    }
  }
}
