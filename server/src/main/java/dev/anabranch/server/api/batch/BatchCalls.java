package dev.anabranch.server.api.batch;

import com.google.protobuf.Message;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.ListBatchFailuresRequest;
import dev.anabranch.protocol.admin.ListBatchFailuresResponse;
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
import dev.anabranch.server.leader.workflow.LeaderCall;
import dev.anabranch.server.leader.workflow.WorkflowEndpoint;
import dev.anabranch.server.leader.workflow.WorkflowMethod;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.workflowservice.v1.DescribeBatchOperationRequest;
import io.temporal.api.workflowservice.v1.DescribeBatchOperationResponse;
import io.temporal.api.workflowservice.v1.ListBatchOperationsRequest;
import io.temporal.api.workflowservice.v1.ListBatchOperationsResponse;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import io.temporal.api.workflowservice.v1.StartBatchOperationResponse;
import io.temporal.api.workflowservice.v1.StopBatchOperationRequest;
import io.temporal.api.workflowservice.v1.StopBatchOperationResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.concurrent.CompletableFuture;

/** Validates Temporal's batch calls, and routes them to the partition of the operation's job. */
public final class BatchCalls {
  private static final WorkflowMethod<StartBatchOperationRequest, StartBatchOperationResponse>
      START =
          WorkflowMethod.forGrpcMethod(
                  WorkflowServiceGrpc.getStartBatchOperationMethod(), CallKind.CLIENT_WRITE)
              .withPolicy(_ -> RequestPolicy.JOB_CHANGE);
  private static final WorkflowMethod<StopBatchOperationRequest, StopBatchOperationResponse> STOP =
      WorkflowMethod.forGrpcMethod(
              WorkflowServiceGrpc.getStopBatchOperationMethod(), CallKind.CLIENT_WRITE)
          .withPolicy(_ -> RequestPolicy.JOB_CHANGE);
  private static final WorkflowMethod<DescribeBatchOperationRequest, DescribeBatchOperationResponse>
      DESCRIBE =
          WorkflowMethod.forGrpcMethod(
                  WorkflowServiceGrpc.getDescribeBatchOperationMethod(), CallKind.FORWARDED_READ)
              .withPolicy(_ -> RequestPolicy.JOB_READ);
  private static final WorkflowMethod<ListBatchFailuresRequest, ListBatchFailuresResponse>
      LIST_FAILURES =
          WorkflowMethod.forGrpcMethod(
                  AdminServiceGrpc.getListBatchFailuresMethod(), CallKind.FORWARDED_READ)
              .withPolicy(_ -> RequestPolicy.JOB_READ);

  private final WorkflowRouter router;
  private final ServerCalls calls;
  private final ChainLister lister;
  private final TargetInspector inspector;

  /** Registers the handlers at this node's partition leaders. Call it before the node starts. */
  public BatchCalls(WorkflowApi workflowApi, ServerCalls calls, ChainLister lister) {
    this.router = workflowApi.getRouter();
    this.calls = calls;
    this.lister = lister;
    this.inspector = new TargetInspector(workflowApi, calls);
    WorkflowEndpoint endpoint = workflowApi.getEndpoint();
    endpoint.register(START, this::createJob);
    endpoint.register(
        STOP,
        (call, _) -> call.makeDecision(decision -> BatchJobs.stopBatch(decision, call.isRetry())));
    endpoint.register(DESCRIBE, (call, _) -> readJob(call).thenApply(BatchJobs::describeBatch));
    endpoint.register(LIST_FAILURES, (call, _) -> readJob(call).thenApply(BatchJobs::listFailures));
  }

  private static CompletableFuture<Job> readJob(LeaderCall call) {
    return call.getPartition()
        .readWorkflow(call.getKey())
        .thenApply(snapshot -> BatchJobs.loadJob(snapshot.state().getRun()));
  }

  public JobStep createStep(JobIntents intents, NodeRuntime runtime) {
    return new BatchStep(calls, lister, inspector, intents, runtime);
  }

  public void registerCalls(ApiDispatcher api) {
    api.register(WorkflowServiceGrpc.getStartBatchOperationMethod(), this::startBatch);
    api.register(
        WorkflowServiceGrpc.getStopBatchOperationMethod(),
        (request, context) ->
            routeCall(STOP, request.getNamespace(), request.getJobId(), request, context));
    api.register(
        WorkflowServiceGrpc.getDescribeBatchOperationMethod(),
        (request, context) ->
            router.readDescription(
                DESCRIBE,
                resolveBatch(request.getNamespace(), request.getJobId()),
                request,
                context));
    api.register(
        AdminServiceGrpc.getListBatchFailuresMethod(),
        (request, context) ->
            router.readDescription(
                LIST_FAILURES,
                resolveBatch(request.getNamespace(), request.getJobId()),
                request,
                context));
    api.register(
        WorkflowServiceGrpc.getListBatchOperationsMethod(), (request, _) -> listBatches(request));
  }

  private CompletableFuture<StartBatchOperationResponse> startBatch(
      StartBatchOperationRequest request, CallContext context) {
    if (request.getVisibilityQuery().isEmpty()
        == BatchTargets.listExplicitRuns(request).isEmpty()) {
      throw Errors.createInvalidArgument("Set exactly one of VisibilityQuery and Executions.");
    }
    if (request.getReason().isEmpty()) {
      throw Errors.createInvalidArgument("Reason is not set on request.");
    }
    var _ = BatchOperations.getType(request);
    if (request.hasResetOperation()) {
      var _ = ResetPoints.getTarget(request.getResetOperation());
    }
    return lister
        .validateQuery(request.getNamespace(), request.getVisibilityQuery())
        .thenCompose(
            _ -> routeCall(START, request.getNamespace(), request.getJobId(), request, context));
  }

  /** The cutoff is stored with the start, because the first step can run at any later time. */
  private CompletableFuture<StartBatchOperationResponse> createJob(
      LeaderCall call, StartBatchOperationRequest request) {
    return new BatchTargets(calls, lister, inspector, request)
        .readCutoff()
        .thenComposeAsync(
            cutoff ->
                call.makeDecision(
                    decision -> BatchJobs.startBatch(decision, request, cutoff, call.isRetry())),
            call.getPartition().getSession().getLoop());
  }

  private CompletableFuture<ListBatchOperationsResponse> listBatches(
      ListBatchOperationsRequest request) {
    String query = JobType.BATCH.createQuery("ExecutionStatus IN ('Running', 'Completed')");
    return new JobLister(calls, lister)
        .listJobs(request.getNamespace(), query, request.getPageSize(), request.getNextPageToken())
        .thenApply(
            page ->
                ListBatchOperationsResponse.newBuilder()
                    .addAllOperationInfo(
                        page.jobs().stream().map(BatchJobs::summarizeBatch).toList())
                    .setNextPageToken(page.nextPageToken())
                    .build());
  }

  private <Q extends Message, R extends Message> CompletableFuture<R> routeCall(
      WorkflowMethod<Q, R> method, String namespace, String jobId, Q request, CallContext context) {
    return router.callWorkflow(method, resolveBatch(namespace, jobId), request, context);
  }

  private WorkflowKey resolveBatch(String namespace, String jobId) {
    return router.resolveWorkflow(
        namespace,
        WorkflowLimits.DEFAULTS.toCheckedWorkflowId("JobId", jobId, JobType.BATCH::getWorkflowId));
  }
}
