package dev.anabranch.systemtest.upgrade;

import static io.temporal.api.enums.v1.UpdateWorkflowExecutionLifecycleStage.UPDATE_WORKFLOW_EXECUTION_LIFECYCLE_STAGE_ACCEPTED;

import com.google.common.util.concurrent.Futures;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import com.google.protobuf.Duration;
import com.google.protobuf.util.Durations;
import dev.anabranch.testkit.check.record.SdkPayloads;
import dev.anabranch.testkit.client.SiteClient;
import io.temporal.api.command.v1.Command;
import io.temporal.api.command.v1.CompleteWorkflowExecutionCommandAttributes;
import io.temporal.api.command.v1.ContinueAsNewWorkflowExecutionCommandAttributes;
import io.temporal.api.command.v1.ScheduleActivityTaskCommandAttributes;
import io.temporal.api.command.v1.StartChildWorkflowExecutionCommandAttributes;
import io.temporal.api.command.v1.StartTimerCommandAttributes;
import io.temporal.api.common.v1.ActivityType;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.common.v1.WorkflowType;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.enums.v1.ParentClosePolicy;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.update.v1.Acceptance;
import io.temporal.api.workflowservice.v1.DeleteWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RequestCancelWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.TerminateWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;
import java.io.IOException;
import java.util.List;

/** A workflow on its own task queue, whose tasks the caller handles one call at a time. */
record FixtureWorkflow(SiteClient client, String workflowId) {
  /** Keeps a timer, a timeout or a retention period from ending while the fixture is in use. */
  static final Duration LONG_DURATION = Durations.fromDays(30 * 365);

  void startWorkflow() {
    var request =
        StartWorkflowExecutionRequest.newBuilder()
            .setNamespace(client.getNamespace())
            .setWorkflowId(workflowId)
            .setRequestId(workflowId)
            .setWorkflowType(WorkflowType.newBuilder().setName("Fixture"))
            .setTaskQueue(getTaskQueue())
            .setInput(SdkPayloads.encodeValue("input of " + workflowId))
            .setWorkflowTaskTimeout(Durations.fromSeconds(60));
    client.getWorkflowService().startWorkflowExecution(request.build());
  }

  /** {@code name} is also the request ID. */
  void sendSignal(String name) {
    var request =
        SignalWorkflowExecutionRequest.newBuilder()
            .setNamespace(client.getNamespace())
            .setWorkflowExecution(WorkflowExecution.newBuilder().setWorkflowId(workflowId))
            .setRequestId(name)
            .setSignalName(name)
            .setInput(SdkPayloads.encodeValue(name));
    client.getWorkflowService().signalWorkflowExecution(request.build());
  }

  @CanIgnoreReturnValue
  ByteString startWorkflowTask() {
    return pollWorkflowTask().getTaskToken();
  }

  private PollWorkflowTaskQueueResponse pollWorkflowTask() {
    var request =
        PollWorkflowTaskQueueRequest.newBuilder()
            .setNamespace(client.getNamespace())
            .setTaskQueue(getTaskQueue());
    return client.getWorkflowService().pollWorkflowTaskQueue(request.build());
  }

