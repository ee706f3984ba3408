package dev.anabranch.server.leader.workflow;

import static dev.anabranch.server.leader.workflow.CallKind.CLIENT_WRITE;
import static dev.anabranch.server.leader.workflow.CallKind.READ;
import static dev.anabranch.server.leader.workflow.CallKind.RELAYED;
import static dev.anabranch.server.leader.workflow.WorkflowMethod.forGrpcMethod;

import dev.anabranch.engine.run.StartHandler;
import dev.anabranch.engine.signal.SignalWithStartRequests;
import dev.anabranch.server.leader.request.RequestPolicy;
import dev.anabranch.server.leader.request.RunSelector;
import io.temporal.api.workflowservice.v1.DeleteWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.DeleteWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryResponse;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryReverseRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryReverseResponse;
import io.temporal.api.workflowservice.v1.QueryWorkflowRequest;
import io.temporal.api.workflowservice.v1.QueryWorkflowResponse;
import io.temporal.api.workflowservice.v1.RecordActivityTaskHeartbeatRequest;
import io.temporal.api.workflowservice.v1.RecordActivityTaskHeartbeatResponse;
import io.temporal.api.workflowservice.v1.RequestCancelWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.RequestCancelWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.ResetStickyTaskQueueRequest;
import io.temporal.api.workflowservice.v1.ResetStickyTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCanceledRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCanceledResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedResponse;
import io.temporal.api.workflowservice.v1.RespondQueryTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondQueryTaskCompletedResponse;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedResponse;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskFailedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskFailedResponse;
import io.temporal.api.workflowservice.v1.SignalWithStartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.SignalWithStartWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.TerminateWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.TerminateWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;

