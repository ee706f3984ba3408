package dev.anabranch.engine.versioning;

import static io.temporal.api.enums.v1.ContinueAsNewInitiator.CONTINUE_AS_NEW_INITIATOR_RETRY;
import static io.temporal.api.enums.v1.ContinueAsNewInitiator.CONTINUE_AS_NEW_INITIATOR_WORKFLOW;
import static io.temporal.api.enums.v1.ContinueAsNewVersioningBehavior.CONTINUE_AS_NEW_VERSIONING_BEHAVIOR_UNSPECIFIED;

import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Fields;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.ChildStart;
import io.temporal.api.deployment.v1.WorkerDeploymentVersion;
import io.temporal.api.history.v1.WorkflowExecutionStartedEventAttributes;
import io.temporal.api.workflow.v1.VersioningOverride;

/**
 * Passes a run's pinned version and override on to its children and to the next run of its chain.
 */
public final class VersionInheritance {
  private VersionInheritance() {}

  /** Completes {@code start}, which already has the child's request. */
  public static void passToChild(Decision decision, RunState parent, ChildStart.Builder start) {
    if (!parent.hasVersioning()) {
      return;
    }
    String queueName = start.getRequest().getTaskQueue().getName();
    VersioningOverride override = getInheritedOverride(decision, parent, queueName);
    if (override.hasPinned() && !start.getRequest().hasVersioningOverride()) {
      start.getRequestBuilder().setVersioningOverride(override);
    }
    Fields.copyIfSet(
        getInheritedVersion(decision, parent, queueName), start::setInheritedPinnedVersion);
  }

  /** Returns the version to which the child of {@code start} will be pinned, or an empty string. */
  public static String getPinnedVersionId(ChildStart start) {
    return VersionIds.fromVersion(
        start.getRequest().hasVersioningOverride()
            ? VersioningOverrides.getVersion(
                VersioningOverrides.normalizeOverride(start.getRequest().getVersioningOverride()))
            : start.getInheritedPinnedVersion());
  }

  /**
   * Continue-as-new keeps the pinned version unless it asks for an upgrade. A retry keeps it only
   * if the failed run had inherited it, and a cron run never does.
   */
  public static void passToNextRun(
      Decision decision,
      RunState closedRun,
      WorkflowExecutionStartedEventAttributes.Builder nextStart) {
    if (!closedRun.hasVersioning()) {
      return;
    }
    String queueName = nextStart.getTaskQueue().getName();
    nextStart
        .clearVersioningOverride()
        .clearInheritedPinnedVersion()
        .clearInheritedAutoUpgradeInfo();
    Fields.copyIfSet(
        getInheritedOverride(decision, closedRun, queueName), nextStart::setVersioningOverride);
    var continued = closedRun.getCloseEvent().getWorkflowExecutionContinuedAsNewEventAttributes();
    boolean keepsVersion =
        nextStart.getInitiator() == CONTINUE_AS_NEW_INITIATOR_WORKFLOW
            || (nextStart.getInitiator() == CONTINUE_AS_NEW_INITIATOR_RETRY
                && closedRun.getStart().hasInheritedPinnedVersion());
    if (continued.getInitialVersioningBehavior()
        != CONTINUE_AS_NEW_VERSIONING_BEHAVIOR_UNSPECIFIED) {
      nextStart
          .getInheritedAutoUpgradeInfoBuilder()
          .setSourceDeploymentVersion(closedRun.getVersioning().getInfo().getDeploymentVersion())
          .setContinueAsNewInitialVersioningBehaviorValue(
              continued.getInitialVersioningBehaviorValue());
    } else if (keepsVersion) {
      Fields.copyIfSet(
          getInheritedVersion(decision, closedRun, queueName),
          nextStart::setInheritedPinnedVersion);
    }
    if (!nextStart.hasInheritedPinnedVersion()) {
      nextStart.clearDeclinedTargetVersionUpgrade();
    } else if (closedRun.getVersioning().getTargetChangeReported()) {
      // Otherwise a workflow that continues as new on each report would loop.
      nextStart
          .getDeclinedTargetVersionUpgradeBuilder()
          .setDeploymentVersion(VersionRouter.selectUpgradeTarget(decision, closedRun));
    }
  }

  /**
   * Returns the pinned version of {@code run} if it serves {@code queueName}, or the default
   * instance.
   */
  private static WorkerDeploymentVersion getInheritedVersion(
      Decision decision, RunState run, String queueName) {
    String versionId = VersionRouter.getPinnedVersionId(run.getVersioning().getInfo());
    boolean servesQueue =
        queueName.equals(run.getStart().getTaskQueue().getName())
            || VersionRouter.hasWorkflowQueue(decision, versionId, queueName);
    return VersionIds.toVersion(servesQueue ? versionId : VersionIds.UNVERSIONED);
  }

  private static VersioningOverride getInheritedOverride(
      Decision decision, RunState run, String queueName) {
    VersioningOverride override = run.getVersioning().getInfo().getVersioningOverride();
    boolean isInherited =
        override.hasPinned()
            && override
                .getPinned()
                .getVersion()
                .equals(getInheritedVersion(decision, run, queueName));
    return isInherited ? override : VersioningOverride.getDefaultInstance();
  }
}
