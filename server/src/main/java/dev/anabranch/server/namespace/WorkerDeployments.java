package dev.anabranch.server.namespace;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.versioning.VersionIds;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.versioning.WorkerDeploymentRecord;
import dev.anabranch.protocol.versioning.WorkerDeploymentRecordOrBuilder;
import io.temporal.api.deployment.v1.WorkerDeploymentVersionInfo;
import io.temporal.api.deployment.v1.WorkerDeploymentVersionInfoOrBuilder;

/** Lookups in the worker deployments of a namespace. */
public final class WorkerDeployments {
  public static final int MAX_VERSION_COUNT = 100;

  private WorkerDeployments() {}

  /** Throws {@code NOT_FOUND} for an unknown {@code name}. */
  public static WorkerDeploymentRecord getDeployment(NamespaceRecord namespace, String name) {
    WorkerDeploymentRecord deployment = namespace.getSettings().getWorkerDeploymentsMap().get(name);
    if (deployment == null) {
      throw Errors.createNotFound(
          "Worker deployment '%s' is not found. It is created by the first poll of one of its workers."
              .formatted(name));
    }
    return deployment;
  }

  /** Returns the default instance for an unknown {@code name}. */
  public static WorkerDeploymentRecord getDeploymentOrDefault(
      NamespaceRecord namespace, String name) {
    return namespace
        .getSettings()
        .getWorkerDeploymentsOrDefault(name, WorkerDeploymentRecord.getDefaultInstance());
  }

  /** Returns the index of the version with {@code buildId}, or -1. */
  public static int findVersionIndex(WorkerDeploymentRecordOrBuilder deployment, String buildId) {
    return Runs.findIndex(
        deployment.getVersionsList(), version -> getBuildId(version).equals(buildId));
  }

  /** As {@link #findVersionIndex}, and throws {@code NOT_FOUND} instead of returning -1. */
  public static int getVersionIndex(WorkerDeploymentRecordOrBuilder deployment, String buildId) {
    int index = findVersionIndex(deployment, buildId);
    if (index < 0) {
      throw Errors.createNotFound(
          "Build ID '%s' is not found in worker deployment '%s'. A version is created by the first poll of one of its workers."
              .formatted(buildId, deployment.getInfo().getName()));
    }
    return index;
  }

  public static String getBuildId(WorkerDeploymentVersionInfoOrBuilder version) {
    return version.getDeploymentVersion().getBuildId();
  }

  public static String getVersionId(WorkerDeploymentVersionInfo version) {
    return VersionIds.fromVersion(version.getDeploymentVersion());
  }

  /** Returns whether {@code version} is the current or the ramping version. */
  public static boolean isActive(WorkerDeploymentVersionInfoOrBuilder version) {
    return version.hasCurrentSinceTime() || version.hasRampingSinceTime();
  }

  /** Throws {@code FAILED_PRECONDITION} if {@code version} is active, and so cannot be deleted. */
  public static void checkNotActive(WorkerDeploymentVersionInfo version) {
    if (isActive(version)) {
      throw Errors.createFailedPrecondition(
          "Build ID '%s' cannot be deleted, because it is current or ramping.",
          getBuildId(version));
    }
  }

  public static ByteString getConflictToken(WorkerDeploymentRecordOrBuilder deployment) {
    return ByteString.copyFrom(Longs.toByteArray(deployment.getRevision()));
  }
}
