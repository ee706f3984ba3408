package dev.anabranch.systemtest.retention;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import dev.anabranch.systemtest.fixture.RetentionFixture;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two of five sites store a deletion and purge its history, so it is not confirmed. */
class UnconfirmedDeletionTest extends RetentionFixture {
  UnconfirmedDeletionTest() {
    super(OPTIONS.withSites(List.of("east", "central", "west", "north", "south")));
  }

  @Test
  void winningTailThatForksInsideDeletedDataBringsItsHistory() {
    String runId = startReplicated(AWAIT_RELEASE);
    central.getClient().failOverGracefully();
    scenario.awaitReplication();
    for (String site : List.of("west", "north", "south")) {
      scenario
          .getNetwork()
          .cutRoutes(Route.matchSite(site).and(Route.matchClass(TrafficClass.REPLICATION)));
    }
    String lostSignal = sendSignal(central, "lost");
    PaymentFixture.completeWorkflowTask(central, PaymentFixture.createCompletion().toBuilder());
    central
        .getClient()
        .pollUntil("the expiry of the run", central.getClient()::listRuns, List::isEmpty);
    fallBehindTheLog();
    List.of(east, central).forEach(this::awaitTombstone);
    west.getClient().failOverByForce();
    String signal = sendSignal(west, "revived");

    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(10));
    finishScenario();

    scenario
        .getSites()
        .forEach(site -> assertThat(getSignals(site)).containsExactly(signal, lostSignal));
    hasTrimmedSite = false;
    deleteRun(west, runId);
    scenario.getSites().forEach(this::awaitTombstone);
  }
}
