package dev.anabranch.engine.versioning;

import static io.temporal.api.enums.v1.ContinueAsNewVersioningBehavior.CONTINUE_AS_NEW_VERSIONING_BEHAVIOR_USE_RAMPING_VERSION;
import static io.temporal.api.enums.v1.TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY;
import static io.temporal.api.enums.v1.TaskQueueType.TASK_QUEUE_TYPE_WORKFLOW;
import static io.temporal.api.enums.v1.VersioningBehavior.VERSIONING_BEHAVIOR_PINNED;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.RunStateOrBuilder;
import dev.anabranch.protocol.versioning.QueueRouting;
import dev.anabranch.protocol.versioning.TaskRouting;
import io.temporal.api.deployment.v1.WorkerDeploymentVersion;
import io.temporal.api.enums.v1.TaskQueueType;
import io.temporal.api.workflow.v1.WorkflowExecutionVersioningInfo;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the worker version of a task.
 *
 * <p>A run's <em>directive</em> is a function of its history: the ID of the version that it is
 * pinned to, {@link #UNPINNED}, or a request for the ramping version. The <em>target</em> is a
 * function of the directive, the workflow ID and the namespace's routing. All three are replicated,
 * so every site selects the same version.
 */
public final class VersionRouter {
  /** The directive of a run that follows the current and the ramping version. */
  public static final String UNPINNED = "";

  /** Differs from every version ID, because those contain a colon. Backlog rows store it. */
  private static final String RAMPING = "ramping";

  private static final int BUCKETS_PER_PERCENT = 10_000;

  private VersionRouter() {}

  public static String getDirective(RunStateOrBuilder run) {
    if (!run.hasVersioning()) {
      return UNPINNED;
    }
    WorkflowExecutionVersioningInfo info = run.getVersioning().getInfo();
    boolean usesRampingVersion =
        !info.hasVersioningOverride()
            && info.getContinueAsNewInitialVersioningBehavior()
                == CONTINUE_AS_NEW_VERSIONING_BEHAVIOR_USE_RAMPING_VERSION;
    return usesRampingVersion ? RAMPING : getPinnedVersionId(info);
  }

  /** Returns the only version that can run the workflow tasks of a run, or {@link #UNPINNED}. */
  public static String getPinnedVersionId(WorkflowExecutionVersioningInfo info) {
    if (info.hasVersioningOverride()) {
      return VersionIds.fromVersion(VersioningOverrides.getVersion(info.getVersioningOverride()));
    }
    return info.getBehavior() == VERSIONING_BEHAVIOR_PINNED
        ? VersionIds.fromVersion(info.getDeploymentVersion())
        : UNPINNED;
  }

  /** Returns the version that gets the next workflow task of the decision's run. */
  public static String selectWorkflowTarget(Decision decision) {
    return selectWorkflowTarget(getRouting(decision), decision.getWorkflowId(), decision.getRun());
  }

  public static String selectWorkflowTarget(TaskRouting routing, String workflowId, RunState run) {
    return selectTarget(
        routing,
        TASK_QUEUE_TYPE_WORKFLOW,
        run.getStart().getTaskQueue().getName(),
        getDirective(run),
        workflowId);
  }

  /**
   * Returns whether a worker of {@code versionId} can take the first task with its start request.
   * Any worker can if the run is routed to no version.
   */
  public static boolean permitsEagerStart(Decision decision, String versionId) {
    String targetId = selectWorkflowTarget(decision);
    return targetId.equals(versionId) || targetId.equals(VersionIds.UNVERSIONED);
  }

  /** Returns the version that gets a task of the decision's run on {@code queueName}. */
  public static String selectTarget(
      Decision decision, TaskQueueType type, String queueName, String directive) {
    return selectTarget(getRouting(decision), type, queueName, directive, decision.getWorkflowId());
  }

  /** An activity follows its pinned run only on a queue that belongs to the run's version. */
  public static String selectTarget(
      TaskRouting routing,
      TaskQueueType type,
      String queueName,
      String directive,
      String workflowId) {
    QueueRouting queue = getQueueRouting(routing, type, queueName);
    String directedId = findDirectedTarget(queue, type, directive);
    return directedId != null ? directedId : selectUnpinnedTarget(queue, workflowId);
  }

  /**
   * Returns the share of the workflow IDs of {@code percentile} for which {@link #selectTarget}
   * returns {@code versionId}.
   */
  public static double getTargetShare(
      TaskRouting routing,
      TaskQueueType type,
      String queueName,
      String directive,
      int percentile,
      String versionId) {
    QueueRouting queue = getQueueRouting(routing, type, queueName);
    String directedId = findDirectedTarget(queue, type, directive);
    if (directedId != null) {
      return directedId.equals(versionId) ? 1 : 0;
    }
    double rampShare = Math.clamp(queue.getRampPercentage() - percentile, 0f, 1f);
    return (versionId.equals(queue.getRampingVersionId()) ? rampShare : 0)
        + (versionId.equals(queue.getCurrentVersionId()) ? 1 - rampShare : 0);
  }

  /** Returns null if the target depends on the workflow ID. */
  private static @Nullable String findDirectedTarget(
      QueueRouting queue, TaskQueueType type, String directive) {
    if (directive.equals(UNPINNED)) {
      return null;
    }
    if (directive.equals(RAMPING)) {
      return queue.getRampingVersionId().isEmpty()
          ? queue.getCurrentVersionId()
          : queue.getRampingVersionId();
    }
    return type == TASK_QUEUE_TYPE_WORKFLOW || queue.getVersionIdsList().contains(directive)
        ? directive
        : null;
  }

  /** Returns a superset of what {@link #selectTarget} returns for any workflow ID. */
  public static List<String> listTargets(QueueRouting queue, String directive) {
    Stream<String> pinnedTargets =
        directive.equals(UNPINNED) || directive.equals(RAMPING)
            ? Stream.empty()
            : Stream.of(directive);
    Stream<String> rampingTargets =
        queue.getRampPercentage() > 0 || directive.equals(RAMPING)
            ? Stream.of(queue.getRampingVersionId())
            : Stream.empty();
    return queue.getVersionIdsList().contains(directive)
        ? List.of(directive)
        : Streams.concat(pinnedTargets, Stream.of(queue.getCurrentVersionId()), rampingTargets)
            .distinct()
            .toList();
  }

  public static QueueRouting getQueueRouting(
      TaskRouting routing, TaskQueueType type, String queueName) {
    return type == TASK_QUEUE_TYPE_ACTIVITY
        ? routing.getActivityQueuesOrDefault(queueName, QueueRouting.getDefaultInstance())
        : routing.getWorkflowQueuesOrDefault(queueName, QueueRouting.getDefaultInstance());
  }

  /**
   * Returns whether the run has pinned itself, and would get another version by an upgrade that its
   * chain has not declined.
   */
  public static boolean hasTargetChanged(Decision decision, RunState run) {
    WorkflowExecutionVersioningInfo info = run.getVersioning().getInfo();
    if (info.getBehavior() != VERSIONING_BEHAVIOR_PINNED || info.hasVersioningOverride()) {
      return false;
    }
    WorkerDeploymentVersion target = selectUpgradeTarget(decision, run);
    boolean isDeclined =
        run.getStart().hasDeclinedTargetVersionUpgrade()
            && run.getStart()
                .getDeclinedTargetVersionUpgrade()
                .getDeploymentVersion()
                .equals(target);
    return !isDeclined && !target.equals(info.getDeploymentVersion());
  }

  /** Returns the version that {@code run} would get if it were not pinned. */
  static WorkerDeploymentVersion selectUpgradeTarget(Decision decision, RunState run) {
    String queueName = run.getStart().getTaskQueue().getName();
    return VersionIds.toVersion(
        selectTarget(decision, TASK_QUEUE_TYPE_WORKFLOW, queueName, UNPINNED));
  }

  /**
   * Returns whether a worker of {@code versionId} has polled {@code queueName} for workflow tasks.
   */
  static boolean hasWorkflowQueue(Decision decision, String versionId, String queueName) {
    return getQueueRouting(getRouting(decision), TASK_QUEUE_TYPE_WORKFLOW, queueName)
        .getVersionIdsList()
        .contains(versionId);
  }

  private static TaskRouting getRouting(Decision decision) {
    return decision.getContext().settings().getTaskRouting();
  }

  /** A workflow ID has a fixed bucket, so a higher percentage only adds workflows to the ramp. */
  private static String selectUnpinnedTarget(QueueRouting queue, String workflowId) {
    if (queue.getRampPercentage() == 0) {
      return queue.getCurrentVersionId();
    }
    return getBucket(workflowId) < queue.getRampPercentage() * BUCKETS_PER_PERCENT
        ? queue.getRampingVersionId()
        : queue.getCurrentVersionId();
  }

  /** Returns a number from 0 to 99. A ramp includes the workflow IDs of the lowest numbers. */
  public static int getPercentile(String workflowId) {
    return getBucket(workflowId) / BUCKETS_PER_PERCENT;
  }

  private static int getBucket(String workflowId) {
    long hash = Hashing.farmHashFingerprint64().hashString(workflowId, UTF_8).asLong();
    return Math.floorMod(hash, 100 * BUCKETS_PER_PERCENT);
  }
}
