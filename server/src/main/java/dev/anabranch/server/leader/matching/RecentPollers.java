package dev.anabranch.server.leader.matching;

import com.google.protobuf.util.Timestamps;
import dev.anabranch.cluster.runtime.BoundedMap;
import dev.anabranch.engine.versioning.VersionIds;
import io.temporal.api.taskqueue.v1.PollerInfo;
import java.util.List;
import java.util.SequencedMap;

/** The workers that have most recently polled one queue on this node. Thread-safe. */
final class RecentPollers {
  private static final int MAX_POLLER_COUNT = 1_000;

  private final SequencedMap<String, LastPoll> pollsByIdentity =
      BoundedMap.createFifoMap(MAX_POLLER_COUNT);

  /**
   * The normal queue of the last poll. Empty before the first poll, or if the worker named none.
   */
  private String normalQueueName = "";

  private long lastPollMillis;

  /** Returns whether the queue has had no poll for longer than a poll can last. */
  synchronized boolean recordPoll(PollRequest request, long wallClockMillis) {
    boolean wasIdle = wallClockMillis - lastPollMillis > PollRequest.MAX_POLL_INTERVAL.toMillis();
    lastPollMillis = wallClockMillis;
    normalQueueName = request.normalQueueName();
    double rate = request.maxTasksPerSecond().orElse(PollRequest.UNLIMITED_TASKS_PER_SECOND);
    pollsByIdentity.putLast(
        request.identity(), new LastPoll(wallClockMillis, rate, request.versionId()));
    return wasIdle;
  }

  synchronized void removePoller(String identity) {
    pollsByIdentity.remove(identity);
    lastPollMillis = 0;
  }

  synchronized String getNormalQueueName() {
    return normalQueueName;
  }

  synchronized List<PollerInfo> listPollersSince(long wallClockMillis) {
    return pollsByIdentity.entrySet().stream()
        .filter(entry -> entry.getValue().timeMillis() >= wallClockMillis)
        .map(entry -> describePoller(entry.getKey(), entry.getValue()))
        .toList();
  }

  private static PollerInfo describePoller(String identity, LastPoll poll) {
    PollerInfo.Builder poller =
        PollerInfo.newBuilder()
            .setIdentity(identity)
            .setLastAccessTime(Timestamps.fromMillis(poll.timeMillis()))
            .setRatePerSecond(poll.tasksPerSecond());
    if (!poll.versionId().isEmpty()) {
      poller.setDeploymentOptions(VersionIds.toOptions(poll.versionId()));
    }
    return poller.build();
  }

  private record LastPoll(long timeMillis, double tasksPerSecond, String versionId) {}
}
