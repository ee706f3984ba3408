package dev.anabranch.simulator;

import static io.temporal.api.enums.v1.VersioningBehavior.VERSIONING_BEHAVIOR_AUTO_UPGRADE;
import static io.temporal.api.enums.v1.VersioningBehavior.VERSIONING_BEHAVIOR_PINNED;

import com.google.protobuf.Message;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.ledger.WorkflowTree;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.WorkerOptions;
import dev.anabranch.testkit.client.DeploymentRequests;
import io.grpc.MethodDescriptor;
import io.temporal.api.enums.v1.VersioningBehavior;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/** Runs three worker versions at every site, and changes the routing and overrides at random. */
final class VersionChanges {
  private static final String AUTO_UPGRADE_BUILD_ID = "auto-upgrade";
  private static final List<String> BUILD_IDS =
      List.of("pinned-1", "pinned-2", AUTO_UPGRADE_BUILD_ID);
  private static final DeploymentRequests REQUESTS =
      new DeploymentRequests(Scenario.NAMESPACE, "shipping");
  private static final int MAX_INTERVAL_MILLIS = 2_000;
  private static final int CHANGE_COUNT = 25;

  private final Scenario scenario;
  private final SplittableRandom random;

  VersionChanges(Scenario scenario) {
    this.scenario = scenario;
    this.random = scenario.getScheduler().splitRandom();
  }

  void start() {
    for (SimulatedSite site : scenario.getSites()) {
      for (String buildId : BUILD_IDS) {
        WorkerOptions options = random.nextBoolean() ? WorkerOptions.JAVA : WorkerOptions.CORE;
        VersioningBehavior behavior =
            buildId.equals(AUTO_UPGRADE_BUILD_ID)
                ? VERSIONING_BEHAVIOR_AUTO_UPGRADE
                : VERSIONING_BEHAVIOR_PINNED;
        site.startWorker(options.withVersion(REQUESTS.getVersionId(buildId), behavior));
      }
    }
    sendChanges(CHANGE_COUNT);
  }

  private void sendChanges(int remainingCount) {
    if (remainingCount == 0) {
      return;
    }
    String buildId = WeightedChoice.drawUniformly(random, BUILD_IDS);
    switch (random.nextInt(4)) {
      case 0 ->
          callEverySite(
              WorkflowServiceGrpc.getSetWorkerDeploymentCurrentVersionMethod(),
              REQUESTS.createSetCurrent(buildId));
      case 1 ->
          callEverySite(
              WorkflowServiceGrpc.getSetWorkerDeploymentRampingVersionMethod(),
              REQUESTS.createSetRamping(buildId, random.nextFloat(100)));
      default -> overrideRandomWorkflow(buildId);
    }
    scenario
        .getScheduler()
        .schedule(
            Duration.ofMillis(random.nextInt(MAX_INTERVAL_MILLIS)),
            () -> sendChanges(remainingCount - 1));
  }

  private void overrideRandomWorkflow(String buildId) {
    List<String> workflowIds =
        scenario.getLedger().getTrees().stream()
            .filter(tree -> tree.getWinningTip().isOpen())
            .map(WorkflowTree::getWorkflowId)
            .filter(workflowId -> workflowId.startsWith(Scenario.NAMESPACE))
            .toList();
    if (!workflowIds.isEmpty()) {
      callEverySite(
          WorkflowServiceGrpc.getUpdateWorkflowExecutionOptionsMethod(),
          REQUESTS.createPinnedOverride(
              WeightedChoice.drawUniformly(random, workflowIds), buildId));
    }
  }

  private <Q extends Message, R extends Message> void callEverySite(
      MethodDescriptor<Q, R> method, Q request) {
    for (SimulatedSite site : scenario.getSites()) {
      site.getClient().getChannel().sendCall(method, request, ApiChannel.CALL_TIMEOUT);
    }
  }
}
