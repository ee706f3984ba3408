package dev.anabranch.systemtest.steps;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.server.partition.context.PartitionOptions;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.ledger.PartitionRows;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class TaskLoadFailureScenarioTest {
  @Test
  void offersATaskAgainAfterLoadsOfItsWorkflowHaveFailedForASecond() {
    Scenario scenario =
        Scenario.start(
            ScenarioOptions.DEFAULT
                .withSites(List.of("east"))
                .withNodesPerSite(1)
                .withPartition(PartitionOptions.DEFAULTS.withCacheBytes(0).withDiskCacheBytes(0)));
    SimulatedSite east = scenario.getSite("east");
    east.getClient().startWorkflow("shipment", Step.runActivity());

    scenario.runFor(Duration.ofSeconds(5));
    east.getNodes().getFirst().getProcess().getStore().flush();
    east.killNodes();
    east.startNodes();
    scenario.runFor(Duration.ofSeconds(5));
    AtomicInteger failureCount = new AtomicInteger();
    long endNanos = scenario.getScheduler().getNowNanos() + Duration.ofSeconds(1).toNanos();
    scenario.getScheduler().getLog().failOnErrors(_ -> true);
    east.getNodes()
        .getFirst()
        .getMachine()
        .getDisk()
        .setReadListener(
            key -> {
              if (PartitionRows.isInTable(key, PartitionTable.WORKFLOW_HEAD)
                  && scenario.getScheduler().getNowNanos() < endNanos) {
                failureCount.incrementAndGet();
                throw new IllegalStateException("injected failure of a read");
              }
            });

    east.startWorker();
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(failureCount).hasPositiveValue();
    assertThat(scenario.getLedger().findTree("shipment").getWinningTip().isOpen()).isFalse();
  }
}
