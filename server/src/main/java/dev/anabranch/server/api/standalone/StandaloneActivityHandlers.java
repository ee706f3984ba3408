package dev.anabranch.server.api.standalone;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.anabranch.engine.activity.StandaloneActivityDescriptions;
import dev.anabranch.engine.activity.StandaloneActivityHandler;
import dev.anabranch.engine.activity.StandaloneActivityStarter;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Fields;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.leader.workflow.LeaderCall;
import dev.anabranch.server.leader.workflow.ResultWaits;
import dev.anabranch.server.leader.workflow.StartLookup;
import io.temporal.api.activity.v1.ActivityExecutionInfo;
import io.temporal.api.workflowservice.v1.DescribeActivityExecutionRequest;
import io.temporal.api.workflowservice.v1.DescribeActivityExecutionResponse;
import io.temporal.api.workflowservice.v1.PollActivityExecutionRequest;
import io.temporal.api.workflowservice.v1.PollActivityExecutionResponse;
import io.temporal.api.workflowservice.v1.StartActivityExecutionRequest;
import io.temporal.api.workflowservice.v1.StartActivityExecutionResponse;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Starts and reads standalone activities at the partition leader. */
final class StandaloneActivityHandlers {
  private StandaloneActivityHandlers() {}

  static CompletableFuture<StartActivityExecutionResponse> startActivity(
      LeaderCall call, StartActivityExecutionRequest request) {
    return new StartLookup(call, request.getRequestId())
        .decideStart(
            (update, table) ->
                StartLookup.claimJoinedRun(
                    update.getDecision(),
                    StandaloneActivityStarter.startActivity(
                        update.getDecision(),
                        request,
                        ActivityIndex.createIndexFields(request),
                        table)))
        .thenApply(
            result ->
                StartActivityExecutionResponse.newBuilder()
                    .setRunId(result.runId())
                    .setStarted(result.started())
                    .build());
  }

  static CompletableFuture<PollActivityExecutionResponse> pollOutcome(
      LeaderCall call, PollActivityExecutionRequest request) {
    return ResultWaits.readUnlessStranded(
            call, request.getRunId(), () -> awaitRun(call, request.getRunId(), _ -> false))
        .thenApply(
            run ->
                Runs.isOpen(run)
                    ? PollActivityExecutionResponse.getDefaultInstance()
                    : PollActivityExecutionResponse.newBuilder()
                        .setRunId(run.getRunId())
                        .setOutcome(StandaloneActivityDescriptions.getOutcome(run))
                        .build());
  }

  static CompletableFuture<DescribeActivityExecutionResponse> describeActivity(
      LeaderCall call, DescribeActivityExecutionRequest request) {
    if (!request.getLongPollToken().isEmpty() && request.getRunId().isEmpty()) {
      throw Errors.createInvalidArgument("RunId is required when LongPollToken is set.");
    }
    Predicate<RunState> hasChanged =
        run -> !createPollToken(run).equals(request.getLongPollToken());
    return awaitRun(call, request.getRunId(), hasChanged)
        .thenApply(
            run ->
                hasChanged.test(run)
                    ? describeRun(run, request)
                    : DescribeActivityExecutionResponse.getDefaultInstance());
  }

  /** Returns the run when it is closed or {@code isReady}, or at the end of the long poll. */
  private static CompletableFuture<RunState> awaitRun(
      LeaderCall call, String runId, Predicate<RunState> isReady) {
    Predicate<RunState> isWaitOver = isReady.or(run -> !Runs.isOpen(run));
    return readRun(call, runId)
        .thenCompose(
            run ->
                isWaitOver.test(run)
                    ? completedFuture(run)
                    : awaitChange(call, run.getRunId(), isWaitOver));
  }

  private static CompletableFuture<RunState> awaitChange(
      LeaderCall call, String runId, Predicate<RunState> isWaitOver) {
    Predicate<RunState> condition = isWaitOver.or(run -> !run.getRunId().equals(runId));
    return call.getPartition()
        .awaitWorkflow(
            call.getKey(),
            snapshot -> condition.test(snapshot.state().getRun()),
            call.getWaitTime())
        .thenCompose(_ -> readRun(call, runId));
  }

  private static CompletableFuture<RunState> readRun(LeaderCall call, String runId) {
    return call.getPartition()
        .readRun(call.getKey(), runId)
        .thenApply(
            run -> {
              if (Runs.isOpen(run) && !StandaloneActivityHandler.isStandalone(run)) {
                throw Errors.createNotFound(
                    "%s is the ID of a workflow, not of an activity"
                        .formatted(call.getKey().workflowId()));
              }
              if (!Runs.isOpen(run)) {
                call.setSourceRun(run);
              }
              return run;
            });
  }

  /** Always includes the last failure and heartbeat, which older SDKs expect without asking. */
  private static DescribeActivityExecutionResponse describeRun(
      RunState run, DescribeActivityExecutionRequest request) {
    ActivityExecutionInfo.Builder info = StandaloneActivityDescriptions.describeActivity(run);
    // A run whose start has rolled back has no activity.
    info.setActivityId(request.getActivityId());
    // The Go SDK dereferences this field without a check.
    info.setSearchAttributes(ActivityIndex.removeIndexFields(run.getSearchAttributes()));
    var response =
        DescribeActivityExecutionResponse.newBuilder().setRunId(run.getRunId()).setInfo(info);
    if (request.getIncludeInput()) {
      var attributes = StandaloneActivityDescriptions.getActivity(run).getAttributes();
      Fields.copyIfSet(attributes.getInput(), response::setInput);
    }
    if (Runs.isOpen(run)) {
      response.setLongPollToken(createPollToken(run));
    } else if (request.getIncludeOutcome()) {
      response.setOutcome(StandaloneActivityDescriptions.getOutcome(run));
    }
    return response.build();
  }

  private static ByteString createPollToken(RunState run) {
    return ByteString.copyFrom(Longs.toByteArray(run.getTransitionCount()));
  }
}
