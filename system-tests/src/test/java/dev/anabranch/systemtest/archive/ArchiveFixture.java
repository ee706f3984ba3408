package dev.anabranch.systemtest.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.RemoveArchivedRunsRequest;
import dev.anabranch.protocol.admin.UpdateNamespaceRequest;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.server.objectstore.ObjectStore;
import dev.anabranch.server.objectstore.ObjectStoreUrl;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.scenario.VirtualObjectStore;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryReverseRequest;
import io.temporal.api.workflowservice.v1.ListArchivedWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** A namespace with a short retention, and the steps that the cases of its archive share. */
abstract class ArchiveFixture extends ThreeSiteFixture {
  static final String URL = "s3://bucket/archive";
  static final Duration RETENTION = Duration.ofSeconds(30);
  static final Duration ROUNDS = Duration.ofSeconds(10);

  final VirtualObjectStore objectStore = scenario.getObjectStore();
  private final int partitionCount;

  ArchiveFixture(ScenarioOptions options) {
    super(addArchiveOptions(options));
    partitionCount = options.partitionCount();
  }

  static ScenarioOptions addArchiveOptions(ScenarioOptions options) {
    return options
        .withSettings(
            SettingsUpdate.newBuilder().setRetention(Durations.fromSeconds(RETENTION.toSeconds())))
        .withConfigValue("archive.interval", "2s");
  }

  void setArchive(String url) {
    east.getClient()
        .call(
            AdminServiceGrpc.getUpdateNamespaceMethod(),
            UpdateNamespaceRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setSettings(SettingsUpdate.newBuilder().setArchiveUrl(url))
                .build());
  }

  /**
   * The invariants require that a site lists each run that it describes, so the archive is unset.
   */
  @Override
  public void finishScenario() {
    setArchive("");
    scenario.runFor(ROUNDS);
    super.finishScenario();
  }

  void healAndReplicate() {
    scenario.healFaults();
    scenario.awaitReplication();
  }

  Feed readFeed() {
    return readFeed(URL);
  }

  Feed readFeed(String url) {
    String namespaceId = central.getClient().describeNamespace().getNamespace().getId();
    ObjectStore store = objectStore.openStore(ObjectStoreUrl.parseUrl(url));
    return new Feed(store, namespaceId, partitionCount).readNewBatches();
  }

  /** Starts and terminates a workflow, and returns its run ID. */
  static String closeRun(SimulatedSite site, String workflowId) {
    String runId = site.getClient().startWorkflow(workflowId, AWAIT_RELEASE);
    site.getClient().terminateWorkflow(workflowId);
    return runId;
  }

  void awaitExpiry() {
    for (SimulatedSite site : scenario.getSites()) {
      BooleanSupplier isEmpty =
          () ->
              site.getNodes().stream()
                  .allMatch(node -> readRows(node, PartitionTable.RETENTION).isEmpty());
      assertThat(scenario.tryWaitUntil(RETENTION.multipliedBy(3), isEmpty))
          .as("the deletion of all closed runs at %s", site.getName())
          .isTrue();
    }
  }

  static List<String> listArchivedRunIds(SimulatedSite site, String query) {
    List<String> runIds = new ArrayList<>();
    var request =
        ListArchivedWorkflowExecutionsRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setQuery(query)
            .setPageSize(3);
    do {
      var page =
          site.getClient()
              .call(WorkflowServiceGrpc.getListArchivedWorkflowExecutionsMethod(), request.build());
      assertThat(page.getExecutionsCount()).isLessThanOrEqualTo(3);
      page.getExecutionsList().forEach(run -> runIds.add(run.getExecution().getRunId()));
      request.setNextPageToken(page.getNextPageToken());
    } while (!request.getNextPageToken().isEmpty());
    return runIds;
  }

  static List<String> removeRuns(SimulatedSite site, String workflowId, String runId) {
    return site.getClient()
        .call(
            AdminServiceGrpc.getRemoveArchivedRunsMethod(),
            RemoveArchivedRunsRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setWorkflowId(workflowId)
                .setRunId(runId)
                .build())
        .getRunIdsList();
  }

  static List<HistoryEvent> readReverse(
      SimulatedSite site, String workflowId, String runId, int pageSize) {
    List<HistoryEvent> events = new ArrayList<>();
    var request =
        GetWorkflowExecutionHistoryReverseRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setExecution(RequestFactory.createExecution(workflowId, runId))
            .setMaximumPageSize(pageSize);
    do {
      var page =
          site.getClient()
              .call(
                  WorkflowServiceGrpc.getGetWorkflowExecutionHistoryReverseMethod(),
                  request.build());
      events.addAll(page.getHistory().getEventsList());
      request.setNextPageToken(page.getNextPageToken());
    } while (!request.getNextPageToken().isEmpty());
    return events;
  }
}
