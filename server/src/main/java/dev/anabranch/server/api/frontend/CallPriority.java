package dev.anabranch.server.api.frontend;

import com.google.protobuf.Parser;
import dev.anabranch.server.leader.workflow.WorkflowMethod;
import io.temporal.api.workflowservice.v1.ExecuteMultiOperationRequest;
import io.temporal.api.workflowservice.v1.SignalWithStartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartActivityExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import java.util.Set;

/**
 * The order in which calls are refused under load: work that adds load before work that ends it.
 */
enum CallPriority {
  START(25),
  CLIENT(60),
  TASK_RESULT(100);

  private static final Set<Parser<?>> START_REQUEST_PARSERS =
      Set.of(
          StartWorkflowExecutionRequest.parser(),
          SignalWithStartWorkflowExecutionRequest.parser(),
          ExecuteMultiOperationRequest.parser(),
          StartActivityExecutionRequest.parser());

  private final int capacityPercent;

  CallPriority(int capacityPercent) {
    this.capacityPercent = capacityPercent;
  }

  static CallPriority forMethod(WorkflowMethod<?, ?> method) {
    if (START_REQUEST_PARSERS.contains(method.requestParser()) && !method.isRepeatOnly()) {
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
