package dev.anabranch.server.api.admin;

import com.google.rpc.Code;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.FailoverState;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.NamespaceSettings;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import io.temporal.api.enums.v1.ArchivalState;
import io.temporal.api.enums.v1.NamespaceState;
import io.temporal.api.enums.v1.ReplicationState;
import io.temporal.api.namespace.v1.BadBinaries;
import io.temporal.api.namespace.v1.NamespaceConfig;
import io.temporal.api.namespace.v1.NamespaceInfo;
import io.temporal.api.namespace.v1.UpdateNamespaceInfo;
import io.temporal.api.replication.v1.ClusterReplicationConfig;
import io.temporal.api.replication.v1.FailoverStatus;
import io.temporal.api.replication.v1.NamespaceReplicationConfig;
import io.temporal.api.workflowservice.v1.DescribeNamespaceResponse;
import io.temporal.api.workflowservice.v1.RegisterNamespaceRequest;
import io.temporal.api.workflowservice.v1.UpdateNamespaceRequest;
import io.temporal.api.workflowservice.v1.UpdateNamespaceResponse;
import java.util.List;

/** Converts between Temporal's namespace messages and namespace records. A cluster is a site. */
final class NamespaceTranslator {

  private NamespaceTranslator() {}

  static DescribeNamespaceResponse describeNamespace(NamespaceRecord namespace) {
    DescribeNamespaceResponse.Builder response =
        DescribeNamespaceResponse.newBuilder()
            .setNamespaceInfo(createInfo(namespace))
            .setConfig(createConfig(namespace.getSettings()))
            .setReplicationConfig(createReplicationConfig(namespace))
            .setFailoverVersion(namespace.getFailoverVersion())
            .setIsGlobalNamespace(namespace.getReplicated());
    for (FailoverRecord failover : namespace.getFailoversList()) {
      if (failover.getState() == FailoverState.FAILOVER_STATE_COMPLETED) {
        response.addFailoverHistory(
            FailoverStatus.newBuilder()
                .setFailoverTime(failover.getEndTime())
                .setFailoverVersion(failover.getTargetVersion()));
      }
    }
    return response.build();
  }

  static UpdateNamespaceResponse createUpdateResponse(NamespaceRecord namespace) {
    return UpdateNamespaceResponse.newBuilder()
        .setNamespaceInfo(createInfo(namespace))
        .setConfig(createConfig(namespace.getSettings()))
        .setReplicationConfig(createReplicationConfig(namespace))
        .setFailoverVersion(namespace.getFailoverVersion())
        .setIsGlobalNamespace(namespace.getReplicated())
        .build();
  }

  static SettingsUpdate readSettings(RegisterNamespaceRequest request) {
    refuseArchivalChange(request.getHistoryArchivalState(), request.getHistoryArchivalUri(), "");
    refuseArchivalChange(
        request.getVisibilityArchivalState(), request.getVisibilityArchivalUri(), "");
    SettingsUpdate.Builder settings =
        SettingsUpdate.newBuilder()
            .setDescription(request.getDescription())
            .setOwnerEmail(request.getOwnerEmail())
            .putAllData(request.getDataMap());
    if (request.hasWorkflowExecutionRetentionPeriod()) {
      settings.setRetention(request.getWorkflowExecutionRetentionPeriod());
    }
    return settings.build();
  }

  /** Returns the settings of {@code request} that differ from {@code current}. */
  static SettingsUpdate readSettings(UpdateNamespaceRequest request, NamespaceSettings current) {
    NamespaceConfig config = request.getConfig();
    UpdateNamespaceInfo info = request.getUpdateInfo();
    refuseArchivalChange(
        config.getHistoryArchivalState(), config.getHistoryArchivalUri(), current.getArchiveUrl());
    refuseArchivalChange(
        config.getVisibilityArchivalState(),
        config.getVisibilityArchivalUri(),
        current.getArchiveUrl());
    if (config.getBadBinaries().getBinariesCount() > 0 || !request.getDeleteBadBinary().isEmpty()) {
      throw new ApiException(Code.UNIMPLEMENTED, "Anabranch does not support bad binaries.");
    }
    if (info.getState() != NamespaceState.NAMESPACE_STATE_UNSPECIFIED
        && info.getState() != NamespaceState.NAMESPACE_STATE_REGISTERED) {
      throw new ApiException(
          Code.UNIMPLEMENTED, "UpdateNamespace cannot set the state " + info.getState() + ".");
    }
    SettingsUpdate.Builder settings = SettingsUpdate.newBuilder();
    if (!info.getDescription().isEmpty()
        && !info.getDescription().equals(current.getDescription())) {
      settings.setDescription(info.getDescription());
    }
    if (!info.getOwnerEmail().isEmpty() && !info.getOwnerEmail().equals(current.getOwnerEmail())) {
      settings.setOwnerEmail(info.getOwnerEmail());
    }
    if (config.hasWorkflowExecutionRetentionTtl()
        && !config.getWorkflowExecutionRetentionTtl().equals(current.getRetention())) {
      settings.setRetention(config.getWorkflowExecutionRetentionTtl());
    }
    return settings.putAllData(info.getDataMap()).build();
  }

