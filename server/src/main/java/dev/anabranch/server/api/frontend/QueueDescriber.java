package dev.anabranch.server.api.frontend;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.state.Fields;
import dev.anabranch.engine.versioning.VersionIds;
import dev.anabranch.engine.versioning.VersionRouter;
import dev.anabranch.protocol.namespace.NamespaceSettings;
import dev.anabranch.protocol.versioning.QueueRouting;
import dev.anabranch.protocol.versioning.TaskRouting;
import dev.anabranch.server.leader.matching.Matcher;
import dev.anabranch.server.leader.matching.PollRequest;
import dev.anabranch.server.leader.matching.QueueKey;
import dev.anabranch.server.namespace.TaskQueueLimits;
import io.temporal.api.deployment.v1.WorkerDeploymentVersion;
import io.temporal.api.enums.v1.DescribeTaskQueueMode;
import io.temporal.api.enums.v1.RateLimitSource;
import io.temporal.api.enums.v1.TaskQueueType;
import io.temporal.api.taskqueue.v1.PollerInfo;
import io.temporal.api.taskqueue.v1.TaskQueueConfig;
import io.temporal.api.taskqueue.v1.TaskQueueTypeInfo;
import io.temporal.api.taskqueue.v1.TaskQueueVersionInfo;
import io.temporal.api.taskqueue.v1.TaskQueueVersioningInfo;
import io.temporal.api.workflowservice.v1.DescribeTaskQueueRequest;
import io.temporal.api.workflowservice.v1.DescribeTaskQueueResponse;
import java.util.List;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Merges what the nodes of a site know of a task queue into Temporal's description. */
public record QueueDescriber(Matcher matcher, NodeClock clock) {
  private static final List<TaskQueueType> DEFAULT_TYPES =
      List.of(TaskQueueType.TASK_QUEUE_TYPE_WORKFLOW, TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY);

  /** The type of {@code queue} is ignored: the request names the types. */
  CompletableFuture<DescribeTaskQueueResponse> describeQueue(
      QueueKey queue, NamespaceSettings settings, DescribeTaskQueueRequest request) {
    TaskRouting routing = settings.getTaskRouting();
    if (request.getApiMode() == DescribeTaskQueueMode.DESCRIBE_TASK_QUEUE_MODE_ENHANCED) {
      List<TaskQueueType> types = request.getTaskQueueTypesList();
      return describeVersions(queue, routing, types.isEmpty() ? DEFAULT_TYPES : types);
    }
    List<String> versionIds = listVersionIds(queue, routing, List.of(request.getTaskQueueType()));
    boolean needsBacklog = request.getReportStats() || request.getIncludeTaskQueueStatus();
    return describeType(queue, versionIds, request.getTaskQueueType(), needsBacklog)
        .thenApply(
            info -> {
              var response = DescribeTaskQueueResponse.newBuilder().addAllPollers(info.pollers());
              QueueRouting queueRouting =
                  VersionRouter.getQueueRouting(routing, request.getTaskQueueType(), queue.name());
              if (queueRouting.getVersionIdsCount() > 0) {
                response.setVersioningInfo(describeRouting(queueRouting));
              }
              if (request.getReportStats()) {
                response.setStats(info.stats()).putAllStatsByPriorityKey(info.statsByPriority());
              }
              addConfig(response, settings, request, info);
              if (request.getIncludeTaskQueueStatus()) {
                long backlogCount = info.stats().getApproximateBacklogCount();
                response.getTaskQueueStatusBuilder().setBacklogCountHint(backlogCount);
              }
              return response.build();
            });
  }

  /** Returns the pollers and the total backlog of all versions of {@code queue}. */
  public CompletableFuture<QueueReport> describeAllVersions(QueueKey queue, TaskRouting routing) {
    return describeType(
        queue,
        listVersionIds(queue, routing, List.of(queue.getType())),
        queue.getType(),
        /* needsBacklog= */ true);
  }

  private static void addConfig(
      DescribeTaskQueueResponse.Builder response,
      NamespaceSettings settings,
      DescribeTaskQueueRequest request,
      QueueReport report) {
    boolean isActivityQueue = request.getTaskQueueType() == TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY;
    TaskQueueConfig config =
        request.getTaskQueueType() == TaskQueueType.TASK_QUEUE_TYPE_NEXUS
            ? TaskQueueConfig.getDefaultInstance()
            : TaskQueueLimits.getSettings(
                    settings, request.getTaskQueue().getName(), isActivityQueue)
                .getConfig();
    if (request.getReportConfig()) {
      response.setConfig(config);
    }
    double workerRate =
        report.pollers().stream()
            .max(QueueReport.POLL_ORDER)
            .map(PollerInfo::getRatePerSecond)
            .orElse((double) PollRequest.UNLIMITED_TASKS_PER_SECOND);
    OptionalDouble configuredRate = TaskQueueLimits.findRate(config.getQueueRateLimit());
    RateLimitSource defaultSource =
        workerRate < PollRequest.UNLIMITED_TASKS_PER_SECOND
            ? RateLimitSource.RATE_LIMIT_SOURCE_WORKER
            : RateLimitSource.RATE_LIMIT_SOURCE_SYSTEM;
    response
        .getEffectiveRateLimitBuilder()
        .setRequestsPerSecond((float) configuredRate.orElse(workerRate))
        .setRateLimitSource(
            configuredRate.isPresent() ? RateLimitSource.RATE_LIMIT_SOURCE_API : defaultSource);
  }

