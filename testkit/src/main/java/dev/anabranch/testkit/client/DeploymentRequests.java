package dev.anabranch.testkit.client;

import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.DescribeWorkerDeploymentRequest;
import io.temporal.api.workflowservice.v1.SetWorkerDeploymentCurrentVersionRequest;
import io.temporal.api.workflowservice.v1.SetWorkerDeploymentRampingVersionRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionOptionsRequest;
import java.util.List;

/** Creates the requests that manage one worker deployment. */
public record DeploymentRequests(String namespace, String deploymentName) {
  /** Returns the build ID of each workflow task that was completed in {@code history}. */
  public static List<String> listBuildIds(List<HistoryEvent> history) {
    return history.stream()
        .filter(HistoryEvent::hasWorkflowTaskCompletedEventAttributes)
        .map(
            event ->
                event.getWorkflowTaskCompletedEventAttributes().getDeploymentVersion().getBuildId())
        .toList();
  }

  public String getVersionId(String buildId) {
    return deploymentName + ":" + buildId;
  }

  /** The version needs no workers yet. */
  public SetWorkerDeploymentCurrentVersionRequest createSetCurrent(String buildId) {
    return SetWorkerDeploymentCurrentVersionRequest.newBuilder()
        .setNamespace(namespace)
        .setDeploymentName(deploymentName)
        .setBuildId(buildId)
        .setAllowNoPollers(true)
        .build();
  }

  /** The version needs no workers yet. */
  public SetWorkerDeploymentRampingVersionRequest createSetRamping(
      String buildId, float percentage) {
    return SetWorkerDeploymentRampingVersionRequest.newBuilder()
        .setNamespace(namespace)
        .setDeploymentName(deploymentName)
        .setBuildId(buildId)
        .setPercentage(percentage)
        .setAllowNoPollers(true)
        .build();
  }

  public DescribeWorkerDeploymentRequest createDescribe() {
    return DescribeWorkerDeploymentRequest.newBuilder()
        .setNamespace(namespace)
        .setDeploymentName(deploymentName)
        .build();
  }

  public UpdateWorkflowExecutionOptionsRequest createPinnedOverride(
      String workflowId, String buildId) {
    var request =
        UpdateWorkflowExecutionOptionsRequest.newBuilder()
            .setNamespace(namespace)
            .setWorkflowExecution(WorkflowExecution.newBuilder().setWorkflowId(workflowId));
    request.getUpdateMaskBuilder().addPaths("versioning_override");
    request
        .getWorkflowExecutionOptionsBuilder()
        .getVersioningOverrideBuilder()
        .getPinnedBuilder()
        .getVersionBuilder()
        .setDeploymentName(deploymentName)
        .setBuildId(buildId);
    return request.build();
  }
}
