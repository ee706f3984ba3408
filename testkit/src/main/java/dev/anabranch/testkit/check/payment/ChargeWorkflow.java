package dev.anabranch.testkit.check.payment;

import io.temporal.workflow.WorkflowInterface;
import io.temporal.workflow.WorkflowMethod;

/** A child of an account that charges one payment. */
@WorkflowInterface
public interface ChargeWorkflow {
  /**
   * Returns the receipt.
   *
   * @param requestTimeMillis differs between branches, so that the parent adopts no orphan
   */
  @WorkflowMethod
  String chargePayment(String paymentId, long requestTimeMillis);
}
