package dev.anabranch.server.api.frontend;

import dev.anabranch.server.leader.workflow.WorkflowMethod;

/**
 * The order in which calls are refused under load: work that adds load before work that ends it.
 */
enum CallPriority {
  START(25),
  CLIENT(60),
  TASK_RESULT(100);

  private final int capacityPercent;

  CallPriority(int capacityPercent) {
    this.capacityPercent = capacityPercent;
  }

  static CallPriority forMethod(WorkflowMethod<?, ?> method) {
    if (method.isStart()) {
      return START;
    }
    return method.isTaskResult() ? TASK_RESULT : CLIENT;
  }

  /**
   * Returns how much of {@code capacity} can be in use when a call of this priority is admitted.
   */
  long getShare(long capacity) {
    return capacity * capacityPercent / 100;
  }
}
