package dev.anabranch.engine.reconciliation;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.anabranch.protocol.reconciliation.ScheduledStep;
import dev.anabranch.protocol.reconciliation.ScheduledStepOrBuilder;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Selects the steps of a winning branch with which {@link StepMatcher} can match some lost steps.
 * Their number depends on the number of lost steps, and not on the length of the branch.
 */
final class StepSelector {
  private final Set<Long> positionKeys = new HashSet<>();
  private final Multiset<Long> inputKeys = HashMultiset.create();
  private final Multiset<String> activityTypes = HashMultiset.create();
  private final Multiset<Long> selectedInputKeys = HashMultiset.create();
  private final Multiset<String> selectedActivityTypes = HashMultiset.create();

  StepSelector(List<ScheduledStep> lostSteps) {
    for (ScheduledStep step : lostSteps) {
      positionKeys.add(step.getPositionKey());
      inputKeys.add(step.getInputKey());
      activityTypes.add(step.getActivityType());
    }
  }

  /** Call it at each fork, because only later steps can repeat what was lost there. */
  void resetCounts() {
    selectedInputKeys.clear();
    selectedActivityTypes.clear();
  }

  boolean selectStep(ScheduledStepOrBuilder step) {
    return positionKeys.contains(step.getPositionKey())
        || addWithinLimit(selectedInputKeys, inputKeys, step.getInputKey())
        || addWithinLimit(selectedActivityTypes, activityTypes, step.getActivityType());
  }

  private static <K> boolean addWithinLimit(Multiset<K> keys, Multiset<K> limits, K key) {
    return keys.count(key) < limits.count(key) && keys.add(key);
  }
}
