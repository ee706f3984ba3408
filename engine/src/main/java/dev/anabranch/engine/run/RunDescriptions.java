package dev.anabranch.engine.run;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_STARTED;
import static io.temporal.api.enums.v1.PendingWorkflowTaskState.PENDING_WORKFLOW_TASK_STATE_SCHEDULED;
import static io.temporal.api.enums.v1.PendingWorkflowTaskState.PENDING_WORKFLOW_TASK_STATE_STARTED;

import com.google.protobuf.Timestamp;
import dev.anabranch.engine.activity.ActivityDescriptions;
import dev.anabranch.engine.state.Deadlines;
import dev.anabranch.engine.state.DerivedAttributes;
import dev.anabranch.engine.state.Fields;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Times;
import dev.anabranch.engine.task.ReportedProblems;
import dev.anabranch.engine.versioning.VersioningDescriptions;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.PendingChild;
import dev.anabranch.protocol.state.PendingWorkflowTask;
import dev.anabranch.protocol.state.RunState;
import io.temporal.api.common.v1.SearchAttributes;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.workflow.v1.PendingWorkflowTaskInfo;
import io.temporal.api.workflow.v1.RequestIdInfo;
import io.temporal.api.workflow.v1.WorkflowExecutionConfig;
import io.temporal.api.workflow.v1.WorkflowExecutionExtendedInfo;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionResponse;
import java.util.List;
import java.util.stream.Stream;

/** Builds the descriptions of a run that describe and list calls return. */
public final class RunDescriptions {
  private RunDescriptions() {}

  public static DescribeWorkflowExecutionResponse describeRun(String workflowId, RunState run) {
    var start = run.getStart();
    var config =
        WorkflowExecutionConfig.newBuilder()
            .setTaskQueue(start.getTaskQueue())
            .setDefaultWorkflowTaskTimeout(start.getWorkflowTaskTimeout());
    Fields.copyIfPresent(
        start.hasWorkflowExecutionTimeout(),
        start.getWorkflowExecutionTimeout(),
        config::setWorkflowExecutionTimeout);
    Fields.copyIfPresent(
        start.hasWorkflowRunTimeout(),
        start.getWorkflowRunTimeout(),
        config::setWorkflowRunTimeout);
    Fields.copyIfSet(run.getUserMetadata(), config::setUserMetadata);
    // The Go SDK dereferences the search attributes of a description, so they are always present.
    var info = buildExecutionInfo(workflowId, run).toBuilder();
    info.mergeSearchAttributes(SearchAttributes.getDefaultInstance());
    if (run.getResetPointsCount() > 0) {
      info.getAutoResetPointsBuilder().addAllPoints(run.getResetPointsList());
    }
    var response =
        DescribeWorkflowExecutionResponse.newBuilder()
            .setExecutionConfig(config)
            .setWorkflowExecutionInfo(info)
            .setWorkflowExtendedInfo(buildExtendedInfo(run));
    for (PendingActivity activity :
        Runs.isOpen(run) ? run.getActivitiesList() : run.getAbandonedActivitiesList()) {
      response.addPendingActivities(ActivityDescriptions.describeActivity(activity));
    }
    for (PendingChild child : run.getChildrenList()) {
      response
          .addPendingChildrenBuilder()
          .setWorkflowId(child.getWorkflowId())
          .setRunId(child.getRunId())
          .setWorkflowTypeName(child.getWorkflowType())
          .setInitiatedId(child.getInitiatedEventId())
          .setParentClosePolicy(child.getParentClosePolicy());
    }
    if (run.hasWorkflowTask()) {
      response.setPendingWorkflowTask(describeTask(run.getWorkflowTask()));
    }
    return response.build();
  }

