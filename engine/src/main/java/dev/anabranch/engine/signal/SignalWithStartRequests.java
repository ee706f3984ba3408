package dev.anabranch.engine.signal;

import dev.anabranch.engine.state.Fields;
import io.temporal.api.workflowservice.v1.SignalWithStartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;

/** Splits a signal-with-start request into its two halves. */
public final class SignalWithStartRequests {
  private SignalWithStartRequests() {}

  static SignalWorkflowExecutionRequest toSignalRequest(
      SignalWithStartWorkflowExecutionRequest request) {
    var signal =
        SignalWorkflowExecutionRequest.newBuilder()
            .setSignalName(request.getSignalName())
            .setIdentity(request.getIdentity())
            .setRequestId(request.getRequestId())
            .addAllLinks(request.getLinksList());
    Fields.copyIfPresent(request.hasSignalInput(), request.getSignalInput(), signal::setInput);
    Fields.copyIfPresent(request.hasHeader(), request.getHeader(), signal::setHeader);
    return signal.build();
  }

  public static StartWorkflowExecutionRequest toStartRequest(
      SignalWithStartWorkflowExecutionRequest request) {
    var start =
        StartWorkflowExecutionRequest.newBuilder()
            .setWorkflowId(request.getWorkflowId())
            .setWorkflowType(request.getWorkflowType())
            .setTaskQueue(request.getTaskQueue())
            .setIdentity(request.getIdentity())
            .setRequestId(request.getRequestId())
            .setWorkflowIdReusePolicyValue(request.getWorkflowIdReusePolicyValue())
            .setWorkflowIdConflictPolicyValue(request.getWorkflowIdConflictPolicyValue())
            .setCronSchedule(request.getCronSchedule())
            .addAllLinks(request.getLinksList());
    Fields.copyIfPresent(request.hasInput(), request.getInput(), start::setInput);
    Fields.copyIfPresent(
        request.hasWorkflowExecutionTimeout(),
        request.getWorkflowExecutionTimeout(),
        start::setWorkflowExecutionTimeout);
    Fields.copyIfPresent(
        request.hasWorkflowRunTimeout(),
        request.getWorkflowRunTimeout(),
        start::setWorkflowRunTimeout);
    Fields.copyIfSet(request.getWorkflowTaskTimeout(), start::setWorkflowTaskTimeout);
    Fields.copyIfSet(request.getWorkflowStartDelay(), start::setWorkflowStartDelay);
    Fields.copyIfSet(request.getMemo(), start::setMemo);
    Fields.copyIfSet(request.getSearchAttributes(), start::setSearchAttributes);
    Fields.copyIfPresent(request.hasHeader(), request.getHeader(), start::setHeader);
    Fields.copyIfSet(request.getUserMetadata(), start::setUserMetadata);
    Fields.copyIfSet(request.getPriority(), start::setPriority);
    Fields.copyIfSet(request.getVersioningOverride(), start::setVersioningOverride);
    if (request.hasRetryPolicy()) {
      start.setRetryPolicy(request.getRetryPolicy());
    }
    return start.build();
  }
}
