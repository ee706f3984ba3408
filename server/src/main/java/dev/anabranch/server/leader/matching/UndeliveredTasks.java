package dev.anabranch.server.leader.matching;

import dev.anabranch.protocol.matching.StartedTask;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The started tasks of one queue that wait for their worker's next poll. Not thread-safe. */
final class UndeliveredTasks {
  private final List<UndeliveredTask> tasks = new ArrayList<>();

  record UndeliveredTask(Poll poll, StartedTask task, long firstClaimNanos) {}

  void addTask(UndeliveredTask task) {
    tasks.add(task);
  }

  /** Returns false if a poll has taken {@code task}. */
  boolean removeTask(UndeliveredTask task) {
    return tasks.remove(task);
  }

  /** Removes and returns the tasks for which {@code claimPoll} returns a claim, oldest first. */
  Map<PollClaim, StartedTask> claimPolls(Function<UndeliveredTask, @Nullable PollClaim> claimPoll) {
    if (tasks.isEmpty()) {
      return Map.of();
    }
    Map<PollClaim, StartedTask> tasksByClaim = new LinkedHashMap<>();
    for (UndeliveredTask held : List.copyOf(tasks)) {
      PollClaim claim = claimPoll.apply(held);
      if (claim != null) {
        tasks.remove(held);
        tasksByClaim.put(claim, held.task());
      }
    }
    return tasksByClaim;
  }
}
