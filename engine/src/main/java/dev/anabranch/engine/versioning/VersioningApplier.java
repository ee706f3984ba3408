package dev.anabranch.engine.versioning;

import static io.temporal.api.enums.v1.VersioningBehavior.VERSIONING_BEHAVIOR_AUTO_UPGRADE;
import static io.temporal.api.enums.v1.VersioningBehavior.VERSIONING_BEHAVIOR_PINNED;

import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.RunVersioning;
import dev.anabranch.protocol.state.WorkerBuilds;
import io.temporal.api.deployment.v1.InheritedAutoUpgradeInfo;
import io.temporal.api.deployment.v1.WorkerDeploymentVersion;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.WorkflowExecutionOptionsUpdatedEventAttributes;
import io.temporal.api.history.v1.WorkflowExecutionStartedEventAttributes;
import io.temporal.api.history.v1.WorkflowTaskCompletedEventAttributes;
import io.temporal.api.history.v1.WorkflowTaskStartedEventAttributes;
import io.temporal.api.workflow.v1.ResetPointInfo;
import io.temporal.api.workflow.v1.WorkflowExecutionVersioningInfo;
import java.util.ArrayList;
import java.util.List;

/** Applies the versioning fields of events. A run that has none gets no versioning state. */
public final class VersioningApplier {
  private static final int MAX_USED_VERSION_COUNT = 20;
  private static final int MAX_BUILD_LIST_LENGTH = 2048;

  private VersioningApplier() {}

  public static void applyRunStarted(
      RunState.Builder run, WorkflowExecutionStartedEventAttributes start) {
    run.addAllResetPoints(start.getPrevAutoResetPoints().getPointsList());
    if (start.hasVersioningOverride()) {
      getInfoBuilder(run).setVersioningOverride(start.getVersioningOverride());
    }
    if (start.hasInheritedPinnedVersion()) {
      getInfoBuilder(run)
          .setBehavior(VERSIONING_BEHAVIOR_PINNED)
          .setDeploymentVersion(start.getInheritedPinnedVersion());
    } else if (start.hasInheritedAutoUpgradeInfo()) {
      InheritedAutoUpgradeInfo inherited = start.getInheritedAutoUpgradeInfo();
      getInfoBuilder(run)
          .setBehavior(VERSIONING_BEHAVIOR_AUTO_UPGRADE)
          .setDeploymentVersion(inherited.getSourceDeploymentVersion())
          .setContinueAsNewInitialVersioningBehaviorValue(
              inherited.getContinueAsNewInitialVersioningBehaviorValue());
    }
  }

  public static void applyTaskStarted(
      RunState.Builder run, WorkflowTaskStartedEventAttributes started) {
    if (run.hasVersioning()) {
      run.getVersioningBuilder()
          .setTargetChangeReported(started.getTargetWorkerDeploymentVersionChanged());
    }
  }

  public static void applyTaskCompleted(RunState.Builder run, HistoryEvent event) {
    var completed = event.getWorkflowTaskCompletedEventAttributes();
    if (isNewBuild(run, completed)) {
      addResetPoint(run, event);
    }
    run.setWorkerBuilds(addWorkerBuild(run.getWorkerBuilds(), completed));
    if (!completed.hasDeploymentVersion() && !run.hasVersioning()) {
      return;
    }
    WorkflowExecutionVersioningInfo.Builder info =
        getInfoBuilder(run)
            .setBehaviorValue(completed.getVersioningBehaviorValue())
            .clearDeploymentVersion()
            .clearContinueAsNewInitialVersioningBehavior();
    if (!completed.hasDeploymentVersion()) {
      return;
    }
    WorkerDeploymentVersion version = completed.getDeploymentVersion();
    info.setDeploymentVersion(version);
    if (info.getVersioningOverride().getOneTime().getTargetDeploymentVersion().equals(version)) {
      info.clearVersioningOverride();
    }
    addUsedVersion(run.getVersioningBuilder(), VersionIds.fromVersion(version));
  }

  public static void applyOptionsUpdated(
      RunState.Builder run, WorkflowExecutionOptionsUpdatedEventAttributes updated) {
    if (updated.hasVersioningOverride()) {
      getInfoBuilder(run).setVersioningOverride(updated.getVersioningOverride());
    } else if (updated.getUnsetVersioningOverride() && run.hasVersioning()) {
      getInfoBuilder(run).clearVersioningOverride();
    }
  }