  public static WorkflowExecutionInfo buildExecutionInfo(String workflowId, RunState run) {
    var start = run.getStart();
    WorkflowExecution execution = Runs.toExecution(workflowId, run.getRunId());
    var info =
        WorkflowExecutionInfo.newBuilder()
            .setExecution(execution)
            .setType(start.getWorkflowType())
            .setStartTime(Times.toTimestamp(run.getStartTimeMillis()))
            .setExecutionTime(Times.toTimestamp(Runs.getExecutionTimeMillis(run)))
            .setStatus(PauseHandler.getVisibleStatus(run))
            .setHistoryLength(run.getNextEventId() - 1)
            .setHistorySizeBytes(run.getHistorySizeBytes())
            .setStateTransitionCount(run.getTransitionCount())
            .setTaskQueue(start.getTaskQueue().getName())
            .setMemo(run.getMemo())
            .setParentNamespaceId(start.getParentWorkflowNamespaceId())
            .setRootExecution(
                start.hasRootWorkflowExecution() ? start.getRootWorkflowExecution() : execution)
            .setFirstRunId(start.getFirstExecutionRunId());
    Fields.copyIfSet(run.getSearchAttributes(), info::setSearchAttributes);
    Fields.copyIfSet(start.getParentWorkflowExecution(), info::setParentExecution);
    Fields.copyIfSet(start.getPriority(), info::setPriority);
    VersioningDescriptions.describeRun(run, info);
    List<String> pauseInfo = listPauseInfo(run);
    if (run.hasPause()) {
      pauseInfo =
          Stream.concat(
                  Stream.of("Workflow:" + workflowId, "Reason:" + run.getPause().getReason()),
                  pauseInfo.stream())
              .toList();
    }
    if (!pauseInfo.isEmpty()) {
      DerivedAttributes.putKeywordList(
          info.getSearchAttributesBuilder(), "TemporalPauseInfo", pauseInfo);
    }
    List<String> problems = ReportedProblems.listProblems(run);
    if (!problems.isEmpty()) {
      DerivedAttributes.putKeywordList(
          info.getSearchAttributesBuilder(), "TemporalReportedProblems", problems);
    }
    if (run.hasCloseEvent()) {
      Timestamp closeTime = run.getCloseEvent().getEventTime();
      long durationMillis = Times.toMillis(closeTime) - Runs.getExecutionTimeMillis(run);
      info.setCloseTime(closeTime)
          .setExecutionDuration(Times.toDuration(Math.max(0, durationMillis)));
    }
    return info.build();
  }

  /** Returns one element of {@code TemporalPauseInfo} for each type of paused activity. */
  public static List<String> listPauseInfo(RunState run) {
    if (Runs.findIndex(run.getActivitiesList(), PendingActivity::hasPause) < 0) {
      return List.of();
    }
    return run.getActivitiesList().stream()
        .filter(PendingActivity::hasPause)
        .map(
            activity ->
                "property:activityType=" + activity.getAttributes().getActivityType().getName())
        .distinct()
        .toList();
  }

  private static WorkflowExecutionExtendedInfo.Builder buildExtendedInfo(RunState run) {
    var info =
        WorkflowExecutionExtendedInfo.newBuilder()
            .setCancelRequested(run.getCancelRequested())
            .setOriginalStartTime(Times.toTimestamp(run.getStartTimeMillis()));
    Fields.copyIfSet(
        run.getStart().getWorkflowExecutionExpirationTime(), info::setExecutionExpirationTime);
    if (RunTimeouts.getDeadlineMillis(run) != Deadlines.NONE) {
      info.setRunExpirationTime(Times.toTimestamp(RunTimeouts.getDeadlineMillis(run)));
    }
    Fields.copyIfSet(run.getPause(), info::setPauseInfo);
    if (run.getResetTimeMillis() != 0) {
      info.setLastResetTime(Times.toTimestamp(run.getResetTimeMillis()))
          .setOriginalStartTime(Times.toTimestamp(run.getOriginalStartTimeMillis()));
    }
    return info.putRequestIdInfos(
        run.getOrigin().getRequestId(),
        RequestIdInfo.newBuilder()
            .setEventType(EVENT_TYPE_WORKFLOW_EXECUTION_STARTED)
            .setEventId(1)
            .build());
  }

  private static PendingWorkflowTaskInfo.Builder describeTask(PendingWorkflowTask task) {
    Timestamp scheduledTime = Times.toTimestamp(task.getScheduledTimeMillis());
    var info =
        PendingWorkflowTaskInfo.newBuilder()
            .setState(PENDING_WORKFLOW_TASK_STATE_SCHEDULED)
            .setScheduledTime(scheduledTime)
            .setOriginalScheduledTime(scheduledTime)
            .setAttempt(task.getAttempt());
    if (task.getStartedEventId() != 0) {
      info.setState(PENDING_WORKFLOW_TASK_STATE_STARTED)
          .setStartedTime(Times.toTimestamp(task.getStartedTimeMillis()));
    }
    return info;
  }
}
