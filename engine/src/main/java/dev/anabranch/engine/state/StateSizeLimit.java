package dev.anabranch.engine.state;

import io.temporal.api.enums.v1.ResourceExhaustedCause;

/**
 * Bounds the state of a workflow, which holds heartbeat details, buffered events and the inputs of
 * pending activities. One commit can store it twice, and must fit in one Raft entry of 60 MiB.
 */
public final class StateSizeLimit {
  public static final int MAX_STATE_BYTES = 20 << 20;

  /** Lets tasks start and end above the limit, since that is how the state shrinks. */
  private static final int EXEMPT_GROWTH_BYTES = 4 << 10;

  private StateSizeLimit() {}

  /** Throws {@code RESOURCE_EXHAUSTED} if {@code decision} enlarges a state that is too large. */
  public static void checkGrowth(Decision decision) {
    int parentBytes = decision.getParentState().getSerializedSize();
    if (parentBytes > MAX_STATE_BYTES
        && decision.getState().getSerializedSize() - parentBytes > EXEMPT_GROWTH_BYTES) {
      throw Errors.createResourceExhausted(
          ResourceExhaustedCause.RESOURCE_EXHAUSTED_CAUSE_BUSY_WORKFLOW,
          "The pending inputs, heartbeat details and buffered events of workflow %s have %d bytes; the limit is %d."
              .formatted(decision.getWorkflowId(), parentBytes, MAX_STATE_BYTES));
    }
  }
}
