package dev.anabranch.server.leader.workflow;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.activity.MultiSiteSteps;
import dev.anabranch.engine.request.RequestReceipts;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.StateSizeLimit;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.Ropes;
import dev.anabranch.protocol.frontend.WorkflowCall;
import dev.anabranch.protocol.frontend.WorkflowReply;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.matching.StartedTask;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.leader.matching.OverdueQueues;
import dev.anabranch.server.leader.request.ConfirmationWaiter;
import dev.anabranch.server.leader.request.RequestPolicy;
import dev.anabranch.server.leader.request.WorkflowRequest;
import dev.anabranch.server.partition.ConfirmationWait;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.partition.metrics.CallTimer;
import dev.anabranch.server.partition.metrics.StepPhase;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.common.v1.ActivityType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One client call at the partition leader. Confined to the partition's loop. */
public final class LeaderCall {
  private final WorkflowLeader leader;
  private final WorkflowCall call;
  private final WorkflowKey key;
  private final WorkflowRequest request;
  private final IntakeCheck intakeCheck;
  private final CallTimer timer;
  private final List<CompletableFuture<StartedTask>> startedTasks = new ArrayList<>();
  private final OptionalLong initialVersion;
  private @Nullable ConfirmationWait confirmationWait;
  private boolean canStartTasks = true;
  private @Nullable RunState sourceRun;
  private @Nullable ActivityType resultType;
  private @Nullable WriteAttempt writeAttempt;

  LeaderCall(
      WorkflowLeader leader,
      WorkflowMethod<?, ?> method,
      WorkflowCall call,
      RequestPolicy policy,
      NodeClock clock,
      CallTimer timer) {
    this.timer = timer;
    this.intakeCheck = new IntakeCheck(leader, method, call, clock);
    this.leader = leader;
    this.call = call;
    this.key = new WorkflowKey(call.getNamespaceId(), call.getWorkflowId());
    this.request =
        new WorkflowRequest(
            leader.partition(),
            key,
            policy,
            new ConfirmationWaiter(
                leader.partition(),
                key.namespaceId(),
                clock,
                call.getTimeoutMillis(),
                !call.getIsServerCall()));
    this.initialVersion = findWritableVersion();
  }

  public WorkflowKey getKey() {
    return key;
  }

  public Partition getPartition() {
    return leader.partition();
  }

  /** Returns how long a long poll can wait before it must answer. */
  public Duration getWaitTime() {
    return Duration.ofMillis(call.getWaitMillis());
  }

  /** Returns whether an earlier attempt of this call may have been applied. */
  public boolean isRetry() {
    return call.getIsRetry();
  }

  /** Like {@link #updateWorkflow}, and then waits for the future that {@code handler} returns. */
  @SuppressWarnings("FutureReturnValueIgnored") // thenCompose flattens the nested future.
  public <R> CompletableFuture<R> updateWorkflowAndAwait(
      Function<WorkflowTransaction, CompletableFuture<R>> handler) {
    return updateWorkflow(List.of(), handler).thenCompose(Function.identity());
  }

  /**
   * Like {@link Partition#updateWorkflow}, and in the same transition starts new tasks for the
   * polls that came with the call.
   */
  public <R> CompletableFuture<R> updateWorkflow(
      List<String> inputIds, Function<WorkflowTransaction, R> handler) {
    Function<WorkflowTransaction, R> limitedHandler =
        update -> {
          requireExpectedChain(update.getDecision());
          intakeCheck.checkBeforeHandler(update.getDecision());
          R result = handler.apply(update);
          StateSizeLimit.checkGrowth(update.getDecision());
          intakeCheck.checkAfterHandler(update);
          return result;
        };
    return request.updateWorkflow(
        inputIds,
        update -> {
          timer.endPhase(StepPhase.LOAD);
          update.setCallTimer(timer);
          confirmationWait = update.getConfirmationWait();
          R result =
              writeAttempt == null
                  ? limitedHandler.apply(update)
                  : writeAttempt.runHandler(update, limitedHandler);
          if (canStartTasks && call.getPollersCount() > 0) {
            startedTasks.addAll(getTaskStarter().startTasks(update, call.getPollersList()));
          }
          return result;
        });
  }

  /** Like {@link #updateWorkflow}, for a handler that needs only the decision. */
  public <R> CompletableFuture<R> makeDecision(Function<Decision, R> handler) {
    return updateWorkflow(List.of(), update -> handler.apply(update.getDecision()));
  }

  /**
   * Like {@link #updateWorkflow}, for a request without an ID. The result is stored with the
   * decision, and a repetition of this call gets it without running {@code handler}. It would
   * otherwise act on whichever run, activity or attempt is current by then.
   */
  public <R extends Message> CompletableFuture<R> updateWorkflowOnce(
      Parser<R> resultParser, Function<WorkflowTransaction, R> handler) {
    return updateWorkflowOnce(InputIds.forCall(getCallId()), resultParser, handler);
  }

