package dev.anabranch.engine.state;

import dev.anabranch.protocol.MessageElements;
import io.temporal.api.enums.v1.ResourceExhaustedCause;
import java.util.function.LongSupplier;

/**
 * Bounds the state of a workflow, which holds heartbeat details, buffered events and the inputs of
 * pending activities. A row cannot be split, so a state and a transition together must fit in one
 * frame of 128 MiB when they are copied to another node.
 */
public final class StateSizeLimit {
  public static final int MAX_STATE_BYTES = 20 << 20;

  public static final int MAX_STORED_STATE_BYTES = 60 << 20;
  public static final int MAX_ELEMENT_COUNT = 200_000;
  public static final int MAX_TRANSITION_BYTES = 64 << 20;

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

  /** Like {@link #checkGrowth}, for the number of {@link MessageElements} of the parent state. */
  public static void checkElementCount(Decision decision, LongSupplier elementCounter) {
    int growthBytes =
        decision.getState().getSerializedSize() - decision.getParentState().getSerializedSize();
    long elementCount = growthBytes > EXEMPT_GROWTH_BYTES ? elementCounter.getAsLong() : 0;
    if (elementCount > MAX_ELEMENT_COUNT) {
      throw Errors.createResourceExhausted(
          ResourceExhaustedCause.RESOURCE_EXHAUSTED_CAUSE_BUSY_WORKFLOW,
          "The state of workflow %s has %d payloads and map entries; the limit is %d."
              .formatted(decision.getWorkflowId(), elementCount, MAX_ELEMENT_COUNT));
    }
  }

  /** Throws if {@code decision} is too large to store. No decision is exempt. */
  public static void checkStoredSize(Decision decision) {
    int stateBytes = decision.getState().getSerializedSize();
    if (stateBytes > MAX_STORED_STATE_BYTES
        && stateBytes > decision.getParentState().getSerializedSize()) {
      throw Errors.createResourceExhausted(
          ResourceExhaustedCause.RESOURCE_EXHAUSTED_CAUSE_BUSY_WORKFLOW,
          "The state of workflow %s would have %d bytes; the limit is %d."
              .formatted(decision.getWorkflowId(), stateBytes, MAX_STORED_STATE_BYTES));
    }
  }

  /**
   * Throws before a decision grows to records of {@code recordBytes} bytes, if that is too many.
   */
  static void checkTransitionSize(String workflowId, long recordBytes) {
    if (recordBytes > MAX_TRANSITION_BYTES) {
      throw Errors.createInvalidArgument(
          "The operation would add at least %d bytes of events to workflow %s at once; the limit is %d.",
          recordBytes, workflowId, MAX_TRANSITION_BYTES);
    }
  }
}
