package dev.anabranch.server.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.namespace.KeyConcurrencyUpdate;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.NamespaceSettings;
import dev.anabranch.protocol.namespace.TaskQueueSettings;
import dev.anabranch.protocol.namespace.UpdateTaskQueueCommand;
import io.temporal.api.taskqueue.v1.ConcurrencyLimitConfig;
import io.temporal.api.taskqueue.v1.ConfigMetadata;
import io.temporal.api.taskqueue.v1.RateLimitConfig;
import io.temporal.api.taskqueue.v1.TaskQueueConfig;
import io.temporal.api.workflowservice.v1.UpdateTaskQueueConfigRequest;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Validates and applies a change to the settings of one task queue. */
public final class TaskQueueEditor {
  private static final int MAX_KEY_BYTES = 64;
  private static final int MAX_KEY_COUNT = 1_000;

  /** Each change sends the namespace's whole record to every node. */
  private static final int MAX_TOTAL_BYTES = 256 << 10;

  private TaskQueueEditor() {}

  public static void applyCommand(
      DirectoryChange change, UpdateTaskQueueCommand command, long nowMillis) {
    if (change.getBase().getFormatVersion() < FormatVersions.VERSION_4) {
      throw Errors.createFailedPrecondition(
          "Task queue settings need format version 4. Upgrade all sites first.");
    }
    NamespaceRecord namespace = change.getNamespace(command.getNamespaceId());
    NamespaceSettings settings = editSettings(namespace.getSettings(), command, nowMillis);
    if (!settings.equals(namespace.getSettings())) {
      change.putNamespace(namespace.toBuilder().setSettings(settings));
    }
  }

  /** Returns {@code namespace} after {@code command}, or throws {@code INVALID_ARGUMENT}. */
  public static NamespaceSettings editSettings(
      NamespaceSettings namespace, UpdateTaskQueueCommand command, long nowMillis) {
    UpdateTaskQueueConfigRequest update = command.getUpdate();
    String name = update.getTaskQueue();
    if (name.isEmpty()) {
      throw Errors.createInvalidArgument("TaskQueue is not set on request.");
    }
    WorkflowLimits.DEFAULTS.checkIdLength("TaskQueue", name);
    WorkflowLimits.DEFAULTS.checkIdLength("Identity", update.getIdentity());
    boolean isActivityQueue = isActivityQueue(update);
    TaskQueueSettings.Builder builder =
        TaskQueueLimits.getSettings(namespace, name, isActivityQueue).toBuilder();
    editLimits(builder.getConfigBuilder(), update, nowMillis);
    editWeights(builder.getConfigBuilder(), update);
    editKeyConcurrency(builder, command.getKeyConcurrency());
    TaskQueueSettings queue = builder.build();
    boolean hasLimit = TaskQueueLimits.hasLimit(queue);
    if (hasLimit && !isActivityQueue) {
      throw Errors.createInvalidArgument(
          "A workflow task queue cannot have a rate limit or a concurrency limit.");
    }
    NamespaceSettings.Builder settings = namespace.toBuilder();
    boolean isEmpty = !hasLimit && queue.getConfig().getFairnessWeightOverridesCount() == 0;
    if (isEmpty) {
      return (isActivityQueue
              ? settings.removeActivityQueues(name)
              : settings.removeWorkflowQueues(name))
          .build();
    }
    return checkSize(
        (isActivityQueue
                ? settings.putActivityQueues(name, queue)
                : settings.putWorkflowQueues(name, queue))
            .build());
  }

  public static boolean isActivityQueue(UpdateTaskQueueConfigRequest update) {
    return switch (update.getTaskQueueType()) {
      case TASK_QUEUE_TYPE_ACTIVITY -> true;
      case TASK_QUEUE_TYPE_WORKFLOW -> false;
      default ->
          throw Errors.createInvalidArgument(
              "TaskQueueType must be workflow or activity, not %s.", update.getTaskQueueType());
    };
  }

  private static NamespaceSettings checkSize(NamespaceSettings settings) {
    int byteCount =
        NamespaceSettings.newBuilder()
            .putAllActivityQueues(settings.getActivityQueuesMap())
            .putAllWorkflowQueues(settings.getWorkflowQueuesMap())
            .build()
            .getSerializedSize();
    if (byteCount > MAX_TOTAL_BYTES) {
      throw Errors.createInvalidArgument(
          "The task queue settings of the namespace would have %d bytes, limit %d.",
          byteCount, MAX_TOTAL_BYTES);
    }
    return settings;
  }

