package dev.anabranch.testkit.check.payment;

import dev.anabranch.testkit.check.payment.AccountWorkflow.CardProcessor;
import io.temporal.activity.ActivityOptions;
import io.temporal.workflow.Workflow;
import java.time.Duration;

/** Runs the activity of one payment. */
public final class ChargeWorkflowRunner implements ChargeWorkflow {
  private static final ActivityOptions OPTIONS =
      ActivityOptions.newBuilder().setStartToCloseTimeout(Duration.ofSeconds(10)).build();

  @Override
  public String chargePayment(String paymentId, long requestTimeMillis) {
    return runActivity(paymentId);
  }

  static String runActivity(String paymentId) {
    return Workflow.newActivityStub(CardProcessor.class, OPTIONS).chargeCard(paymentId);
  }
}
