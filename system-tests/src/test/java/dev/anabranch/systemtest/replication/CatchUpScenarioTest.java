package dev.anabranch.systemtest.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.protocol.replication.LogEntry;
import dev.anabranch.protocol.replication.LogSegment;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.ledger.PartitionRows;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The work of replication follows what has changed, and not what is stored. */
class CatchUpScenarioTest {
  private static final Duration TWO_TRIM_INTERVALS = Duration.ofSeconds(65);
  private static final String SNAPSHOT_READS = "anabranch.replication.snapshot.reads";
  private static final String SNAPSHOT_TRANSFERS = "anabranch.replication.snapshot.transfers";
  private static final int WORKFLOW_COUNT = 60;

  private final Scenario scenario =
      Scenario.start(
          ScenarioOptions.DEFAULT
              .withNodesPerSite(1)
              .withPartitionCount(1)
              .withAutomaticFailover(false)
              .withConfigValue("replication.log-limit", "1KiB"));
  private final SimulatedSite east = scenario.getSite("east");
  private final SimulatedSite west = scenario.getSite("west");

  @Test
  void idleNamespacesAddNoTraffic() {
    long initialByteCount = measureIdleTraffic();
    for (int index = 0; index < 40; index++) {
      scenario.createNamespace("idle-" + index, "east", SettingsUpdate.getDefaultInstance());
    }
    assertThat(measureIdleTraffic()).isLessThan(initialByteCount * 11 / 10);

    wipeWest();

    assertThat(measureIdleTraffic()).isLessThan(initialByteCount * 11 / 10);
    scenario.createClient("west", "idle-7").failOverGracefully();
    scenario.finish();
  }

  @Test
  void standbyOfAnIdleNamespaceIsCurrentOnlyWhileHeartbeatsArrive() {
    scenario.runFor(Duration.ofMinutes(5));
    assertThat(west.getClient().listRepeatedSteps().getGapsList()).isEmpty();

    east.holdReplication();
    scenario.runFor(Duration.ofMinutes(1));

    assertThat(west.getClient().listRepeatedSteps().getGapsList()).hasSize(1);
    scenario.finish();
  }

  @Test
  void oneSourceReadsOnlyTheWorkflowsThatChanged() {
    startWorkflows();
    scenario.runFor(TWO_TRIM_INTERVALS);

    for (int outageCount = 1; outageCount <= 2; outageCount++) {
      west.killNodes();
      for (int index = 0; index < 20; index++) {
        east.getClient().signalWorkflow("shipment-" + outageCount, "trimmed");
      }
      scenario.runFor(TWO_TRIM_INTERVALS);
      east.getClient().signalWorkflow("shipment-1" + outageCount, "untrimmed");
      west.startNodes();
      scenario.awaitReplication();
      scenario.runFor(TWO_TRIM_INTERVALS);

      assertThat(sumCounter(SNAPSHOT_TRANSFERS)).isEqualTo(outageCount);
      // Two starts and 21 signals per outage.
      assertThat(sumCounter(SNAPSHOT_READS)).isEqualTo(23L * outageCount);
    }
    scenario.finish();
  }

  @Test
  void logRowsHoldTransitionsOnlyWhileASiteLags() {
    east.getClient().startWorkflow("shipment", new Step.AwaitSignal("arrived"));
    signalForTenSeconds();
    List<SimulatedSite> sources = List.of(east, scenario.getSite("central"));
    sources.forEach(
        site -> assertThat(readLogEntries(site)).isNotEmpty().noneMatch(LogEntry::hasTransition));

    west.killNodes();
    signalForTenSeconds();

    sources.forEach(site -> assertThat(readLogEntries(site).getLast().hasTransition()).isTrue());
    scenario.finish();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void transferResumesAfterEitherSideIsKilled(boolean killsSource) {
    startWorkflows();
    for (int index = 0; index < WORKFLOW_COUNT; index++) {
      sendLargeSignal("shipment-" + index);
    }
    int transitionCount = 3 * WORKFLOW_COUNT;
    scenario.runFor(TWO_TRIM_INTERVALS);
    scenario
        .getNetwork()
        .reorderFrames(Route.matchClass(TrafficClass.BULK), Duration.ofMillis(500));
    wipeWest();
    scenario.waitUntil(
        "two thirds are read", () -> sumCounter(SNAPSHOT_READS) > transitionCount * 2L / 3);
    assertThat(sumCounter(SNAPSHOT_READS)).isLessThan(transitionCount);

    SimulatedSite source =
        east.getCounterTotal(SNAPSHOT_READS) > 0 ? east : scenario.getSite("central");
    SimulatedSite killedSite = killsSource ? source : west;
    killedSite.killNodes();
    long previousReadCount = sumCounter(SNAPSHOT_READS);
    west.startNodes();
    scenario.runFor(TWO_TRIM_INTERVALS);

    assertThat(sumCounter(SNAPSHOT_READS) - previousReadCount)
        .isBetween(1L, transitionCount * 2L / 3);
    scenario.finish();
  }

  private void signalForTenSeconds() {
    for (int index = 0; index < 20; index++) {
      east.getClient().signalWorkflow("shipment", "moved");
      scenario.runFor(Duration.ofMillis(500));
    }
  }

  private static List<LogEntry> readLogEntries(SimulatedSite site) {
    return ThreeSiteFixture.readRows(site, PartitionTable.REPLICATION_LOG).stream()
        .flatMap(row -> PartitionRows.parseRow(LogSegment.parser(), row).getEntriesList().stream())
        .toList();
  }

  private void startWorkflows() {
    for (int index = 0; index < WORKFLOW_COUNT; index++) {
      east.getClient().startWorkflow("shipment-" + index, new Step.AwaitSignal("arrived"));
    }
  }

  /** Sends a small signal, and one that takes a third of a snapshot page. */
  private void sendLargeSignal(String workflowId) {
    var request = east.getClient().signalWorkflow(workflowId, "document").toBuilder();
    request
        .getInputBuilder()
        .clear()
        .addPayloadsBuilder()
        .setData(ByteString.copyFromUtf8("request-" + workflowId + " ".repeat(350_000)));
    east.getClient().sendSignal(request.setRequestId("large-" + workflowId).build());
  }

  private void wipeWest() {
    west.killNodes();
    west.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
    west.startNodes();
  }

  private long measureIdleTraffic() {
    scenario.runFor(Duration.ofSeconds(90));
    AtomicLong byteCount = new AtomicLong();
    scenario
        .getNetwork()
        .addFrameListener(
            (route, frame) -> {
              if (Route.matchReplication().test(route)) {
                byteCount.addAndGet(frame.size());
              }
            });
    scenario.runFor(Duration.ofMinutes(1));
    return byteCount.get();
  }

  private long sumCounter(String name) {
    return scenario.getSites().stream().mapToLong(site -> site.getCounterTotal(name)).sum();
  }
}
