package dev.anabranch.testkit.check.payment;

import io.temporal.client.WorkflowExecutionAlreadyStarted;
import io.temporal.failure.ChildWorkflowFailure;
import io.temporal.workflow.ChildWorkflowOptions;
import io.temporal.workflow.Workflow;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;

/** Runs one activity or child per signal. */
public final class AccountWorkflowRunner implements AccountWorkflow {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final Queue<String> paymentIds = new ArrayDeque<>();
  private boolean isClosed;

  @Override
  public AccountStatement chargePayments(ChargeMode mode) {
    Map<String, String> receipts = new TreeMap<>();
    while (true) {
      Workflow.await(() -> isClosed || !paymentIds.isEmpty());
      if (paymentIds.isEmpty()) {
        return new AccountStatement(receipts);
      }
      String paymentId = paymentIds.remove();
      receipts.put(
          paymentId,
          mode == ChargeMode.ACCOUNT
              ? ChargeWorkflowRunner.runActivity(paymentId)
              : runChild(paymentId, mode));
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

  /** Retries while an orphan that the account has not learned of has the child's workflow ID. */
  private static String runChild(String paymentId, ChargeMode mode) {
    ChildWorkflowOptions.Builder options = ChildWorkflowOptions.newBuilder();
    if (mode == ChargeMode.NAMED_CHILD) {
      options.setWorkflowId("charge-" + paymentId);
    }
    while (true) {
      try {
        return Workflow.newChildWorkflowStub(ChargeWorkflow.class, options.build())
            .chargePayment(paymentId, Workflow.currentTimeMillis());
      } catch (ChildWorkflowFailure failure) {
        if (!(failure.getCause() instanceof WorkflowExecutionAlreadyStarted)) {
          throw failure;
        }
        Workflow.sleep(RETRY_DELAY);
      }
    }
  }
}
