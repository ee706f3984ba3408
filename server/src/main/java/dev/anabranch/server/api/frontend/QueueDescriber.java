package dev.anabranch.server.api.frontend;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.state.Fields;
import dev.anabranch.engine.versioning.VersionIds;
import dev.anabranch.engine.versioning.VersionRouter;
import dev.anabranch.protocol.matching.QueueDescription;
import dev.anabranch.protocol.versioning.QueueRouting;
import dev.anabranch.protocol.versioning.TaskRouting;
import dev.anabranch.server.leader.matching.Matcher;
import dev.anabranch.server.leader.matching.QueueKey;
import io.temporal.api.deployment.v1.WorkerDeploymentVersion;
import io.temporal.api.enums.v1.DescribeTaskQueueMode;
import io.temporal.api.enums.v1.TaskQueueType;
import io.temporal.api.taskqueue.v1.PollerInfo;
import io.temporal.api.taskqueue.v1.TaskQueueStats;
import io.temporal.api.taskqueue.v1.TaskQueueTypeInfo;
import io.temporal.api.taskqueue.v1.TaskQueueVersionInfo;
import io.temporal.api.taskqueue.v1.TaskQueueVersioningInfo;
import io.temporal.api.workflowservice.v1.DescribeTaskQueueRequest;
import io.temporal.api.workflowservice.v1.DescribeTaskQueueResponse;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Merges what the nodes of a site know of a task queue into Temporal's description. */
public record QueueDescriber(Matcher matcher, NodeClock clock) {
  private static final List<TaskQueueType> DEFAULT_TYPES =
      List.of(TaskQueueType.TASK_QUEUE_TYPE_WORKFLOW, TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY);

  /** The type of {@code queue} is ignored: the request names the types. */
  CompletableFuture<DescribeTaskQueueResponse> describeQueue(
      QueueKey queue, TaskRouting routing, DescribeTaskQueueRequest request) {
    if (request.getApiMode() == DescribeTaskQueueMode.DESCRIBE_TASK_QUEUE_MODE_ENHANCED) {
      List<TaskQueueType> types = request.getTaskQueueTypesList();
      return describeVersions(queue, routing, types.isEmpty() ? DEFAULT_TYPES : types);
    }
    List<String> versionIds = listVersionIds(queue, routing, List.of(request.getTaskQueueType()));
    return describeType(queue, versionIds, request.getTaskQueueType())
        .thenApply(
            info -> {
              var response =
                  DescribeTaskQueueResponse.newBuilder().addAllPollers(info.getPollersList());
              QueueRouting queueRouting =
                  VersionRouter.getQueueRouting(routing, request.getTaskQueueType(), queue.name());
              if (queueRouting.getVersionIdsCount() > 0) {
                response.setVersioningInfo(describeRouting(queueRouting));
              }
              if (request.getReportStats()) {
                response.setStats(info.getStats());
              }
              if (request.getIncludeTaskQueueStatus()) {
                long backlogCount = info.getStats().getApproximateBacklogCount();
                response.getTaskQueueStatusBuilder().setBacklogCountHint(backlogCount);
              }
              return response.build();
            });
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
                describeType(queue, List.of(versionId), type),
                (builder, info) -> builder.putTypesInfo(type.getNumber(), info));
      }
    }
    return versionInfo.thenApply(TaskQueueVersionInfo.Builder::build);
  }

  private CompletableFuture<TaskQueueTypeInfo> describeType(
      QueueKey queue, List<String> versionIds, TaskQueueType type) {
    if (type == TaskQueueType.TASK_QUEUE_TYPE_NEXUS) {
      return completedFuture(mergeDescriptions(List.of()));
    }
    boolean isActivityQueue = type == TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY;
    QueueKey typedQueue = new QueueKey(queue.namespaceId(), queue.name(), isActivityQueue);
    return describeQueues(versionIds.stream().map(typedQueue::withVersion).toList());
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
  public CompletableFuture<TaskQueueTypeInfo> describeQueues(List<QueueKey> queues) {
    return Futures.collectAll(queues.stream().map(matcher::describeQueue).toList())
        .thenApply(
            descriptions ->
                mergeDescriptions(descriptions.stream().flatMap(List::stream).toList()));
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

  private TaskQueueTypeInfo mergeDescriptions(List<QueueDescription> descriptions) {
    Map<String, PollerInfo> pollers = new TreeMap<>();
    long backlogCount = 0;
    double addRate = 0;
    double dispatchRate = 0;
    long nowMillis = clock.getWallClockMillis();
    long oldestMillis = nowMillis;
    for (QueueDescription description : descriptions) {
      for (PollerInfo poller : description.getPollersList()) {
        String pollerKey =
            poller.getIdentity() + "/" + VersionIds.fromOptions(poller.getDeploymentOptions());
        pollers.merge(pollerKey, poller, QueueDescriber::getLaterPoll);
      }
      backlogCount += Math.max(0, description.getWaitingTaskCount());
      addRate += description.getAddRate();
      dispatchRate += description.getDispatchRate();
      if (description.getOldestReadyTimeMillis() > 0) {
        oldestMillis = Math.min(oldestMillis, description.getOldestReadyTimeMillis());
      }
    }
    return TaskQueueTypeInfo.newBuilder()
        .addAllPollers(pollers.values())
        .setStats(
            TaskQueueStats.newBuilder()
                .setApproximateBacklogCount(backlogCount)
                .setApproximateBacklogAge(
                    Durations.fromMillis(backlogCount == 0 ? 0 : nowMillis - oldestMillis))
                .setTasksAddRate((float) addRate)
                .setTasksDispatchRate((float) dispatchRate))
        .build();
  }

  private static PollerInfo getLaterPoll(PollerInfo first, PollerInfo second) {
    return Timestamps.compare(first.getLastAccessTime(), second.getLastAccessTime()) > 0
        ? first
        : second;
  }
}