  void startTimer(Duration timeout) {
    var attributes =
        StartTimerCommandAttributes.newBuilder().setTimerId("timer").setStartToFireTimeout(timeout);
    runWorkflowTask(
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_START_TIMER)
            .setStartTimerCommandAttributes(attributes));
  }

  void scheduleActivity() {
    scheduleActivity("step");
  }

  void scheduleActivity(String activityId) {
    var attributes =
        ScheduleActivityTaskCommandAttributes.newBuilder()
            .setActivityId(activityId)
            .setActivityType(ActivityType.newBuilder().setName("Step"))
            .setTaskQueue(getTaskQueue())
            .setInput(SdkPayloads.encodeValue("step input"))
            .setStartToCloseTimeout(LONG_DURATION);
    runWorkflowTask(
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK)
            .setScheduleActivityTaskCommandAttributes(attributes));
  }

  PollActivityTaskQueueResponse startActivity() {
    var request =
        PollActivityTaskQueueRequest.newBuilder()
            .setNamespace(client.getNamespace())
            .setTaskQueue(getTaskQueue());
    return client.getWorkflowService().pollActivityTaskQueue(request.build());
  }

  boolean receivesActivity(java.time.Duration timeout) {
    var request =
        PollActivityTaskQueueRequest.newBuilder()
            .setNamespace(client.getNamespace())
            .setTaskQueue(getTaskQueue());
    return !client
        .getWorkflowService()
        .withDeadlineAfter(timeout)
        .pollActivityTaskQueue(request.build())
        .getActivityId()
        .isEmpty();
  }

  void completeActivity(ByteString taskToken) {
    var request =
        RespondActivityTaskCompletedRequest.newBuilder()
            .setNamespace(client.getNamespace())
            .setTaskToken(taskToken)
            .setResult(SdkPayloads.encodeValue("step result"));
    client.getWorkflowService().respondActivityTaskCompleted(request.build());
  }

  /** The child's task queue is its workflow ID. */
  void startChild(String childId) {
    startChild(childId, ParentClosePolicy.PARENT_CLOSE_POLICY_UNSPECIFIED);
  }

  void startChild(String childId, ParentClosePolicy policy) {
    var attributes =
        StartChildWorkflowExecutionCommandAttributes.newBuilder()
            .setWorkflowId(childId)
            .setParentClosePolicy(policy)
            .setWorkflowType(WorkflowType.newBuilder().setName("Fixture"))
            .setTaskQueue(TaskQueue.newBuilder().setName(childId));
    runWorkflowTask(
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_START_CHILD_WORKFLOW_EXECUTION)
            .setStartChildWorkflowExecutionCommandAttributes(attributes));
  }

  void terminateWorkflow() {
    var request =
        TerminateWorkflowExecutionRequest.newBuilder()
            .setDetails(SdkPayloads.encodeValue("termination details"))
            .setNamespace(client.getNamespace())
            .setWorkflowExecution(WorkflowExecution.newBuilder().setWorkflowId(workflowId));
    client.getWorkflowService().terminateWorkflowExecution(request.build());
  }

  void deleteWorkflow() {
    var request =
        DeleteWorkflowExecutionRequest.newBuilder()
            .setNamespace(client.getNamespace())
            .setWorkflowExecution(WorkflowExecution.newBuilder().setWorkflowId(workflowId));
    client.getWorkflowService().deleteWorkflowExecution(request.build());
  }

  void cancelWorkflow(String reason) {
    var request =
        RequestCancelWorkflowExecutionRequest.newBuilder()
            .setNamespace(client.getNamespace())
            .setWorkflowExecution(WorkflowExecution.newBuilder().setWorkflowId(workflowId))
            .setRequestId("cancel")
            .setReason(reason);
    client.getWorkflowService().requestCancelWorkflowExecution(request.build());
  }

  void sendAndAcceptUpdate(String input) throws IOException {
    var request = UpdateWorkflowExecutionRequest.newBuilder().setNamespace(client.getNamespace());
    request.getWorkflowExecutionBuilder().setWorkflowId(workflowId);
    request
        .getWaitPolicyBuilder()
        .setLifecycleStage(UPDATE_WORKFLOW_EXECUTION_LIFECYCLE_STAGE_ACCEPTED);
    request.getRequestBuilder().getMetaBuilder().setUpdateId("update");
    request
        .getRequestBuilder()
        .getInputBuilder()
        .setName("update")
        .setArgs(SdkPayloads.encodeValue(input));
    // The update then causes the next workflow task.
    startTimer(LONG_DURATION);
    var response = client.getFutureService().updateWorkflowExecution(request.build());
    PollWorkflowTaskQueueResponse task = pollWorkflowTask();
    Acceptance acceptance =
        Acceptance.newBuilder()
            .setAcceptedRequest(request.getRequest())
            .setAcceptedRequestMessageId(task.getMessages(0).getId())
            .setAcceptedRequestSequencingEventId(task.getMessages(0).getEventId())
            .build();
    var completion =
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(client.getNamespace())
            .setTaskToken(task.getTaskToken());
    completion
        .addMessagesBuilder()
        .setId("acceptance")
        .setProtocolInstanceId("update")
        .setBody(Any.pack(acceptance));
    client.getWorkflowService().respondWorkflowTaskCompleted(completion.build());
    Futures.getChecked(response, IOException.class);
  }

  void failActivity(ByteString taskToken) {
    var request =
        RespondActivityTaskFailedRequest.newBuilder()
            .setNamespace(client.getNamespace())
            .setTaskToken(taskToken);
    request.getFailureBuilder().getApplicationFailureInfoBuilder().setNonRetryable(true);
    client.getWorkflowService().respondActivityTaskFailed(request.build());
  }

  void continueAsNew() {
    runWorkflowTask(
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_CONTINUE_AS_NEW_WORKFLOW_EXECUTION)
            .setContinueAsNewWorkflowExecutionCommandAttributes(
                ContinueAsNewWorkflowExecutionCommandAttributes.getDefaultInstance()));
  }

  void completeWorkflow() {
    var attributes =
        CompleteWorkflowExecutionCommandAttributes.newBuilder()
            .setResult(SdkPayloads.encodeValue("result of " + workflowId));
    runWorkflowTask(
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_COMPLETE_WORKFLOW_EXECUTION)
            .setCompleteWorkflowExecutionCommandAttributes(attributes));
  }

  List<EventType> listEventTypes() {
    return client.readHistory(workflowId, "").stream().map(HistoryEvent::getEventType).toList();
  }

  List<String> listSignalNames() {
    return client.readHistory(workflowId, "").stream()
        .filter(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes)
        .map(event -> event.getWorkflowExecutionSignaledEventAttributes().getSignalName())
        .toList();
  }

  private void runWorkflowTask(Command.Builder command) {
    var request =
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(client.getNamespace())
            .setTaskToken(startWorkflowTask())
            .addCommands(command);
    client.getWorkflowService().respondWorkflowTaskCompleted(request.build());
  }

  private TaskQueue getTaskQueue() {
    return TaskQueue.newBuilder().setName(workflowId).build();
  }
}