/** The Temporal calls that partition leaders serve. */
public final class WorkflowMethods {
  public static final WorkflowMethod<StartWorkflowExecutionRequest, StartWorkflowExecutionResponse>
      START =
          forGrpcMethod(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), CLIENT_WRITE)
              .withPolicy(
                  request ->
                      StartHandler.terminatesOpenRun(request)
                          ? RequestPolicy.REPLACING_START
                          : RequestPolicy.SINGLE_SITE);
  public static final WorkflowMethod<
          SignalWorkflowExecutionRequest, SignalWorkflowExecutionResponse>
      SIGNAL =
          forGrpcMethod(WorkflowServiceGrpc.getSignalWorkflowExecutionMethod(), CLIENT_WRITE)
              .withPolicy(
                  request ->
                      RequestPolicy.forSignal(
                          new RunSelector(request.getWorkflowExecution(), ""),
                          request.getRequestId()));
  public static final WorkflowMethod<
          SignalWithStartWorkflowExecutionRequest, SignalWithStartWorkflowExecutionResponse>
      SIGNAL_WITH_START =
          forGrpcMethod(
                  WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod(), CLIENT_WRITE)
              .withPolicy(
                  request ->
                      StartHandler.terminatesOpenRun(
                              SignalWithStartRequests.toStartRequest(request))
                          ? RequestPolicy.REPLACING_START
                          : RequestPolicy.forSignal(
                              RunSelector.CURRENT_RUN, request.getRequestId()));
  public static final WorkflowMethod<
          RequestCancelWorkflowExecutionRequest, RequestCancelWorkflowExecutionResponse>
      REQUEST_CANCEL =
          forGrpcMethod(WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod(), CLIENT_WRITE)
              .withPolicy(
                  request ->
                      RequestPolicy.forCancellation(
                          new RunSelector(
                              request.getWorkflowExecution(), request.getFirstExecutionRunId())));
  public static final WorkflowMethod<
          TerminateWorkflowExecutionRequest, TerminateWorkflowExecutionResponse>
      TERMINATE =
          forGrpcMethod(WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod(), CLIENT_WRITE)
              .withPolicy(
                  request ->
                      RequestPolicy.forStop(
                          new RunSelector(
                              request.getWorkflowExecution(), request.getFirstExecutionRunId())));
  public static final WorkflowMethod<
          DeleteWorkflowExecutionRequest, DeleteWorkflowExecutionResponse>
      DELETE =
          forGrpcMethod(WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod(), CLIENT_WRITE)
              .withPolicy(
                  request ->
                      RequestPolicy.forStop(new RunSelector(request.getWorkflowExecution(), "")));
  public static final WorkflowMethod<
          DescribeWorkflowExecutionRequest, DescribeWorkflowExecutionResponse>
      DESCRIBE = forGrpcMethod(WorkflowServiceGrpc.getDescribeWorkflowExecutionMethod(), READ);
  public static final WorkflowMethod<
          GetWorkflowExecutionHistoryRequest, GetWorkflowExecutionHistoryResponse>
      GET_HISTORY =
          forGrpcMethod(WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(), READ)
              .withMaxWait(Duration.ofSeconds(20));
  public static final WorkflowMethod<
          GetWorkflowExecutionHistoryReverseRequest, GetWorkflowExecutionHistoryReverseResponse>
      GET_HISTORY_REVERSE =
          forGrpcMethod(WorkflowServiceGrpc.getGetWorkflowExecutionHistoryReverseMethod(), READ);
  public static final WorkflowMethod<QueryWorkflowRequest, QueryWorkflowResponse> QUERY =
      forGrpcMethod(WorkflowServiceGrpc.getQueryWorkflowMethod(), RELAYED)
          .withMaxWait(Duration.ofSeconds(60));
  public static final WorkflowMethod<
          RespondQueryTaskCompletedRequest, RespondQueryTaskCompletedResponse>
      COMPLETE_QUERY =
          forGrpcMethod(WorkflowServiceGrpc.getRespondQueryTaskCompletedMethod(), RELAYED);
  public static final WorkflowMethod<
          RespondWorkflowTaskCompletedRequest, RespondWorkflowTaskCompletedResponse>
      COMPLETE_WORKFLOW_TASK =
          forGrpcMethod(WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(), RELAYED);
  public static final WorkflowMethod<
          RespondWorkflowTaskFailedRequest, RespondWorkflowTaskFailedResponse>
      FAIL_WORKFLOW_TASK =
          forGrpcMethod(WorkflowServiceGrpc.getRespondWorkflowTaskFailedMethod(), RELAYED);
  public static final WorkflowMethod<ResetStickyTaskQueueRequest, ResetStickyTaskQueueResponse>
      RESET_STICKY_QUEUE =
          forGrpcMethod(WorkflowServiceGrpc.getResetStickyTaskQueueMethod(), RELAYED);
  public static final WorkflowMethod<
          RespondActivityTaskCompletedRequest, RespondActivityTaskCompletedResponse>
      COMPLETE_ACTIVITY =
          forGrpcMethod(WorkflowServiceGrpc.getRespondActivityTaskCompletedMethod(), RELAYED);
  public static final WorkflowMethod<
          RespondActivityTaskFailedRequest, RespondActivityTaskFailedResponse>
      FAIL_ACTIVITY =
          forGrpcMethod(WorkflowServiceGrpc.getRespondActivityTaskFailedMethod(), RELAYED);
  public static final WorkflowMethod<
          RespondActivityTaskCanceledRequest, RespondActivityTaskCanceledResponse>
      CANCEL_ACTIVITY =
          forGrpcMethod(WorkflowServiceGrpc.getRespondActivityTaskCanceledMethod(), RELAYED);
  public static final WorkflowMethod<
          RecordActivityTaskHeartbeatRequest, RecordActivityTaskHeartbeatResponse>
      RECORD_HEARTBEAT =
          forGrpcMethod(WorkflowServiceGrpc.getRecordActivityTaskHeartbeatMethod(), RELAYED);

  private WorkflowMethods() {}
}
