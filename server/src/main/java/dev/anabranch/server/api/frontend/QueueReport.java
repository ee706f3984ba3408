package dev.anabranch.server.api.frontend;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.engine.versioning.VersionIds;
import dev.anabranch.protocol.matching.PriorityStatistics;
import dev.anabranch.protocol.matching.QueueDescription;
import io.temporal.api.taskqueue.v1.PollerInfo;
import io.temporal.api.taskqueue.v1.TaskQueueStats;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** What the nodes of a site know of a task queue, in total. */
public record QueueReport(
    Collection<PollerInfo> pollers,
    TaskQueueStats stats,
    Map<Integer, TaskQueueStats> statsByPriority) {
  static final Comparator<PollerInfo> POLL_ORDER =
      Comparator.comparing(PollerInfo::getLastAccessTime, Timestamps.comparator());

  static QueueReport mergeDescriptions(List<QueueDescription> descriptions, long nowMillis) {
    Map<String, PollerInfo> pollers = new TreeMap<>();
    ListMultimap<Integer, PriorityStatistics> entries =
        MultimapBuilder.treeKeys().arrayListValues().build();
    for (QueueDescription description : descriptions) {
      for (PollerInfo poller : description.getPollersList()) {
        String pollerKey =
            poller.getIdentity() + "/" + VersionIds.fromOptions(poller.getDeploymentOptions());
        pollers.merge(pollerKey, poller, BinaryOperator.maxBy(POLL_ORDER));
      }
      description.getPrioritiesList().forEach(entry -> entries.put(entry.getPriority(), entry));
    }
    Map<Integer, TaskQueueStats> statsByPriority = new TreeMap<>();
    entries
        .asMap()
        .forEach(
            (priority, values) -> statsByPriority.put(priority, addUp(values, nowMillis).build()));
    boolean isRateLimited = descriptions.stream().anyMatch(QueueDescription::getIsRateLimited);
    return new QueueReport(
        pollers.values(),
        addUp(entries.values(), nowMillis).setRateLimitingActive(isRateLimited).build(),
        statsByPriority);
  }

  private static TaskQueueStats.Builder addUp(
      Collection<PriorityStatistics> entries, long nowMillis) {
    long backlogCount = 0;
    double addRate = 0;
    double dispatchRate = 0;
    long oldestMillis = nowMillis;
    for (PriorityStatistics entry : entries) {
      backlogCount += Math.max(0, entry.getWaitingTaskCount());
      addRate += entry.getAddRate();
      dispatchRate += entry.getDispatchRate();
      if (entry.getOldestReadyTimeMillis() > 0) {
        oldestMillis = Math.min(oldestMillis, entry.getOldestReadyTimeMillis());
      }
    }
    return TaskQueueStats.newBuilder()
        .setApproximateBacklogCount(backlogCount)
        .setApproximateBacklogAge(
            Durations.fromMillis(backlogCount == 0 ? 0 : nowMillis - oldestMillis))
        .setTasksAddRate((float) addRate)
        .setTasksDispatchRate((float) dispatchRate);
  }
}
