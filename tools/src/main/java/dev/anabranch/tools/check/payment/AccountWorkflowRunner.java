package dev.anabranch.tools.check.payment;

import io.temporal.activity.ActivityOptions;
import io.temporal.workflow.Workflow;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;

/** Runs one activity per signal. */
public final class AccountWorkflowRunner implements AccountWorkflow {
  private final CardProcessor processor =
      Workflow.newActivityStub(
          CardProcessor.class,
          ActivityOptions.newBuilder().setStartToCloseTimeout(Duration.ofSeconds(10)).build());
  private final Queue<String> paymentIds = new ArrayDeque<>();
  private boolean isClosed;

  @Override
  public AccountStatement chargePayments() {
    Map<String, String> receipts = new TreeMap<>();
    while (true) {
      Workflow.await(() -> isClosed || !paymentIds.isEmpty());
      if (paymentIds.isEmpty()) {
        return new AccountStatement(receipts);
      }
      String paymentId = paymentIds.remove();
      receipts.put(paymentId, processor.chargeCard(paymentId));
    }
  }

  @Override
  public void addPayment(String paymentId) {
    paymentIds.add(paymentId);
  }

  @Override
  public void closeAccount() {
    isClosed = true;
  }
}
