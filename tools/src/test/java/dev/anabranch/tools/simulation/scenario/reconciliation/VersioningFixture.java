package dev.anabranch.tools.simulation.scenario.reconciliation;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_COMPLETED;
import static io.temporal.api.enums.v1.RoutingConfigUpdateState.ROUTING_CONFIG_UPDATE_STATE_COMPLETED;

import dev.anabranch.tools.client.DeploymentRequests;
import dev.anabranch.tools.simulation.scenario.Scenario;
import dev.anabranch.tools.simulation.scenario.SimulatedSite;
import dev.anabranch.tools.simulation.worker.SimulatedWorker;
import dev.anabranch.tools.simulation.worker.Step;
import dev.anabranch.tools.simulation.worker.WorkerOptions;
import io.temporal.api.enums.v1.VersioningBehavior;
import io.temporal.api.workflowservice.v1.DescribeWorkerDeploymentResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.List;

/** The steps that the tests of worker deployment versioning share. */
abstract class VersioningFixture extends ThreeSiteFixture {
  static final DeploymentRequests REQUESTS = new DeploymentRequests(Scenario.NAMESPACE, "shipping");

  VersioningFixture() {
    west.getClient().pollUntil("the namespace", west.getClient()::listRuns, List::isEmpty);
  }

  static SimulatedWorker startWorker(
      SimulatedSite site, String buildId, VersioningBehavior behavior) {
    return site.startWorker(
        WorkerOptions.JAVA.withVersion(REQUESTS.getVersionId(buildId), behavior));
  }

  void setCurrentVersion(String buildId) {
    west.getClient()
        .call(
            WorkflowServiceGrpc.getSetWorkerDeploymentCurrentVersionMethod(),
            REQUESTS.createSetCurrent(buildId));
    awaitRouting();
  }

  void setRampingVersion(String buildId, float percentage) {
    west.getClient()
        .call(
            WorkflowServiceGrpc.getSetWorkerDeploymentRampingVersionMethod(),
            REQUESTS.createSetRamping(buildId, percentage));
    awaitRouting();
  }

  DescribeWorkerDeploymentResponse describeDeployment() {
    return west.getClient()
        .call(WorkflowServiceGrpc.getDescribeWorkerDeploymentMethod(), REQUESTS.createDescribe());
  }

  /**
   * Starts a workflow that runs an activity after the signal "release", and returns its build ID.
   */
  String startWorkflow(String workflowId) {
    east.getClient().startWorkflow(workflowId, AWAIT_RELEASE, Step.runActivity());
    east.getClient().awaitEvents(workflowId, EVENT_TYPE_WORKFLOW_TASK_COMPLETED, 1);
    return listBuildIds(east, workflowId).getFirst();
  }

  static List<String> listBuildIds(SimulatedSite site, String workflowId) {
    return DeploymentRequests.listBuildIds(site.getClient().getHistory(workflowId, ""));
  }

  /**
   * Releases the workflow, and returns the build IDs of its workflow tasks once it has completed.
   */
  static List<String> finishWorkflow(SimulatedSite site, String workflowId) {
    site.getClient().signalWorkflow(workflowId, "release");
    site.getClient().awaitResult(workflowId);
    return listBuildIds(site, workflowId);
  }

  private void awaitRouting() {
    west.getClient()
        .pollUntil(
            "the propagation of the routing",
            () -> describeDeployment().getWorkerDeploymentInfo().getRoutingConfigUpdateState(),
            ROUTING_CONFIG_UPDATE_STATE_COMPLETED::equals);
  }
}
