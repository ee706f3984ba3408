package dev.anabranch.testkit.check.payment;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.anabranch.protocol.reconciliation.ExecutionStatus;
import dev.anabranch.protocol.reconciliation.RepeatedStep;
import dev.anabranch.protocol.reconciliation.StepExecution;
import dev.anabranch.protocol.reconciliation.StepOutcome;
import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.check.record.SdkPayloads;
import dev.anabranch.testkit.cluster.Polling;
import java.io.IOException;
import java.util.List;

/** Compares the workers' logs with each site's report of repeated steps. */
public record RepetitionCheck(CheckRun run, Multiset<String> charges) {
  /** Adds an error for each payment that the workers ran more or less often than a site reports. */
  public void checkReports() throws IOException {
    List<String> repeatedIds =
        charges.elementSet().stream().filter(paymentId -> charges.count(paymentId) > 1).toList();
    run.addCount("payments that ran twice, by the workers' logs", repeatedIds.size());
    for (String site : run.getDeployment().getSites()) {
      Polling.waitUntil(
          "a complete report at " + site,
          run.getReports().timeout(),
          () -> run.getReports().listRepeatedSteps(site).getGapsCount() == 0);
      List<RepeatedStep> steps =
          run.getReports().listRepeatedSteps(site).getStepsList().stream()
              .filter(step -> step.getActivityType().equals(AccountWorkflow.ACTIVITY_TYPE))
              .toList();
      run.addCount("payments in the report of " + site, steps.size());
      checkReport(site, steps, repeatedIds);
    }
  }

  private void checkReport(String site, List<RepeatedStep> steps, List<String> repeatedIds) {
    Multiset<String> dispatches = HashMultiset.create();
    Multiset<String> completions = HashMultiset.create();
    List<StepExecution> executions =
        steps.stream().flatMap(step -> step.getExecutionsList().stream()).distinct().toList();
    for (StepExecution execution : executions) {
      dispatches.add(getPaymentId(execution));
      if (execution.getStatus() == ExecutionStatus.EXECUTION_STATUS_COMPLETED) {
        completions.add(getPaymentId(execution));
      }
    }
    steps.stream()
        .filter(step -> step.getOutcome() == StepOutcome.STEP_OUTCOME_REPEATED)
        .forEach(step -> checkRepeatedStep(site, step));
    for (String paymentId : repeatedIds) {
      if (dispatches.count(paymentId) < charges.count(paymentId)) {
        addMismatch(paymentId, site, dispatches.count(paymentId) + " executions");
      }
    }
    for (String paymentId : completions.elementSet()) {
      if (completions.count(paymentId) > charges.count(paymentId)) {
        addMismatch(paymentId, site, completions.count(paymentId) + " completions");
      }
    }
  }

  private void checkRepeatedStep(String site, RepeatedStep step) {
    List<String> paymentIds =
        step.getExecutionsList().stream().map(RepetitionCheck::getPaymentId).distinct().toList();
    if (paymentIds.size() > 1 || charges.count(paymentIds.getFirst()) < 2) {
      addMismatch(paymentIds.getFirst(), site, "a repeated step with the inputs " + paymentIds);
    }
  }

  private static String getPaymentId(StepExecution execution) {
    return SdkPayloads.decodeText(execution.getInput());
  }

  private void addMismatch(String paymentId, String site, String reported) {
    run.addError(
        "%s ran %d times, but %s reports %s"
            .formatted(paymentId, charges.count(paymentId), site, reported));
  }
}
