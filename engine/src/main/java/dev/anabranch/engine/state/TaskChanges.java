package dev.anabranch.engine.state;

import dev.anabranch.engine.run.PauseHandler;
import dev.anabranch.engine.versioning.VersionRouter;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The difference between the tasks of two states, each at the version of its tip. */
public record TaskChanges(List<DispatchableTask> removedTasks, List<DispatchableTask> addedTasks) {
  /**
   * Omits from both states the activities that they share, so that a change of one of many
   * activities creates few tasks.
   */
  @SuppressWarnings("ReferenceEquality") // A fold keeps the instances that it does not change.
  public static TaskChanges compareStates(WorkflowState before, WorkflowState after) {
    List<PendingActivity> oldActivities = before.getRun().getActivitiesList();
    List<PendingActivity> newActivities = after.getRun().getActivitiesList();
    if (oldActivities.isEmpty() || newActivities.isEmpty() || !haveSameRunSettings(before, after)) {
      return compareTasks(listTasks(before, oldActivities), listTasks(after, newActivities));
    }
    List<PendingActivity> oldOnly = new ArrayList<>();
    List<PendingActivity> newOnly = new ArrayList<>();
    int newIndex = 0;
    for (PendingActivity activity : oldActivities) {
      while (newIndex < newActivities.size()
          && newActivities.get(newIndex).getScheduledEventId() < activity.getScheduledEventId()) {
        newOnly.add(newActivities.get(newIndex++));
      }
      if (newIndex < newActivities.size() && newActivities.get(newIndex) == activity) {
        newIndex++;
      } else {
        oldOnly.add(activity);
      }
    }
    newOnly.addAll(newActivities.subList(newIndex, newActivities.size()));
    return compareTasks(listTasks(before, oldOnly), listTasks(after, newOnly));
  }

  /** Returns whether an activity has the same task in both states. */
  private static boolean haveSameRunSettings(WorkflowState before, WorkflowState after) {
    RunState oldRun = before.getRun();
    RunState newRun = after.getRun();
    return PauseHandler.forbidsDispatch(before) == PauseHandler.forbidsDispatch(after)
        && VersionRouter.getDirective(oldRun).equals(VersionRouter.getDirective(newRun))
        && oldRun.getStart().getPriority().equals(newRun.getStart().getPriority());
  }

  private static List<DispatchableTask> listTasks(
      WorkflowState state, List<PendingActivity> activities) {
    return DispatchableTasks.getTasks(state, state.getTipId().getFailoverVersion(), activities);
  }

  private static TaskChanges compareTasks(
      List<DispatchableTask> oldTasks, List<DispatchableTask> newTasks) {
    return new TaskChanges(subtractTasks(oldTasks, newTasks), subtractTasks(newTasks, oldTasks));
  }

  private static List<DispatchableTask> subtractTasks(
      List<DispatchableTask> tasks, List<DispatchableTask> excludedTasks) {
    if (tasks.isEmpty() || excludedTasks.isEmpty()) {
      return tasks;
    }
    Set<DispatchableTask> excluded = new HashSet<>(excludedTasks);
    return tasks.stream().filter(task -> !excluded.contains(task)).toList();
  }
}
