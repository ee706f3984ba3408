package dev.anabranch.tools.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.server.partition.PartitionOptions;
import dev.anabranch.tools.simulation.client.ApiChannel;
import dev.anabranch.tools.simulation.client.RequestFactory;
import dev.anabranch.tools.simulation.client.TextPayloads;
import dev.anabranch.tools.simulation.environment.BackgroundTaskHold;
import io.temporal.api.common.v1.Memo;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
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
