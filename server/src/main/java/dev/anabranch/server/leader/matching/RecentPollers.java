package dev.anabranch.server.leader.matching;

import com.google.protobuf.util.Timestamps;
import dev.anabranch.cluster.runtime.BoundedMap;
import dev.anabranch.engine.versioning.VersionIds;
import io.temporal.api.taskqueue.v1.PollerInfo;
import java.util.List;
import java.util.SequencedMap;

/** The workers that have most recently polled one queue on this node. Not thread-safe. */
final class RecentPollers {
  private static final int MAX_POLLER_COUNT = 1_000;

  private final SequencedMap<String, LastPoll> pollsByIdentity =
      BoundedMap.createFifoMap(MAX_POLLER_COUNT);

  void recordPoll(PollRequest request, long wallClockMillis) {
    double rate = request.maxTasksPerSecond().orElse(PollRequest.UNLIMITED_TASKS_PER_SECOND);
    pollsByIdentity.putLast(
        request.identity(), new LastPoll(wallClockMillis, rate, request.versionId()));
  }

  List<PollerInfo> listPollersSince(long wallClockMillis) {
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
