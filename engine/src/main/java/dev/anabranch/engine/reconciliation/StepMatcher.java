package dev.anabranch.engine.reconciliation;

import dev.anabranch.protocol.reconciliation.ScheduledStep;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Decides which instances are the same step. Activity IDs, event IDs and run IDs can differ between
 * branches, so it compares what the steps do.
 *
 * <p>Two instances can be one step only if they exclude each other: no branch has both, or no
 * branch of a common ancestor started the workflows of both. Such instances are matched one to one
 * and in order, by the strongest evidence first. When it ends, no two steps that exclude each other
 * have the same workflow ID, type and input.
 */
public final class StepMatcher {
  /** What two instances have in common, strongest first. */
  private enum Evidence {
    POSITION_IN_RUN,
    WORKFLOW_ID_AND_INPUT,
    INPUT,
    WORKFLOW_ID_AND_TYPE,
    TYPE;

    /** The workflows of different times of a schedule never repeat each other. */
    List<?> getKey(StepInstance instance) {
      ScheduledStep step = instance.step();
      return switch (this) {
        case POSITION_IN_RUN -> List.of(instance.getWorkflowId(), step.getPositionKey());
        case WORKFLOW_ID_AND_INPUT -> List.of(instance.getWorkflowId(), step.getInputKey());
        case INPUT -> List.of(instance.nominalTimeMillis(), step.getInputKey());
        case WORKFLOW_ID_AND_TYPE -> List.of(instance.getWorkflowId(), step.getActivityType());
        case TYPE -> List.of(instance.nominalTimeMillis(), step.getActivityType());
      };
    }

    /**
     * The type alone is evidence because a timestamp or an encrypting codec gives each instance
     * another input. A step that already has two instances with one input is not of that kind.
     */
    boolean appliesToStep(TrackedStep step) {
      return (this != WORKFLOW_ID_AND_TYPE && this != TYPE)
          || step.instances().stream().map(each -> each.step().getInputKey()).distinct().count()
              == step.instances().size();
    }
  }

  private StepMatcher() {}

  /** Partitions {@code instances}, which are in the order of their starts on each branch. */
  public static List<TrackedStep> matchInstances(Collection<StepInstance> instances) {
    List<TrackedStep> steps =
        instances.stream().map(each -> new TrackedStep(List.of(each))).toList();
    for (Evidence evidence : Evidence.values()) {
      List<TrackedStep> merged = new ArrayList<>();
      Map<List<?>, List<TrackedStep>> stepsByKey = new LinkedHashMap<>();
      for (TrackedStep step : steps) {
        if (evidence.appliesToStep(step)) {
          List<?> key = evidence.getKey(step.instances().getFirst());
          stepsByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(step);
        } else {
          merged.add(step);
        }
      }
      stepsByKey.values().forEach(candidates -> merged.addAll(mergeSteps(candidates)));
      steps = merged;
    }
    return steps;
  }

  /** Merges each lost step with the first candidate of each branch that excludes it. */
  private static List<TrackedStep> mergeSteps(List<TrackedStep> candidates) {
    List<TrackedStep> merged = new ArrayList<>();
    NavigableSet<Integer> unmatchedIndexes =
        IntStream.range(0, candidates.size())
            .boxed()
            .collect(Collectors.toCollection(TreeSet::new));
    int[] segmentEnds = findSegmentEnds(candidates);
    for (int index = 0; index < candidates.size(); index++) {
      TrackedStep step = candidates.get(index);
      if (step.isLost() && unmatchedIndexes.remove(index)) {
        Integer otherIndex = unmatchedIndexes.ceiling(0);
        while (otherIndex != null) {
          TrackedStep other = candidates.get(otherIndex);
          if (step.excludesStep(other)) {
            step = step.mergeStep(other);
            unmatchedIndexes.remove(otherIndex);
          }
          // Steps of one segment never exclude each other, and comparing them all is quadratic.
          boolean skipsSegment =
              step.instances().stream().anyMatch(other.instances().getFirst()::sharesSegment);
          otherIndex =
              unmatchedIndexes.ceiling(skipsSegment ? segmentEnds[otherIndex] : otherIndex + 1);
        }
        merged.add(step);
      }
    }
    unmatchedIndexes.forEach(index -> merged.add(candidates.get(index)));
    return merged;
  }

  /** Returns, for each step, the next index whose first instance is of another segment. */
  private static int[] findSegmentEnds(List<TrackedStep> steps) {
    int[] ends = new int[steps.size()];
    for (int index = steps.size() - 1; index >= 0; index--) {
      StepInstance instance = steps.get(index).instances().getFirst();
      boolean continues =
          index + 1 < steps.size()
              && instance.sharesSegment(steps.get(index + 1).instances().getFirst());
      ends[index] = continues ? ends[index + 1] : index + 1;
    }
    return ends;
  }
}
