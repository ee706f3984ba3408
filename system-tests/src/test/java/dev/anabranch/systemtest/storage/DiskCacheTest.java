package dev.anabranch.systemtest.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.server.partition.context.DiskCacheDirectory;
import dev.anabranch.server.partition.context.PartitionOptions;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import io.temporal.api.history.v1.HistoryEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Workflows that wake from the disk cache, because the memory holds only one of them. */
class DiskCacheTest {
  private static final List<String> WORKFLOW_IDS = List.of("first", "second", "third");

  private final Scenario scenario =
      Scenario.start(
          ScenarioOptions.DEFAULT
              .withSites(List.of("east"))
              .withNodesPerSite(1)
              .withPartitionCount(1)
              .withPartition(PartitionOptions.DEFAULTS.withCacheBytes(0)));
  private final SimulatedSite site = scenario.getSite("east");
  private final ScenarioClient client = site.getClient();
  private final VirtualDisk disk = site.getNodes().getFirst().getMachine().getDisk();
  private final List<String> signalNames = new ArrayList<>();

  @BeforeEach
  void startWorkflows() {
    site.startWorker();
    WORKFLOW_IDS.forEach(id -> client.startWorkflow(id, new Step.AwaitSignal("release")));
    signalAndCheckWorkflows();
    signalAndCheckWorkflows();
  }

  @Test
  void everyWakeUpAfterAReplayIsAHit() {
    long storeLoadCount = countStoreLoads();
    long hitCount = getCount("hits");

    for (int round = 0; round < 40; round++) {
      signalAndCheckWorkflows();
    }

    assertThat(countStoreLoads()).isEqualTo(storeLoadCount);
    assertThat(getCount("hits") - hitCount).isGreaterThanOrEqualTo(40L * WORKFLOW_IDS.size());
    assertThat(getCount("errors")).isZero();
  }

  @Test
  void corruptCopyIsReplacedFromTheStore() {
    for (String path : listCacheFiles()) {
      for (long position = 20; position < disk.getFileSize(path); position += 4096) {
        disk.corruptFile(path, position);
      }
    }

    signalAndCheckWorkflows();
    signalAndCheckWorkflows();
    long errorCount = getCount("errors");
    signalAndCheckWorkflows();

    assertThat(getCount("errors")).isPositive().isEqualTo(errorCount);
  }

  @Test
  void copiesDoNotSurviveAPowerCut() {
    assertThat(listCacheFiles()).isNotEmpty();
    site.cutPower();
    site.startNodes();
    scenario.runFor(Duration.ofSeconds(20));

    assertThat(listCacheFiles()).isEmpty();
    signalAndCheckWorkflows();
  }

  @Test
  void newRunDoesNotGetTheHistoryOfThePreviousOne() {
    for (String workflowId : WORKFLOW_IDS) {
      client.terminateWorkflow(workflowId);
      client.startWorkflow(workflowId, new Step.AwaitSignal("release"));
      client.getHistory(workflowId, "");
    }
    signalNames.clear();

    signalAndCheckWorkflows();

    assertThat(getCount("errors")).isZero();
  }

  private void signalAndCheckWorkflows() {
    signalNames.add("signal-" + signalNames.size());
    for (String workflowId : WORKFLOW_IDS) {
      client.sendSignal(scenario.getRequests().createSignal(workflowId, signalNames.getLast()));
      scenario.runFor(Duration.ofMillis(200));
      List<HistoryEvent> events = client.getHistory(workflowId, "");

      assertThat(events)
          .extracting(HistoryEvent::getEventId)
          .isEqualTo(LongStream.rangeClosed(1, events.size()).boxed().toList());
      assertThat(events)
          .filteredOn(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes)
          .extracting(event -> event.getWorkflowExecutionSignaledEventAttributes().getSignalName())
          .isEqualTo(signalNames);
    }
  }

  private List<String> listCacheFiles() {
    return disk.getFilePaths().stream()
        .filter(path -> path.startsWith(DiskCacheDirectory.NAME))
        .toList();
  }

  private long countStoreLoads() {
    return site.getCounterTotal("anabranch.partition.loads") - getCount("hits");
  }

  private long getCount(String name) {
    return site.getCounterTotal("anabranch.partition.disk.cache." + name);
  }
}
