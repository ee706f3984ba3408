package dev.anabranch.systemtest.retention;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.systemtest.branches.RebuildCasesTest;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The reclamation of tombstones beside a quarantined workflow. */
class QuarantineRetentionTest extends ThreeSiteFixture {
  QuarantineRetentionTest() {
    super(OPTIONS.withConfigValue("reconciliation.tombstone-retention", "1m"));
  }

  @Test
  void tombstoneIsReclaimedWithoutAQuarantine() {
    startReplicated(AWAIT_RELEASE);

    assertTombstoneIsReclaimed();
  }

  @Test
  void tombstoneOfAnotherWorkflowIsReclaimed() {
    scenario.getScheduler().getLog().failOnErrors(_ -> true);
    startReplicated(AWAIT_RELEASE);
    Transition parent = scenario.getLedger().getTree(WORKFLOW_ID).getWinningTip().getTransition();
    long sequence = parent.getId().getOriginSequence() + 1;
    RebuildCasesTest.appendToEastLog(
        scenario,
        List.of(RebuildCasesTest.createChild(parent, sequence, TransitionRecord.newBuilder())));

    assertTombstoneIsReclaimed();
  }

  private void assertTombstoneIsReclaimed() {
    central.getClient().failOverGracefully();
    deleteRun(central, "other", central.getClient().startWorkflow("other", AWAIT_RELEASE));

    scenario.runFor(Duration.ofMinutes(3));

    assertThat(countRows(central, PartitionTable.WORKFLOW_HEAD)).isOne();
  }
}
