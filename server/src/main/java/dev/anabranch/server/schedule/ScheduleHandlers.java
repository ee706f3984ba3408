package dev.anabranch.server.schedule;

import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Times;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.job.ScheduleEdit;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.server.job.Job;
import dev.anabranch.server.job.ServerCalls;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.workflow.LeaderCall;
import io.temporal.api.errordetails.v1.WorkflowExecutionAlreadyStartedFailure;
import io.temporal.api.workflowservice.v1.CreateScheduleRequest;
import io.temporal.api.workflowservice.v1.CreateScheduleResponse;
import io.temporal.api.workflowservice.v1.DeleteScheduleRequest;
import io.temporal.api.workflowservice.v1.DeleteScheduleResponse;
import io.temporal.api.workflowservice.v1.DescribeScheduleRequest;
import io.temporal.api.workflowservice.v1.DescribeScheduleResponse;
import io.temporal.api.workflowservice.v1.ListScheduleMatchingTimesRequest;
import io.temporal.api.workflowservice.v1.ListScheduleMatchingTimesResponse;
import io.temporal.api.workflowservice.v1.PatchScheduleRequest;
import io.temporal.api.workflowservice.v1.PatchScheduleResponse;
import io.temporal.api.workflowservice.v1.UpdateScheduleRequest;
import io.temporal.api.workflowservice.v1.UpdateScheduleResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The schedule calls at the leader of the schedule's partition. Requests arrive validated. */
record ScheduleHandlers(ServerCalls calls, NodeClock clock) {
  static CompletableFuture<CreateScheduleResponse> createSchedule(
      LeaderCall call, CreateScheduleRequest request) {
    return call.updateWorkflow(
        List.of(InputIds.forScheduleEdit(request.getRequestId())),
        update -> {
          Decision decision = update.getDecision();
          if (decision.hasOpenRun()) {
            requireRetriedCreation(decision, request);
          } else if (isApplied(update, request.getRequestId())) {
            // The schedule has been deleted since.
            return CreateScheduleResponse.getDefaultInstance();
          } else {
            ScheduleEdits.acceptEdit(
                update, request.getRequestId(), ScheduleEdit.newBuilder().setCreate(request));
          }
          return CreateScheduleResponse.newBuilder()
              .setConflictToken(
                  ScheduleViews.getConflictToken(ScheduleEditor.loadSchedule(decision.getRun())))
              .build();
        });
  }

  static CompletableFuture<UpdateScheduleResponse> updateSchedule(
      LeaderCall call, UpdateScheduleRequest request) {
    return call.updateWorkflow(
        List.of(InputIds.forScheduleEdit(request.getRequestId())),
        update -> {
          ScheduleEditor schedule = ScheduleEditor.loadSchedule(update.getDecision().getRun());
          if (!isRetriedEdit(update, schedule, request.getRequestId())) {
            if (!request.getConflictToken().isEmpty()
                && !request.getConflictToken().equals(ScheduleViews.getConflictToken(schedule))) {
              throw new ApiException(
                  Code.FAILED_PRECONDITION,
                  "The schedule has changed since the conflict token was read.");
            }
            ScheduleEdits.acceptEdit(
                update, request.getRequestId(), ScheduleEdit.newBuilder().setUpdate(request));
          }
          return UpdateScheduleResponse.getDefaultInstance();
        });
  }

  static CompletableFuture<PatchScheduleResponse> patchSchedule(
      LeaderCall call, PatchScheduleRequest request) {
    return call.updateWorkflow(
        List.of(InputIds.forScheduleEdit(request.getRequestId())),
        update -> {
          ScheduleEditor schedule = ScheduleEditor.loadSchedule(update.getDecision().getRun());
          if (!isRetriedEdit(update, schedule, request.getRequestId())) {
            ScheduleEdits.acceptEdit(
                update, request.getRequestId(), ScheduleEdit.newBuilder().setPatch(request));
          }
          return PatchScheduleResponse.getDefaultInstance();
        });
  }

  /** After a retry, an earlier attempt of this call may have deleted the schedule. */
  static CompletableFuture<DeleteScheduleResponse> deleteSchedule(
      LeaderCall call, DeleteScheduleRequest request) {
    return call.updateWorkflow(
        List.of(),
        update -> {
          Decision decision = update.getDecision();
          if (decision.hasOpenRun() || !decision.hasRun() || !call.isRetry()) {
            ScheduleEdits.acceptEdit(update, "", ScheduleEdit.newBuilder().setDelete(request));
          }
          return DeleteScheduleResponse.getDefaultInstance();
        });
  }

  /**
   * Shows the running workflow as closed if it is, which a step may not have stored yet. It shows
   * no pause that is not stored, because that would follow the client's unpause.
   */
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

  /** Under format version 2, only the recent request IDs are known. */
  private static boolean isRetriedEdit(
      WorkflowTransaction update, ScheduleEditor schedule, String requestId) {
    return schedule.hasRequest(requestId)
        || (isApplied(update, requestId)
            && !requestId.equals(schedule.getJob().definition().getCreationRequestId()));
  }

  private static boolean isApplied(WorkflowTransaction update, String requestId) {
    InputOccurrence edit = update.findInput(InputIds.forScheduleEdit(requestId));
    return edit != null && edit.getDisposition() == InputDisposition.INPUT_DISPOSITION_DELIVERED;
  }

  private static void requireRetriedCreation(Decision decision, CreateScheduleRequest request) {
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
  }
}
