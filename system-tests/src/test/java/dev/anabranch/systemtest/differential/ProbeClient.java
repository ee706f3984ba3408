package dev.anabranch.systemtest.differential;

import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getDescribeWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getPollActivityTaskQueueMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getStartWorkflowExecutionMethod;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionResponse;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;

/**
 * Acts as the client and the worker of one workflow without an SDK, so that a field is set only if
 * a probe sets it. Requests are in protobuf's text format, where {@code $id} is the quoted name of
 * the workflow and its task queue.
 */
final class ProbeClient {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

  private final Channel channel;
  private final String workflowId;
  private final List<String> transcript = new ArrayList<>();

  ProbeClient(Channel channel, String workflowId) {
    this.channel = channel;
    this.workflowId = workflowId;
  }

  List<String> getTranscript() {
    return transcript;
  }

  <Q extends Message, R> R callMethod(MethodDescriptor<Q, R> method, String fields) {
    return callMethod(method, fields, CALL_TIMEOUT);
  }

  <Q extends Message, R> R callMethod(
      MethodDescriptor<Q, R> method, String fields, Duration timeout) {
    Message.Builder request = method.parseRequest(InputStream.nullInputStream()).toBuilder();
    try {
      TextFormat.merge(
          "namespace: 'default' " + fields.replace("$id", "'" + workflowId + "'"), request);
    } catch (TextFormat.ParseException e) {
      throw new IllegalArgumentException("Malformed request fields: " + fields, e);
    }
    return ClientCalls.blockingUnaryCall(
        channel,
        method,
        CallOptions.DEFAULT.withDeadlineAfter(timeout),
        method.parseRequest(request.build().toByteString().newInput()));
  }

  void startWorkflow(String fields) {
    callMethod(
        getStartWorkflowExecutionMethod(),
        "workflow_id: $id request_id: $id workflow_type {name: 'Probe'} task_queue {name: $id} "
            + fields);
  }

  /** Returns the {@code task_token} field of the next workflow task. */
  String pollWorkflowTask() {
    return formatToken(
        callMethod(getPollWorkflowTaskQueueMethod(), "task_queue {name: $id}").getTaskToken());
  }

  /** Records the next activity task, and returns its {@code task_token} field. */
  String pollActivityTask() {
    var task = callMethod(getPollActivityTaskQueueMethod(), "task_queue {name: $id}");
    recordValue("attempt", task.getAttempt());
    return formatToken(task.getTaskToken());
  }

  void completeWorkflowTask(String commands) {
    callMethod(getRespondWorkflowTaskCompletedMethod(), pollWorkflowTask() + commands);
  }

  DescribeWorkflowExecutionResponse describeWorkflow() {
    return callMethod(getDescribeWorkflowExecutionMethod(), "execution {workflow_id: $id}");
  }

  void recordHistory() {
    recordHistory("$id");
  }

  void recordHistory(String quotedWorkflowId) {
    callMethod(
            getGetWorkflowExecutionHistoryMethod(),
            "execution {workflow_id: %s}".formatted(quotedWorkflowId))
        .getHistory()
        .getEventsList()
        .forEach(event -> recordFields("event " + event.getEventId(), event));
  }

  void recordFields(String label, Message message) {
    transcript.addAll(Transcripts.listFields(label, message));
  }

  void recordValue(String label, Object value) {
    transcript.add(label + " = " + value);
  }

  /** Records the status code of {@code call}, and whether its message has {@code expectedText}. */
  void recordStatus(String label, String expectedText, Runnable call) {
    try {
      call.run();
      recordValue(label, "OK");
    } catch (StatusRuntimeException | CompletionException failure) {
      Status status = Status.fromThrowable(failure);
      boolean hasText = String.valueOf(status.getDescription()).contains(expectedText);
      recordValue(
          label, status.getCode() + " " + (hasText ? expectedText : status.getDescription()));
    }
  }

  private static String formatToken(ByteString token) {
    return "task_token: '%s' ".formatted(TextFormat.escapeBytes(token));
  }
}
