package dev.anabranch.simulator.client;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.util.Durations;
import dev.anabranch.protocol.admin.FailoverNamespaceRequest;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.common.v1.WorkflowType;
import io.temporal.api.enums.v1.UpdateWorkflowExecutionLifecycleStage;
import io.temporal.api.query.v1.WorkflowQuery;
import io.temporal.api.schedule.v1.Schedule;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.update.v1.Input;
import io.temporal.api.update.v1.Meta;
import io.temporal.api.update.v1.Request;
import io.temporal.api.update.v1.WaitPolicy;
import io.temporal.api.workflowservice.v1.CreateScheduleRequest;
import io.temporal.api.workflowservice.v1.DeleteWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.PauseWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.QueryWorkflowRequest;
import io.temporal.api.workflowservice.v1.RequestCancelWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.ResetWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.SignalWithStartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.TerminateWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UnpauseWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateActivityOptionsRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;
import java.time.Duration;
import java.util.Objects;

/**
 * Creates the client requests of one namespace. Each has a new request ID, so sending the same
 * object again, at any site, is a retry. A signal's payload is its request ID.
 */
public final class RequestFactory {
  public static final TaskQueue TASK_QUEUE = TaskQueue.newBuilder().setName("shipments").build();
  public static final WorkflowType WORKFLOW_TYPE =
      WorkflowType.newBuilder().setName("Scripted").build();

  /** Shorter than the default of 10 s, so that a lost task costs less virtual time. */
  public static final com.google.protobuf.Duration WORKFLOW_TASK_TIMEOUT = Durations.fromSeconds(3);

  private final String namespace;
  private long requestCount;

  public RequestFactory(String namespace) {
    this.namespace = namespace;
  }

  /** An empty {@code runId} names the current run. */
  public static WorkflowExecution createExecution(String workflowId, String runId) {
    return WorkflowExecution.newBuilder().setWorkflowId(workflowId).setRunId(runId).build();
  }

  public String getNamespace() {
    return namespace;
  }

  public StartWorkflowExecutionRequest createStart(String workflowId, Payloads input) {
    return StartWorkflowExecutionRequest.newBuilder()
        .setNamespace(namespace)
        .setWorkflowId(workflowId)
        .setWorkflowType(WORKFLOW_TYPE)
        .setTaskQueue(TASK_QUEUE)
        .setWorkflowTaskTimeout(WORKFLOW_TASK_TIMEOUT)
        .setInput(input)
        .setRequestId(createRequestId())
        .build();
  }

  public SignalWorkflowExecutionRequest createSignal(String workflowId, String signalName) {
    String requestId = createRequestId();
    return setTarget(SignalWorkflowExecutionRequest.newBuilder(), createExecution(workflowId, ""))
        .setSignalName(signalName)
        .setInput(TextPayloads.encodeText(requestId))
        .setRequestId(requestId)
        .build();
  }

  public SignalWithStartWorkflowExecutionRequest createSignalWithStart(
      String workflowId, Payloads input, String signalName) {
    String requestId = createRequestId();
    return SignalWithStartWorkflowExecutionRequest.newBuilder()
        .setNamespace(namespace)
        .setWorkflowId(workflowId)
        .setWorkflowType(WORKFLOW_TYPE)
        .setTaskQueue(TASK_QUEUE)
        .setWorkflowTaskTimeout(WORKFLOW_TASK_TIMEOUT)
        .setInput(input)
        .setSignalName(signalName)
        .setSignalInput(TextPayloads.encodeText(requestId))
        .setRequestId(requestId)
        .build();
  }

  public RequestCancelWorkflowExecutionRequest createCancel(String workflowId) {
    String requestId = createRequestId();
    return setTarget(
            RequestCancelWorkflowExecutionRequest.newBuilder(), createExecution(workflowId, ""))
        .setRequestId(requestId)
        .setReason(requestId)
        .build();
  }

  public TerminateWorkflowExecutionRequest createTerminate(String workflowId) {
    return setTarget(
            TerminateWorkflowExecutionRequest.newBuilder(), createExecution(workflowId, ""))
        .setReason(createRequestId())
        .build();
  }

  public PauseWorkflowExecutionRequest createPause(String workflowId) {
    return PauseWorkflowExecutionRequest.newBuilder()
        .setNamespace(namespace)
        .setWorkflowId(workflowId)
        .setRequestId(createRequestId())
        .build();
  }

  public UnpauseWorkflowExecutionRequest createUnpause(String workflowId) {
    return UnpauseWorkflowExecutionRequest.newBuilder()
        .setNamespace(namespace)
        .setWorkflowId(workflowId)
        .setRequestId(createRequestId())
        .build();
  }

  public DeleteWorkflowExecutionRequest createDelete(WorkflowExecution execution) {
    return setTarget(DeleteWorkflowExecutionRequest.newBuilder(), execution).build();
  }

