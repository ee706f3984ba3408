package dev.anabranch.server.frontend;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.protocol.matching.QueueDescription;
import dev.anabranch.server.matching.Matcher;
import dev.anabranch.server.matching.QueueKey;
import io.temporal.api.enums.v1.DescribeTaskQueueMode;
import io.temporal.api.enums.v1.TaskQueueType;
import io.temporal.api.taskqueue.v1.PollerInfo;
import io.temporal.api.taskqueue.v1.TaskQueueStats;
import io.temporal.api.taskqueue.v1.TaskQueueTypeInfo;
import io.temporal.api.taskqueue.v1.TaskQueueVersionInfo;
import io.temporal.api.workflowservice.v1.DescribeTaskQueueRequest;
import io.temporal.api.workflowservice.v1.DescribeTaskQueueResponse;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Merges what the nodes of a site know of a task queue into Temporal's description. */
record QueueDescriber(Matcher matcher, NodeClock clock) {
  private static final List<TaskQueueType> DEFAULT_TYPES =
      List.of(TaskQueueType.TASK_QUEUE_TYPE_WORKFLOW, TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY);

  /** The type of {@code queue} is ignored: the request names the types. */
  CompletableFuture<DescribeTaskQueueResponse> describeQueue(
      QueueKey queue, DescribeTaskQueueRequest request) {
    if (request.getApiMode() == DescribeTaskQueueMode.DESCRIBE_TASK_QUEUE_MODE_ENHANCED) {
      List<TaskQueueType> types = request.getTaskQueueTypesList();
      return describeTypes(queue, types.isEmpty() ? DEFAULT_TYPES : types);
    }
    return describeType(queue, request.getTaskQueueType())
        .thenApply(
            info -> {
              var response =
                  DescribeTaskQueueResponse.newBuilder().addAllPollers(info.getPollersList());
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

  private CompletableFuture<DescribeTaskQueueResponse> describeTypes(
      QueueKey queue, List<TaskQueueType> types) {
    var versionInfo = completedFuture(TaskQueueVersionInfo.newBuilder());
    for (TaskQueueType type : types.stream().distinct().toList()) {
      if (type != TaskQueueType.UNRECOGNIZED) {
        versionInfo =
            versionInfo.thenCombine(
                describeType(queue, type),
                (builder, info) -> builder.putTypesInfo(type.getNumber(), info));
      }
    }
    // The empty build ID stands for workers without versioning.
    return versionInfo.thenApply(
        info -> DescribeTaskQueueResponse.newBuilder().putVersionsInfo("", info.build()).build());
  }

  private CompletableFuture<TaskQueueTypeInfo> describeType(QueueKey queue, TaskQueueType type) {
    if (type == TaskQueueType.TASK_QUEUE_TYPE_NEXUS) {
      return completedFuture(mergeDescriptions(List.of()));
    }
    boolean isActivityQueue = type == TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY;
    return matcher
        .describeQueue(new QueueKey(queue.namespaceId(), queue.name(), isActivityQueue))
        .thenApply(this::mergeDescriptions);
  }

  private TaskQueueTypeInfo mergeDescriptions(List<QueueDescription> descriptions) {
    Map<String, PollerInfo> pollers = new TreeMap<>();
    long backlogCount = 0;
    long nowMillis = clock.getWallClockMillis();
    long oldestMillis = nowMillis;
    for (QueueDescription description : descriptions) {
      for (PollerInfo poller : description.getPollersList()) {
        pollers.merge(poller.getIdentity(), poller, QueueDescriber::getLaterPoll);
      }
      if (description.getWaitingTaskCount() > 0) {
        backlogCount += description.getWaitingTaskCount();
        oldestMillis = Math.min(oldestMillis, description.getOldestReadyTimeMillis());
      }
    }
    return TaskQueueTypeInfo.newBuilder()
        .addAllPollers(pollers.values())
        .setStats(
            TaskQueueStats.newBuilder()
                .setApproximateBacklogCount(backlogCount)
                .setApproximateBacklogAge(Durations.fromMillis(nowMillis - oldestMillis)))
        .build();
  }

  private static PollerInfo getLaterPoll(PollerInfo first, PollerInfo second) {
    return Timestamps.compare(first.getLastAccessTime(), second.getLastAccessTime()) > 0
        ? first
        : second;
  }
}
