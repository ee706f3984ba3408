package dev.anabranch.server.workflow;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.anabranch.engine.activity.ActivityTaskHandler;
import dev.anabranch.engine.activity.MultiSiteSteps;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.TaskTokens;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.server.partition.WorkflowTransaction;
import io.temporal.api.workflowservice.v1.RecordActivityTaskHeartbeatRequest;
import io.temporal.api.workflowservice.v1.RecordActivityTaskHeartbeatResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCanceledRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Serves workers' reports on activities. */
final class ActivityHandlers {
  private ActivityHandlers() {}

  static void registerHandlers(WorkflowEndpoint endpoint) {
    registerOutcome(
        endpoint,
        WorkflowMethods.COMPLETE_ACTIVITY,
        RespondActivityTaskCompletedRequest::getTaskToken,
        ActivityTaskHandler::handleCompletion);
    registerOutcome(
        endpoint,
        WorkflowMethods.FAIL_ACTIVITY,
        RespondActivityTaskFailedRequest::getTaskToken,
        ActivityTaskHandler::handleFailure);
    registerOutcome(
        endpoint,
        WorkflowMethods.CANCEL_ACTIVITY,
        RespondActivityTaskCanceledRequest::getTaskToken,
        ActivityTaskHandler::cancel);
    endpoint.register(WorkflowMethods.RECORD_HEARTBEAT, ActivityHandlers::recordHeartbeat);
  }

  private static <Q extends Message, R extends Message> void registerOutcome(
      WorkflowEndpoint endpoint,
      WorkflowMethod<Q, R> method,
      Function<Q, ByteString> tokenGetter,
      ReportHandler<Q, R> handler) {
    endpoint.register(
        method,
        (call, request) -> {
          TaskToken token = TaskTokens.parseToken(tokenGetter.apply(request));
          return decideReport(
              call,
              token,
              method.responseParser(),
              update -> {
                if (MultiSiteSteps.canBeMultiSite(update.getDecision(), token)) {
                  update.getConfirmationWait().requireConfirmation();
                }
                return handler.handleReport(update.getDecision(), token, request);
              });
        });
  }

  private static CompletableFuture<RecordActivityTaskHeartbeatResponse> recordHeartbeat(
      LeaderCall call, RecordActivityTaskHeartbeatRequest request) {
    TaskToken token = TaskTokens.parseToken(request.getTaskToken());
    return decideReport(
        call,
        token,
        RecordActivityTaskHeartbeatResponse.parser(),
        update -> ActivityTaskHandler.recordHeartbeat(update.getDecision(), token, request));
  }

  /** An activity ID also matches later attempts, later activities and later runs. */
  private static <R extends Message> CompletableFuture<R> decideReport(
      LeaderCall call,
      TaskToken token,
      Parser<R> responseParser,
      Function<WorkflowTransaction, R> handler) {
    return token.getActivityId().isEmpty()
        ? call.updateWorkflow(List.of(), handler)
        : call.updateWorkflowOnce(responseParser, handler);
  }

  @FunctionalInterface
  private interface ReportHandler<Q, R> {
    R handleReport(Decision decision, TaskToken token, Q request);
  }
}
