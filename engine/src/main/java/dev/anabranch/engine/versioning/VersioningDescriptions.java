package dev.anabranch.engine.versioning;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Value;
import com.google.protobuf.util.JsonFormat;
import com.google.protobuf.util.Values;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Fields;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.state.RunState;
import io.temporal.api.common.v1.Payload;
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

  private static final JsonFormat.Printer JSON_PRINTER =
      JsonFormat.printer().omittingInsignificantWhitespace();

  private VersioningDescriptions() {}

  /** Copies the worker's deployment from {@code request} to the task's Completed event. */
  public static void describeWorker(
      Decision decision,
      RespondWorkflowTaskCompletedRequest request,
      WorkflowTaskCompletedEventAttributes.Builder completed) {
    if (!request.hasDeploymentOptions()
        || decision.getContext().formatVersion() < FormatVersions.VERSION_2) {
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
      putKeyword(attributes, "TemporalWorkerDeployment", deploymentName);
      putKeyword(attributes, "TemporalWorkerDeploymentVersion", versionId);
      putKeyword(
          attributes,
          "TemporalWorkflowVersioningBehavior",
          pinnedId.isEmpty() ? "AutoUpgrade" : "Pinned");
    }
    List<String> usedIds = run.getVersioning().getUsedVersionIdsList();
    List<String> buildIds = new ArrayList<>();
    if (!pinnedId.isEmpty()) {
      buildIds.add("pinned:" + pinnedId);
    }
    usedIds.forEach(
        usedId -> buildIds.add("versioned:" + VersionIds.toVersion(usedId).getBuildId()));
    putKeywordList(attributes, "BuildIds", buildIds);
    putKeywordList(attributes, "TemporalUsedWorkerDeploymentVersions", usedIds);
  }

  private static void putKeyword(SearchAttributes.Builder attributes, String name, String value) {
    attributes.putIndexedFields(name, createPayload("Keyword", Values.of(value)));
  }

  private static void putKeywordList(
      SearchAttributes.Builder attributes, String name, List<String> values) {
    if (!values.isEmpty()) {
      attributes.putIndexedFields(
          name, createPayload("KeywordList", Values.of(values.stream().map(Values::of).toList())));
    }
  }

  private static Payload createPayload(String type, Value value) {
    return Payload.newBuilder()
        .putMetadata("encoding", ByteString.copyFromUtf8("json/plain"))
        .putMetadata("type", ByteString.copyFromUtf8(type))
        .setData(ByteString.copyFromUtf8(formatJson(value)))
        .build();
  }

  private static String formatJson(Value value) {
    try {
      return JSON_PRINTER.print(value);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("Cannot format a search attribute as JSON", e);
    }
  }
}
