package dev.anabranch.systemtest.sdk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.anabranch.systemtest.sdk.SdkProcesses.Program;
import dev.anabranch.testkit.cluster.LocalCluster;
import io.temporal.client.WorkflowOptions;
import io.temporal.client.WorkflowStub;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Workers on Temporal's Core library have cached a branch that is then rolled back. They keep a
 * cached run even when they are sent its full history, so the server must make them evict it.
 *
 * <p>Each SDK has one task queue and two workers with the same identity. The mobile worker follows
 * the forced failover, and the stationary one waits for the failback.
 */
@Tag("external")
@Timeout(value = 8, unit = TimeUnit.MINUTES)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class WorkerCacheIT {
  private static final Path WORKERS = Path.of("src/test/workers");
  private static final int DROPPED_EVICTIONS_PER_RUN = 4;

  /** Shorter than the local activity of a Python workflow whose ID starts with "slow". */
  private static final Duration HISTORY_DELAY = Duration.ofMillis(400);

  private final Map<String, WorkerProxy> mobileProxies = new LinkedHashMap<>();
  private final Map<String, WorkerProxy> stationaryProxies = new LinkedHashMap<>();
  private final List<String> workflowIds = new ArrayList<>();
  private SdkProcesses processes;
  private ThreeSites sites;

  @BeforeAll
  void startWorkers(@TempDir Path directory) throws IOException {
    processes = new SdkProcesses(directory);
    sites = new ThreeSites(directory.resolve("cluster"));
    Path pythonWorker = WORKERS.resolve("python/worker.py");
    startWorkers(
        "typescript", processes.installTypeScript(WORKERS.resolve("typescript/worker.ts")));
    startWorkers("python", processes.installPython(pythonWorker, "requirements.txt"));
    startWorkers("old-python", processes.installPython(pythonWorker, "requirements-old.txt"));
  }

  @BeforeEach
  void returnToEast() throws IOException {
    sites.getCluster().heal();
    String activeSite =
        sites.getSiteClient("central").describeNamespace().getNamespace().getActiveSite();
    if (!activeSite.equals("east")) {
      sites.waitUntilReplicated(activeSite);
      sites.failOver("east", /* force= */ false);
    }
    dropFirstEvictions(0);
    stationaryProxies.values().forEach(proxy -> proxy.delayEvictionHistories(Duration.ZERO));
    moveWorkers(mobileProxies, "east");
    moveWorkers(stationaryProxies, "west");
    workflowIds.clear();
  }

  @AfterAll
  void stopProcesses() {
    processes.close();
    mobileProxies.values().forEach(WorkerProxy::close);
    stationaryProxies.values().forEach(WorkerProxy::close);
    sites.close();
  }

  @Test
  void queryThatIsDelayedAcrossAFailoverLeavesNoLosingStateInTheCache() throws IOException {
    startWorkflows("delayed", "query");
    sites.waitUntilReplicated("east");
    sites.getCluster().holdReplication("east");
    appendText("east", workflowIds, "A");
    sendSignals("east", "X");
    assertTexts("east", "AX");
    // A query under lag evicts the run. The delayed task must find it cached, and must not occupy
    // the worker's only poll of the normal task queue.
    cacheRuns("east");
    mobileProxies.values().forEach(WorkerProxy::delayNextQuery);
    var answers =
        workflowIds.stream()
            .map(
                id ->
                    CompletableFuture.supplyAsync(
                        () -> queryText("east", id), Thread::startVirtualThread))
            .toList();
    waitForMobileProxies("the delayed tasks", WorkerProxy::hasDelayedTask);
    sites.failOver("central", /* force= */ true);
    moveWorkers(mobileProxies, "central");
    appendText("central", workflowIds, "B");

    mobileProxies.values().forEach(WorkerProxy::deliverDelayedTask);
    waitForMobileProxies("replies to the delayed tasks", WorkerProxy::hasRepliedToDelayedTask);

    assertTexts("central", "B");
    sendSignals("central", ".");
    assertResults("central", "B.");
    assertThat(answers).map(CompletableFuture::join).isSubsetOf("", "B");
  }

  @Test
  void historyThatIsFetchedAtAStandbyLeavesNoLosingStateInTheResult() throws IOException {
    startWorkflows("redirected", "history");
    sites.waitUntilReplicated("east");
    LocalCluster cluster = sites.getCluster();
    cluster.holdReplication("east");
    appendText("east", workflowIds, "A");
    sites.failOver("central", /* force= */ true);
    moveWorkers(mobileProxies, "central");
    assertTexts("central", "");
    cluster.holdReplication("central");
    mobileProxies.values().forEach(WorkerProxy::failNextCompletion);
    sendSignals("central", "B");
    waitForMobileProxies("the failed completions", proxy -> !proxy.hasPendingFault());

    String standbyAddress = cluster.getAddress("east");
    mobileProxies.values().forEach(proxy -> proxy.redirectNextHistoryRequest(standbyAddress));
    sendSignals("central", ".");

    assertResults("central", "B.");
    assertThat(mobileProxies.values()).noneMatch(WorkerProxy::hasPendingFault);
  }

  @Test
  void workersNeverUseTheirCachesOfALosingBranch() throws IOException {
    dropFirstEvictions(DROPPED_EVICTIONS_PER_RUN);
    List<String> mobileIds = startWorkflows("mobile", "queried", "signalled");
    List<String> stationaryIds = startWorkflows("stationary", "queried", "signalled");
    sites.waitUntilReplicated("east");

    LocalCluster cluster = sites.getCluster();
    cluster.holdReplication("east");
    appendText("east", mobileIds, "A");
    moveWorkers(mobileProxies, "central");
    moveWorkers(stationaryProxies, "east");
    appendText("east", stationaryIds, "A");
    sites.failOver("central", /* force= */ true);
    appendText("central", workflowIds, "B");
    assertThat(mobileProxies.values()).allMatch(proxy -> proxy.getEvictionCount() > 0);
    cluster.heal();
    for (String workflowId : workflowIds) {
      sites.waitUntil("re-injection", () -> queryText("central", workflowId).equals("BA"));
    }

    sites.failOver("east", /* force= */ false);
    moveWorkers(mobileProxies, "east");
    ThreeSites.runConcurrently(workflowIds, this::finishWorkflow);
    assertThat(stationaryProxies.values()).allMatch(proxy -> proxy.getEvictionCount() > 0);
    assertThat(readLocalActivities("mobile|stationary"))
        .containsExactlyInAnyOrderElementsOf(Lists.transform(workflowIds, this::formatExecution));
  }

  @Test
  void realTaskDoesNotOvertakeTheHistoryOfAnEvictionTask() throws IOException {
    startWorkflows("slow", "first", "second");
    sites.waitUntilReplicated("east");
    sites.failOver("west", /* force= */ true);
    stationaryProxies.values().forEach(proxy -> proxy.delayEvictionHistories(HISTORY_DELAY));
    dropFirstEvictions(1);

    sendSignals("west", "BA.");

    assertResults("west", "BA.");
    assertThat(stationaryProxies.values()).allMatch(WorkerProxy::hasDelayedEvictionHistory);
    assertThat(readLocalActivities("slow"))
        .containsExactlyInAnyOrderElementsOf(Lists.transform(workflowIds, this::formatExecution));
  }

  private void dropFirstEvictions(int countPerRun) {
    mobileProxies.values().forEach(proxy -> proxy.dropFirstEvictions(countPerRun));
    stationaryProxies.values().forEach(proxy -> proxy.dropFirstEvictions(countPerRun));
  }

  private void waitForMobileProxies(String description, Predicate<WorkerProxy> condition)
      throws IOException {
    sites.waitUntil(description, () -> mobileProxies.values().stream().allMatch(condition));
  }

  private void sendSignals(String site, String text) {
    workflowIds.forEach(
        id -> sites.getClient(site).newUntypedWorkflowStub(id).signal("append", text));
  }

  /**
   * Has the workers complete one more workflow task of each run, which leaves its text as it is.
   */
  private void cacheRuns(String site) throws IOException {
    sendSignals(site, "");
    for (String workflowId : workflowIds) {
      WorkflowStub workflow = sites.getClient(site).newUntypedWorkflowStub(workflowId);
      sites.waitUntil(
          "the workflow task of " + workflowId,
          () -> !workflow.describe().getRawDescription().hasPendingWorkflowTask());
    }
  }

  private void assertTexts(String site, String expectedText) {
    assertThat(workflowIds)
        .allSatisfy(id -> assertThat(queryText(site, id)).isEqualTo(expectedText));
  }

  private void assertResults(String site, String expectedText) {
    assertThat(workflowIds)
        .map(id -> sites.getClient(site).newUntypedWorkflowStub(id).getResult(String.class))
        .containsOnly(expectedText);
  }

  private String formatExecution(String workflowId) {
    return "local activity " + workflowId + " BA.";
  }

  private void startWorkers(String taskQueue, Program worker) throws IOException {
    WorkerProxy mobile = new WorkerProxy(sites.getCluster().getAddress("east"));
    mobileProxies.put(taskQueue, mobile);
    processes.startProgram("mobile-" + taskQueue, worker, mobile.getAddress(), taskQueue);
    WorkerProxy stationary = new WorkerProxy(sites.getCluster().getAddress("west"));
    stationaryProxies.put(taskQueue, stationary);
    processes.startProgram("stationary-" + taskQueue, worker, stationary.getAddress(), taskQueue);
  }

  private void moveWorkers(Map<String, WorkerProxy> proxies, String site) throws IOException {
    for (WorkerProxy proxy : proxies.values()) {
      proxy.moveToSite(sites.getCluster().getAddress(site));
    }
  }

  /** Returns the IDs of the new workflows, after their first tasks. */
  private List<String> startWorkflows(String prefix, String... suffixes) {
    List<String> newIds = new ArrayList<>();
    for (String taskQueue : mobileProxies.keySet()) {
      for (String suffix : suffixes) {
        String workflowId = String.join("-", prefix, taskQueue, suffix);
        var options =
            WorkflowOptions.newBuilder().setWorkflowId(workflowId).setTaskQueue(taskQueue);
        sites
            .getClient("east")
            .newUntypedWorkflowStub("concatenateSignals", options.build())
            .start();
        assertThat(queryText("east", workflowId)).isEmpty();
        newIds.add(workflowId);
      }
    }
    workflowIds.addAll(newIds);
    return newIds;
  }

  /** Signals each workflow. The query returns only after a worker has cached the signal. */
  private void appendText(String site, List<String> targetIds, String text) {
    ThreeSites.runConcurrently(
        targetIds,
        workflowId -> {
          sites.getClient(site).newUntypedWorkflowStub(workflowId).signal("append", text);
          assertThat(queryText(site, workflowId)).as(workflowId).isEqualTo(text);
        });
  }

  private void finishWorkflow(String workflowId) {
    if (workflowId.endsWith("queried")) {
      for (int queryIndex = 0; queryIndex < 4; queryIndex++) {
        assertThat(queryText("east", workflowId)).as(workflowId).isEqualTo("BA");
      }
    }
    WorkflowStub workflow = sites.getClient("east").newUntypedWorkflowStub(workflowId);
    workflow.signal("append", ".");
    assertThat(workflow.getResult(String.class)).as(workflowId).isEqualTo("BA.");
  }

  private String queryText(String site, String workflowId) {
    return sites.getClient(site).newUntypedWorkflowStub(workflowId).query("getText", String.class);
  }

  private List<String> readLocalActivities(String prefixPattern) throws IOException {
    List<String> lines = new ArrayList<>();
    for (String taskQueue : mobileProxies.keySet()) {
      lines.addAll(processes.readLog("mobile-" + taskQueue));
      lines.addAll(processes.readLog("stationary-" + taskQueue));
    }
    return lines.stream()
        .filter(line -> line.matches("local activity (" + prefixPattern + ")-.*"))
        .toList();
  }
}
