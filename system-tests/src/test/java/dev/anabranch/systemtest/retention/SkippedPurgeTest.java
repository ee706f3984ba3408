package dev.anabranch.systemtest.retention;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A purge that depends on a site's return does not wait for another leader afterwards. */
class SkippedPurgeTest extends ThreeSiteFixture {
  SkippedPurgeTest() {
    super(OPTIONS.withConfigValue("replication.log-limit", "1KiB"));
  }

  @Test
  void purgeRunsAfterTheSiteHasReturned() {
    String runId = startReplicated(AWAIT_RELEASE);
    west.killNodes();
    deleteRun(east, runId);
    central.getClient().failOverByForce();
    central.getClient().startWorkflow("filler", AWAIT_RELEASE);
    IntStream.range(0, 20).forEach(_ -> central.getClient().signalWorkflow("filler", "filler"));
    scenario.runFor(Duration.ofSeconds(90));
    assertThat(countRows(central, PartitionTable.PURGE)).isOne();

    west.startNodes();
    scenario.runFor(Duration.ofMinutes(11));

    assertThat(countRows(central, PartitionTable.PURGE)).isZero();
    finishScenario();
  }
}