  /** Runs {@code handler} once for all calls with the request table's key {@code inputId}. */
  public <R extends Message> CompletableFuture<R> updateWorkflowOnce(
      String inputId, Parser<R> resultParser, Function<WorkflowTransaction, R> handler) {
    return updateWorkflow(
        List.of(inputId),
        update -> {
          R earlier = RequestReceipts.findResult(update::findInput, inputId, resultParser);
          if (earlier != null) {
            if (MultiSiteSteps.isEnabled(update.getDecision().getContext().settings())) {
              // The earlier attempt can have failed while it waited for its confirmation.
              update.getDecision().claimVersion();
              update.getConfirmationWait().requireConfirmation();
            }
            return earlier;
          }
          R result = handler.apply(update);
          RequestReceipts.recordResult(update.getDecision(), inputId, result);
          return result;
        });
  }

  /**
   * Declares that the response has a result or a worker's history from {@code run}. {@link
   * BranchVerifier} then withholds it if the run's last event can have lost.
   */
  public void setSourceRun(RunState run) {
    // The call can wait in a queue, and must not keep the run's payloads in memory.
    sourceRun =
        run.hasLastEventTransitionId()
            ? RunState.newBuilder().setLastEventTransitionId(run.getLastEventTransitionId()).build()
            : run;
    resultType =
        Runs.isOpen(run)
            ? null
            : run.getStandaloneActivity().getLastState().getAttributes().getActivityType();
  }

  /** Runs {@code handler} as an attempt of the client's write {@code message}. */
  <R> CompletableFuture<R> serveWrite(
      Message message, Supplier<CompletableFuture<R>> handler, Supplier<R> stopResponse) {
    writeAttempt = new WriteAttempt(leader, call, key, message);
    Function<Supplier<CompletableFuture<R>>, CompletableFuture<R>> stages =
        served -> leader.refusals().runAfterLoad(() -> request.serveWrite(served, stopResponse));
    return UnacknowledgedStops.isStopWithoutId(message) && !call.getIsServerCall()
        ? leader
            .unacknowledgedStops()
            .serveStop(key, message, call.getTimeoutMillis(), handler, stages, stopResponse)
        : stages.apply(handler);
  }

  <R> CompletableFuture<R> serveConfirmedRead(Supplier<CompletableFuture<R>> handler) {
    return request.serveConfirmedRead(handler);
  }

  /** See {@link WorkflowRequest#setObservedTip}. */
  public void setObservedTip(TransitionId tipId) {
    request.setObservedTip(tipId);
  }

  /** See {@link WorkflowRequest#setStopInputId}. */
  void setStopInputId(String inputId) {
    request.setStopInputId(inputId);
  }

  CompletableFuture<WorkflowReply> handleFailure(Throwable failure) {
    return writeAttempt == null
        ? CompletableFuture.failedFuture(failure)
        : writeAttempt.handleFailure(failure);
  }

  /** Returns null unless the source run is closed. The type is empty for a workflow. */
  @Nullable ActivityType findResultType() {
    return resultType;
  }

  @Nullable RunState findSourceRun() {
    return sourceRun;
  }

  /**
   * Returns whether the partition is writable under the version that it had at the call's start.
   */
  boolean hasStayedWritable() {
    return initialVersion.isPresent() && initialVersion.equals(findWritableVersion());
  }

  private void requireExpectedChain(Decision decision) {
    String token = call.getExpectedChainToken();
    if (!token.isEmpty() && !token.equals(Runs.getChainToken(decision.getRun()))) {
      throw new ApiException(
          Code.ABORTED,
          "Workflow %s has started or ended since the batch read it.".formatted(key.workflowId()));
    }
  }

  private OptionalLong findWritableVersion() {
    return getPartition().getWriteLease().findWritableVersion(key.namespaceId());
  }

  /** Leaves the call's polls unused. For a call that commits a transition and then fails. */
  void ignorePollers() {
    canStartTasks = false;
  }

  /** Returns whether the client is attached to another site, whose workers get no new tasks. */
  boolean isRelayed() {
    return call.getIsRelayed();
  }

  /** Returns the request ID of the tasks that are started for the response itself. */
  public String getCallId() {
    return call.getCallId();
  }

  OverdueQueues getOverdueQueues() {
    return leader.matcher().getOverdueQueues();
  }

  TaskStarter getTaskStarter() {
    return leader.taskStarter();
  }

  RefusalTable getRefusals() {
    return leader.refusals();
  }

  QueryRegistry getQueries() {
    return leader.queries();
  }

  CompletableFuture<WorkflowReply> buildReply(Message response, WithheldResponses withheld) {
    int responseBytes = response.getSerializedSize();
    if (call.getMaxResponseBytes() > 0 && responseBytes > call.getMaxResponseBytes()) {
      return completedFuture(
          withheld.withholdResponse(response, getPartition().getSession().getLoop()));
    }
    WorkflowReply.Builder reply =
        WorkflowReply.newBuilder().setResponse(Ropes.serializeMessage(response));
    if (confirmationWait != null) {
      reply.setConfirmationWaitNanos(confirmationWait.getElapsedNanos());
    }
    if (startedTasks.isEmpty()) {
      return completedFuture(reply.build());
    }
    CompletableFuture<WorkflowReply.Builder> result = completedFuture(reply);
    for (CompletableFuture<StartedTask> task : startedTasks) {
      result = result.thenCombine(task, WorkflowReply.Builder::addTasks);
    }
    return result.thenApply(WorkflowReply.Builder::build);
  }
}
