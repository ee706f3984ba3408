package dev.anabranch.systemtest.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.environment.NetworkFault;
import org.junit.jupiter.api.Test;

/** A site that still stores a run after {@code archive remove} has erased it. */
class ErasedRunFailoverTest extends ArchiveFixture {
  ErasedRunFailoverTest() {
    super(OPTIONS);
  }

  @Test
  void siteThatLacksTheDeletionDoesNotArchiveAnErasedRunAgain() {
    setArchive(URL);
    scenario.awaitReplication();
    // West reads no manifest before it has the runs of that batch.
    NetworkFault relayHold = holdReplication(central, west);
    holdReplication(east, west);
    String runId = closeRun(east, WORKFLOW_ID);
    scenario.runFor(ROUNDS);
    east.holdReplication();
    scenario.runFor(RETENTION.plus(ROUNDS));
    assertThat(countRows(east, PartitionTable.RETENTION)).isZero();
    assertThat(removeRuns(east, WORKFLOW_ID, "")).containsExactly(runId);
    relayHold.heal();

    west.getClient().failOverByForce();
    String otherRunId = closeRun(west, "other");
    scenario.runFor(ROUNDS.multipliedBy(3));

    assertThat(readFeed().listRunIds()).containsExactly(otherRunId);
    healAndReplicate();
    awaitExpiry();
    assertThat(readFeed().listRunIds()).containsExactly(otherRunId);
  }
}