  /** {@code eventId} is the event that ends the first workflow task to be discarded. */
  public ResetWorkflowExecutionRequest createReset(WorkflowExecution execution, long eventId) {
    return setTarget(ResetWorkflowExecutionRequest.newBuilder(), execution)
        .setWorkflowTaskFinishEventId(eventId)
        .setReason("simulated reset")
        .setRequestId(createRequestId())
        .build();
  }

  /** The argument of the update is its ID. The call returns when the update has completed. */
  public UpdateWorkflowExecutionRequest createUpdate(String workflowId, String updateName) {
    String updateId = createRequestId();
    return setTarget(UpdateWorkflowExecutionRequest.newBuilder(), createExecution(workflowId, ""))
        .setWaitPolicy(
            WaitPolicy.newBuilder()
                .setLifecycleStage(
                    UpdateWorkflowExecutionLifecycleStage
                        .UPDATE_WORKFLOW_EXECUTION_LIFECYCLE_STAGE_COMPLETED))
        .setRequest(
            Request.newBuilder()
                .setMeta(Meta.newBuilder().setUpdateId(updateId))
                .setInput(
                    Input.newBuilder()
                        .setName(updateName)
                        .setArgs(TextPayloads.encodeText(updateId))))
        .build();
  }

  /** Adds a unique error type, which no activity throws, to the retry policy. */
  public UpdateActivityOptionsRequest createActivityOptionsUpdate(
      String workflowId, String activityType) {
    var request =
        setTarget(UpdateActivityOptionsRequest.newBuilder(), createExecution(workflowId, ""))
            .setType(activityType);
    request
        .getActivityOptionsBuilder()
        .getRetryPolicyBuilder()
        .addNonRetryableErrorTypes(createRequestId());
    request.getUpdateMaskBuilder().addPaths("retry_policy.non_retryable_error_types");
    return request.build();
  }

  /** A scripted workflow answers with the payloads of the signals that its run has received. */
  public QueryWorkflowRequest createQuery(String workflowId) {
    return setTarget(QueryWorkflowRequest.newBuilder(), createExecution(workflowId, ""))
        .setQuery(WorkflowQuery.newBuilder().setQueryType("signals"))
        .build();
  }

  /** The schedule starts {@code actionCount} workflows whose IDs begin with {@code scheduleId}. */
  public CreateScheduleRequest createSchedule(
      String scheduleId, Payloads input, Duration interval, int actionCount) {
    var request =
        CreateScheduleRequest.newBuilder()
            .setNamespace(namespace)
            .setScheduleId(scheduleId)
            .setRequestId(createRequestId());
    Schedule.Builder schedule = request.getScheduleBuilder();
    schedule
        .getSpecBuilder()
        .addIntervalBuilder()
        .setInterval(Durations.fromMillis(interval.toMillis()));
    schedule.getStateBuilder().setLimitedActions(true).setRemainingActions(actionCount);
    schedule
        .getActionBuilder()
        .getStartWorkflowBuilder()
        .setWorkflowId(scheduleId)
        .setWorkflowType(WORKFLOW_TYPE)
        .setTaskQueue(TASK_QUEUE)
        .setWorkflowTaskTimeout(WORKFLOW_TASK_TIMEOUT)
        .setInput(input);
    return request.build();
  }

  public ListWorkflowExecutionsRequest createList() {
    return ListWorkflowExecutionsRequest.newBuilder().setNamespace(namespace).build();
  }

  public DescribeWorkflowExecutionRequest createDescribe(WorkflowExecution execution) {
    return setTarget(DescribeWorkflowExecutionRequest.newBuilder(), execution).build();
  }

  public GetWorkflowExecutionHistoryRequest createHistoryRequest(WorkflowExecution execution) {
    return setTarget(GetWorkflowExecutionHistoryRequest.newBuilder(), execution).build();
  }

  public FailoverNamespaceRequest createFailover(String targetSite, boolean isForced) {
    return FailoverNamespaceRequest.newBuilder()
        .setNamespace(namespace)
        .setTargetSite(targetSite)
        .setForce(isForced)
        .build();
  }

  /** Sets the namespace and the one {@link WorkflowExecution} field, whose name varies. */
  private <B extends Message.Builder> B setTarget(B request, WorkflowExecution execution) {
    Descriptor type = request.getDescriptorForType();
    FieldDescriptor executionField =
        Objects.requireNonNullElse(
            type.findFieldByName("workflow_execution"), type.findFieldByName("execution"));
    request.setField(type.findFieldByName("namespace"), namespace);
    request.setField(executionField, execution);
    return request;
  }

  String createRequestId() {
    return "request-" + namespace + "-" + ++requestCount;
  }
}
