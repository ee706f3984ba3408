package dev.anabranch.testkit.check.payment;

/** The workflow in which an account runs the activity of a payment. */
public enum ChargeMode {
  ACCOUNT,
  /** A child whose workflow ID derives from the payment ID. */
  NAMED_CHILD,
  /** A child whose workflow ID the SDK generates. */
  ANONYMOUS_CHILD
}
