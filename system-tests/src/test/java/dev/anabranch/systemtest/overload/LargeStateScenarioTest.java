package dev.anabranch.systemtest.overload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.server.partition.context.PartitionOptions;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.environment.BackgroundTaskHold;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import io.temporal.api.common.v1.Memo;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The memory of workflows whose state exceeds their partition's share of the cache. */
final class LargeStateScenarioTest {
  private static final int MAX_CONCURRENT_LARGE_LOADS = 3;
  private static final Memo LARGE_MEMO =
      Memo.newBuilder()
          .putFields("padding", TextPayloads.encodeText("x".repeat(200_000)).getPayloads(0))
          .build();

  private final Scenario scenario =
      Scenario.start(
          ScenarioOptions.DEFAULT
              .withSites(List.of("east"))
              .withNodesPerSite(1)
              .withPartitionCount(2)
              .withPartition(PartitionOptions.DEFAULTS.withCacheBytes(256 << 10)));
  private final SimulatedSite site = scenario.getSite("east");
  private final ScenarioClient client = site.getClient();

  @Test
  void largeLoadsWaitForMemoryAndSmallLoadsDoNot() {
    List<String> workflowIds = IntStream.range(0, 8).mapToObj(index -> "large-" + index).toList();
    workflowIds.forEach(workflowId -> startWorkflow(workflowId, LARGE_MEMO));
    startWorkflow("small", Memo.getDefaultInstance());
    scenario.runFor(Duration.ofSeconds(10));
    site.killNodes();
    site.startNodes();
    scenario.runFor(Duration.ofSeconds(20));
    var machine = site.getNodes().getFirst().getMachine();
    List<BackgroundTaskHold> holds =
        Stream.generate(() -> machine.holdBackgroundTask("LargeWorkflows"))
            .limit(MAX_CONCURRENT_LARGE_LOADS)
            .toList();

    List<CompletableFuture<Memo>> memos = workflowIds.stream().map(this::readMemo).toList();
    scenario.runFor(Duration.ofSeconds(1));
    scenario.getScheduler().awaitResult(readMemo("small"));

    assertThat(memos.stream().filter(CompletableFuture::isDone).count()).isZero();
    holds.forEach(BackgroundTaskHold::releaseTask);
    assertThat(scenario.getScheduler().awaitResult(Futures.collectAll(memos)))
        .containsOnly(LARGE_MEMO);
  }

  @Test
  void workflowAboveTheCacheLimitIsCachedOnlyBriefly() {
    startWorkflow("large", LARGE_MEMO);

    for (int round = 0; round < 2; round++) {
      scenario.runFor(Duration.ofSeconds(5));
      long initialLoadCount = getLoadCount();
      scenario.getScheduler().awaitResult(readMemo("large"));
      scenario.getScheduler().awaitResult(readMemo("large"));

      assertThat(getLoadCount() - initialLoadCount).isOne();
    }
  }

  @Test
  void stateThatGrowsBeyondTheNodesBudgetIsEvictedAtOnce() {
    Payload padding = TextPayloads.encodeText("x".repeat(1_000_000)).getPayloads(0);
    Memo memo = Memo.newBuilder().putFields("padding", padding).build();
    startWorkflow("large", memo);
    scenario.runFor(Duration.ofMillis(100));
    long initialLoadCount = getLoadCount();

    assertThat(scenario.getScheduler().awaitResult(readMemo("large"))).isEqualTo(memo);
    assertThat(getLoadCount() - initialLoadCount).isPositive();
  }

  @Test
  void largeLoadsWaitWhileHistoryReadsHoldTheirStates() {
    Payload padding = TextPayloads.encodeText("x".repeat(2_000_000)).getPayloads(0);
    startWorkflow("large", Memo.newBuilder().putFields("padding", padding).build());
    var request =
        scenario.getRequests().createHistoryRequest(RequestFactory.createExecution("large", ""));
    var method = WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod();
    scenario.runFor(Duration.ofSeconds(5));
    List<BackgroundTaskHold> holds = new ArrayList<>();
    List<CompletableFuture<?>> reads = new ArrayList<>();

    for (int index = 0; index < 30; index++) {
      holds.add(
          site.getNodes().getFirst().getMachine().holdBackgroundTask("HistoryReader$ForwardRead"));
      reads.add(client.getChannel().call(method, request, ApiChannel.CALL_TIMEOUT));
      scenario.runFor(Duration.ofMillis(30));
    }

    assertThat(holds.stream().filter(BackgroundTaskHold::hasTask).count()).isBetween(20L, 25L);
    for (BackgroundTaskHold hold : holds) {
      scenario.getScheduler().runUntil("a history read", hold::hasTask);
      hold.releaseTask();
    }
    reads.forEach(read -> assertThat(scenario.getScheduler().awaitResult(read)).isNotNull());
  }

  @Test
  void stateWithTooManyPayloadsAcceptsOnlySmallCalls() {
    Payload payload =
        TextPayloads.encodeText("x").getPayloads(0).toBuilder()
            .putMetadata("encoding", ByteString.copyFromUtf8("json/plain"))
            .build();
    var start =
        scenario.getRequests().createStart("dense", Payloads.getDefaultInstance()).toBuilder();
    IntStream.range(0, 35_000)
        .forEach(index -> start.getMemoBuilder().putFields("k" + index, payload));
    client.call(
        WorkflowServiceGrpc.getStartWorkflowExecutionMethod(),
        start.setRequestEagerExecution(true).build());
    signalWorkflow("dense", Collections.nCopies(50_000, payload));

    assertThatThrownBy(() -> signalWorkflow("dense", Collections.nCopies(500, payload)))
        .hasStackTraceContaining("payloads and map entries; the limit is 200000");
    signalWorkflow("dense", List.of(payload));
  }

  private void signalWorkflow(String workflowId, List<Payload> input) {
    String signalId = "request-" + input.size();
    var request =
        SignalWorkflowExecutionRequest.newBuilder()
            .setNamespace(scenario.getRequests().createList().getNamespace())
            .setWorkflowExecution(RequestFactory.createExecution(workflowId, ""))
            .setSignalName("data")
            .setRequestId(signalId)
            .setInput(TextPayloads.encodeText(signalId).toBuilder().addAllPayloads(input))
            .build();
    var method = WorkflowServiceGrpc.getSignalWorkflowExecutionMethod();
    scenario
        .getScheduler()
        .awaitResult(client.getChannel().call(method, request, ApiChannel.CALL_TIMEOUT));
  }

  private long getLoadCount() {
    return site.getCounterTotal("anabranch.partition.loads");
  }

  private void startWorkflow(String workflowId, Memo memo) {
    var start = scenario.getRequests().createStart(workflowId, Payloads.getDefaultInstance());
    client.call(
        WorkflowServiceGrpc.getStartWorkflowExecutionMethod(),
        start.toBuilder().setMemo(memo).build());
  }

  private CompletableFuture<Memo> readMemo(String workflowId) {
    return client
        .getChannel()
        .call(
            WorkflowServiceGrpc.getDescribeWorkflowExecutionMethod(),
            scenario.getRequests().createDescribe(RequestFactory.createExecution(workflowId, "")),
            ApiChannel.CALL_TIMEOUT)
        .thenApply(response -> response.getWorkflowExecutionInfo().getMemo());
  }
}
