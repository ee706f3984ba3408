package dev.anabranch.engine.versioning;

import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.DerivedAttributes;
import dev.anabranch.engine.state.Fields;
import dev.anabranch.protocol.state.RunState;
import io.temporal.api.common.v1.SearchAttributes;
import io.temporal.api.deployment.v1.WorkerDeploymentOptions;
import io.temporal.api.history.v1.WorkflowTaskCompletedEventAttributes;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflow.v1.WorkflowExecutionVersioningInfo;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import java.util.ArrayList;
import java.util.List;

/** Shows worker versions in histories, descriptions and search attributes. */
public final class VersioningDescriptions {

  private VersioningDescriptions() {}

  /** Copies the worker's deployment from {@code request} to the task's Completed event. */
  public static void describeWorker(
      Decision decision,
      RespondWorkflowTaskCompletedRequest request,
      WorkflowTaskCompletedEventAttributes.Builder completed) {
    if (!request.hasDeploymentOptions()) {
      return;
    }
    WorkerDeploymentOptions options = request.getDeploymentOptions();
    decision.getLimits().checkIdLength("DeploymentName", options.getDeploymentName());
    decision.getLimits().checkIdLength("BuildId", options.getBuildId());
    completed.setWorkerDeploymentName(options.getDeploymentName());
    String versionId = VersionIds.fromOptions(options);
    if (!versionId.isEmpty()) {
      completed
          .setDeploymentVersion(VersionIds.toVersion(versionId))
          .setVersioningBehaviorValue(request.getVersioningBehaviorValue());
    }
    if (!options.getDeploymentName().isEmpty()) {
      // SDKs read the build ID of a replayed task from this field.
      completed
          .getWorkerVersionBuilder()
          .setBuildId(options.getBuildId())
          .setUseVersioning(!versionId.isEmpty());
    }
  }

  /** Adds the versioning state of {@code run}, and the search attributes that derive from it. */
  public static void describeRun(RunState run, WorkflowExecutionInfo.Builder description) {
    if (run.hasVersioning() || run.hasWorkerBuilds()) {
      SearchAttributes.Builder attributes = description.getSearchAttributesBuilder();
      DerivedAttributes.putKeywordList(attributes, "BuildIds", listBuildIds(run));
      DerivedAttributes.putKeywordList(
          attributes, "BinaryChecksums", run.getWorkerBuilds().getBinaryChecksumsList());
    }
    if (!run.hasVersioning()) {
      return;
    }
    WorkflowExecutionVersioningInfo info = run.getVersioning().getInfo();
    Fields.copyIfSet(info, description::setVersioningInfo);
    if (info.hasDeploymentVersion()) {
      description
          .getVersioningInfoBuilder()
          .setVersion(VersionIds.formatLegacyVersion(info.getDeploymentVersion()));
    }
    String pinnedId = VersionRouter.getPinnedVersionId(info);
    String versionId =
        pinnedId.isEmpty() ? VersionIds.fromVersion(info.getDeploymentVersion()) : pinnedId;
    SearchAttributes.Builder attributes = description.getSearchAttributesBuilder();
    if (!versionId.isEmpty()) {
      String deploymentName = VersionIds.toVersion(versionId).getDeploymentName();
      description.setWorkerDeploymentName(deploymentName);
      DerivedAttributes.putKeyword(attributes, "TemporalWorkerDeployment", deploymentName);
      DerivedAttributes.putKeyword(attributes, "TemporalWorkerDeploymentVersion", versionId);
      DerivedAttributes.putKeyword(
          attributes,
          "TemporalWorkflowVersioningBehavior",
          pinnedId.isEmpty() ? "AutoUpgrade" : "Pinned");
    }
    DerivedAttributes.putKeywordList(
        attributes,
        "TemporalUsedWorkerDeploymentVersions",
        run.getVersioning().getUsedVersionIdsList());
  }

  private static List<String> listBuildIds(RunState run) {
    WorkflowExecutionVersioningInfo info = run.getVersioning().getInfo();
    String pinnedId = VersionRouter.getPinnedVersionId(info);
    List<String> buildIds = new ArrayList<>();
    if (!pinnedId.isEmpty()) {
      buildIds.add("pinned:" + pinnedId);
    } else if (run.getWorkerBuilds().getUsedUnversionedWorker() && !info.hasDeploymentVersion()) {
      buildIds.add("unversioned");
    }
    for (String buildId : run.getWorkerBuilds().getUnversionedBuildIdsList()) {
      buildIds.add("unversioned:" + buildId);
    }
    for (String usedId : run.getVersioning().getUsedVersionIdsList()) {
      buildIds.add("versioned:" + VersionIds.toVersion(usedId).getBuildId());
    }
    return buildIds;
  }
}
