package dev.anabranch.server.leader.matching;

import com.google.protobuf.util.Timestamps;
import dev.anabranch.engine.versioning.VersionIds;
import dev.anabranch.server.namespace.NamespaceShares;
import io.temporal.api.taskqueue.v1.PollerInfo;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The workers that have most recently polled one queue on this node. It charges their memory and
 * that of the queue. Thread-safe.
 */
final class RecentPollers {
  private static final int MAX_POLLER_COUNT = 1_000;

  private static final int QUEUE_OVERHEAD_BYTES = 1_400;
  private static final int POLLER_OVERHEAD_BYTES = 160;

  private final NamespaceShares.Account account;
  private final SequencedMap<String, LastPoll> pollsByIdentity = new LinkedHashMap<>();
  private long chargedBytes;

  /**
   * The normal queue of the last poll. Empty before the first poll, or if the worker named none.
   */
  private String normalQueueName = "";

  private long lastPollMillis;

  RecentPollers(QueueKey key, NamespaceShares.Account account) {
    this.account = account;
    chargeBytes(
        QUEUE_OVERHEAD_BYTES
            + PollRequest.estimateBytes(key.name())
            + PollRequest.estimateBytes(key.versionId()));
  }

  /** Returns whether the queue has had no poll for longer than a poll can last. */
  synchronized boolean recordPoll(PollRequest request, long wallClockMillis) {
    boolean wasIdle = wallClockMillis - lastPollMillis > PollRequest.MAX_POLL_INTERVAL.toMillis();
    lastPollMillis = wallClockMillis;
    chargeBytes(
        PollRequest.estimateBytes(request.normalQueueName())
            - PollRequest.estimateBytes(normalQueueName));
    normalQueueName = request.normalQueueName();
    double rate = request.maxTasksPerSecond().orElse(PollRequest.UNLIMITED_TASKS_PER_SECOND);
    var poll = new LastPoll(wallClockMillis, rate, request.versionId());
    LastPoll previousPoll = pollsByIdentity.putLast(request.identity(), poll);
    chargeBytes(
        estimateBytes(request.identity(), poll) - estimateBytes(request.identity(), previousPoll));
    if (previousPoll == null
        && pollsByIdentity.size() > (account.isFull() ? 1 : MAX_POLLER_COUNT)) {
      forgetPoller(pollsByIdentity.firstEntry().getKey());
    }
    return wasIdle;
  }

  synchronized void removePoller(String identity) {
    forgetPoller(identity);
    lastPollMillis = 0;
  }

  /** Call it when the queue is removed. */
  synchronized void releaseMemory() {
    pollsByIdentity.clear();
    chargeBytes(-chargedBytes);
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

  private void forgetPoller(String identity) {
    chargeBytes(-estimateBytes(identity, pollsByIdentity.remove(identity)));
  }

  private void chargeBytes(long byteCount) {
    if (byteCount != 0) {
      chargedBytes += byteCount;
      account.addAmount(byteCount);
    }
  }

  private static int estimateBytes(String identity, @Nullable LastPoll poll) {
    return poll == null
        ? 0
        : POLLER_OVERHEAD_BYTES
            + PollRequest.estimateBytes(identity)
            + PollRequest.estimateBytes(poll.versionId());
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
