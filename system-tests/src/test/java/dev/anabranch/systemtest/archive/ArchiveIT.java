package dev.anabranch.systemtest.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.util.Durations;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.admin.FailoverNamespaceRequest;
import dev.anabranch.protocol.admin.RemoveArchivedRunsRequest;
import dev.anabranch.protocol.admin.UpdateNamespaceRequest;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.server.objectstore.ObjectStore;
import dev.anabranch.server.objectstore.ObjectStoreUrl;
import dev.anabranch.testkit.client.SiteClient;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.Polling;
import io.temporal.activity.ActivityInterface;
import io.temporal.activity.ActivityOptions;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.client.WorkflowClient;
import io.temporal.client.WorkflowNotFoundException;
import io.temporal.client.WorkflowOptions;
import io.temporal.client.WorkflowStub;
import io.temporal.common.WorkflowExecutionHistory;
import io.temporal.worker.Worker;
import io.temporal.worker.WorkerFactory;
import io.temporal.workflow.Workflow;
import io.temporal.workflow.WorkflowInterface;
import io.temporal.workflow.WorkflowMethod;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The archive on a real S3 server, with the Java SDK. {@code -Darchive.nodes=3
 * -Darchive.outage=120} gives the long form of the fault test.
 */
@Tag("external")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class ArchiveIT {
  private static final int NODES_PER_SITE = Integer.getInteger("archive.nodes", 1);
  private static final Duration OUTAGE =
      Duration.ofSeconds(Integer.getInteger("archive.outage", 5));
  private static final int PARTITION_COUNT = 4;
  private static final int CLIENT_COUNT = 8;
  private static final String URL = S3Server.BUCKET_URL + "/archive";
  private static final String TASK_QUEUE = "filings";
  private static final Duration PHASE_TIME = Duration.ofSeconds(2L * NODES_PER_SITE);
  private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(3);

  private final Map<String, SiteClient> clientsBySite = new LinkedHashMap<>();
  private final Map<String, WorkerFactory> workersBySite = new LinkedHashMap<>();
  private final Set<String> startedIds = ConcurrentHashMap.newKeySet();
  private final AtomicInteger workflowCount = new AtomicInteger();
  private volatile String activeSite = "east";
  private volatile boolean isStopped;

  @WorkflowInterface
  public interface Filing {
    @WorkflowMethod
    String fileDeclaration(String text);
  }

  @ActivityInterface
  public interface Customs {
    String stampText(String text);
  }

  public static final class FilingWorkflow implements Filing {
    @Override
    public String fileDeclaration(String text) {
      var options = ActivityOptions.newBuilder().setStartToCloseTimeout(Duration.ofSeconds(3));
      Customs customs = Workflow.newActivityStub(Customs.class, options.build());
      String stamped = customs.stampText(text);
      Workflow.sleep(Duration.ofMillis(500));
      return customs.stampText(stamped);
    }
  }

  @Test
  void bucketKeepsTheContractAndAWrongKeyIsNamed(@TempDir Path directory) throws IOException {
    try (S3Server server = new S3Server(directory)) {
      server.waitUntilWritable();
      ObjectStoreContract.checkStore(server.openStore(URL));
      ObjectStore refused = server.connect("wrong").openStore(ObjectStoreUrl.parseUrl(URL));
      assertThatThrownBy(() -> refused.readObject("a/d")).hasMessageContainingAll(URL, "403");
    }
  }

  @Test
  void everyClosedRunIsArchivedThroughFaults(@TempDir Path directory) throws Exception {
    try (S3Server server = new S3Server(directory.resolve("s3"));
        LocalCluster cluster = startCluster(directory.resolve("cluster"), server)) {
      for (String site : ClusterOptions.SITE_NAMES) {
        connectSite(site, cluster.getAddress(site));
      }
      String namespaceId = updateSettings(SettingsUpdate.newBuilder().setArchiveUrl(URL)).getId();
      Feed feed = new Feed(server.openStore(URL), namespaceId, PARTITION_COUNT);
      try (ExecutorService load = Executors.newFixedThreadPool(CLIENT_COUNT)) {
        IntStream.range(0, CLIENT_COUNT).forEach(_ -> load.execute(this::startWorkflows));
        try {
          injectFaults(cluster, server, feed);
        } finally {
          isStopped = true;
        }
      }
      Map<WorkflowExecution, List<HistoryEvent>> originals = readOriginals();
      updateSettings(SettingsUpdate.newBuilder().setRetention(Durations.fromSeconds(1)));
      Polling.waitUntil("retention", WAIT_TIMEOUT, () -> countRuns("west", "") == 0);

      checkArchive(feed.readNewBatches(), originals);
      checkRemoval(feed.runs.getFirst());
    } finally {
      workersBySite.values().forEach(WorkerFactory::shutdownNow);
      clientsBySite.values().forEach(SiteClient::close);
    }
  }

  private void injectFaults(LocalCluster cluster, S3Server server, Feed feed) throws IOException {
    Polling.waitUntil("the first batch", WAIT_TIMEOUT, () -> !feed.readNewBatches().runs.isEmpty());
    for (int index = 1; index <= NODES_PER_SITE; index++) {
      cluster.kill("east-" + index);
      cluster.start("east-" + index);
      cluster.waitUntilReady("east-" + index);
      waitForStarts();
    }
    feed.readNewBatches();
    server.setPaused(true);
    waitForStarts();
    Polling.sleepFor(OUTAGE);
    waitForStarts();
    server.setPaused(false);
    cluster.holdReplication("east");
    waitForStarts();
    Polling.sleepFor(PHASE_TIME);
    var failover =
        FailoverNamespaceRequest.newBuilder()
            .setNamespace(LocalCluster.NAMESPACE)
            .setTargetSite("central")
            .setForce(true);
    clientsBySite.get("central").getAdminService().failoverNamespace(failover.build());
    activeSite = "central";
    waitForStarts();
    Polling.sleepFor(PHASE_TIME);
    cluster.heal();
  }

  private void checkArchive(Feed feed, Map<WorkflowExecution, List<HistoryEvent>> originals)
      throws Exception {
    assertThat(
            feed.runs.stream()
                .map(run -> Runs.toExecution(run.workflowId(), run.runId()))
                .collect(Collectors.toSet()))
        .isEqualTo(originals.keySet());
    WorkflowClient client = clientsBySite.get("west").getWorkflowClient();
    Worker worker = workersBySite.get("west").getWorker(TASK_QUEUE);
    for (Feed.Run run : feed.runs) {
      assertThat(run.events())
          .isEqualTo(originals.get(Runs.toExecution(run.workflowId(), run.runId())));
      WorkflowExecutionHistory history = client.fetchHistory(run.workflowId(), run.runId());
      assertThat(history.getEvents()).isEqualTo(run.events());
      worker.replayWorkflowExecution(history);
    }
    System.out.printf(
        "%d closed runs, %d entries in the feed%n", originals.size(), feed.runs.size());
  }

  private void checkRemoval(Feed.Run run) {
    SiteClient client = clientsBySite.get(activeSite);
    WorkflowStub workflow =
        client
            .getWorkflowClient()
            .newUntypedWorkflowStub(run.workflowId(), Optional.of(run.runId()), Optional.empty());
    assertThat(workflow.getResult(String.class)).isEqualTo(run.workflowId() + "++");
    assertThat(workflow.describe().getWorkflowType()).isEqualTo("Filing");
    var request =
        RemoveArchivedRunsRequest.newBuilder()
            .setNamespace(LocalCluster.NAMESPACE)
            .setWorkflowId(run.workflowId());
    assertThat(client.getAdminService().removeArchivedRuns(request.build()).getRunIdsList())
        .containsExactly(run.runId());
    assertThatThrownBy(workflow::describe).isInstanceOf(WorkflowNotFoundException.class);
  }

  /** Reads the histories from the nodes' stores, once every workflow has closed. */
  private Map<WorkflowExecution, List<HistoryEvent>> readOriginals() throws IOException {
    SiteClient client = clientsBySite.get(activeSite);
    Polling.waitUntil(
        "the end of all workflows",
        WAIT_TIMEOUT,
        () ->
            clientsBySite.keySet().stream().map(site -> countRuns(site, "")).distinct().count() == 1
                && countRuns(activeSite, "ExecutionStatus = 'Running'") == 0);
    Map<WorkflowExecution, List<HistoryEvent>> originals = new HashMap<>();
    client
        .getWorkflowClient()
        .listExecutions("")
        .map(run -> run.getExecution())
        .forEach(
            run -> originals.put(run, client.readHistory(run.getWorkflowId(), run.getRunId())));
    assertThat(
            originals.keySet().stream()
                .map(WorkflowExecution::getWorkflowId)
                .collect(Collectors.toSet()))
        .containsAll(startedIds);
    return originals;
  }

  private void startWorkflows() {
    while (!isStopped) {
      String workflowId = "filing-" + workflowCount.incrementAndGet();
      var options = WorkflowOptions.newBuilder().setWorkflowId(workflowId).setTaskQueue(TASK_QUEUE);
      WorkflowStub workflow =
          clientsBySite
              .get(activeSite)
              .getWorkflowClient()
              .newUntypedWorkflowStub("Filing", options.build());
      if (catchThrowable(() -> workflow.start(workflowId)) == null) {
        startedIds.add(workflowId);
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(400));
    }
  }

  private void waitForStarts() throws IOException {
    int expectedCount = startedIds.size() + 2 * CLIENT_COUNT;
    Polling.waitUntil("further starts", WAIT_TIMEOUT, () -> startedIds.size() >= expectedCount);
  }

  private long countRuns(String site, String query) {
    return clientsBySite.get(site).getWorkflowClient().countWorkflows(query).getCount();
  }

  private NamespaceRecord updateSettings(SettingsUpdate.Builder settings) {
    var request =
        UpdateNamespaceRequest.newBuilder()
            .setNamespace(LocalCluster.NAMESPACE)
            .setSettings(settings.setAutomaticFailover(false));
    return clientsBySite.get(activeSite).getAdminService().updateNamespace(request.build());
  }

  private void connectSite(String site, String address) {
    SiteClient client = new SiteClient(address, LocalCluster.NAMESPACE);
    clientsBySite.put(site, client);
    WorkerFactory workers = WorkerFactory.newInstance(client.getWorkflowClient());
    workersBySite.put(site, workers);
    Worker worker = workers.newWorker(TASK_QUEUE);
    worker.registerWorkflowImplementationTypes(FilingWorkflow.class);
    worker.registerActivitiesImplementations(
        new Customs() {
          @Override
          public String stampText(String text) {
            return text + "+";
          }
        });
    workers.start();
  }

  private static LocalCluster startCluster(Path directory, S3Server server) throws IOException {
    // The server must hold its ports before the cluster selects free ones.
    server.waitUntilWritable();
    ClusterOptions options =
        ClusterOptions.newBuilder()
            .setSize(3, NODES_PER_SITE)
            .setPartitionCount(PARTITION_COUNT)
            .addJvmOptions(ClusterOptions.SHORT_RUN_JVM_OPTIONS)
            .addSettings(server.getSettings())
            .addSettings(Map.of("archive.interval", "1s"))
            .build();
    return LocalCluster.create(directory, options, LocalCluster.Lifetime.THIS_PROCESS);
  }
}
