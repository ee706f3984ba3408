package dev.anabranch.engine.state;

import io.temporal.api.common.v1.Priority;

/** Activities and children inherit each priority field that they leave unset. */
public final class Priorities {
  private Priorities() {}

  public static Priority inherit(Priority inherited, Priority own) {
    return inherited.getSerializedSize() == 0 ? own : inherited.toBuilder().mergeFrom(own).build();
  }

  /** Throws {@code INVALID_ARGUMENT} if a field of {@code priority} is negative. */
  public static void checkPriority(Priority priority) {
    if (priority.getPriorityKey() < 0 || priority.getFairnessWeight() < 0) {
      throw Errors.createInvalidArgument(
          "Priority cannot be negative: PriorityKey is %d, FairnessWeight is %s.",
          priority.getPriorityKey(), priority.getFairnessWeight());
    }
  }
}