  /** Returns {@code builds} with the build of the worker that {@code completed} a task. */
  public static WorkerBuilds addWorkerBuild(
      WorkerBuilds builds, WorkflowTaskCompletedEventAttributes completed) {
    boolean isUnversioned = !completed.hasDeploymentVersion();
    String buildId = isUnversioned ? completed.getWorkerVersion().getBuildId() : "";
    String checksum = completed.getBinaryChecksum();
    if ((builds.getUsedUnversionedWorker() || !isUnversioned)
        && !isNewValue(builds.getUnversionedBuildIdsList(), buildId)
        && !isNewValue(builds.getBinaryChecksumsList(), checksum)) {
      return builds;
    }
    return WorkerBuilds.newBuilder()
        .setUsedUnversionedWorker(builds.getUsedUnversionedWorker() || isUnversioned)
        .addAllUnversionedBuildIds(appendValue(builds.getUnversionedBuildIdsList(), buildId))
        .addAllBinaryChecksums(appendValue(builds.getBinaryChecksumsList(), checksum))
        .build();
  }

  private static boolean isNewBuild(
      RunState.Builder run, WorkflowTaskCompletedEventAttributes completed) {
    if (completed.hasDeploymentVersion()) {
      return !run.getVersioningOrBuilder()
          .getUsedVersionIdsList()
          .contains(VersionIds.fromVersion(completed.getDeploymentVersion()));
    }
    WorkerBuilds builds = run.getWorkerBuilds();
    return isNewValue(
            builds.getUnversionedBuildIdsList(), completed.getWorkerVersion().getBuildId())
        || isNewValue(builds.getBinaryChecksumsList(), completed.getBinaryChecksum());
  }

  private static void addResetPoint(RunState.Builder run, HistoryEvent event) {
    var completed = event.getWorkflowTaskCompletedEventAttributes();
    String buildId =
        completed.hasDeploymentVersion()
            ? completed.getDeploymentVersion().getBuildId()
            : completed.getWorkerVersion().getBuildId();
    String checksum = completed.getBinaryChecksum();
    if (buildId.length() + checksum.length() > MAX_BUILD_LIST_LENGTH
        || run.getResetPointsList().stream()
            .anyMatch(
                point ->
                    point.getBuildId().equals(buildId)
                        && point.getBinaryChecksum().equals(checksum))) {
      return;
    }
    if (run.getResetPointsCount() >= MAX_USED_VERSION_COUNT) {
      run.removeResetPoints(0);
    }
    run.addResetPoints(
        ResetPointInfo.newBuilder()
            .setBuildId(buildId)
            .setBinaryChecksum(checksum)
            .setRunId(run.getRunId())
            .setFirstWorkflowTaskCompletedId(event.getEventId())
            .setCreateTime(event.getEventTime())
            .setResettable(true));
  }

  private static boolean isNewValue(List<String> values, String value) {
    return !value.isEmpty() && value.length() <= MAX_BUILD_LIST_LENGTH && !values.contains(value);
  }

  /** Drops the oldest values that exceed the limits on their count and total length. */
  private static List<String> appendValue(List<String> values, String value) {
    List<String> result = new ArrayList<>(values);
    if (isNewValue(values, value)) {
      result.add(value);
    }
    while (result.size() > MAX_USED_VERSION_COUNT
        || result.stream().mapToInt(String::length).sum() > MAX_BUILD_LIST_LENGTH) {
      result.removeFirst();
    }
    return result;
  }

  private static void addUsedVersion(RunVersioning.Builder versioning, String versionId) {
    List<String> usedIds = versioning.getUsedVersionIdsList();
    if (!usedIds.contains(versionId)) {
      int firstIndex = Math.max(0, usedIds.size() + 1 - MAX_USED_VERSION_COUNT);
      versioning
          .clearUsedVersionIds()
          .addAllUsedVersionIds(usedIds.subList(firstIndex, usedIds.size()))
          .addUsedVersionIds(versionId);
    }
  }

  private static WorkflowExecutionVersioningInfo.Builder getInfoBuilder(RunState.Builder run) {
    return run.getVersioningBuilder().getInfoBuilder();
  }
}