  private static void editLimits(
      TaskQueueConfig.Builder config, UpdateTaskQueueConfigRequest update, long nowMillis) {
    ConfigMetadata metadata =
        ConfigMetadata.newBuilder()
            .setUpdateIdentity(update.getIdentity())
            .setUpdateTime(Timestamps.fromMillis(nowMillis))
            .build();
    if (update.hasUpdateQueueRateLimit()) {
      config.setQueueRateLimit(createRateLimit(update.getUpdateQueueRateLimit(), metadata));
    }
    if (update.hasUpdateFairnessKeyRateLimitDefault()) {
      config.setFairnessKeysRateLimitDefault(
          createRateLimit(update.getUpdateFairnessKeyRateLimitDefault(), metadata));
    }
    if (update.hasUpdateQueueConcurrencyLimit()) {
      var change = update.getUpdateQueueConcurrencyLimit();
      var limit =
          ConcurrencyLimitConfig.newBuilder().setMetadata(addReason(metadata, change.getReason()));
      if (change.hasConcurrencyLimit()) {
        checkConcurrency(change.getConcurrencyLimit().getConcurrentTasks());
        limit.setConcurrencyLimit(change.getConcurrencyLimit());
      }
      config.setQueueConcurrencyLimit(limit);
    }
  }

  private static RateLimitConfig.Builder createRateLimit(
      UpdateTaskQueueConfigRequest.RateLimitUpdate update, ConfigMetadata metadata) {
    var limit = RateLimitConfig.newBuilder().setMetadata(addReason(metadata, update.getReason()));
    float rate = update.getRateLimit().getRequestsPerSecond();
    if (!Float.isFinite(rate) || rate < 0) {
      throw Errors.createInvalidArgument(
          "RequestsPerSecond must be finite and not negative: %s.", rate);
    }
    return update.hasRateLimit() ? limit.setRateLimit(update.getRateLimit()) : limit;
  }

  private static ConfigMetadata.Builder addReason(ConfigMetadata metadata, String reason) {
    WorkflowLimits.DEFAULTS.checkIdLength("Reason", reason);
    return metadata.toBuilder().setReason(reason);
  }

  private static void editWeights(
      TaskQueueConfig.Builder config, UpdateTaskQueueConfigRequest update) {
    Map<String, Float> weights = update.getSetFairnessWeightOverridesMap();
    checkKeys(weights.keySet(), update.getUnsetFairnessWeightOverridesList());
    weights.forEach(
        (key, weight) -> {
          if (!Float.isFinite(weight) || weight <= 0) {
            throw Errors.createInvalidArgument(
                "The weight of fairness key %s must be finite and positive: %s.", key, weight);
          }
        });
    update.getUnsetFairnessWeightOverridesList().forEach(config::removeFairnessWeightOverrides);
    checkKeyCount(config.putAllFairnessWeightOverrides(weights).getFairnessWeightOverridesCount());
  }

  private static void editKeyConcurrency(
      TaskQueueSettings.Builder queue, KeyConcurrencyUpdate update) {
    checkKeys(update.getSetLimitsMap().keySet(), update.getUnsetKeysList());
    update.getSetLimitsMap().values().forEach(TaskQueueEditor::checkConcurrency);
    if (update.hasSetDefault()) {
      checkConcurrency(update.getSetDefault());
      queue.setDefaultKeyConcurrency(update.getSetDefault());
    } else if (update.getUnsetDefault()) {
      queue.clearDefaultKeyConcurrency();
    }
    update.getUnsetKeysList().forEach(queue::removeConcurrencyByKey);
    checkKeyCount(
        queue.putAllConcurrencyByKey(update.getSetLimitsMap()).getConcurrencyByKeyCount());
  }

  private static void checkKeys(Set<String> setKeys, List<String> unsetKeys) {
    checkKeyCount(unsetKeys.size());
    for (String key : Iterables.concat(setKeys, unsetKeys)) {
      int byteCount = key.getBytes(UTF_8).length;
      if (byteCount == 0 || byteCount > MAX_KEY_BYTES) {
        throw Errors.createInvalidArgument(
            "A fairness key must have 1 to %d bytes, not %d.", MAX_KEY_BYTES, byteCount);
      }
    }
    for (String key : unsetKeys) {
      if (setKeys.contains(key)) {
        throw Errors.createInvalidArgument("Fairness key %s is both set and unset.", key);
      }
    }
  }

  private static void checkKeyCount(int keyCount) {
    if (keyCount > MAX_KEY_COUNT) {
      throw Errors.createInvalidArgument(
          "A task queue can override at most %d fairness keys, not %d.", MAX_KEY_COUNT, keyCount);
    }
  }

  private static void checkConcurrency(int limit) {
    if (limit < 0) {
      throw Errors.createInvalidArgument("A concurrency limit must not be negative: %d.", limit);
    }
  }
}
