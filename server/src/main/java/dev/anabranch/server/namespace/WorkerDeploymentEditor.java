package dev.anabranch.server.namespace;

import com.google.protobuf.ByteString;
import com.google.protobuf.Timestamp;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Fields;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.engine.versioning.VersionIds;
import dev.anabranch.engine.versioning.VersionRouter;
import dev.anabranch.protocol.UnknownKinds;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.NamespaceSettings;
import dev.anabranch.protocol.versioning.QueueRegistration;
import dev.anabranch.protocol.versioning.TaskRouting;
import dev.anabranch.protocol.versioning.WorkerDeploymentCommand;
import dev.anabranch.protocol.versioning.WorkerDeploymentRecord;
import io.temporal.api.deployment.v1.RoutingConfig;
import io.temporal.api.deployment.v1.VersionMetadata;
import io.temporal.api.deployment.v1.WorkerDeploymentVersion;
import io.temporal.api.deployment.v1.WorkerDeploymentVersionInfo;
import io.temporal.api.deployment.v1.WorkerDeploymentVersionInfo.VersionTaskQueueInfo;
import io.temporal.api.workflowservice.v1.SetWorkerDeploymentCurrentVersionRequest;
import io.temporal.api.workflowservice.v1.SetWorkerDeploymentManagerRequest;
import io.temporal.api.workflowservice.v1.SetWorkerDeploymentRampingVersionRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkerDeploymentVersionMetadataRequest;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/** Validates and applies one command on a worker deployment. */
public final class WorkerDeploymentEditor {
  private static final int MAX_DEPLOYMENT_COUNT = 100;
  private static final int MAX_QUEUE_COUNT = 100;
  private static final int MAX_METADATA_BYTES = 16 << 10;

  /** Each change sends the namespace's whole record to every node. */
  private static final int MAX_TOTAL_BYTES = 256 << 10;

  private final NamespaceRecord namespace;
  private final WorkerDeploymentCommand command;
  private final String buildId;
  private final long revision;
  private final Timestamp now;
  private final WorkerDeploymentRecord.Builder deployment;

  private WorkerDeploymentEditor(
      DirectoryChange change, WorkerDeploymentCommand command, long nowMillis) {
    this.namespace = change.getNamespace(command.getNamespaceId());
    this.command = command;
    this.buildId = command.getBuildId();
    this.revision = change.getRevision();
    this.now = Timestamps.fromMillis(nowMillis);
    this.deployment =
        WorkerDeployments.getDeploymentOrDefault(namespace, command.getDeploymentName())
            .toBuilder();
  }

  public static void applyCommand(
      DirectoryChange change, WorkerDeploymentCommand command, long nowMillis) {
    VersionIds.checkDeploymentName(command.getDeploymentName());
    WorkerDeploymentEditor editor = new WorkerDeploymentEditor(change, command, nowMillis);
    editor.editDeployment();
    // The routing also changes with time.
    NamespaceSettings settings = editor.buildSettings();
    if (!settings.equals(editor.namespace.getSettings())) {
      change.putNamespace(editor.namespace.toBuilder().setSettings(settings));
    }
  }

  private void editDeployment() {
    switch (command.getKindCase()) {
      case REGISTER_QUEUE -> registerQueues(command.getRegisterQueue());
      case SET_CURRENT -> setCurrentVersion(command.getSetCurrent());
      case SET_RAMPING -> setRampingVersion(command.getSetRamping());
      case SET_MANAGER -> setManager(command.getSetManager());
      case UPDATE_METADATA -> updateMetadata(command.getUpdateMetadata());
      case DELETE_VERSION -> deleteVersion(command.getDeleteVersion().getIdentity());
      case DELETE_DEPLOYMENT -> deleteDeployment();
      case KIND_NOT_SET -> throw UnknownKinds.createError(command);
    }
  }

  private NamespaceSettings buildSettings() {
    NamespaceSettings.Builder settings = namespace.getSettings().toBuilder();
    if (deployment.hasInfo()) {
      settings.putWorkerDeployments(command.getDeploymentName(), deployment.build());
    } else {
      settings.removeWorkerDeployments(command.getDeploymentName());
    }
    Map<String, WorkerDeploymentRecord> deployments =
        new TreeMap<>(settings.getWorkerDeploymentsMap());
    return settings
        .setTaskRouting(
            TaskRoutingBuilder.buildRouting(deployments.values(), Timestamps.toMillis(now)))
        .build();
  }

