package dev.anabranch.engine.versioning;

import static io.temporal.api.enums.v1.WorkerVersioningMode.WORKER_VERSIONING_MODE_VERSIONED;

import dev.anabranch.engine.state.Errors;
import io.temporal.api.deployment.v1.WorkerDeploymentOptions;
import io.temporal.api.deployment.v1.WorkerDeploymentVersion;

/** Converts worker deployment versions to and from IDs of the form {@code name:buildId}. */
public final class VersionIds {
  /** The ID that stands for workers without versioning. */
  public static final String UNVERSIONED = "";

  private static final String LEGACY_UNVERSIONED = "__unversioned__";
  private static final int MAX_NAME_LENGTH = 255;

  private VersionIds() {}

  public static String createId(String deploymentName, String buildId) {
    return buildId.isEmpty() ? UNVERSIONED : deploymentName + ":" + buildId;
  }

  public static String fromVersion(WorkerDeploymentVersion version) {
    return createId(version.getDeploymentName(), version.getBuildId());
  }

  /** Returns the version of a worker. Throws {@code INVALID_ARGUMENT} for an invalid name. */
  public static String fromOptions(WorkerDeploymentOptions options) {
    if (options.getWorkerVersioningMode() != WORKER_VERSIONING_MODE_VERSIONED) {
      return UNVERSIONED;
    }
    checkDeploymentName(options.getDeploymentName());
    checkBuildId(options.getBuildId());
    return createId(options.getDeploymentName(), options.getBuildId());
  }

  /** Returns the options of a worker of {@code versionId}, which must not be empty. */
  public static WorkerDeploymentOptions toOptions(String versionId) {
    WorkerDeploymentVersion version = toVersion(versionId);
    return WorkerDeploymentOptions.newBuilder()
        .setDeploymentName(version.getDeploymentName())
        .setBuildId(version.getBuildId())
        .setWorkerVersioningMode(WORKER_VERSIONING_MODE_VERSIONED)
        .build();
  }

  /** Returns the default instance for {@link #UNVERSIONED}. */
  public static WorkerDeploymentVersion toVersion(String versionId) {
    return splitVersion(versionId, ':');
  }

  /** Parses the form {@code name.buildId} of the API's older string fields. */
  public static WorkerDeploymentVersion parseLegacyVersion(String text) {
    return splitVersion(text.equals(LEGACY_UNVERSIONED) ? UNVERSIONED : text, '.');
  }

  /** Returns the valid version that a request names in either of its two fields. */
  public static WorkerDeploymentVersion resolveVersion(
      WorkerDeploymentVersion version, String legacyVersion) {
    WorkerDeploymentVersion resolved =
        version.getSerializedSize() > 0 ? version : parseLegacyVersion(legacyVersion);
    checkVersion(resolved);
    return resolved;
  }

  public static String formatLegacyVersion(WorkerDeploymentVersion version) {
    return version.getBuildId().isEmpty()
        ? LEGACY_UNVERSIONED
        : version.getDeploymentName() + "." + version.getBuildId();
  }

  public static void checkVersion(WorkerDeploymentVersion version) {
    checkDeploymentName(version.getDeploymentName());
    checkBuildId(version.getBuildId());
  }

  public static void checkDeploymentName(String name) {
    checkLength("deployment name", name);
    if (name.contains(".") || name.contains(":")) {
      throw Errors.createInvalidArgument(
          "The deployment name '%s' must not contain '.' or ':'.", name);
    }
  }

  private static void checkBuildId(String buildId) {
    checkLength("build ID", buildId);
    if (buildId.equals(LEGACY_UNVERSIONED)) {
      throw Errors.createInvalidArgument("The build ID '%s' is reserved.", buildId);
    }
  }

  private static void checkLength(String field, String value) {
    if (value.isEmpty() || value.length() > MAX_NAME_LENGTH) {
      throw Errors.createInvalidArgument(
          "The %s must have 1 to %d characters, and has %d.",
          field, MAX_NAME_LENGTH, value.length());
    }
  }

  private static WorkerDeploymentVersion splitVersion(String text, char separator) {
    if (text.isEmpty()) {
      return WorkerDeploymentVersion.getDefaultInstance();
    }
    int index = text.indexOf(separator);
    if (index < 0) {
      throw Errors.createInvalidArgument(
          "The version '%s' must have the form <deployment name>%s<build ID>.", text, separator);
    }
    return WorkerDeploymentVersion.newBuilder()
        .setDeploymentName(text.substring(0, index))
        .setBuildId(text.substring(index + 1))
        .build();
  }
}
