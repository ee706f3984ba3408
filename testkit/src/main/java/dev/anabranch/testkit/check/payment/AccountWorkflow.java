package dev.anabranch.testkit.check.payment;

import io.temporal.activity.ActivityInterface;
import io.temporal.activity.ActivityMethod;
import io.temporal.workflow.SignalMethod;
import io.temporal.workflow.WorkflowInterface;
import io.temporal.workflow.WorkflowMethod;
import java.util.Map;

/** Charges each payment that a signal names, in order. */
@WorkflowInterface
public interface AccountWorkflow {
  String TASK_QUEUE = "payments";
  String ACTIVITY_TYPE = "ChargeCard";
  String PAYMENT_SIGNAL = "addPayment";

  /** The activity of the workflow. */
  @ActivityInterface
  interface CardProcessor {
    /** Returns a receipt that starts with {@code paymentId} and a space. */
    @ActivityMethod(name = ACTIVITY_TYPE)
    String chargeCard(String paymentId);
  }

  /** The result of the workflow. */
  record AccountStatement(Map<String, String> receiptsByPaymentId) {}

  @WorkflowMethod
  AccountStatement chargePayments(ChargeMode mode);

  @SignalMethod(name = PAYMENT_SIGNAL)
  void addPayment(String paymentId);

  /** Completes the workflow once it has charged all payments. */
  @SignalMethod
  void closeAccount();
}
