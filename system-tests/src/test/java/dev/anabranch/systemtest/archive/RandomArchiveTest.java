package dev.anabranch.systemtest.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.engine.state.Transitions;
import dev.anabranch.simulator.environment.VirtualMachine;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import io.temporal.api.history.v1.HistoryEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Closes runs through crashes, pauses, forced failovers with stranded tails and faults of the
 * store. The archive must end with exactly the closed runs of the winning branches.
 */
class RandomArchiveTest {
  private static final int STEP_COUNT = 30;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("archive.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyClosedRunIsArchivedWithItsFinalHistory(long seed) {
    new Simulation(seed).runSimulation();
  }

  private static final class Simulation extends ArchiveFixture {
    private final Random random;
    private final List<String> workflowIds = new ArrayList<>();
    private SimulatedSite active = east;

    Simulation(long seed) {
      super(
          OPTIONS
              .withSeed(seed)
              .withNodesPerSite(3)
              .withPartitionCount(2)
              .withAutomaticFailover(false));
      random = new Random(seed);
    }

    void runSimulation() {
      setArchive(URL);
      scenario.getSites().forEach(SimulatedSite::startWorker);
      Feed feed = readFeed();
      for (int step = 0; step < STEP_COUNT; step++) {
        startWorkflows();
        injectFault();
        objectStore.setReachable(true);
        feed.readNewBatches();
      }
      objectStore.setLosesWriteReplies(false);
      objectStore.setExtraDelay(Duration.ZERO);
      healAndReplicate();
      scenario.runFor(RETENTION);
      awaitExpiry();

      feed.readNewBatches();
      assertThat(feed.runs.stream().distinct().map(Feed.Run::workflowId))
          .containsExactlyInAnyOrderElementsOf(workflowIds);
      for (Feed.Run run : feed.runs) {
        assertThat(run.events()).isEqualTo(readWinningEvents(run));
        assertThat(west.getClient().getHistory(run.workflowId(), run.runId()))
            .isEqualTo(run.events());
      }
      finishScenario();
    }

    private void startWorkflows() {
      for (int count = random.nextInt(1, 5); count > 0; count--) {
        workflowIds.add("w" + workflowIds.size());
        active.getClient().startWorkflow(workflowIds.getLast(), Step.runActivity());
      }
    }

    private void injectFault() {
      VirtualMachine machine = active.getNodes().get(random.nextInt(3)).getMachine();
      switch (random.nextInt(8)) {
        case 0 -> machine.cutPower();
        case 1 -> machine.pauseProcess();
        case 2 -> objectStore.setReachable(false);
        case 3 -> objectStore.setLosesWriteReplies(random.nextBoolean());
        case 4 -> objectStore.setExtraDelay(Duration.ofSeconds(random.nextInt(4)));
        case 5 -> failOverWithLag();
        default -> {}
      }
      scenario.runFor(Duration.ofMillis(random.nextInt(random.nextInt(6) == 0 ? 45_000 : 5000)));
      scenario.healFaults();
      scenario.waitUntil(
          "all nodes", () -> scenario.getNodes().stream().allMatch(SimulatedNode::isReady));
    }

    private void failOverWithLag() {
      startWorkflows();
      active.holdReplication();
      startWorkflows();
      scenario.runFor(Duration.ofSeconds(3));
      List<SimulatedSite> sites = scenario.getSites();
      active = sites.get((sites.indexOf(active) + random.nextInt(1, 3)) % sites.size());
      active.getClient().failOverByForce();
      startWorkflows();
    }

    /** The ledger has every committed transition, also those that the sites have freed. */
    private List<HistoryEvent> readWinningEvents(Feed.Run run) {
      return scenario.getLedger().getTrees().stream()
          .filter(tree -> tree.getWorkflowId().equals(run.workflowId()))
          .flatMap(tree -> tree.getWinningTip().getBranch().stream())
          .flatMap(
              transition -> Transitions.getEvents(transition.getTransition(), run.runId()).stream())
          .toList();
    }
  }
}
