package dev.anabranch.simulator.worker;

import static io.temporal.api.enums.v1.VersioningBehavior.VERSIONING_BEHAVIOR_UNSPECIFIED;

import dev.anabranch.engine.versioning.VersionIds;
import dev.anabranch.server.api.frontend.CallHeaders;
import io.temporal.api.deployment.v1.WorkerDeploymentOptions;
import io.temporal.api.enums.v1.VersioningBehavior;

/**
 * The behavior of a simulated worker.
 *
 * @param pollerCount the number of concurrent polls of each queue
 * @param cacheSize the number of cached runs. Zero disables sticky queues.
 * @param isEager whether completions ask for activity tasks and the next workflow task
 * @param versionId the worker deployment version, or an empty string
 * @param behavior the versioning behavior of every workflow that the worker runs
 */
public record WorkerOptions(
    Sdk sdk,
    int pollerCount,
    int cacheSize,
    boolean isEager,
    String versionId,
    VersioningBehavior behavior) {
  public static final WorkerOptions JAVA = new WorkerOptions(Sdk.JAVA, 2, 100, false);
  public static final WorkerOptions CORE = new WorkerOptions(Sdk.CORE, 2, 100, true);

  public WorkerOptions(Sdk sdk, int pollerCount, int cacheSize, boolean isEager) {
    this(
        sdk,
        pollerCount,
        cacheSize,
        isEager,
        VersionIds.UNVERSIONED,
        VERSIONING_BEHAVIOR_UNSPECIFIED);
  }

  public WorkerOptions withVersion(String versionId, VersioningBehavior behavior) {
    return new WorkerOptions(sdk, pollerCount, cacheSize, isEager, versionId, behavior);
  }

  WorkerDeploymentOptions getDeploymentOptions() {
    return versionId.isEmpty()
        ? WorkerDeploymentOptions.getDefaultInstance()
        : VersionIds.toOptions(versionId);
  }

  /** SDKs differ in how they treat a cached run. */
  public enum Sdk {
    /** A history from event 1 replaces the cached run. */
    JAVA("temporal-java"),
    /** Keeps the cached run and skips the event IDs that it has seen, as TypeScript's SDK does. */
    CORE("temporal-typescript"),
    /** Like {@link #CORE}, but does not report the failure to load a run that it has not cached. */
    OLD_CORE("temporal-python");

    private final String clientName;

    Sdk(String clientName) {
      this.clientName = clientName;
    }

    CallHeaders getHeaders() {
      return new CallHeaders(clientName, true, "", true);
    }
  }
}
