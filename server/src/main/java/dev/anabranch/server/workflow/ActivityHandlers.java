package dev.anabranch.server.workflow;

import com.google.protobuf.ByteString;
import dev.anabranch.engine.activity.ActivityTaskHandler;
import dev.anabranch.engine.activity.MultiSiteSteps;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.TaskTokens;
import dev.anabranch.protocol.state.TaskToken;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Serves workers' reports on activities. */
final class ActivityHandlers {
  private ActivityHandlers() {}

  static void registerHandlers(WorkflowEndpoint endpoint) {
    endpoint.register(
        WorkflowMethods.COMPLETE_ACTIVITY,
        (call, request) ->
            handleOutcome(
                call, request.getTaskToken(), request, ActivityTaskHandler::handleCompletion));
    endpoint.register(
        WorkflowMethods.FAIL_ACTIVITY,
        (call, request) ->
            handleOutcome(
                call, request.getTaskToken(), request, ActivityTaskHandler::handleFailure));
    endpoint.register(
        WorkflowMethods.CANCEL_ACTIVITY,
        (call, request) ->
            handleOutcome(call, request.getTaskToken(), request, ActivityTaskHandler::cancel));
    endpoint.register(
        WorkflowMethods.RECORD_HEARTBEAT,
        (call, request) ->
            handleReport(
                call, request.getTaskToken(), request, ActivityTaskHandler::recordHeartbeat));
  }

  private static <Q, R> CompletableFuture<R> handleOutcome(
      LeaderCall call, ByteString tokenBytes, Q request, ReportHandler<Q, R> handler) {
    TaskToken token = TaskTokens.parseToken(tokenBytes);
    return call.updateWorkflow(
        List.of(),
        update -> {
          if (MultiSiteSteps.canBeMultiSite(update.getDecision(), token)) {
            update.getConfirmationWait().requireConfirmation();
          }
          return handler.handleReport(update.getDecision(), token, request);
        });
  }

  private static <Q, R> CompletableFuture<R> handleReport(
      LeaderCall call, ByteString tokenBytes, Q request, ReportHandler<Q, R> handler) {
    TaskToken token = TaskTokens.parseToken(tokenBytes);
    return call.makeDecision(decision -> handler.handleReport(decision, token, request));
  }

  @FunctionalInterface
  private interface ReportHandler<Q, R> {
    R handleReport(Decision decision, TaskToken token, Q request);
  }
}
