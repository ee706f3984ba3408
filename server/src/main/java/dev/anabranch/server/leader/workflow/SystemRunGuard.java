package dev.anabranch.server.leader.workflow;

import com.google.protobuf.Message;
import dev.anabranch.engine.activity.StandaloneActivityHandler;
import dev.anabranch.engine.state.ReservedIds;
import io.temporal.api.workflowservice.v1.ExecuteMultiOperationRequest;
import io.temporal.api.workflowservice.v1.PauseWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.RequestCancelWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.ResetWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.SignalWithStartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionOptionsRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;
import java.util.Set;

/**
 * Refuses the requests that could create a run under a reserved ID, or give such a run a workflow
 * task, whose commands could rewrite it. Reads, termination and deletion remain possible.
 */
final class SystemRunGuard {
  private static final Set<Class<? extends Message>> REFUSED_REQUEST_TYPES =
      Set.of(
          StartWorkflowExecutionRequest.class,
          SignalWithStartWorkflowExecutionRequest.class,
          ExecuteMultiOperationRequest.class,
          SignalWorkflowExecutionRequest.class,
          UpdateWorkflowExecutionRequest.class,
          RequestCancelWorkflowExecutionRequest.class,
          ResetWorkflowExecutionRequest.class,
          PauseWorkflowExecutionRequest.class,
          UpdateWorkflowExecutionOptionsRequest.class);

  private SystemRunGuard() {}

  /** Throws {@code INVALID_ARGUMENT} if {@code request} must not address {@code workflowId}. */
  static void checkRequest(String workflowId, Message request) {
    // RequestCancelActivityExecution arrives as a cancellation of the activity's run.
    boolean isActivityCancellation =
        request instanceof RequestCancelWorkflowExecutionRequest
            && StandaloneActivityHandler.isReservedId(workflowId);
    if (!isActivityCancellation && REFUSED_REQUEST_TYPES.contains(request.getClass())) {
      ReservedIds.checkNotReserved(workflowId);
    }
  }
}