  private void registerQueues(QueueRegistration registration) {
    registerQueue(registration);
    for (QueueRegistration furtherQueue : registration.getFurtherQueuesList()) {
      if (getOrCreateVersion().getTaskQueueInfosCount() < MAX_QUEUE_COUNT
          && getTotalByteCount() < MAX_TOTAL_BYTES) {
        registerQueue(furtherQueue);
      }
    }
  }

  private void registerQueue(QueueRegistration registration) {
    WorkerDeploymentVersionInfo.Builder version = getOrCreateVersion();
    VersionTaskQueueInfo queue =
        VersionTaskQueueInfo.newBuilder()
            .setName(registration.getName())
            .setType(registration.getType())
            .build();
    if (!version.getTaskQueueInfosList().contains(queue)) {
      Errors.requireBelowLimit(
          "task queues in this worker deployment version",
          version.getTaskQueueInfosCount(),
          MAX_QUEUE_COUNT);
      checkTotalSize();
      version.addTaskQueueInfos(queue);
      deployment.putRegistrationTimesMillis(buildId, Timestamps.toMillis(now));
    }
  }

  private WorkerDeploymentVersionInfo.Builder getOrCreateVersion() {
    int index = WorkerDeployments.findVersionIndex(deployment, buildId);
    if (index >= 0) {
      return deployment.getVersionsBuilder(index);
    }
    WorkerDeploymentVersion version = getCommandVersion();
    VersionIds.checkVersion(version);
    checkTotalSize();
    if (!deployment.hasInfo()) {
      Errors.requireBelowLimit(
          "worker deployments in this namespace",
          namespace.getSettings().getWorkerDeploymentsCount(),
          MAX_DEPLOYMENT_COUNT);
      deployment
          .setRevision(revision)
          .getInfoBuilder()
          .setName(command.getDeploymentName())
          .setCreateTime(now);
      getRoutingBuilder()
          .setCurrentVersion(
              VersionIds.formatLegacyVersion(WorkerDeploymentVersion.getDefaultInstance()));
    }
    Errors.requireBelowLimit(
        "versions in this worker deployment",
        deployment.getVersionsCount(),
        WorkerDeployments.MAX_VERSION_COUNT);
    return deployment
        .addVersionsBuilder()
        .setDeploymentVersion(version)
        .setVersion(VersionIds.formatLegacyVersion(version))
        .setDeploymentName(command.getDeploymentName())
        .setCreateTime(now);
  }

  private void setCurrentVersion(SetWorkerDeploymentCurrentVersionRequest request) {
    requireVersion(request.getAllowNoPollers());
    RoutingConfig.Builder routing = getRoutingBuilder();
    if (routing.getCurrentDeploymentVersion().getBuildId().equals(buildId)) {
      return;
    }
    checkManager(request.getIdentity());
    recordChange(request.getConflictToken(), request.getIdentity());
    if (!request.getIgnoreMissingTaskQueues() && !request.getAllowNoPollers()) {
      checkMissingQueues();
    }
    if (!routing.getRampingVersion().isEmpty()
        && routing.getRampingDeploymentVersion().getBuildId().equals(buildId)) {
      routing
          .clearRampingDeploymentVersion()
          .clearRampingVersion()
          .clearRampingVersionPercentage()
          .setRampingVersionChangedTime(getRoutingTime())
          .setRampingVersionPercentageChangedTime(getRoutingTime());
    }
    routing
        .clearCurrentDeploymentVersion()
        .setCurrentVersion(VersionIds.formatLegacyVersion(getCommandVersion()))
        .setCurrentVersionChangedTime(getRoutingTime());
    Fields.copyIfSet(getCommandVersion(), routing::setCurrentDeploymentVersion);
    finishRoutingChange();
  }

