package dev.anabranch.engine.state;

import io.temporal.api.common.v1.Priority;

/** Activities and children inherit each priority field that they leave unset. */
public final class Priorities {
  /** Each activity and child gets a copy. Temporal limits the fairness key to 64 bytes. */
  private static final int MAX_PRIORITY_BYTES = 256;

  private Priorities() {}

  public static Priority inheritPriority(Priority inherited, Priority own) {
    return inherited.getSerializedSize() == 0 ? own : inherited.toBuilder().mergeFrom(own).build();
  }

  /** Throws {@code INVALID_ARGUMENT} if {@code priority} is too large or has a negative field. */
  public static void checkPriority(Priority priority) {
    if (priority.getSerializedSize() > MAX_PRIORITY_BYTES) {
      throw Errors.createInvalidArgument(
          "Priority exceeds size limit: %d bytes with its FairnessKey, limit %d.",
          priority.getSerializedSize(), MAX_PRIORITY_BYTES);
    }
    if (priority.getPriorityKey() < 0 || priority.getFairnessWeight() < 0) {
      throw Errors.createInvalidArgument(
          "Priority cannot be negative: PriorityKey is %d, FairnessWeight is %s.",
          priority.getPriorityKey(), priority.getFairnessWeight());
    }
  }
}
