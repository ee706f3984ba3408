package dev.anabranch.systemtest.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.UpdateNamespaceRequest;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.server.objectstore.ObjectStore;
import dev.anabranch.server.objectstore.ObjectStoreUrl;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.ListArchivedWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A deployment of one site, with backlogs and histories that exceed a batch. */
class SingleSiteArchiveTest {
  private static final Step AWAIT_RELEASE = new Step.AwaitSignal("release");

  private final Scenario scenario =
      Scenario.start(
          ThreeSiteFixture.OPTIONS
              .withSites(List.of("east"))
              .withConfigValue("archive.interval", "2s"));
  private final SimulatedSite site = scenario.getSite("east");
  private final ScenarioClient client = site.getClient();

  @Test
  void backlogFillsSeveralBatchesAcrossARestart() {
    List<String> runIds =
        IntStream.range(0, 2100)
            .mapToObj(index -> ArchiveFixture.closeRun(site, "w" + index))
            .toList();
    Feed feed = enableArchive();
    scenario.waitUntil("the first batch", () -> !feed.readNewBatches().runs.isEmpty());
    assertThat(feed.runs).hasSize(1000);
    site.cutPower();
    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(feed.readNewBatches().listRunIds().stream().sorted().toList())
        .isEqualTo(runIds.stream().sorted().toList());
  }

  @Test
  void historyAboveTheBatchSizeIsArchivedAndReadInPages() {
    String firstRunId = ArchiveFixture.closeRun(site, "first");
    String largeRunId = closeLargeRun();
    String lastRunId = ArchiveFixture.closeRun(site, "last");
    List<HistoryEvent> events = client.getHistory("large", largeRunId);
    Feed feed = enableArchive();
    scenario.runFor(Duration.ofSeconds(15));
    ThreeSiteFixture.deleteRun(site, "large", largeRunId);

    assertThat(feed.readNewBatches().listRunIds())
        .containsExactly(firstRunId, largeRunId, lastRunId);
    assertThat(events.equals(client.getHistory("large", largeRunId)))
        .as("equal histories")
        .isTrue();
    assertThat(events.equals(feed.runs.get(1).events())).as("equal feed").isTrue();
    assertThat(events.reversed().equals(ArchiveFixture.readReverse(site, "large", largeRunId, 0)))
        .as("equal reverse histories")
        .isTrue();
    assertThat(ArchiveFixture.removeRuns(site, "large", "")).containsExactly(largeRunId);
    assertThat(enableArchive().readNewBatches().listRunIds())
        .containsExactly(firstRunId, lastRunId);
    assertThat(scenario.getObjectStore().getMaxReadBytes()).isLessThanOrEqualTo(2 << 20);
    assertThat(site.getNodes())
        .flatMap(node -> node.getMachine().getDisk().getFilePaths())
        .noneMatch(path -> path.contains("spool"));
  }

  @Test
  void listPageOfLongIdsIsBoundedInBytes() {
    List<String> runIds =
        IntStream.range(0, 300)
            .mapToObj(index -> ArchiveFixture.closeRun(site, "w".repeat(990) + index))
            .toList();
    enableArchive();
    scenario.runFor(Duration.ofSeconds(15));
    var method = WorkflowServiceGrpc.getListArchivedWorkflowExecutionsMethod();
    var request =
        ListArchivedWorkflowExecutionsRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setPageSize(1000);
    var firstPage = client.call(method, request.build());
    var lastPage =
        client.call(method, request.setNextPageToken(firstPage.getNextPageToken()).build());

    assertThat(firstPage.getSerializedSize()).isLessThan(270_000);
    assertThat(firstPage.toBuilder().mergeFrom(lastPage).getExecutionsList())
        .map(run -> run.getExecution().getRunId())
        .containsExactlyInAnyOrderElementsOf(runIds);
  }

  @Test
  void historyAboveTheBatchSizeUsesUpToHalfOfTheReserveOfAFullDisk() {
    String runId = closeLargeRun();
    VirtualDisk disk = site.getNodes().getFirst().getMachine().getDisk();
    disk.setOnlyReserveFree(true);
    disk.setFreeBytes(5 << 20);
    Feed feed = enableArchive();
    scenario.runFor(Duration.ofSeconds(15));
    assertThat(feed.readNewBatches().runs).isEmpty();
    assertThat(site.getCounterTotal("anabranch.archive.failures")).isPositive();

    disk.setFreeBytes(25 << 20);
    scenario.runFor(Duration.ofSeconds(15));

    assertThat(feed.readNewBatches().listRunIds()).containsExactly(runId);
  }

  /** Returns the ID of a run whose history has 10 MiB. */
  private String closeLargeRun() {
    String runId = client.startWorkflow("large", AWAIT_RELEASE);
    for (int index = 0; index < 10; index++) {
      var signal = scenario.getRequests().createSignal("large", "document").toBuilder();
      signal.getInputBuilder().addPayloadsBuilder().setData(ByteString.copyFrom(new byte[1 << 20]));
      client.sendSignal(signal.build());
    }
    client.terminateWorkflow("large");
    return runId;
  }

  private Feed enableArchive() {
    NamespaceRecord namespace =
        client.call(
            AdminServiceGrpc.getUpdateNamespaceMethod(),
            UpdateNamespaceRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setSettings(SettingsUpdate.newBuilder().setArchiveUrl(ArchiveFixture.URL))
                .build());
    ObjectStore store =
        scenario.getObjectStore().openStore(ObjectStoreUrl.parseUrl(ArchiveFixture.URL));
    return new Feed(store, namespace.getId(), 1);
  }
}
