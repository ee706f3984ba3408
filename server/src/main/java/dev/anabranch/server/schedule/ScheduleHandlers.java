package dev.anabranch.server.schedule;

import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Times;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.job.JobDefinition;
import dev.anabranch.protocol.job.JobProgress;
import dev.anabranch.protocol.job.ScheduleDefinition;
import dev.anabranch.server.job.Job;
import dev.anabranch.server.job.JobRuns;
import dev.anabranch.server.job.ServerCalls;
import dev.anabranch.server.workflow.LeaderCall;
import io.temporal.api.errordetails.v1.WorkflowExecutionAlreadyStartedFailure;
import io.temporal.api.workflowservice.v1.CreateScheduleRequest;
import io.temporal.api.workflowservice.v1.CreateScheduleResponse;
import io.temporal.api.workflowservice.v1.DeleteScheduleResponse;
import io.temporal.api.workflowservice.v1.DescribeScheduleRequest;
import io.temporal.api.workflowservice.v1.DescribeScheduleResponse;
import io.temporal.api.workflowservice.v1.ListScheduleMatchingTimesRequest;
import io.temporal.api.workflowservice.v1.ListScheduleMatchingTimesResponse;
import io.temporal.api.workflowservice.v1.PatchScheduleRequest;
import io.temporal.api.workflowservice.v1.PatchScheduleResponse;
import io.temporal.api.workflowservice.v1.UpdateScheduleRequest;
import io.temporal.api.workflowservice.v1.UpdateScheduleResponse;
import java.util.concurrent.CompletableFuture;

/** The schedule calls at the leader of the schedule's partition. Requests arrive validated. */
record ScheduleHandlers(ServerCalls calls, NodeClock clock) {
  static CreateScheduleResponse createSchedule(Decision decision, CreateScheduleRequest request) {
    ScheduleEditor schedule;
    if (decision.hasOpenRun()) {
      schedule = requireRetriedCreation(decision, request);
    } else {
      schedule = new ScheduleEditor(createJob(request, decision.getTimeMillis()));
      schedule.applyPatch(
          request.getInitialPatch(), request.getRequestId(), decision.getTimeMillis());
      schedule.saveSchedule(decision);
    }
    return CreateScheduleResponse.newBuilder()
        .setConflictToken(ScheduleViews.getConflictToken(schedule))
        .build();
  }

  static UpdateScheduleResponse updateSchedule(Decision decision, UpdateScheduleRequest request) {
    ScheduleEditor schedule = ScheduleEditor.loadSchedule(decision.getRun());
    if (schedule.recordRequest(request.getRequestId())) {
      if (!request.getConflictToken().isEmpty()
          && !request.getConflictToken().equals(ScheduleViews.getConflictToken(schedule))) {
        throw new ApiException(
            Code.FAILED_PRECONDITION,
            "The schedule has changed since the conflict token was read.");
      }
      schedule.bufferDueActions(decision.getTimeMillis());
      schedule.replaceSchedule(request.getSchedule(), decision.getTimeMillis());
      if (request.hasSearchAttributes()) {
        schedule.getDefinition().setSearchAttributes(request.getSearchAttributes());
      }
      if (request.hasMemo()) {
        schedule.getDefinition().setMemo(request.getMemo());
      }
      schedule.saveSchedule(decision);
    }
    return UpdateScheduleResponse.getDefaultInstance();
  }

  static PatchScheduleResponse patchSchedule(Decision decision, PatchScheduleRequest request) {
    ScheduleEditor schedule = ScheduleEditor.loadSchedule(decision.getRun());
    if (schedule.recordRequest(request.getRequestId())) {
      // Times up to now fall under the old state, so that unpausing does not start them.
      schedule.bufferDueActions(decision.getTimeMillis());
      schedule.applyPatch(request.getPatch(), request.getRequestId(), decision.getTimeMillis());
      schedule.saveSchedule(decision);
    }
    return PatchScheduleResponse.getDefaultInstance();
  }

  /** {@code isRetry} means that an earlier attempt of this call may have deleted the schedule. */
  static DeleteScheduleResponse deleteSchedule(Decision decision, boolean isRetry) {
    if (decision.hasOpenRun() || !decision.hasRun() || !isRetry) {
      ScheduleEditor _ = ScheduleEditor.loadSchedule(decision.getRun());
      JobRuns.finishJob(decision);
    }
    return DeleteScheduleResponse.getDefaultInstance();
  }

  /** Shows the running workflow as closed if it is, which a step may not have stored yet. */
  CompletableFuture<DescribeScheduleResponse> describeSchedule(
      LeaderCall call, DescribeScheduleRequest request) {
    return readSchedule(call)
        .thenCompose(
            schedule ->
                new ScheduledWorkflows(calls, request.getNamespace(), schedule)
                    .findClosedWorkflow()
                    .thenApplyAsync(
                        closed -> {
                          closed.ifPresent(run -> ScheduleActions.recordClose(schedule, run));
                          return ScheduleViews.describeSchedule(
                              schedule, clock.getWallClockMillis());
                        },
                        call.getPartition().getSession().getLoop()));
  }

  static CompletableFuture<ListScheduleMatchingTimesResponse> listMatchingTimes(
      LeaderCall call, ListScheduleMatchingTimesRequest request) {
    long afterMillis = Times.toMillis(request.getStartTime());
    long endMillis = Times.toMillis(request.getEndTime());
    return readSchedule(call)
        .thenApply(
            schedule ->
                ListScheduleMatchingTimesResponse.newBuilder()
                    .addAllStartTime(
                        ScheduleViews.listMatchingTimes(schedule, afterMillis, endMillis))
                    .build());
  }

  private static CompletableFuture<ScheduleEditor> readSchedule(LeaderCall call) {
    return call.getPartition()
        .readWorkflow(call.getKey())
        .thenApply(snapshot -> ScheduleEditor.loadSchedule(snapshot.state().getRun()));
  }

  private static ScheduleEditor requireRetriedCreation(
      Decision decision, CreateScheduleRequest request) {
    Job job = Job.findInOpenRun(decision.getRun());
    if (job == null || !job.definition().getCreationRequestId().equals(request.getRequestId())) {
      // SDKs recognize an existing schedule by this detail.
      throw new ApiException(
          Code.ALREADY_EXISTS,
          "Schedule " + request.getScheduleId() + " is already registered.",
          WorkflowExecutionAlreadyStartedFailure.newBuilder()
              .setRunId(decision.getRun().getRunId())
              .build());
    }
    return new ScheduleEditor(job);
  }

  private static Job createJob(CreateScheduleRequest request, long nowMillis) {
    JobProgress.Builder progress = JobProgress.newBuilder();
    progress
        .getScheduleBuilder()
        .setProcessedThroughMillis(nowMillis)
        .getInfoBuilder()
        .setCreateTime(Times.toTimestamp(nowMillis));
    return new Job(
        JobDefinition.newBuilder()
            .setCreationRequestId(request.getRequestId())
            .setSchedule(
                ScheduleDefinition.newBuilder()
                    .setScheduleId(request.getScheduleId())
                    .setSchedule(request.getSchedule())
                    .setMemo(request.getMemo())
                    .setSearchAttributes(request.getSearchAttributes())
                    .setRevision(1))
            .build(),
        progress.build());
  }
}
