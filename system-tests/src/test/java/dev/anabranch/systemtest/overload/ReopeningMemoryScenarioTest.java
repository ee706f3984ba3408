package dev.anabranch.systemtest.overload;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.DeliverLateSignalRequest;
import dev.anabranch.protocol.reconciliation.DeliverLateSignalResponse;
import dev.anabranch.server.partition.context.PartitionOptions;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.MemoryFixture;
import io.temporal.api.common.v1.Payloads;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Signals that reopen closed runs, with a budget that holds the history of one such run. */
final class ReopeningMemoryScenarioTest extends MemoryFixture {
  private static final int WORKFLOW_COUNT = 12;
  private static final Duration SYNC_LATENCY = Duration.ofMillis(50);
  private static final String REINJECTED_INPUTS = "anabranch.reconciliation.inputs.reinjected";

  private final SimulatedSite central = scenario.getSite("central");
  private final Map<String, String> signalIdsByWorkflowId = new TreeMap<>();

  ReopeningMemoryScenarioTest() {
    super(
        ScenarioOptions.DEFAULT
            .withNodesPerSite(1)
            .withPartitionCount(1)
            .withPartition(PartitionOptions.DEFAULTS.withHeapBytes(16 << 20)));
    Payloads script =
        scenario.getScripts().registerScript(List.of(new Step.AwaitSignal("release")));
    List<String> workflowIds =
        IntStream.range(0, WORKFLOW_COUNT).mapToObj(index -> "large-" + index).toList();
    workflowIds.forEach(id -> startWorkflow(createStart(id, 200_000).setInput(script)));
    scenario.awaitReplication();
    east.holdReplication();
    for (String id : workflowIds) {
      signalIdsByWorkflowId.put(id, east.getClient().signalWorkflow(id, "late").getRequestId());
    }
    central.getClient().failOverByForce();
    central.startWorker();
  }

  @Test
  void reinjectionsReopenOneRunAtATime() {
    for (String id : signalIdsByWorkflowId.keySet()) {
      central.getClient().signalWorkflow(id, "release");
      central.getClient().awaitResult(id);
    }
    scenario.healFaults();
    slowSyncs();

    scenario.getScheduler().runUntil("a copy", () -> countReinjections() > 0);
    scenario.runFor(SYNC_LATENCY.multipliedBy(6));

    assertThat(countReinjections()).isLessThan(WORKFLOW_COUNT);
    scenario.waitUntil("all copies", () -> countReinjections() == WORKFLOW_COUNT);
  }

  @Test
  void deliveriesOfLateSignalsReopenOneRunAtATime() {
    scenario.runFor(Duration.ofSeconds(5));
    signalIdsByWorkflowId.keySet().forEach(central.getClient()::terminateWorkflow);
    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(20));
    slowSyncs();

    var deliveries = signalIdsByWorkflowId.keySet().stream().map(this::deliverSignal).toList();
    scenario.getScheduler().runUntil("a delivery", () -> countFinishedCalls(deliveries) > 0);
    scenario.runFor(SYNC_LATENCY.multipliedBy(6));

    assertThat(countFinishedCalls(deliveries)).isLessThan(WORKFLOW_COUNT);
    assertThat(awaitResults(deliveries)).hasSize(WORKFLOW_COUNT);
  }

  private void slowSyncs() {
    central.getNodes().getFirst().getMachine().getDisk().setSyncLatency(SYNC_LATENCY);
  }

  private long countReinjections() {
    return central.getCounterTotal(REINJECTED_INPUTS);
  }

  private static long countFinishedCalls(List<? extends CompletableFuture<?>> calls) {
    return calls.stream().filter(CompletableFuture::isDone).count();
  }

  private CompletableFuture<DeliverLateSignalResponse> deliverSignal(String workflowId) {
    var request =
        DeliverLateSignalRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setWorkflowId(workflowId)
            .setOverrideStop(true)
            .setInputId(InputIds.forSignal(requireNonNull(signalIdsByWorkflowId.get(workflowId))));
    return central
        .getClient()
        .getChannel()
        .call(
            AdminServiceGrpc.getDeliverLateSignalMethod(),
            request.build(),
            ApiChannel.CALL_TIMEOUT);
  }
}
