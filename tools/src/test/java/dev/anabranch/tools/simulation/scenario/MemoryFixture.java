package dev.anabranch.tools.simulation.scenario;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Message;
import dev.anabranch.cluster.consensus.ConsensusOptions;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.tools.simulation.client.ApiChannel;
import dev.anabranch.tools.simulation.client.RequestFactory;
import dev.anabranch.tools.simulation.client.TextPayloads;
import dev.anabranch.tools.simulation.environment.BackgroundTaskHold;
import io.grpc.MethodDescriptor;
import io.temporal.api.common.v1.Memo;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The steps that the scenarios of a node's memory bounds share. Calls go to the site east. */
abstract class MemoryFixture {
  static final ScenarioOptions ONE_NODE =
      ScenarioOptions.DEFAULT.withSites(List.of("east")).withNodesPerSite(1);

  /** With the default size, one large payload would need dozens of syncs. */
  private static final ConsensusOptions LARGE_LOG_SEGMENTS =
      new ConsensusOptions(16 << 20, 32 << 20, 64 << 20, false);

  final Scenario scenario;
  final SimulatedSite east;
  final RequestFactory requests;

  MemoryFixture(ScenarioOptions options) {
    scenario = Scenario.start(options.withConsensus(LARGE_LOG_SEGMENTS));
    east = scenario.getSite("east");
    requests = scenario.getRequests();
  }

  StartWorkflowExecutionRequest.Builder createStart(String workflowId, int memoBytes) {
    Payload padding = TextPayloads.encodeText("x".repeat(memoBytes)).getPayloads(0);
    return requests.createStart(workflowId, Payloads.getDefaultInstance()).toBuilder()
        .setMemo(Memo.newBuilder().putFields("padding", padding));
  }

  @CanIgnoreReturnValue
  WorkflowExecution startWorkflow(StartWorkflowExecutionRequest.Builder start) {
    var method = WorkflowServiceGrpc.getStartWorkflowExecutionMethod();
    String runId = east.getClient().call(method, start.build()).getRunId();
    return RequestFactory.createExecution(start.getWorkflowId(), runId);
  }

  <Q extends Message, R extends Message> CompletableFuture<R> sendCall(
      MethodDescriptor<Q, R> method, Q request) {
    return east.getClient().getChannel().call(method, request, ApiChannel.CALL_TIMEOUT);
  }

  <Q extends Message, R extends Message> List<CompletableFuture<R>> sendCalls(
      int callCount, MethodDescriptor<Q, R> method, Q request) {
    return Stream.generate(() -> sendCall(method, request)).limit(callCount).toList();
  }

  <R> List<R> awaitResults(List<CompletableFuture<R>> calls) {
    return scenario.getScheduler().awaitResult(Futures.collectAll(calls));
  }

  List<BackgroundTaskHold> holdReads(int readCount, String submitterName) {
    var machine = east.getNodes().getFirst().getMachine();
    return Stream.generate(() -> machine.holdBackgroundTask(submitterName))
        .limit(readCount)
        .toList();
  }

  static long countStartedReads(List<BackgroundTaskHold> holds) {
    return holds.stream().filter(BackgroundTaskHold::hasTask).count();
  }

  /** Fails unless every hold gets a read. */
  void releaseReads(List<BackgroundTaskHold> holds) {
    for (BackgroundTaskHold hold : holds) {
      scenario.getScheduler().runUntil("the start of a read", hold::hasTask);
      hold.releaseTask();
    }
  }
}