  /** An empty build ID ends the ramp at 0 percent, and otherwise ramps to unversioned workers. */
  private void setRampingVersion(SetWorkerDeploymentRampingVersionRequest request) {
    float percentage = request.getPercentage();
    if (!(percentage >= 0 && percentage <= 100)) {
      throw Errors.createInvalidArgument("Percentage must be between 0 and 100: %s.", percentage);
    }
    requireVersion(request.getAllowNoPollers());
    RoutingConfig.Builder routing = getRoutingBuilder();
    String legacyVersion =
        buildId.isEmpty() && percentage == 0
            ? ""
            : VersionIds.formatLegacyVersion(getCommandVersion());
    boolean changesVersion = !routing.getRampingVersion().equals(legacyVersion);
    if (!changesVersion && routing.getRampingVersionPercentage() == percentage) {
      return;
    }
    checkManager(request.getIdentity());
    recordChange(request.getConflictToken(), request.getIdentity());
    if (routing.getCurrentVersion().equals(legacyVersion)) {
      throw Errors.createFailedPrecondition(
          "Version '%s' cannot ramp, because it is already current.", legacyVersion);
    }
    if (changesVersion) {
      if (!request.getIgnoreMissingTaskQueues() && !request.getAllowNoPollers()) {
        checkMissingQueues();
      }
      routing
          .clearRampingDeploymentVersion()
          .setRampingVersion(legacyVersion)
          .setRampingVersionChangedTime(getRoutingTime());
      Fields.copyIfSet(getCommandVersion(), routing::setRampingDeploymentVersion);
    }
    routing
        .setRampingVersionPercentage(percentage)
        .setRampingVersionPercentageChangedTime(getRoutingTime());
    deployment.setIndependentRampTimeMillis(
        Timestamps.toMillis(routing.getRampingVersionPercentageChangedTime()));
    finishRoutingChange();
  }

  /** These times order the deployments of a queue, so they rise even if the wall clock does not. */
  private Timestamp getRoutingTime() {
    return namespace.getSettings().getWorkerDeploymentsMap().values().stream()
        .map(each -> each.getInfo().getRoutingConfig())
        .flatMap(
            config ->
                Stream.of(
                    config.getCurrentVersionChangedTime(),
                    config.getRampingVersionPercentageChangedTime()))
        .map(time -> Timestamps.fromMillis(Timestamps.toMillis(time) + 1))
        .reduce(now, BinaryOperator.maxBy(Timestamps.comparator()));
  }

  private void finishRoutingChange() {
    RoutingConfig routing = getRoutingBuilder().setRevisionNumber(revision).build();
    deployment.getVersionsBuilderList().forEach(version -> updateVersionRole(version, routing));
  }

  private void updateVersionRole(
      WorkerDeploymentVersionInfo.Builder version, RoutingConfig routing) {
    boolean isCurrent =
        version.getDeploymentVersion().equals(routing.getCurrentDeploymentVersion());
    boolean isRamping =
        version.getDeploymentVersion().equals(routing.getRampingDeploymentVersion());
    float percentage = isRamping ? routing.getRampingVersionPercentage() : 0;
    if (isCurrent == version.hasCurrentSinceTime() && isRamping == version.hasRampingSinceTime()) {
      if (percentage != version.getRampPercentage()) {
        version.setRampPercentage(percentage).setRoutingChangedTime(now);
      }
      return;
    }
    version
        .clearCurrentSinceTime()
        .clearRampingSinceTime()
        .clearLastDeactivationTime()
        .setRampPercentage(percentage)
        .setRoutingChangedTime(now);
    if (isCurrent) {
      version.setCurrentSinceTime(now).setLastCurrentTime(now);
    } else if (isRamping) {
      version.setRampingSinceTime(now);
    } else {
      version.setLastDeactivationTime(now);
    }
    if (!version.hasFirstActivationTime()) {
      version.setFirstActivationTime(now);
    }
  }

  private void setManager(SetWorkerDeploymentManagerRequest request) {
    if (request.getIdentity().isEmpty() || !(request.getSelf() || request.hasManagerIdentity())) {
      throw Errors.createInvalidArgument(
          "Identity, and either ManagerIdentity or Self, must be set on request.");
    }
    requireVersion(/* allowsCreation= */ false);
    String manager = request.getSelf() ? request.getIdentity() : request.getManagerIdentity();
    WorkflowLimits.DEFAULTS.checkIdLength("ManagerIdentity", manager);
    if (!deployment.getInfo().getManagerIdentity().equals(manager)) {
      recordChange(request.getConflictToken(), request.getIdentity());
      deployment.getInfoBuilder().setManagerIdentity(manager);
    }
  }

  private void updateMetadata(UpdateWorkerDeploymentVersionMetadataRequest request) {
    requireVersion(/* allowsCreation= */ false);
    if (request.getUpsertEntriesCount() > 0) {
      checkTotalSize();
    }
    VersionMetadata.Builder metadata =
        deployment
            .getVersionsBuilder(WorkerDeployments.getVersionIndex(deployment, buildId))
            .getMetadataBuilder();
    metadata.putAllEntries(request.getUpsertEntriesMap());
    request.getRemoveEntriesList().forEach(metadata::removeEntries);
    int byteCount = metadata.build().getSerializedSize();
    if (byteCount > MAX_METADATA_BYTES) {
      throw Errors.createInvalidArgument(
          "The version's metadata has %d bytes, limit %d.", byteCount, MAX_METADATA_BYTES);
    }
  }

