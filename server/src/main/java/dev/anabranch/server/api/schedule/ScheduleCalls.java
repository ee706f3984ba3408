package dev.anabranch.server.api.schedule;

import static dev.anabranch.server.namespace.attribute.SearchAttributeTypes.validateAttributes;

import com.google.protobuf.Message;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.frontend.WorkflowApi;
import dev.anabranch.server.api.frontend.WorkflowRouter;
import dev.anabranch.server.api.job.Job;
import dev.anabranch.server.api.job.JobIntents;
import dev.anabranch.server.api.job.JobLister;
import dev.anabranch.server.api.job.JobStep;
import dev.anabranch.server.api.job.JobType;
import dev.anabranch.server.api.job.ServerCalls;
import dev.anabranch.server.api.visibility.ChainLister;
import dev.anabranch.server.leader.request.RequestPolicy;
import dev.anabranch.server.leader.workflow.CallKind;
import dev.anabranch.server.leader.workflow.WorkflowEndpoint;
import dev.anabranch.server.leader.workflow.WorkflowMethod;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.workflowservice.v1.CountSchedulesRequest;
import io.temporal.api.workflowservice.v1.CountSchedulesResponse;
import io.temporal.api.workflowservice.v1.CountWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.CreateScheduleRequest;
import io.temporal.api.workflowservice.v1.CreateScheduleResponse;
import io.temporal.api.workflowservice.v1.DeleteScheduleRequest;
import io.temporal.api.workflowservice.v1.DeleteScheduleResponse;
import io.temporal.api.workflowservice.v1.DescribeScheduleRequest;
import io.temporal.api.workflowservice.v1.DescribeScheduleResponse;
import io.temporal.api.workflowservice.v1.ListScheduleMatchingTimesRequest;
import io.temporal.api.workflowservice.v1.ListScheduleMatchingTimesResponse;
import io.temporal.api.workflowservice.v1.ListSchedulesRequest;
import io.temporal.api.workflowservice.v1.ListSchedulesResponse;
import io.temporal.api.workflowservice.v1.PatchScheduleRequest;
import io.temporal.api.workflowservice.v1.PatchScheduleResponse;
import io.temporal.api.workflowservice.v1.UpdateScheduleRequest;
import io.temporal.api.workflowservice.v1.UpdateScheduleResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.concurrent.CompletableFuture;

/** Validates Temporal's schedule calls, and routes them to the schedule's partition. */
public final class ScheduleCalls {
  private static final WorkflowMethod<CreateScheduleRequest, CreateScheduleResponse> CREATE =
      WorkflowMethod.forGrpcMethod(
              WorkflowServiceGrpc.getCreateScheduleMethod(), CallKind.CLIENT_WRITE)
          .withPolicy(_ -> RequestPolicy.JOB_CHANGE);
  private static final WorkflowMethod<UpdateScheduleRequest, UpdateScheduleResponse> UPDATE =
      WorkflowMethod.forGrpcMethod(
              WorkflowServiceGrpc.getUpdateScheduleMethod(), CallKind.CLIENT_WRITE)
          .withPolicy(_ -> RequestPolicy.JOB_CHANGE);
  private static final WorkflowMethod<PatchScheduleRequest, PatchScheduleResponse> PATCH =
      WorkflowMethod.forGrpcMethod(
              WorkflowServiceGrpc.getPatchScheduleMethod(), CallKind.CLIENT_WRITE)
          .withPolicy(_ -> RequestPolicy.JOB_CHANGE);
  private static final WorkflowMethod<DeleteScheduleRequest, DeleteScheduleResponse> DELETE =
      WorkflowMethod.forGrpcMethod(
              WorkflowServiceGrpc.getDeleteScheduleMethod(), CallKind.CLIENT_WRITE)
          .withPolicy(_ -> RequestPolicy.JOB_CHANGE);
  private static final WorkflowMethod<DescribeScheduleRequest, DescribeScheduleResponse> DESCRIBE =
      WorkflowMethod.forGrpcMethod(
              WorkflowServiceGrpc.getDescribeScheduleMethod(), CallKind.FORWARDED_READ)
          .withPolicy(_ -> RequestPolicy.JOB_READ);
  private static final WorkflowMethod<
          ListScheduleMatchingTimesRequest, ListScheduleMatchingTimesResponse>
      LIST_TIMES =
          WorkflowMethod.forGrpcMethod(
                  WorkflowServiceGrpc.getListScheduleMatchingTimesMethod(), CallKind.FORWARDED_READ)
              .withPolicy(_ -> RequestPolicy.JOB_READ);

