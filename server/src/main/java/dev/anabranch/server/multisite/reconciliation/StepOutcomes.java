package dev.anabranch.server.multisite.reconciliation;

import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.reconciliation.StepInstance;
import dev.anabranch.engine.reconciliation.TrackedStep;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.reconciliation.ExecutionStatus;
import dev.anabranch.protocol.reconciliation.RolledBackRange;
import dev.anabranch.protocol.reconciliation.RolledBackStep;
import dev.anabranch.protocol.reconciliation.StepExecution;
import dev.anabranch.protocol.reconciliation.StepOutcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * What the rollback records of one workflow ID need of its history, indexed so that the cost of a
 * record follows its own size. It does not change after its construction.
 */
final class StepOutcomes {
  private static final int BASE_BYTES = 512;
  private static final int OUTCOME_BYTES = 64;
  private static final int ATTEMPT_BYTES = 320;

  private final boolean exceedsLimit;
  private final long lastRecordSequence;

  /** Omits salvaged steps, like the history omits a step whose only execution has won again. */
  private final Map<Long, StepOutcome> outcomesByStepKey = new HashMap<>();

  /** The attempts of the instances that have an attempt without a result. */
  private final NavigableMap<TransitionId, List<Attempt>> attemptsByStartId =
      new TreeMap<>(TransitionIds.ORDER);

  private long attemptBytes;

  private record Attempt(
      int instanceIndex, int executionIndex, boolean isCompleted, RolledBackStep step) {}

  /** {@code history} is from a snapshot with the records up to {@code lastRecordSequence}. */
  StepOutcomes(StepHistory history, long lastRecordSequence) {
    this.exceedsLimit = history.exceedsLimit();
    this.lastRecordSequence = lastRecordSequence;
    int instanceIndex = 0;
    for (TrackedStep step : exceedsLimit ? List.<TrackedStep>of() : history.matchSteps()) {
      for (StepInstance instance : step.instances()) {
        addInstance(instanceIndex++, step, instance);
      }
    }
  }

  boolean coversRecord(long sequence) {
    return sequence <= lastRecordSequence;
  }

  StepOutcome getOutcome(long stepKey) {
    return exceedsLimit
        ? StepOutcome.STEP_OUTCOME_UNKNOWN
        : outcomesByStepKey.getOrDefault(stepKey, StepOutcome.STEP_OUTCOME_SALVAGED);
  }

  /** Returns the steps whose last attempt inside {@code lostRanges} has no result. */
  List<RolledBackStep> listUnfinishedSteps(List<RolledBackRange> lostRanges) {
    Map<Integer, Attempt> lastAttemptsByInstance = new TreeMap<>();
    BinaryOperator<Attempt> selectLater =
        BinaryOperator.maxBy(Comparator.comparingInt(Attempt::executionIndex));
    for (RolledBackRange range : lostRanges) {
      long version = range.getFailoverVersion();
      TransitionId firstId = TransitionIds.createId(version, range.getFirstSequence());
      TransitionId lastId = TransitionIds.createId(version, range.getLastSequence());
      attemptsByStartId.subMap(firstId, true, lastId, true).values().stream()
          .flatMap(List::stream)
          .forEach(each -> lastAttemptsByInstance.merge(each.instanceIndex(), each, selectLater));
    }
    return lastAttemptsByInstance.values().stream()
        .filter(attempt -> !attempt.isCompleted())
        .map(Attempt::step)
        .toList();
  }

  long estimateHeapBytes() {
    return BASE_BYTES + (long) OUTCOME_BYTES * outcomesByStepKey.size() + attemptBytes;
  }

  private void addInstance(int instanceIndex, TrackedStep step, StepInstance instance) {
    StepOutcome outcome = step.getOutcome(instance);
    for (long stepKey : instance.step().getStepKeysList()) {
      if (outcome == StepOutcome.STEP_OUTCOME_SALVAGED) {
        outcomesByStepKey.remove(stepKey);
      } else {
        outcomesByStepKey.put(stepKey, outcome);
      }
    }
    List<StepExecution> executions = instance.step().getExecutionsList();
    if (executions.stream().allMatch(StepOutcomes::isCompleted)) {
      return;
    }
    for (int index = 0; index < executions.size(); index++) {
      StepExecution execution = executions.get(index);
      RolledBackStep description =
          RolledBackStep.newBuilder()
              .setRunId(execution.getRunId())
              .setScheduledEventId(execution.getScheduledEventId())
              .setActivityId(execution.getActivityId())
              .setActivityType(step.getActivityType())
              .setOutcome(outcome)
              .build();
      attemptsByStartId
          .computeIfAbsent(execution.getStartId(), _ -> new ArrayList<>(1))
          .add(new Attempt(instanceIndex, index, isCompleted(execution), description));
      attemptBytes += ATTEMPT_BYTES + description.getSerializedSize();
    }
  }

  private static boolean isCompleted(StepExecution execution) {
    return execution.getStatus() == ExecutionStatus.EXECUTION_STATUS_COMPLETED;
  }
}
