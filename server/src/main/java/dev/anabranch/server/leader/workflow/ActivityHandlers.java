package dev.anabranch.server.leader.workflow;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.anabranch.engine.activity.ActivityTaskHandler;
import dev.anabranch.engine.activity.MultiSiteSteps;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.TaskTokens;
import dev.anabranch.protocol.state.TaskToken;
import io.temporal.api.workflowservice.v1.RecordActivityTaskHeartbeatRequest;
import io.temporal.api.workflowservice.v1.RecordActivityTaskHeartbeatResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCanceledRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedRequest;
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
          return ActivityIdConflicts.readConflicts(call, token, request)
              .thenCompose(
                  conflictCheck ->
                      new ActivityReport<>(call, method, token, request)
                          .decideReport(
                              update -> {
                                conflictCheck.accept(update.getDecision());
                                if (MultiSiteSteps.canBeMultiSite(update.getDecision(), token)) {
                                  update.getConfirmationWait().requireConfirmation();
                                }
                                return handler.handleReport(update.getDecision(), token, request);
                              }));
        });
  }

  private static CompletableFuture<RecordActivityTaskHeartbeatResponse> recordHeartbeat(
      LeaderCall call, RecordActivityTaskHeartbeatRequest request) {
    TaskToken token = TaskTokens.parseToken(request.getTaskToken());
    return new ActivityReport<>(call, WorkflowMethods.RECORD_HEARTBEAT, token, request)
        .decideReport(
            update -> ActivityTaskHandler.recordHeartbeat(update.getDecision(), token, request));
  }

  @FunctionalInterface
  private interface ReportHandler<Q, R> {
    R handleReport(Decision decision, TaskToken token, Q request);
  }
}