  private final NamespaceDirectory directory;
  private final WorkflowRouter router;
  private final ServerCalls calls;
  private final JobLister lister;
  private final NodeClock clock;
  private final JobIntents intents;

  /** Registers the handlers at this node's partition leaders. Call it before the node starts. */
  public ScheduleCalls(
      NamespaceDirectory directory,
      WorkflowApi workflowApi,
      ServerCalls calls,
      ChainLister lister,
      NodeClock clock,
      JobIntents intents) {
    this.directory = directory;
    this.router = workflowApi.getRouter();
    this.calls = calls;
    this.lister = new JobLister(calls, lister);
    this.clock = clock;
    this.intents = intents;
    WorkflowEndpoint endpoint = workflowApi.getEndpoint();
    endpoint.register(CREATE, ScheduleHandlers::createSchedule);
    endpoint.register(UPDATE, ScheduleHandlers::updateSchedule);
    endpoint.register(PATCH, ScheduleHandlers::patchSchedule);
    endpoint.register(DELETE, ScheduleHandlers::deleteSchedule);
    endpoint.register(DESCRIBE, new ScheduleHandlers(calls, clock)::describeSchedule);
    endpoint.register(LIST_TIMES, ScheduleHandlers::listMatchingTimes);
  }

  public JobStep createStep() {
    return new ScheduleStep(calls, intents, clock);
  }

  public void registerCalls(ApiDispatcher api) {
    api.register(WorkflowServiceGrpc.getCreateScheduleMethod(), this::createSchedule);
    api.register(WorkflowServiceGrpc.getUpdateScheduleMethod(), this::updateSchedule);
    api.register(WorkflowServiceGrpc.getPatchScheduleMethod(), this::patchSchedule);
    api.register(
        WorkflowServiceGrpc.getDeleteScheduleMethod(),
        (request, context) ->
            routeCall(DELETE, request.getNamespace(), request.getScheduleId(), request, context));
    api.register(WorkflowServiceGrpc.getDescribeScheduleMethod(), this::describeSchedule);
    api.register(WorkflowServiceGrpc.getListScheduleMatchingTimesMethod(), this::listMatchingTimes);
    api.register(
        WorkflowServiceGrpc.getListSchedulesMethod(), (request, _) -> listSchedules(request));
    api.register(
        WorkflowServiceGrpc.getCountSchedulesMethod(), (request, _) -> countSchedules(request));
  }

  private CompletableFuture<CreateScheduleResponse> createSchedule(
      CreateScheduleRequest request, CallContext context) {
    NamespaceRecord namespace = directory.getByName(request.getNamespace());
    CreateScheduleRequest validated =
        request.toBuilder()
            .setRequestId(ensureRequestId(request.getRequestId()))
            .setSchedule(ScheduleValidator.normalizeSchedule(namespace, request.getSchedule()))
            .setSearchAttributes(validateAttributes(namespace, request.getSearchAttributes()))
            .build();
    return routeCall(CREATE, request.getNamespace(), request.getScheduleId(), validated, context);
  }

