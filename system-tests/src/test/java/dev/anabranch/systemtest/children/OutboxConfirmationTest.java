package dev.anabranch.systemtest.children;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.enums.v1.EventType;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** With five sites, a second site that stores a message's effect does not make it permanent. */
class OutboxConfirmationTest extends ThreeSiteFixture {
  OutboxConfirmationTest() {
    super(OPTIONS.withSites(List.of("east", "central", "west", "north", "south")));
  }

  @Test
  void messageStaysInTheOutboxUntilAMajorityHasItsEffect() {
    east.getClient().startWorkflow("receiver", AWAIT_RELEASE);
    startReplicated(new Step.SendSignal("receiver", "scan"));
    runAfterCommit(
        () ->
            scenario.getLedger().getTree("receiver").getWinningTip().getRecords().stream()
                .anyMatch(record -> record.getInput().getInputId().startsWith("message/")),
        () ->
            Stream.of("west", "north", "south")
                .forEach(
                    site -> {
                      holdReplication(east, scenario.getSite(site));
                      holdReplication(central, scenario.getSite(site));
                    }));
    east.startWorker();
    east.getClient().awaitEvents("receiver", EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED, 1);
    scenario.runFor(Duration.ofSeconds(10));

    assertThat(countRows(east, PartitionTable.OUTBOX)).isOne();

    scenario.healFaults();
    scenario.waitUntil("an empty outbox", () -> countRows(east, PartitionTable.OUTBOX) == 0);
  }
}