  /** Lists each version under its ID. The empty ID stands for workers without versioning. */
  private CompletableFuture<DescribeTaskQueueResponse> describeVersions(
      QueueKey queue, TaskRouting routing, List<TaskQueueType> types) {
    var response = completedFuture(DescribeTaskQueueResponse.newBuilder());
    for (String versionId : listVersionIds(queue, routing, types)) {
      response =
          response.thenCombine(
              describeTypes(queue, versionId, types),
              (builder, info) -> builder.putVersionsInfo(versionId, info));
    }
    return response.thenApply(DescribeTaskQueueResponse.Builder::build);
  }

  private CompletableFuture<TaskQueueVersionInfo> describeTypes(
      QueueKey queue, String versionId, List<TaskQueueType> types) {
    var versionInfo = completedFuture(TaskQueueVersionInfo.newBuilder());
    for (TaskQueueType type : types.stream().distinct().toList()) {
      if (type != TaskQueueType.UNRECOGNIZED) {
        versionInfo =
            versionInfo.thenCombine(
                describeType(queue, List.of(versionId), type, /* needsBacklog= */ true),
                (builder, info) ->
                    builder.putTypesInfo(
                        type.getNumber(),
                        TaskQueueTypeInfo.newBuilder()
                            .addAllPollers(info.pollers())
                            .setStats(info.stats())
                            .build()));
      }
    }
    return versionInfo.thenApply(TaskQueueVersionInfo.Builder::build);
  }

  private CompletableFuture<QueueReport> describeType(
      QueueKey queue, List<String> versionIds, TaskQueueType type, boolean needsBacklog) {
    if (type == TaskQueueType.TASK_QUEUE_TYPE_NEXUS) {
      return completedFuture(QueueReport.mergeDescriptions(List.of(), clock.getWallClockMillis()));
    }
    boolean isActivityQueue = type == TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY;
    QueueKey typedQueue = new QueueKey(queue.namespaceId(), queue.name(), isActivityQueue);
    return describeQueues(versionIds.stream().map(typedQueue::withVersion).toList(), needsBacklog);
  }

  private static List<String> listVersionIds(
      QueueKey queue, TaskRouting routing, List<TaskQueueType> types) {
    Stream<String> versionIds =
        types.stream()
            .distinct()
            .flatMap(
                type ->
                    VersionRouter.getQueueRouting(routing, type, queue.name())
                        .getVersionIdsList()
                        .stream());
    return Stream.concat(Stream.of(VersionIds.UNVERSIONED), versionIds).distinct().toList();
  }

  /** Returns the pollers and the total backlog of {@code queues}. */
  public CompletableFuture<QueueReport> describeQueues(List<QueueKey> queues) {
    return describeQueues(queues, /* needsBacklog= */ true);
  }

  private CompletableFuture<QueueReport> describeQueues(
      List<QueueKey> queues, boolean needsBacklog) {
    return Futures.collectAll(
            queues.stream().map(queue -> matcher.describeQueue(queue, needsBacklog)).toList())
        .thenApply(
            descriptions ->
                QueueReport.mergeDescriptions(
                    descriptions.stream().flatMap(List::stream).toList(),
                    clock.getWallClockMillis()));
  }

  private static TaskQueueVersioningInfo describeRouting(QueueRouting routing) {
    WorkerDeploymentVersion current = VersionIds.toVersion(routing.getCurrentVersionId());
    WorkerDeploymentVersion ramping = VersionIds.toVersion(routing.getRampingVersionId());
    var info =
        TaskQueueVersioningInfo.newBuilder()
            .setCurrentVersion(VersionIds.formatLegacyVersion(current))
            .setRampingVersionPercentage(routing.getRampPercentage());
    Fields.copyIfSet(current, info::setCurrentDeploymentVersion);
    Fields.copyIfSet(ramping, info::setRampingDeploymentVersion);
    if (info.hasRampingDeploymentVersion() || routing.getRampPercentage() > 0) {
      info.setRampingVersion(VersionIds.formatLegacyVersion(ramping));
    }
    return info.build();
  }
}
