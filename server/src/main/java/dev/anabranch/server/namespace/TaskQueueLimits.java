package dev.anabranch.server.namespace;

import dev.anabranch.protocol.namespace.NamespaceSettings;
import dev.anabranch.protocol.namespace.TaskQueueSettings;
import io.temporal.api.taskqueue.v1.ConcurrencyLimitConfig;
import io.temporal.api.taskqueue.v1.RateLimitConfig;
import java.util.OptionalDouble;

/** Reads the rate limits, concurrency limits and weights of a task queue from its settings. */
public final class TaskQueueLimits {
  public static final int UNLIMITED = Integer.MAX_VALUE;

  /** Temporal's bounds. */
  private static final double MIN_WEIGHT = 0.001;

  private static final double MAX_WEIGHT = 1_000;

  private TaskQueueLimits() {}

  public static TaskQueueSettings getSettings(
      NamespaceSettings namespace, String queueName, boolean isActivityQueue) {
    TaskQueueSettings none = TaskQueueSettings.getDefaultInstance();
    if (isActivityQueue) {
      return namespace.getActivityQueuesCount() == 0
          ? none
          : namespace.getActivityQueuesOrDefault(queueName, none);
    }
    return namespace.getWorkflowQueuesCount() == 0
        ? none
        : namespace.getWorkflowQueuesOrDefault(queueName, none);
  }

  /** Returns whether every task of the queue must pass its rendezvous node. */
  public static boolean hasLimit(TaskQueueSettings settings) {
    return hasConcurrencyLimit(settings)
        || settings.getConfig().getQueueRateLimit().hasRateLimit()
        || settings.getConfig().getFairnessKeysRateLimitDefault().hasRateLimit();
  }

  public static boolean hasConcurrencyLimit(TaskQueueSettings settings) {
    return settings.hasDefaultKeyConcurrency()
        || settings.getConcurrencyByKeyCount() > 0
        || settings.getConfig().getQueueConcurrencyLimit().hasConcurrencyLimit();
  }

  public static int getQueueConcurrency(TaskQueueSettings settings) {
    ConcurrencyLimitConfig limit = settings.getConfig().getQueueConcurrencyLimit();
    return limit.hasConcurrencyLimit()
        ? limit.getConcurrencyLimit().getConcurrentTasks()
        : UNLIMITED;
  }

  public static int getKeyConcurrency(TaskQueueSettings settings, String fairnessKey) {
    return settings.getConcurrencyByKeyOrDefault(
        fairnessKey,
        settings.hasDefaultKeyConcurrency() ? settings.getDefaultKeyConcurrency() : UNLIMITED);
  }

  public static OptionalDouble findRate(RateLimitConfig limit) {
    return limit.hasRateLimit()
        ? OptionalDouble.of(limit.getRateLimit().getRequestsPerSecond())
        : OptionalDouble.empty();
  }

  /** {@code taskWeight} is 0 if the task sets none. */
  public static double getWeight(TaskQueueSettings settings, String fairnessKey, float taskWeight) {
    float weight =
        settings.getConfig().getFairnessWeightOverridesOrDefault(fairnessKey, taskWeight);
    return weight > 0 ? Math.clamp(weight, MIN_WEIGHT, MAX_WEIGHT) : 1;
  }
}
