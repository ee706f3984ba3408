package dev.anabranch.server.api.schedule;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Times;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.job.ScheduleEdit;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.api.job.Job;
import dev.anabranch.server.api.job.ServerCalls;
import dev.anabranch.server.leader.workflow.LeaderCall;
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
    String inputId = InputIds.forScheduleEdit(request.getRequestId());
    return call.updateWorkflow(
        List.of(inputId),
        update -> {
          Decision decision = update.getDecision();
          if (!update.hasInput(inputId)
              && !isCreatedBy(decision.getRun(), request.getRequestId())) {
            requireNoSchedule(decision, request);
            new ScheduleEdits(decision)
                .applyEdit(inputId, ScheduleEdit.newBuilder().setCreate(request));
          }
          CreateScheduleResponse.Builder response = CreateScheduleResponse.newBuilder();
          // The schedule of a retry can have been deleted or replaced since.
          if (decision.hasOpenRun() && isCreatedBy(decision.getRun(), request.getRequestId())) {
            response.setConflictToken(
                ScheduleViews.getConflictToken(ScheduleEditor.loadSchedule(decision.getRun())));
          }
          return response.build();
        });
  }

  static CompletableFuture<UpdateScheduleResponse> updateSchedule(
      LeaderCall call, UpdateScheduleRequest request) {
    return editOnce(call, request.getRequestId(), ScheduleEdit.newBuilder().setUpdate(request))
        .thenApply(_ -> UpdateScheduleResponse.getDefaultInstance());
  }

  static CompletableFuture<PatchScheduleResponse> patchSchedule(
      LeaderCall call, PatchScheduleRequest request) {
    return editOnce(call, request.getRequestId(), ScheduleEdit.newBuilder().setPatch(request))
        .thenApply(_ -> PatchScheduleResponse.getDefaultInstance());
  }

  static CompletableFuture<DeleteScheduleResponse> deleteSchedule(
      LeaderCall call, DeleteScheduleRequest request) {
    return editOnce(call, call.getCallId(), ScheduleEdit.newBuilder().setDelete(request))
        .thenApply(_ -> DeleteScheduleResponse.getDefaultInstance());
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

  /** Completes with false for a retry. A client can reuse the request ID of its creation. */
  private static CompletableFuture<Boolean> editOnce(
      LeaderCall call, String requestId, ScheduleEdit.Builder edit) {
    String plainId = InputIds.forScheduleEdit(requestId);
    String reusedId = plainId + "/edit";
    return call.updateWorkflow(
        List.of(plainId, reusedId),
        update -> {
          RunState run = update.getDecision().getRun();
          String inputId = isCreatedBy(run, requestId) ? reusedId : plainId;
          if (update.hasInput(inputId)) {
            return false;
          }
          ByteString token = edit.getUpdate().getConflictToken();
          if (!token.isEmpty()
              && !token.equals(ScheduleViews.getConflictToken(ScheduleEditor.loadSchedule(run)))) {
            throw new ApiException(
                Code.FAILED_PRECONDITION,
                "The schedule has changed since the conflict token was read.");
          }
          new ScheduleEdits(update.getDecision()).applyEdit(inputId, edit);
          return true;
        });
  }

  private static boolean isCreatedBy(RunState run, String requestId) {
    Job job = Job.findInRun(run);
    return job != null && job.definition().getCreationRequestId().equals(requestId);
  }

  private static void requireNoSchedule(Decision decision, CreateScheduleRequest request) {
    if (decision.hasOpenRun()) {
      // SDKs recognize an existing schedule by this detail.
      throw new ApiException(
          Code.ALREADY_EXISTS,
          "Schedule " + request.getScheduleId() + " is already registered.",
          WorkflowExecutionAlreadyStartedFailure.newBuilder()
              .setRunId(decision.getRun().getRunId())
              .build());
    }
  }

  private static CompletableFuture<ScheduleEditor> readSchedule(LeaderCall call) {
    return call.getPartition()
        .readWorkflow(call.getKey())
        .thenApply(snapshot -> ScheduleEditor.loadSchedule(snapshot.state().getRun()));
  }
}
