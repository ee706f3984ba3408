package dev.anabranch.systemtest.retention;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Workflow IDs are deleted and reused around the moment at which sites reclaim their tombstones,
 * through failovers and outages. Clients do not retry, so no invariant needs an exemption.
 */
class RandomTombstoneTest {
  private static final int SEED_COUNT = Integer.getInteger("tombstone.seeds", 4);
  private static final long FIRST_SEED = Long.getLong("tombstone.first-seed", 1);
  private static final int WORKFLOW_COUNT = 24;
  private static final int STEP_COUNT = 500;
  private static final Duration STEP_INTERVAL = Duration.ofMillis(300);

  private Scenario scenario;
  private SplittableRandom random;
  private Payloads script;

  static LongStream getSeeds() {
    return LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void sitesConvergeAndReclaimEveryUnusedId(long seed) {
    random = new SplittableRandom(seed);
    scenario =
        Scenario.start(
            ThreeSiteFixture.OPTIONS
                .withSeed(seed)
                .withSettings(SettingsUpdate.newBuilder().setRetention(Durations.fromSeconds(1)))
                .withConfigValue("reconciliation.tombstone-retention", "2s")
                .withConfigValue("replication.log-limit", random.nextBoolean() ? "1KiB" : "1GiB"));
    script =
        scenario
            .getScripts()
            .registerScript(
                List.of(Step.runActivity(), new Step.ContinueAsNew(), Step.runActivity()));
    scenario.getSites().forEach(SimulatedSite::startWorker);

    for (int step = 0; step < STEP_COUNT; step++) {
      sendRequest("shipment-" + random.nextInt(1 + random.nextInt(WORKFLOW_COUNT)));
      if (random.nextInt(20) == 0) {
        changeFaults(scenario.getSites().get(random.nextInt(3)));
      }
      scenario.runFor(STEP_INTERVAL);
    }
    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(90));
    scenario.finish();

    for (SimulatedSite site : scenario.getSites()) {
      long lateSignalCount = ThreeSiteFixture.getStatus(site).getLateSignalCount();
      assertThat((long) ThreeSiteFixture.countRows(site, PartitionTable.WORKFLOW_HEAD))
          .as("trees at %s", site.getName())
          .isLessThanOrEqualTo(lateSignalCount);
    }
  }

  /** Each site gets its own request, and only the active one accepts it. */
  private void sendRequest(String workflowId) {
    RequestFactory requests = scenario.getRequests();
    int kind = random.nextInt(4);
    for (SimulatedSite site : scenario.getSites()) {
      ApiChannel channel = site.getClient().getChannel();
      switch (kind) {
        case 0 ->
            channel.sendCall(
                WorkflowServiceGrpc.getStartWorkflowExecutionMethod(),
                requests.createStart(workflowId, script),
                STEP_INTERVAL);
        case 1 ->
            channel.sendCall(
                WorkflowServiceGrpc.getSignalWorkflowExecutionMethod(),
                requests.createSignal(workflowId, "scan"),
                STEP_INTERVAL);
        case 2 ->
            channel.sendCall(
                WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod(),
                requests.createSignalWithStart(workflowId, script, "scan"),
                STEP_INTERVAL);
        default ->
            channel.sendCall(
                WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod(),
                requests.createDelete(RequestFactory.createExecution(workflowId, "")),
                STEP_INTERVAL);
      }
    }
  }

  private void changeFaults(SimulatedSite site) {
    switch (random.nextInt(8)) {
      case 0, 1 -> site.holdReplication();
      case 2 -> site.killNodes();
      case 3, 4 ->
          site.getClient()
              .getChannel()
              .sendCall(
                  AdminServiceGrpc.getFailoverNamespaceMethod(),
                  scenario.getRequests().createFailover(site.getName(), true),
                  ApiChannel.CALL_TIMEOUT);
      default -> scenario.healFaults();
    }
  }
}
