package dev.anabranch.testkit.check.payment;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.check.payment.AttemptLog.Acknowledgement;
import dev.anabranch.testkit.check.payment.AttemptLog.Attempt;
import dev.anabranch.testkit.check.record.SdkPayloads;
import dev.anabranch.testkit.cluster.Polling;
import io.temporal.api.history.v1.HistoryEvent;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Compares what clients and workers were told about multi-site payments with the histories. */
public final class DurabilityCheck {
  private final CheckRun run;
  private final PaymentClient payments;
  private final PaymentWorkers workers;
  private final Set<String> checkedPaymentIds = new HashSet<>();

  private record Charge(String runId, String activityId, String paymentId) {}

  public DurabilityCheck(CheckRun run, PaymentClient payments, PaymentWorkers workers) {
    this.run = run;
    this.payments = payments;
    this.workers = workers;
  }

  /**
   * Requires that {@code activeSite} has every payment that was acknowledged since the last call. A
   * signal that is buffered behind a dead worker's task appears only after that task's timeout, so
   * the failed site must stay cut off until this returns.
   */
  public void checkAcknowledgedPayments(String activeSite) throws IOException {
    SetMultimap<String, String> paymentIds = payments.listAcknowledgedPayments();
    paymentIds.values().removeIf(paymentId -> !checkedPaymentIds.add(paymentId));
    for (String workflowId : paymentIds.keySet()) {
      Polling.waitUntil(
          "the acknowledged " + paymentIds.get(workflowId) + " at " + activeSite,
          run.getReports().timeout(),
          () -> readPaymentIds(activeSite, workflowId).containsAll(paymentIds.get(workflowId)));
    }
    run.addCount("acknowledged payments read without the failed site", paymentIds.size());
  }

  /** Judges the workers' own logs. Call it when all accounts are closed. */
  public void checkWorkerLogs(String activeSite) throws IOException {
    List<String> lines = workers.readLogs();
    List<Attempt> attempts = AttemptLog.parseAttempts(lines);
    List<Acknowledgement> acknowledgements = AttemptLog.parseAcknowledgements(lines);
    Set<Charge> winningCharges = new HashSet<>();
    Set<String> winningReceipts = new HashSet<>();
    attempts.stream()
        .map(Attempt::workflowId)
        .distinct()
        .forEach(
            workflowId ->
                collectSteps(readHistory(activeSite, workflowId), winningCharges, winningReceipts));
    for (Attempt attempt : attempts) {
      if (!winningCharges.contains(
          new Charge(attempt.runId(), attempt.activityId(), attempt.paymentId()))) {
        run.addError(attempt + " started on a branch that lost");
      }
    }
    ImmutableListMultimap<String, Attempt> attemptsByPaymentId =
        Multimaps.index(attempts, Attempt::paymentId);
    for (Acknowledgement acknowledgement : acknowledgements) {
      if (!winningReceipts.contains(acknowledgement.receipt())) {
        run.addError(acknowledgement + " rolled back");
      }
      attemptsByPaymentId.get(acknowledgement.paymentId()).stream()
          .filter(attempt -> attempt.timeMillis() > acknowledgement.timeMillis())
          .forEach(attempt -> run.addError(acknowledgement + " ran again as " + attempt));
    }
    run.addCount("charges that workers started", attempts.size());
    run.addCount("charges that were acknowledged", acknowledgements.size());
  }

  private static void collectSteps(
      List<HistoryEvent> history, Set<Charge> charges, Set<String> receipts) {
    for (HistoryEvent event : history) {
      if (event.hasActivityTaskScheduledEventAttributes()) {
        String runId =
            history
                .getFirst()
                .getWorkflowExecutionStartedEventAttributes()
                .getOriginalExecutionRunId();
        var step = event.getActivityTaskScheduledEventAttributes();
        charges.add(
            new Charge(runId, step.getActivityId(), SdkPayloads.decodeText(step.getInput())));
      } else if (event.hasActivityTaskCompletedEventAttributes()) {
        receipts.add(
            SdkPayloads.decodeText(event.getActivityTaskCompletedEventAttributes().getResult()));
      }
    }
  }

  private Set<String> readPaymentIds(String site, String workflowId) {
    return readHistory(site, workflowId).stream()
        .map(event -> event.getWorkflowExecutionSignaledEventAttributes().getInput())
        .map(SdkPayloads::decodeText)
        .collect(Collectors.toSet());
  }

  private List<HistoryEvent> readHistory(String site, String workflowId) {
    return run.getClients()
        .findAtSite(site, client -> client.readHistory(workflowId, ""))
        .orElse(List.of());
  }
}
