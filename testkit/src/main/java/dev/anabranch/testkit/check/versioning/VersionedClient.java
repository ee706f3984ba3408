package dev.anabranch.testkit.check.versioning;

import static io.temporal.api.enums.v1.RoutingConfigUpdateState.ROUTING_CONFIG_UPDATE_STATE_COMPLETED;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.check.record.SdkPayloads;
import dev.anabranch.testkit.client.DeploymentRequests;
import dev.anabranch.testkit.client.Parallel;
import dev.anabranch.testkit.cluster.Polling;
import io.temporal.api.common.v1.WorkflowType;
import io.temporal.api.deployment.v1.WorkerDeploymentInfo;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.SignalWithStartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.WorkflowServiceBlockingStub;
import io.temporal.common.VersioningBehavior;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;

/** Drives versioned workflows at the active site, and checks that each keeps its first version. */
public final class VersionedClient {
  private static final int CONCURRENCY = 8;

  private final CheckRun run;
  private final DeploymentRequests requests;
  private final Map<String, VersioningBehavior> behaviorsByWorkflowId = new LinkedHashMap<>();
  private final Map<String, String> firstBuildIdsByWorkflowId = new ConcurrentHashMap<>();
  private final Map<String, Integer> stepCountsByWorkflowId = new ConcurrentHashMap<>();

  public VersionedClient(CheckRun run) {
    this.run = run;
    this.requests =
        new DeploymentRequests(run.getDeployment().namespace(), VersionedWorkers.DEPLOYMENT_NAME);
  }

  /** Returns once the active site routes by the new versions. */
  public void setRouting(String currentBuildId, String rampingBuildId, float percentage)
      throws IOException {
    callActiveSite(
        service ->
            service.setWorkerDeploymentCurrentVersion(requests.createSetCurrent(currentBuildId)));
    callActiveSite(
        service ->
            service.setWorkerDeploymentRampingVersion(
                requests.createSetRamping(rampingBuildId, percentage)));
    Polling.waitUntil(
        "the propagation of the routing",
        run.getReports().timeout(),
        () ->
            describeDeployment().getRoutingConfigUpdateState()
                == ROUTING_CONFIG_UPDATE_STATE_COMPLETED);
  }

  /** Adds workflows, which the next {@link #runStep} starts. */
  public void addWorkflows(VersioningBehavior behavior, int count) {
    for (int index = 0; index < count; index++) {
      behaviorsByWorkflowId.put("versioned-" + behaviorsByWorkflowId.size(), behavior);
    }
  }

  /** Makes every workflow run one more activity at {@code site}, which must be active. */
  public void runStep(String site) throws IOException {
    Parallel.runForEach(
        List.copyOf(behaviorsByWorkflowId.keySet()),
        CONCURRENCY,
        workflowId -> {
          sendSignal(workflowId, VersionedWorkflow.STEP_SIGNAL);
          stepCountsByWorkflowId.merge(workflowId, 1, Integer::sum);
          awaitHistory(
              site,
              workflowId,
              history ->
                  listResults(history).size()
                      == history.stream()
                          .filter(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes)
                          .count());
        });
  }

  /** Completes every workflow, and checks its history at every site. */
  public void finishWorkflows() throws IOException {
    Parallel.runForEach(
        List.copyOf(behaviorsByWorkflowId.keySet()),
        CONCURRENCY,
        workflowId -> {
          sendSignal(workflowId, VersionedWorkflow.FINISH_SIGNAL);
          int expectedCount = stepCountsByWorkflowId.getOrDefault(workflowId, 0);
          for (String site : run.getDeployment().getSites()) {
            int stepCount =
                listResults(
                        awaitHistory(
                            site,
                            workflowId,
                            history ->
                                history.getLast().hasWorkflowExecutionCompletedEventAttributes()))
                    .size();
            if (stepCount != expectedCount) {
              addError(
                  "%s has %d steps at %s, expected %d"
                      .formatted(workflowId, stepCount, site, expectedCount));
            }
          }
        });
  }

  /** Returns how many workflows of {@code buildId} have a rollback at {@code site}. */
  public long countRollbacks(String site, String buildId) {
    return run.getReports().listRollbacks(site).stream()
        .map(RollbackRecord::getWorkflowId)
        .distinct()
        .filter(workflowId -> buildId.equals(firstBuildIdsByWorkflowId.get(workflowId)))
        .count();
  }

  /** Waits for {@code condition}, and checks the version of each workflow task and activity. */
  @CanIgnoreReturnValue
  private List<HistoryEvent> awaitHistory(
      String site, String workflowId, Predicate<List<HistoryEvent>> condition) throws IOException {
    Polling.waitUntil(
        "the steps of " + workflowId + " at " + site,
        run.getReports().timeout(),
        () -> condition.test(readHistory(site, workflowId)));
    List<HistoryEvent> history = readHistory(site, workflowId);
    List<String> buildIds = new ArrayList<>(DeploymentRequests.listBuildIds(history));
    buildIds.addAll(listResults(history));
    String expectedBuildId =
        firstBuildIdsByWorkflowId.computeIfAbsent(workflowId, _ -> buildIds.getFirst());
    if (!buildIds.stream().allMatch(expectedBuildId::equals)) {
      addError(
          "%s began on build %s, and has tasks of %s at %s"
              .formatted(workflowId, expectedBuildId, buildIds, site));
    }
    return history;
  }

  private static List<String> listResults(List<HistoryEvent> history) {
    return history.stream()
        .filter(HistoryEvent::hasActivityTaskCompletedEventAttributes)
        .map(
            event ->
                SdkPayloads.decodeText(event.getActivityTaskCompletedEventAttributes().getResult()))
        .toList();
  }

  private List<HistoryEvent> readHistory(String site, String workflowId) {
    return run.getClients().callSite(site, client -> client.readHistory(workflowId, ""));
  }

  private void sendSignal(String workflowId, String signalName) {
    String workflowType = requireNonNull(behaviorsByWorkflowId.get(workflowId)).name();
    var request =
        SignalWithStartWorkflowExecutionRequest.newBuilder()
            .setNamespace(requests.namespace())
            .setWorkflowId(workflowId)
            .setWorkflowType(WorkflowType.newBuilder().setName(workflowType))
            .setTaskQueue(TaskQueue.newBuilder().setName(VersionedWorkflow.TASK_QUEUE))
            .setRequestId(UUID.randomUUID().toString())
            .setSignalName(signalName)
            .build();
    callActiveSite(service -> service.signalWithStartWorkflowExecution(request));
  }

  private WorkerDeploymentInfo describeDeployment() {
    return callActiveSite(service -> service.describeWorkerDeployment(requests.createDescribe()))
        .getWorkerDeploymentInfo();
  }

  @CanIgnoreReturnValue
  private <T> T callActiveSite(Function<WorkflowServiceBlockingStub, T> call) {
    return run.getClients().callActiveSite(client -> call.apply(client.getWorkflowService()));
  }

  private synchronized void addError(String description) {
    run.addError(description);
  }
}