  static List<String> readSites(List<ClusterReplicationConfig> clusters) {
    return clusters.stream().map(ClusterReplicationConfig::getClusterName).toList();
  }

  /** A request can repeat the values of a description. */
  private static void refuseArchivalChange(ArchivalState state, String uri, String currentUrl) {
    boolean isChange =
        currentUrl.isEmpty()
            ? state == ArchivalState.ARCHIVAL_STATE_ENABLED
            : state == ArchivalState.ARCHIVAL_STATE_DISABLED
                || !(uri.isEmpty() || uri.equals(currentUrl));
    if (isChange) {
      throw new ApiException(
          Code.UNIMPLEMENTED,
          "This call cannot change archival. Use `anabranch namespace update --archive`.");
    }
  }

  private static NamespaceInfo.Builder createInfo(NamespaceRecord namespace) {
    NamespaceSettings settings = namespace.getSettings();
    return NamespaceInfo.newBuilder()
        .setId(namespace.getId())
        .setName(namespace.getName())
        .setState(
            namespace.getDeleted()
                ? NamespaceState.NAMESPACE_STATE_DELETED
                : NamespaceState.NAMESPACE_STATE_REGISTERED)
        .setDescription(settings.getDescription())
        .setOwnerEmail(settings.getOwnerEmail())
        .putAllData(settings.getDataMap())
        .setSupportsSchedules(true)
        .setCapabilities(
            NamespaceInfo.Capabilities.newBuilder()
                .setEagerWorkflowStart(true)
                .setSyncUpdate(true)
                .setAsyncUpdate(true)
                .setPollerAutoscaling(true)
                .setPollerAutoscalingAutoEnroll(true)
                .setStandaloneActivities(true)
                .setWorkerHeartbeats(true))
        .setLimits(
            NamespaceInfo.Limits.newBuilder()
                .setBlobSizeLimitError(WorkflowLimits.DEFAULTS.maxPayloadBytes())
                .setMemoSizeLimitError(WorkflowLimits.DEFAULTS.maxPayloadBytes()));
  }

  private static NamespaceConfig.Builder createConfig(NamespaceSettings settings) {
    ArchivalState archivalState =
        settings.getArchiveUrl().isEmpty()
            ? ArchivalState.ARCHIVAL_STATE_DISABLED
            : ArchivalState.ARCHIVAL_STATE_ENABLED;
    return NamespaceConfig.newBuilder()
        .setWorkflowExecutionRetentionTtl(settings.getRetention())
        .setBadBinaries(BadBinaries.getDefaultInstance())
        .setHistoryArchivalState(archivalState)
        .setHistoryArchivalUri(settings.getArchiveUrl())
        .setVisibilityArchivalState(archivalState)
        .setVisibilityArchivalUri(settings.getArchiveUrl());
  }

  private static NamespaceReplicationConfig.Builder createReplicationConfig(
      NamespaceRecord namespace) {
    NamespaceReplicationConfig.Builder config =
        NamespaceReplicationConfig.newBuilder()
            .setActiveClusterName(namespace.getActiveSite())
            .setState(
                namespace.hasPendingFailover()
                    ? ReplicationState.REPLICATION_STATE_HANDOVER
                    : ReplicationState.REPLICATION_STATE_NORMAL);
    for (String site : namespace.getSitesList()) {
      config.addClusters(ClusterReplicationConfig.newBuilder().setClusterName(site));
    }
    return config;
  }
}
