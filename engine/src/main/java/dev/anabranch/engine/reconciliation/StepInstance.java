package dev.anabranch.engine.reconciliation;

import dev.anabranch.protocol.reconciliation.ScheduledStep;
import java.util.ArrayList;
import java.util.List;

/**
 * One scheduling of a step.
 *
 * @param origins where each ancestor started the next, and last where the step itself started
 * @param nominalTimeMillis the time for which a schedule's spec started an ancestor, otherwise 0
 */
public record StepInstance(ScheduledStep step, List<StepOrigin> origins, long nominalTimeMillis) {
  /** Returns an instance for each of the {@code steps} of {@code workflowId}. */
  public static List<StepInstance> listInstances(
      String workflowId,
      List<ScheduledStep> steps,
      List<StepOrigin> ancestors,
      long nominalTimeMillis) {
    List<StepInstance> instances = new ArrayList<>();
    for (ScheduledStep step : steps) {
      List<StepOrigin> origins = new ArrayList<>(ancestors);
      origins.add(StepOrigin.parseOccurrences(workflowId, step.getOccurrences()));
      instances.add(new StepInstance(step, origins, nominalTimeMillis));
    }
    return instances;
  }

  public String getWorkflowId() {
    return origins.getLast().workflowId();
  }

  /** Returns whether the start of the step, or that of an ancestor, has rolled back. */
  public boolean isLost() {
    return !origins.stream().allMatch(StepOrigin::isWinning);
  }

  /** Returns whether one failover version of one workflow, with equal ancestors, started both. */
  boolean sharesSegment(StepInstance other) {
    return getWorkflowId().equals(other.getWorkflowId())
        && getFirstVersion() == other.getFirstVersion()
        && origins
            .subList(0, origins.size() - 1)
            .equals(other.origins.subList(0, other.origins.size() - 1));
  }

  private long getFirstVersion() {
    return origins.getLast().paths().getFirst().getTipId().getFailoverVersion();
  }

  /** Returns whether at most one of the two instances would exist without a rollback. */
  public boolean excludesInstance(StepInstance other) {
    for (StepOrigin origin : origins) {
      for (StepOrigin otherOrigin : other.origins) {
        if (origin.excludesOrigin(otherOrigin)) {
          return true;
        }
      }
    }
    return false;
  }
}
