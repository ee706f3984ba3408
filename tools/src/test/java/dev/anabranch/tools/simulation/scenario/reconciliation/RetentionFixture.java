package dev.anabranch.tools.simulation.scenario.reconciliation;

import com.google.protobuf.util.Durations;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.store.PartitionTable;
import dev.anabranch.tools.simulation.ledger.PartitionRows;
import dev.anabranch.tools.simulation.scenario.ScenarioOptions;
import dev.anabranch.tools.simulation.scenario.SimulatedSite;
import java.time.Duration;
import java.util.stream.IntStream;

/** A short retention and a small log limit. */
abstract class RetentionFixture extends ThreeSiteFixture {
  static final Duration RETENTION = Duration.ofSeconds(20);

  boolean hasTrimmedSite;

  RetentionFixture(ScenarioOptions options) {
    super(
        options
            .withSettings(
                SettingsUpdate.newBuilder()
                    .setRetention(Durations.fromSeconds(RETENTION.toSeconds())))
            .withConfigValue("replication.log-limit", "1KiB"));
  }

  void fallBehindTheLog() {
    hasTrimmedSite = true;
    central.getClient().startWorkflow("filler", AWAIT_RELEASE);
    IntStream.range(0, 20).forEach(_ -> central.getClient().signalWorkflow("filler", "filler"));
    scenario.runFor(Duration.ofSeconds(65));
  }

  void awaitTombstone(SimulatedSite site) {
    scenario.waitUntil(
        "one remaining transition at " + site.getName(),
        () ->
            readRows(site, PartitionTable.TRANSITION).stream()
                    .map(value -> PartitionRows.parseRow(Transition.parser(), value))
                    .filter(transition -> transition.getWorkflowId().equals(WORKFLOW_ID))
                    // While a site is behind, a purge keeps the inputs.
                    .filter(
                        transition ->
                            !hasTrimmedSite || Transitions.getInputIds(transition).isEmpty())
                    .count()
                == 1);
  }
}