  /** The sender has checked pollers and drainage, which the directory does not know. */
  private void deleteVersion(String identity) {
    int index = WorkerDeployments.findVersionIndex(deployment, buildId);
    if (index < 0) {
      return;
    }
    checkManager(identity);
    WorkerDeployments.checkNotActive(deployment.getVersions(index));
    deployment.removeVersions(index).removeRegistrationTimesMillis(buildId);
  }

  private void deleteDeployment() {
    if (deployment.getVersionsCount() > 0) {
      throw Errors.createFailedPrecondition(
          "Worker deployment '%s' cannot be deleted, because it has %d versions.",
          command.getDeploymentName(), deployment.getVersionsCount());
    }
    deployment.clear();
  }

  /** Requires the deployment, and the command's version if it names one. */
  private void requireVersion(boolean allowsCreation) {
    if (allowsCreation && !buildId.isEmpty()) {
      getOrCreateVersion();
      return;
    }
    WorkerDeploymentRecord stored =
        WorkerDeployments.getDeployment(namespace, command.getDeploymentName());
    if (!buildId.isEmpty()) {
      WorkerDeployments.getVersionIndex(stored, buildId);
    }
  }

  /** Refuses a version that lacks a queue which the current version serves. */
  private void checkMissingQueues() {
    WorkerDeploymentVersion current = getRoutingBuilder().getCurrentDeploymentVersion();
    if (buildId.isEmpty() || current.getBuildId().isEmpty()) {
      return;
    }
    TaskRouting routing = namespace.getSettings().getTaskRouting();
    for (VersionTaskQueueInfo queue : listQueues(current.getBuildId())) {
      String currentId =
          VersionRouter.getQueueRouting(routing, queue.getType(), queue.getName())
              .getCurrentVersionId();
      if (currentId.equals(VersionIds.fromVersion(current))
          && !listQueues(buildId).contains(queue)) {
        throw Errors.createFailedPrecondition(
            "Build ID '%s' has not polled task queue '%s' (%s), which the current version serves. Start its workers, or set ignore_missing_task_queues.",
            buildId, queue.getName(), queue.getType());
      }
    }
  }

  private List<VersionTaskQueueInfo> listQueues(String versionBuildId) {
    return deployment
        .getVersions(WorkerDeployments.getVersionIndex(deployment, versionBuildId))
        .getTaskQueueInfosList();
  }

  private void checkManager(String identity) {
    String manager = deployment.getInfo().getManagerIdentity();
    if (!manager.isEmpty() && !manager.equals(identity)) {
      throw Errors.createFailedPrecondition(
          "Identity '%s' is not the worker deployment's manager, '%s'.", identity, manager);
    }
  }

  private void recordChange(ByteString conflictToken, String identity) {
    WorkflowLimits.DEFAULTS.checkIdLength("Identity", identity);
    if (!conflictToken.isEmpty()
        && !conflictToken.equals(WorkerDeployments.getConflictToken(deployment))) {
      throw Errors.createFailedPrecondition(
          "conflict token mismatch: worker deployment '%s' has changed.",
          command.getDeploymentName());
    }
    deployment.setRevision(revision).getInfoBuilder().setLastModifierIdentity(identity);
  }

  private void checkTotalSize() {
    Errors.requireBelowLimit(
        "bytes of worker deployments in this namespace", getTotalByteCount(), MAX_TOTAL_BYTES);
  }

  /** Includes this command's changes so far. */
  private int getTotalByteCount() {
    return deployment.build().getSerializedSize()
        + namespace.getSettings().getWorkerDeploymentsMap().entrySet().stream()
            .filter(entry -> !entry.getKey().equals(command.getDeploymentName()))
            .mapToInt(entry -> entry.getValue().getSerializedSize())
            .sum();
  }

  private RoutingConfig.Builder getRoutingBuilder() {
    return deployment.getInfoBuilder().getRoutingConfigBuilder();
  }

  private WorkerDeploymentVersion getCommandVersion() {
    return VersionIds.toVersion(VersionIds.createId(command.getDeploymentName(), buildId));
  }
}
