package dev.anabranch.systemtest.branches;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.environment.BackgroundTaskHold;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.VirtualMachine;
import dev.anabranch.simulator.ledger.PartitionRows;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The store reads that the reconciliation of short forks needs. */
class ForkCostTest extends ThreeSiteFixture {
  private static final int FORK_COUNT = 100;
  private static final Duration PHASE_DURATION = Duration.ofSeconds(8);

  private final NetworkFault eastHold;
  private final NetworkFault centralHold;
  private final Multiset<PartitionTable> readTables = EnumMultiset.create(PartitionTable.class);

  ForkCostTest() {
    List<String> ids = IntStream.range(0, FORK_COUNT).mapToObj(index -> "fork-" + index).toList();
    east.startWorker();
    central.startWorker();
    ids.forEach(id -> east.getClient().startWorkflow(id, AWAIT_RELEASE));
    scenario.runFor(PHASE_DURATION);
    scenario.awaitReplication();
    eastHold = east.holdReplication();
    centralHold = holdReplication(central, east);
    ids.forEach(id -> east.getClient().signalWorkflow(id, "stranded"));
    central.getClient().failOverByForce();
    ids.forEach(id -> central.getClient().signalWorkflow(id, "winning"));
    scenario.runFor(PHASE_DURATION);
  }

  @Test
  void noSiteLooksUpInputsOrScansPerFork() {
    countReads();

    reconcileForks();

    assertThat(readTables.count(PartitionTable.WORKFLOW_HEAD)).isPositive();
    assertThat(readTables).doesNotContain(PartitionTable.INPUT, PartitionTable.SALVAGEABLE_STEP);
    assertThat(readTables.count(PartitionTable.PENDING_INPUT)).isLessThan(FORK_COUNT / 10);
    assertThat(scenario.getSites()).allMatch(site -> getStatus(site).getReconcilingCount() == 0);
    finishScenario();
  }

  @Test
  void shortHistoryIsRebuiltWithoutASecondRead() {
    BackgroundTaskHold slice = getMachine(east).holdBackgroundTask("Rebuild");

    reconcileForks();

    assertThat(slice.hasTask()).isFalse();
    assertThat(east.getCounterTotal("anabranch.reconciliation.rebuilds")).isEqualTo(FORK_COUNT);
    finishScenario();
  }

  @Test
  void statusScansTheDirtyFlagsAgainOnlyAfterOneIsWritten() {
    assertThat(getStatus(west).getReconcilingCount()).isZero();
    countReads();
    assertThat(getStatus(west).getReconcilingCount()).isZero();
    assertThat(readTables).doesNotContain(PartitionTable.RECONCILIATION);

    central.holdReplication();
    eastHold.heal();
    scenario.runFor(PHASE_DURATION);

    assertThat(getStatus(west).getPendingInputCount()).isEqualTo(FORK_COUNT);
    finishScenario();
  }

  /** West gets the stranded signals before their copies, as it does if it has no live traffic. */
  private void reconcileForks() {
    NetworkFault copyHold = holdReplication(central, west);
    eastHold.heal();
    scenario.runFor(PHASE_DURATION);
    copyHold.heal();
    centralHold.heal();
    scenario.runFor(PHASE_DURATION);
    assertThat(central.getCounterTotal("anabranch.reconciliation.inputs.reinjected"))
        .isEqualTo(FORK_COUNT);
  }

  private void countReads() {
    scenario.getSites().forEach(site -> getMachine(site).getDisk().setReadListener(this::addRead));
  }

  private void addRead(byte[] key) {
    Arrays.stream(PartitionTable.values())
        .filter(table -> PartitionRows.isInTable(key, table))
        .forEach(readTables::add);
  }

  private static VirtualMachine getMachine(SimulatedSite site) {
    return site.getNodes().getFirst().getMachine();
  }
}
