package dev.anabranch.systemtest.retention;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.protocol.partition.RunRecord;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.ledger.PartitionRows;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.MemoryFixture;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs of one workflow ID are started, rolled back and deleted in a random order. */
final class PurgeOrderScenarioTest extends MemoryFixture {
  private static final String WORKFLOW_ID = "shipment";
  private static final int STEP_COUNT = 40;

  private final SimulatedSite central = scenario.getSite("central");
  private final List<String> startedRunIds = new ArrayList<>();
  private final List<String> remainingRunIds = new ArrayList<>();

  PurgeOrderScenarioTest() {
    super(ScenarioOptions.DEFAULT.withNodesPerSite(1).withPartitionCount(1));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void purgesFreeExactlyTheRunsBeforeTheOldestRemainingOne(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int step = 0; step < STEP_COUNT; step++) {
      int choice = random.nextInt(20);
      if (remainingRunIds.size() < 2 || choice < 9) {
        addRun(east);
      } else if (choice < 19) {
        deleteRun(choice < 13 ? 0 : random.nextInt(remainingRunIds.size()));
      } else {
        rollBackRun();
      }
      if (random.nextInt(3) == 0) {
        checkStoredRuns();
      }
    }

    addRun(east);
    while (remainingRunIds.size() > 1) {
      deleteRun(random.nextInt(remainingRunIds.size() - 1));
    }
    checkStoredRuns();
    assertThat(listStoredRunIds(east)).isEmpty();
    assertThat(listStoredRunIds(central)).isEmpty();
    scenario.finish();
  }

  private void addRun(SimulatedSite site) {
    String runId = site.getClient().startWorkflow(WORKFLOW_ID, new Step.AwaitSignal("release"));
    site.getClient().terminateWorkflow(WORKFLOW_ID);
    startedRunIds.add(runId);
    remainingRunIds.add(runId);
  }

  private void deleteRun(int index) {
    var run = RequestFactory.createExecution(WORKFLOW_ID, remainingRunIds.remove(index));
    east.getClient()
        .call(WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod(), requests.createDelete(run));
  }

  private void rollBackRun() {
    scenario.awaitReplication();
    east.holdReplication();
    startWorkflow(createStart(WORKFLOW_ID, 1));
    central.getClient().failOverByForce();
    addRun(central);
    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(20));
    east.getClient().failOverGracefully();
  }

  private void checkStoredRuns() {
    scenario.runFor(Duration.ofSeconds(30));
    List<String> purgedRunIds =
        startedRunIds.subList(0, startedRunIds.indexOf(remainingRunIds.getFirst()));
    for (SimulatedSite site : List.of(east, central)) {
      assertThat(listStoredRunIds(site)).noneMatch(purgedRunIds::contains);
      for (String runId : remainingRunIds) {
        assertThat(site.getClient().getHistory(WORKFLOW_ID, runId).getFirst().getEventId())
            .isEqualTo(1);
      }
    }
  }

  private static List<String> listStoredRunIds(SimulatedSite site) {
    List<String> runIds = new ArrayList<>();
    site.getNodes()
        .getFirst()
        .getMachine()
        .getDisk()
        .getRows()
        .scan(
            new byte[] {0},
            new byte[] {-1},
            (key, value) -> {
              if (PartitionRows.isInTable(key, PartitionTable.RUN)) {
                runIds.add(StoredRows.parseRow(RunRecord.parser(), value).getRun().getRunId());
              }
              return true;
            });
    return runIds;
  }
}
