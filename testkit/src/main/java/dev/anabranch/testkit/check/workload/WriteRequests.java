package dev.anabranch.testkit.check.workload;

import com.google.protobuf.Duration;
import com.google.protobuf.util.Durations;
import dev.anabranch.testkit.check.record.SdkPayloads;
import dev.anabranch.testkit.check.workload.CheckedWorkflow.Parameters;
import io.temporal.api.batch.v1.BatchOperationTermination;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.common.v1.WorkflowType;
import io.temporal.api.enums.v1.UpdateWorkflowExecutionLifecycleStage;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.update.v1.Input;
import io.temporal.api.update.v1.Meta;
import io.temporal.api.update.v1.Request;
import io.temporal.api.update.v1.WaitPolicy;
import io.temporal.api.workflowservice.v1.DeleteWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.RequestCancelWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.ResetWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.SignalWithStartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.TerminateWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;

/** Builds write requests with fixed request IDs, so that one can be retried at another site. */
record WriteRequests(String namespace, String taskQueue) {
  private static final Duration TASK_TIMEOUT =
      Durations.fromMillis(CheckedWorkflowRunner.TASK_TIMEOUT.toMillis());

  StartWorkflowExecutionRequest createStart(String workflowId, Parameters parameters) {
    return createStart(workflowId, CheckedWorkflow.TYPE, parameters);
  }

  StartWorkflowExecutionRequest createStart(String workflowId, String workflowType, Object input) {
    return StartWorkflowExecutionRequest.newBuilder()
        .setNamespace(namespace)
        .setWorkflowId(workflowId)
        .setRequestId("start-" + workflowId)
        .setWorkflowType(WorkflowType.newBuilder().setName(workflowType))
        .setTaskQueue(TaskQueue.newBuilder().setName(taskQueue))
        .setWorkflowTaskTimeout(TASK_TIMEOUT)
        .setInput(SdkPayloads.encodeValue(input))
        .build();
  }

  SignalWorkflowExecutionRequest createSignal(String workflowId, String inputId) {
    return createFinishSignal(workflowId).toBuilder()
        .setRequestId(inputId)
        .setSignalName(CheckedWorkflow.INPUT_SIGNAL)
        .setInput(SdkPayloads.encodeValue(inputId))
        .build();
  }

  SignalWorkflowExecutionRequest createFinishSignal(String workflowId) {
    return SignalWorkflowExecutionRequest.newBuilder()
        .setNamespace(namespace)
        .setWorkflowExecution(WorkflowExecution.newBuilder().setWorkflowId(workflowId))
        .setRequestId("finish-" + workflowId)
        .setSignalName(CheckedWorkflow.FINISH_SIGNAL)
        .build();
  }

  SignalWithStartWorkflowExecutionRequest createSignalWithStart(
      String workflowId, String inputId, Parameters parameters) {
    return addSignal(createStart(workflowId, parameters), inputId);
  }

  static SignalWithStartWorkflowExecutionRequest addSignal(
      StartWorkflowExecutionRequest start, String inputId) {
    return SignalWithStartWorkflowExecutionRequest.newBuilder()
        .setNamespace(start.getNamespace())
        .setWorkflowId(start.getWorkflowId())
        .setRequestId(inputId)
        .setWorkflowType(start.getWorkflowType())
        .setTaskQueue(start.getTaskQueue())
        .setWorkflowTaskTimeout(start.getWorkflowTaskTimeout())
        .setInput(start.getInput())
        .setSignalName(CheckedWorkflow.INPUT_SIGNAL)
        .setSignalInput(SdkPayloads.encodeValue(inputId))
        .build();
  }

  UpdateWorkflowExecutionRequest createUpdate(WorkflowExecution run, String inputId) {
    return UpdateWorkflowExecutionRequest.newBuilder()
        .setNamespace(namespace)
        .setWorkflowExecution(run)
        .setWaitPolicy(
            WaitPolicy.newBuilder()
                .setLifecycleStage(
                    UpdateWorkflowExecutionLifecycleStage
                        .UPDATE_WORKFLOW_EXECUTION_LIFECYCLE_STAGE_COMPLETED))
        .setRequest(
            Request.newBuilder()
                .setMeta(Meta.newBuilder().setUpdateId(inputId))
                .setInput(
                    Input.newBuilder()
                        .setName(CheckedWorkflow.UPDATE)
                        .setArgs(SdkPayloads.encodeValue(inputId))))
        .build();
  }

  TerminateWorkflowExecutionRequest createTermination(String workflowId) {
    return TerminateWorkflowExecutionRequest.newBuilder()
        .setNamespace(namespace)
        .setWorkflowExecution(WorkflowExecution.newBuilder().setWorkflowId(workflowId))
        .setReason("check")
        .build();
  }

  RequestCancelWorkflowExecutionRequest createCancellation(String workflowId, String requestId) {
    return RequestCancelWorkflowExecutionRequest.newBuilder()
        .setNamespace(namespace)
        .setWorkflowExecution(WorkflowExecution.newBuilder().setWorkflowId(workflowId))
        .setRequestId(requestId)
        .setReason(requestId)
        .build();
  }

  DeleteWorkflowExecutionRequest createDeletion(String workflowId) {
    return DeleteWorkflowExecutionRequest.newBuilder()
        .setNamespace(namespace)
        .setWorkflowExecution(WorkflowExecution.newBuilder().setWorkflowId(workflowId))
        .build();
  }

  StartBatchOperationRequest createBatchTermination(String workflowId, String jobId) {
    return StartBatchOperationRequest.newBuilder()
        .setNamespace(namespace)
        .setJobId(jobId)
        .setReason(jobId)
        .setVisibilityQuery("WorkflowId = '" + workflowId + "'")
        .setTerminationOperation(BatchOperationTermination.getDefaultInstance())
        .build();
  }

  ResetWorkflowExecutionRequest createReset(WorkflowExecution run, long taskFinishEventId) {
    return ResetWorkflowExecutionRequest.newBuilder()
        .setNamespace(namespace)
        .setWorkflowExecution(run)
        .setRequestId("reset-" + run.getRunId())
        .setReason("check")
        .setWorkflowTaskFinishEventId(taskFinishEventId)
        .build();
  }
}
