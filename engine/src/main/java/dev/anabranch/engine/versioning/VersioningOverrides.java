package dev.anabranch.engine.versioning;

import static io.temporal.api.enums.v1.VersioningBehavior.VERSIONING_BEHAVIOR_AUTO_UPGRADE;
import static io.temporal.api.enums.v1.VersioningBehavior.VERSIONING_BEHAVIOR_PINNED;
import static io.temporal.api.workflow.v1.VersioningOverride.PinnedOverrideBehavior.PINNED_OVERRIDE_BEHAVIOR_PINNED;

import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import io.temporal.api.deployment.v1.WorkerDeploymentVersion;
import io.temporal.api.workflow.v1.VersioningOverride;

/** Validates versioning overrides. Histories store them without the API's deprecated fields. */
public final class VersioningOverrides {
  private VersioningOverrides() {}

  /**
   * Returns {@code override} in its stored form, which is empty if it overrides nothing. Throws
   * {@code INVALID_ARGUMENT}.
   */
  public static VersioningOverride normalizeOverride(VersioningOverride override) {
    VersioningOverride.Builder normalized = VersioningOverride.newBuilder();
    if (override.hasOneTime()) {
      normalized.setOneTime(override.getOneTime());
    } else if (override.hasPinned() || override.getBehavior() == VERSIONING_BEHAVIOR_PINNED) {
      normalized
          .getPinnedBuilder()
          .setBehavior(PINNED_OVERRIDE_BEHAVIOR_PINNED)
          .setVersion(
              override.hasPinned()
                  ? override.getPinned().getVersion()
                  : VersionIds.parseLegacyVersion(override.getPinnedVersion()));
    } else if (override.getAutoUpgrade()
        || override.getBehavior() == VERSIONING_BEHAVIOR_AUTO_UPGRADE) {
      return normalized.setAutoUpgrade(true).build();
    } else if (override.getSerializedSize() == 0) {
      return override;
    } else {
      throw Errors.createInvalidArgument(
          "VersioningOverride must set pinned, auto_upgrade or one_time.");
    }
    VersionIds.checkVersion(getVersion(normalized.build()));
    return normalized.build();
  }

  /** Throws unless a run on {@code queueName} can be given {@code override}. */
  public static void checkOverride(
      Decision decision, VersioningOverride override, String queueName) {
    String versionId = VersionIds.fromVersion(getVersion(normalizeOverride(override)));
    if (!versionId.isEmpty() && !VersionRouter.hasWorkflowQueue(decision, versionId, queueName)) {
      throw Errors.createFailedPrecondition(
          "VersioningOverride names version '%s', which has never polled task queue '%s' for workflow tasks.",
          versionId, queueName);
    }
  }

  /** Returns the version that a stored override names, or the default instance. */
  static WorkerDeploymentVersion getVersion(VersioningOverride override) {
    return override.hasOneTime()
        ? override.getOneTime().getTargetDeploymentVersion()
        : override.getPinned().getVersion();
  }
}
