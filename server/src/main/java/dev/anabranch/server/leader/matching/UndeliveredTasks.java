package dev.anabranch.server.leader.matching;

import dev.anabranch.protocol.matching.StartedTask;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The started tasks of one queue that wait for their worker's next poll. Not thread-safe. */
final class UndeliveredTasks {
  private final List<UndeliveredTask> tasks = new ArrayList<>();

  record UndeliveredTask(PollRequest request, StartedTask task, long firstClaimNanos) {}

  void addTask(UndeliveredTask task) {
    tasks.add(task);
  }

  /** Returns false if a poll has taken {@code task}. */
  boolean removeTask(UndeliveredTask task) {
    return tasks.remove(task);
  }

  /** Removes and returns a task of the worker of {@code request} that matches {@code filter}. */
  @Nullable UndeliveredTask takeTask(PollRequest request, Predicate<StartedTask> filter) {
    for (int index = 0; index < tasks.size(); index++) {
      UndeliveredTask candidate = tasks.get(index);
      if (candidate.request().isFromSameWorker(request) && filter.test(candidate.task())) {
        return tasks.remove(index);
      }
    }
    return null;
  }
}