  private CompletableFuture<UpdateScheduleResponse> updateSchedule(
      UpdateScheduleRequest request, CallContext context) {
    NamespaceRecord namespace = directory.getByName(request.getNamespace());
    UpdateScheduleRequest.Builder validated =
        request.toBuilder()
            .setRequestId(ensureRequestId(request.getRequestId()))
            .setSchedule(ScheduleValidator.normalizeSchedule(namespace, request.getSchedule()));
    if (request.hasSearchAttributes()) {
      validated.setSearchAttributes(validateAttributes(namespace, request.getSearchAttributes()));
    }
    return routeCall(
        UPDATE, request.getNamespace(), request.getScheduleId(), validated.build(), context);
  }

  /**
   * An SDK's update writes the description back without its conflict token, through any node. So no
   * replica answers in place of the active site.
   */
  private CompletableFuture<DescribeScheduleResponse> describeSchedule(
      DescribeScheduleRequest request, CallContext context) {
    return routeCall(DESCRIBE, request.getNamespace(), request.getScheduleId(), request, context);
  }

  private CompletableFuture<PatchScheduleResponse> patchSchedule(
      PatchScheduleRequest request, CallContext context) {
    PatchScheduleRequest validated =
        request.toBuilder().setRequestId(ensureRequestId(request.getRequestId())).build();
    return routeCall(PATCH, request.getNamespace(), request.getScheduleId(), validated, context);
  }

  private CompletableFuture<ListScheduleMatchingTimesResponse> listMatchingTimes(
      ListScheduleMatchingTimesRequest request, CallContext context) {
    if (!request.hasEndTime()
        || !Timestamps.isValid(request.getStartTime())
        || !Timestamps.isValid(request.getEndTime())) {
      throw Errors.createInvalidArgument("StartTime and EndTime must be valid times.");
    }
    WorkflowKey key = resolveSchedule(request.getNamespace(), request.getScheduleId());
    return router.readDescription(LIST_TIMES, key, request, context);
  }

  private CompletableFuture<ListSchedulesResponse> listSchedules(ListSchedulesRequest request) {
    return lister
        .listJobs(
            request.getNamespace(),
            createQuery(request.getQuery()),
            request.getMaximumPageSize(),
            request.getNextPageToken())
        .thenApply(this::createListResponse);
  }

  private ListSchedulesResponse createListResponse(JobLister.Page page) {
    ListSchedulesResponse.Builder response =
        ListSchedulesResponse.newBuilder().setNextPageToken(page.nextPageToken());
    for (Job job : page.jobs()) {
      response.addSchedules(
          ScheduleViews.createListEntry(new ScheduleEditor(job), clock.getWallClockMillis()));
    }
    return response.build();
  }

  private CompletableFuture<CountSchedulesResponse> countSchedules(CountSchedulesRequest request) {
    return calls
        .callMethod(
            WorkflowServiceGrpc.getCountWorkflowExecutionsMethod(),
            CountWorkflowExecutionsRequest.newBuilder()
                .setNamespace(request.getNamespace())
                .setQuery(createQuery(request.getQuery()))
                .build())
        .thenApply(count -> CountSchedulesResponse.newBuilder().setCount(count.getCount()).build());
  }

  private static String createQuery(String condition) {
    String isOpen = "ExecutionStatus = 'Running'";
    return JobType.SCHEDULE.createQuery(
        condition.isBlank() ? isOpen : isOpen + " AND (" + condition + ")");
  }

  private String ensureRequestId(String requestId) {
    WorkflowLimits.DEFAULTS.checkIdLength("RequestId", requestId);
    return router.ensureRequestId(requestId);
  }

  private <Q extends Message, R extends Message> CompletableFuture<R> routeCall(
      WorkflowMethod<Q, R> method,
      String namespace,
      String scheduleId,
      Q request,
      CallContext context) {
    return router.callWorkflow(method, resolveSchedule(namespace, scheduleId), request, context);
  }

  private WorkflowKey resolveSchedule(String namespace, String scheduleId) {
    return router.resolveWorkflow(
        namespace,
        WorkflowLimits.DEFAULTS.toCheckedWorkflowId(
            "ScheduleId", scheduleId, JobType.SCHEDULE::getWorkflowId));
  }
}
