package dev.anabranch.testkit.check.rule;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.anabranch.protocol.reconciliation.RolledBackInput;
import dev.anabranch.testkit.check.record.CheckRecord;
import dev.anabranch.testkit.check.record.FinalRun;
import dev.anabranch.testkit.check.record.Observation.Write;
import dev.anabranch.testkit.check.record.SdkPayloads;
import io.temporal.api.enums.v1.WorkflowTaskFailedCause;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Each acknowledged signal or update is in the final histories, or is reported as a late signal,
 * and none is there twice. The run of each acknowledged start exists or is reported as rolled back.
 * An update or reset can be reported as dropped, which fails the check unless an earlier release
 * acknowledged it.
 */
final class InputDeliveryRule implements Rule {
  @Override
  public List<String> findViolations(CheckRecord record) {
    Multiset<String> deliveries = HashMultiset.create(record.reports().lateSignalPayloads());
    Set<String> replacedRunIds = findRunsReplacedByReset(record.getFinalRuns());
    Set<String> finalRunIds = new HashSet<>();
    for (FinalRun run : record.getFinalRuns()) {
      finalRunIds.add(run.runId());
      if (!replacedRunIds.contains(run.runId())) {
        run.events().stream().map(InputDeliveryRule::getInputId).forEach(deliveries::add);
      }
    }
    deliveries.setCount("", 0);
    List<String> violations = new ArrayList<>();
    for (Multiset.Entry<String> delivery : deliveries.entrySet()) {
      if (delivery.getCount() > 1) {
        violations.add(delivery.getElement() + " was delivered " + delivery.getCount() + " times");
      }
    }
    for (Write write : record.getObservations(Write.class)) {
      boolean isAccountedFor =
          switch (write.kind()) {
            case SIGNAL -> deliveries.contains(write.inputId());
            case UPDATE ->
                deliveries.contains(write.inputId())
                    || isDropped(record, write, id -> id.endsWith("/" + write.inputId()));
            case RESET ->
                finalRunIds.contains(write.runId())
                    || isDropped(record, write, id -> id.startsWith("reset/"));
            case START ->
                finalRunIds.contains(write.runId())
                    || Rollbacks.isRunRolledBack(record, write.workflowId(), write.runId());
          };
      if (!isAccountedFor) {
        violations.add("acknowledged, but neither in the final history nor reported: " + write);
      }
    }
    return violations;
  }

  private static boolean isDropped(CheckRecord record, Write write, Predicate<String> isInputId) {
    return record.reports().listDroppedInputs(write.workflowId()).stream()
        .map(RolledBackInput::getInputId)
        .anyMatch(isInputId);
  }

  static boolean isReset(HistoryEvent event) {
    return event.getWorkflowTaskFailedEventAttributes().getCause()
        == WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_RESET_WORKFLOW;
  }

  private static String getInputId(HistoryEvent event) {
    return event.hasWorkflowExecutionSignaledEventAttributes()
        ? SdkPayloads.decodeText(event.getWorkflowExecutionSignaledEventAttributes().getInput())
        : event.getWorkflowExecutionUpdateAcceptedEventAttributes().getProtocolInstanceId();
  }

  /** A reset copies or reapplies the inputs of its base run and of the runs that continued it. */
  private static Set<String> findRunsReplacedByReset(List<FinalRun> runs) {
    Map<String, String> successorByRunId = new HashMap<>();
    List<String> baseRunIds = new ArrayList<>();
    for (FinalRun run : runs) {
      for (HistoryEvent event : run.events()) {
        if (event.hasWorkflowExecutionContinuedAsNewEventAttributes()) {
          successorByRunId.put(
              run.runId(),
              event.getWorkflowExecutionContinuedAsNewEventAttributes().getNewExecutionRunId());
        } else if (isReset(event)) {
          baseRunIds.add(event.getWorkflowTaskFailedEventAttributes().getBaseRunId());
        }
      }
    }
    Set<String> replacedRunIds = new HashSet<>();
    for (String baseRunId : baseRunIds) {
      String runId = baseRunId;
      while (runId != null && replacedRunIds.add(runId)) {
        runId = successorByRunId.get(runId);
      }
    }
    return replacedRunIds;
  }
}
