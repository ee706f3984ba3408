package dev.anabranch.engine.reconciliation;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.state.Fingerprints;
import io.temporal.api.history.v1.ActivityTaskScheduledEventAttributes;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;

/**
 * Decides which steps of different branches are the same step. Activity IDs, event IDs and run IDs
 * differ between branches, so it compares what the steps do.
 *
 * <p>After the first fork, the n-th step of one branch with some type and input is the n-th such
 * step of every other branch. A step that the winner then still lacks is paired with the first
 * unmatched step of its type on another branch, because a timestamp or an encrypting codec makes
 * the inputs of one step differ.
 */
final class StepMatcher {
  private final SequencedSet<TrackedStep> steps = new LinkedHashSet<>();
  private final ListMultimap<Long, TrackedStep> stepsByInputKey = ArrayListMultimap.create();

  /** One element per step of an earlier version. It bounds the steps kept of the last version. */
  private final Multiset<String> earlierTypes = HashMultiset.create();

  /**
   * Returns the step that {@code activity} is.
   *
   * @param seenInputKeys the input keys of the branch's earlier steps, to which this one is added
   * @param isLastVersion whether no further branch is visited after this one
   */
  TrackedStep matchStep(
      ActivityTaskScheduledEventAttributes activity,
      Multiset<Long> seenInputKeys,
      boolean isLastVersion) {
    long inputKey = Fingerprints.getInputKey(activity);
    List<TrackedStep> candidates = stepsByInputKey.get(inputKey);
    int ordinal = seenInputKeys.count(inputKey);
    if (ordinal == candidates.size()) {
      String activityType = activity.getActivityType().getName();
      TrackedStep step = new TrackedStep(activityType);
      if (!isLastVersion) {
        earlierTypes.add(activityType);
      } else if (!earlierTypes.remove(activityType)) {
        return step;
      }
      candidates.add(step);
      steps.add(step);
    }
    seenInputKeys.add(inputKey);
    return candidates.get(ordinal);
  }

  void retainStep(TrackedStep step) {
    steps.add(step);
  }

  /** Pairs the steps whose inputs differ, and returns the matched and the retained steps. */
  List<TrackedStep> finishMatching(Branch winner) {
    for (TrackedStep step : List.copyOf(steps)) {
      if (!step.occursOn(winner)) {
        Optional<TrackedStep> rival = steps.stream().filter(step::isRivalOf).findFirst();
        if (rival.isPresent()) {
          rival.get().mergeStep(step);
          steps.remove(step);
        }
      }
    }
    return List.copyOf(steps);
  }
}
