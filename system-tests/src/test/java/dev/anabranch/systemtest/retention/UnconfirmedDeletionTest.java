package dev.anabranch.systemtest.retention;

import static dev.anabranch.protocol.reconciliation.InputOutcome.INPUT_OUTCOME_REINJECTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.RolledBackInput;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import dev.anabranch.systemtest.fixture.RetentionFixture;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Two of five sites store a deletion and purge its history, so it is not confirmed. */
class UnconfirmedDeletionTest extends RetentionFixture {
  private final Map<String, NetworkFault> cutsBySite = new HashMap<>();

  UnconfirmedDeletionTest() {
    super(OPTIONS.withSites(List.of("east", "central", "west", "north", "south")));
  }

  @Test
  void winningTailThatForksInsideDeletedDataBringsItsHistory() {
    String runId = startReplicated(AWAIT_RELEASE);
    String lostSignal = purgeAtTwoSites();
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

  @Test
  void siteThatHasOnlyTheTombstoneReportsTheRolledBackInputs() {
    startReplicated(AWAIT_RELEASE);
    String lostSignal = purgeAtTwoSites();
    west.getClient().failOverByForce();
    sendSignal(west, "revived");
    SimulatedSite north = scenario.getSite("north");
    cutsBySite.get(north.getName()).heal();
    north.getClient().pollUntil("the tombstone", () -> hasTombstone(north), stored -> stored);

    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(10));

    assertThat(listRollbacks(north))
        .flatExtracting(RollbackRecord::getInputsList)
        .filteredOn(input -> input.getInputId().equals(InputIds.forSignal(lostSignal)))
        .extracting(RolledBackInput::getEventType, RolledBackInput::getOutcome)
        .containsExactly(tuple(EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED, INPUT_OUTCOME_REINJECTED));
    finishScenario();
  }

  /** Returns the request ID of a signal that the purged run has received. */
  private String purgeAtTwoSites() {
    central.getClient().failOverGracefully();
    scenario.awaitReplication();
    for (String site : List.of("west", "north", "south")) {
      cutsBySite.put(
          site,
          scenario
              .getNetwork()
              .cutRoutes(Route.matchSite(site).and(Route.matchClass(TrafficClass.REPLICATION))));
    }
    String lostSignal = sendSignal(central, "lost");
    PaymentFixture.completeWorkflowTask(central, PaymentFixture.createCompletion().toBuilder());
    central
        .getClient()
        .pollUntil("the expiry of the run", central.getClient()::listRuns, List::isEmpty);
    fallBehindTheLog();
    List.of(east, central).forEach(this::awaitTombstone);
    return lostSignal;
  }

  private boolean hasTombstone(SimulatedSite site) {
    StoredTransition tip = scenario.getLedger().getTree(WORKFLOW_ID).findTip(site.getName());
    return tip != null && !tip.getDeletedRunIds().isEmpty();
  }
}
