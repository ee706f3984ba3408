package dev.anabranch.server.namespace;

import com.google.rpc.Code;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.TaskQueueSettings;
import dev.anabranch.protocol.versioning.TaskRouting;
import io.temporal.api.errordetails.v1.NamespaceNotActiveFailure;
import io.temporal.api.errordetails.v1.NamespaceNotFoundFailure;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of the namespace records. It holds committed records only, apart from the site's
 * pending declaration, can be stale, and never moves backwards while the process runs. The site
 * stores a durable copy, so it also loads while the site is isolated. Thread-safe; no method
 * blocks.
 */
public interface NamespaceDirectory {
  /** Returns whether the first copy has arrived. Until then no namespace is found. */
  boolean isLoaded();

  /** Returns a number that rises with each change of a record. */
  long getRevision();

  /**
   * Returns the deployment's format version: every node of every site that is not retired supports
   * it. It never decreases, and is 1 until the directory has loaded. Write a record kind that
   * crosses sites only if this is at least the version that introduced it. Read every kind
   * regardless, because the writer's directory can be newer than this copy.
   */
  int getFormatVersion();

  /** Returns the namespace named {@code name}, unless it is unknown or deleted. */
  @Nullable NamespaceRecord findByName(String name);

  /** Returns the record with {@code namespaceId}, which can be marked as deleted. */
  @Nullable NamespaceRecord findById(String namespaceId);

  /**
   * Returns a lower bound on the time since the namespace's last forced or automatic failover: how
   * long this process has known of it, by its monotonic clock. The times in the failover's record
   * are from another machine's wall clock.
   */
  Duration getMinFailoverAge(String namespaceId);

  /** Returns all records, deleted ones included, sorted by ID. */
  List<NamespaceRecord> listNamespaces();

  /**
   * Calls {@code listener} on the control loop with each record that changes from now on. It can
   * miss intermediate states of a record, and must not block.
   */
  Subscription addListener(Consumer<NamespaceRecord> listener);

  /**
   * Returns the namespace named {@code name}.
   *
   * @throws ApiException Temporal's error for an unknown namespace, or {@code UNAVAILABLE} if the
   *     directory has not loaded
   */
  default NamespaceRecord getByName(String name) {
    boolean wasLoaded = isLoaded();
    NamespaceRecord namespace = findByName(name);
    if (namespace != null) {
      return namespace;
    }
    if (name.isEmpty()) {
      throw Errors.createInvalidArgument("Namespace not set on request.");
    }
    if (!wasLoaded) {
      throw new ApiException(Code.UNAVAILABLE, "This node has not loaded the namespaces yet.");
    }
    throw createNotFoundError(name);
  }

  /** Returns the worker versions of the namespace's task queues. It is empty for an unknown ID. */
  default TaskRouting getTaskRouting(String namespaceId) {
    NamespaceRecord namespace = findById(namespaceId);
    return namespace == null
        ? TaskRouting.getDefaultInstance()
        : namespace.getSettings().getTaskRouting();
  }

  /** Returns the limits and weights of a task queue. They are empty for an unknown ID. */
  default TaskQueueSettings getQueueSettings(
      String namespaceId, String queueName, boolean isActivityQueue) {
    NamespaceRecord namespace = findById(namespaceId);
    return namespace == null
        ? TaskQueueSettings.getDefaultInstance()
        : TaskQueueLimits.getSettings(namespace.getSettings(), queueName, isActivityQueue);
  }

  /** Like {@link #getByName}, and throws {@code FAILED_PRECONDITION} if {@code site} lacks it. */
  default NamespaceRecord getStoredNamespace(String name, String site) {
    NamespaceRecord namespace = getByName(name);
    checkStoredAt(namespace, site);
    return namespace;
  }

  /** Throws {@code FAILED_PRECONDITION} unless {@code site} is a site of {@code namespace}. */
  static void checkStoredAt(NamespaceRecord namespace, String site) {
    if (!namespace.getSitesList().contains(site)) {
      String reason =
          namespace.getExcludedSitesList().contains(site)
              ? ". " + NamespaceEpochs.describeExclusion(namespace, site)
              : "";
      throw new ApiException(
          Code.FAILED_PRECONDITION,
          "Namespace %s is not stored at site %s; it is active at site %s%s"
              .formatted(namespace.getName(), site, namespace.getActiveSite(), reason),
          NamespaceNotActiveFailure.newBuilder()
              .setNamespace(namespace.getName())
              .setCurrentCluster(site)
              .setActiveCluster(namespace.getActiveSite())
              .build());
    }
  }

  /** Returns Temporal's error for an unknown namespace. */
  static ApiException createNotFoundError(String name) {
    return new ApiException(
        Code.NOT_FOUND,
        "Namespace " + name + " is not found.",
        NamespaceNotFoundFailure.newBuilder().setNamespace(name).build());
  }
}
