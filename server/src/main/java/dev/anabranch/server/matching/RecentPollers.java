package dev.anabranch.server.matching;

import com.google.protobuf.util.Timestamps;
import io.temporal.api.taskqueue.v1.PollerInfo;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** The workers that have most recently polled one queue on this node. Not thread-safe. */
final class RecentPollers {
  private static final int MAX_POLLER_COUNT = 1_000;

  private final SequencedMap<String, LastPoll> pollsByIdentity = new LinkedHashMap<>();

  void recordPoll(PollRequest request, long wallClockMillis) {
    double rate = request.maxTasksPerSecond().orElse(PollRequest.UNLIMITED_TASKS_PER_SECOND);
    pollsByIdentity.putLast(request.identity(), new LastPoll(wallClockMillis, rate));
    if (pollsByIdentity.size() > MAX_POLLER_COUNT) {
      pollsByIdentity.pollFirstEntry();
    }
  }

  List<PollerInfo> listPollersSince(long wallClockMillis) {
    return pollsByIdentity.entrySet().stream()
        .filter(entry -> entry.getValue().timeMillis() >= wallClockMillis)
        .map(
            entry ->
                PollerInfo.newBuilder()
                    .setIdentity(entry.getKey())
                    .setLastAccessTime(Timestamps.fromMillis(entry.getValue().timeMillis()))
                    .setRatePerSecond(entry.getValue().tasksPerSecond())
                    .build())
        .toList();
  }

  private record LastPoll(long timeMillis, double tasksPerSecond) {}
}
