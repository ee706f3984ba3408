package dev.anabranch.systemtest.differential;

import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getCreateScheduleMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getDescribeActivityExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getDescribeNamespaceMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getDescribeScheduleMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getDescribeWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getExecuteMultiOperationMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getGetWorkflowExecutionHistoryReverseMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getPatchScheduleMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getPauseActivityMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getPollWorkflowExecutionUpdateMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getQueryWorkflowMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getResetActivityMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getResetStickyTaskQueueMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getRespondActivityTaskCompletedByIdMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getRespondActivityTaskCompletedMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getRespondActivityTaskFailedMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getRespondQueryTaskCompletedMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getSignalWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getStartActivityExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Scripted calls for what an SDK hides: field presence, zero values, validation and ties. */
final class Probes {
  static final Map<String, Consumer<ProbeClient>> BY_NAME =
      Map.ofEntries(
          Map.entry("unsetFields", client -> probeStart(client, "")),
          Map.entry(
              "emptyFields",
              client ->
                  probeStart(
                      client,
                      "header {} input {} workflow_execution_timeout {} workflow_run_timeout {}")),
          Map.entry(
              "executionTimeoutOnly",
              client -> probeStart(client, "workflow_execution_timeout {seconds: 600}")),
          Map.entry("signalWithStart", Probes::probeSignalWithStart),
          Map.entry("continueAsNew", Probes::probeContinueAsNew),
          Map.entry("child", Probes::probeChild),
          Map.entry("zeroTimer", client -> probeTimer(client, "start_to_fire_timeout {}")),
          Map.entry("unsetTimer", client -> probeTimer(client, "")),
          Map.entry(
              "negativeTimer", client -> probeTimer(client, "start_to_fire_timeout {nanos: -1}")),
          Map.entry(
              "eagerActivityTimeoutTie",
              client -> probeTimeoutTie(client, "request_eager_execution: true")),
          Map.entry(
              "heartbeatTimeoutTie",
              client ->
                  probeTimeoutTie(
                      client, "request_eager_execution: true heartbeat_timeout {seconds: 1}")),
          Map.entry("unstartedActivityTimeoutTie", client -> probeTimeoutTie(client, "")),
          Map.entry("resetOfRunningActivity", Probes::probeActivityReset),
          Map.entry("updateInFailingRun", Probes::probeUpdateInFailingRun),
          Map.entry("updateInDelayedFailingRun", Probes::probeUpdateInDelayedFailingRun),
          Map.entry("updateDeadline", Probes::probeUpdateDeadline),
          Map.entry("malformedRunId", Probes::probeMalformedRunId),
          Map.entry("namespaceNameAndId", Probes::probeNamespaceNameAndId),
          Map.entry("oversizedQuery", Probes::probeOversizedQuery),
          Map.entry("scheduleRanges", Probes::probeScheduleRanges),
          Map.entry("standaloneActivity", Probes::probeStandaloneActivity));

  private Probes() {}

  private static void probeStart(ProbeClient client, String fields) {
    client.startWorkflow(fields);
    client.recordFields("open", client.describeWorkflow());
    client.completeWorkflowTask(formatCommand("complete_workflow_execution", ""));
    client.recordFields("closed", client.describeWorkflow());
    client.recordHistory();
  }

  private static void probeSignalWithStart(ProbeClient client) {
    client.callMethod(
        getSignalWithStartWorkflowExecutionMethod(),
        """
        workflow_id: $id workflow_type {name: 'Probe'} task_queue {name: $id} signal_name: 'first'
        header {} workflow_run_timeout {} retry_policy {initial_interval {nanos: 1}}
        """);
    String signal = "workflow_execution {workflow_id: $id} signal_name: 'next' ";
    client.callMethod(getSignalWorkflowExecutionMethod(), signal);
    client.callMethod(getSignalWorkflowExecutionMethod(), signal + "header {} input {}");
    client.recordHistory();
  }

  private static void probeContinueAsNew(ProbeClient client) {
    client.startWorkflow("");
    client.completeWorkflowTask(formatCommand("continue_as_new_workflow_execution", "header {}"));
    client.pollWorkflowTask();
    client.recordHistory();
  }

  private static void probeChild(ProbeClient client) {
    client.startWorkflow("");
    client.completeWorkflowTask(
        formatCommand(
            "start_child_workflow_execution",
            "namespace: 'default' workflow_id: 'leg' workflow_type {name: 'Leg'} task_queue {name: 'leg'}"));
    client.pollWorkflowTask();
    client.callMethod(getPollWorkflowTaskQueueMethod(), "task_queue {name: 'leg'}");
    client.recordHistory();
    client.recordHistory("'leg'");
  }

  private static void probeTimer(ProbeClient client, String fields) {
    client.startWorkflow("");
    String command = formatCommand("start_timer", "timer_id: 't' " + fields);
    client.recordStatus(
        "completion", "StartToFireTimeout", () -> client.completeWorkflowTask(command));
    client.pollWorkflowTask();
    client.recordValue(
        "events", client.describeWorkflow().getWorkflowExecutionInfo().getHistoryLength());
  }

  private static void probeTimeoutTie(ProbeClient client, String fields) {
    scheduleActivity(
        client,
        "schedule_to_close_timeout {seconds: 1} retry_policy {maximum_attempts: 1} " + fields);
    client.pollWorkflowTask();
    client.recordHistory();
  }

  private static void probeActivityReset(ProbeClient client) {
    scheduleActivity(client, "start_to_close_timeout {seconds: 60}");
    String token = client.pollActivityTask();
    var description = client.describeWorkflow().getPendingActivities(0).toBuilder();
    // Temporal describes this queue with a normal name and without a kind.
    description.getActivityOptionsBuilder().getTaskQueueBuilder().clearKind().clearNormalName();
    client.recordFields("running", description.build());
    client.callMethod(getResetActivityMethod(), "execution {workflow_id: $id} id: 'a'");
    client.callMethod(
        getRespondActivityTaskFailedMethod(), token + "failure {application_failure_info {}}");
    client.pollActivityTask();
    client.recordHistory();
  }

  private static void probeUpdateInFailingRun(ProbeClient client) {
    client.startWorkflow("");
    client.completeWorkflowTask("");
    failRunWithAnUpdate(client);
  }

  private static void probeUpdateInDelayedFailingRun(ProbeClient client) {
    client.startWorkflow("workflow_start_delay {seconds: 3600}");
    failRunWithAnUpdate(client);
  }

  private static void failRunWithAnUpdate(ProbeClient client) {
    var update =
        startCall(
            client,
            getUpdateWorkflowExecutionMethod(),
            "workflow_execution {workflow_id: $id} request {meta {update_id: 'u'} input {name: 'u'}}");
    client.completeWorkflowTask(
        formatCommand("fail_workflow_execution", "failure {message: 'failed'}"));
    client.recordStatus("update", "aborted by closing workflow", update::join);
    client.recordHistory();
  }

  private static void probeUpdateDeadline(ProbeClient client) {
    client.startWorkflow("");
    String execution = "workflow_execution {workflow_id: $id} ";
    String policy =
        "wait_policy {lifecycle_stage: UPDATE_WORKFLOW_EXECUTION_LIFECYCLE_STAGE_ACCEPTED} ";
    String update = execution + policy + "request {meta {update_id: 'u'} input {name: 'u'}}";
    recordTimeout(client, getUpdateWorkflowExecutionMethod(), update);
    recordTimeout(
        client,
        getPollWorkflowExecutionUpdateMethod(),
        policy + "update_ref {update_id: 'u' %s}".formatted(execution));
    recordTimeout(
        client,
        getExecuteMultiOperationMethod(),
        """
        operations {
          start_workflow {
            namespace: 'default' workflow_id: $id workflow_type {name: 'Probe'} task_queue {name: $id}
            workflow_id_conflict_policy: WORKFLOW_ID_CONFLICT_POLICY_USE_EXISTING
          }
        }
        operations {update_workflow {namespace: 'default' %s}}
        """
            .formatted(update));
  }

  private static void probeMalformedRunId(ProbeClient client) {
    client.startWorkflow("");
    String execution = "execution {workflow_id: $id run_id: 'malformed'} ";
    String workflowExecution = "workflow_" + execution;
    recordRunIdError(client, getDescribeWorkflowExecutionMethod(), execution);
    recordRunIdError(client, getGetWorkflowExecutionHistoryMethod(), execution);
    recordRunIdError(client, getGetWorkflowExecutionHistoryReverseMethod(), execution);
    recordRunIdError(client, getResetStickyTaskQueueMethod(), execution);
    recordRunIdError(client, getQueryWorkflowMethod(), execution + "query {query_type: 'q'}");
    client.recordStatus(
        "PauseActivity",
        "RunId",
        () -> client.callMethod(getPauseActivityMethod(), execution + "id: 'a'"));
    recordRunIdError(
        client, getSignalWorkflowExecutionMethod(), workflowExecution + "signal_name: 's'");
    recordRunIdError(client, getRequestCancelWorkflowExecutionMethod(), workflowExecution);
    recordRunIdError(client, getTerminateWorkflowExecutionMethod(), workflowExecution);
    recordRunIdError(client, getDeleteWorkflowExecutionMethod(), workflowExecution);
    client.recordStatus(
        "PollWorkflowExecutionUpdate",
        "RunId",
        () ->
            client.callMethod(
                getPollWorkflowExecutionUpdateMethod(),
                "update_ref {update_id: 'u' %s}".formatted(workflowExecution)));
    client.recordStatus(
        "RespondActivityTaskCompletedById",
        "RunId",
        () ->
            client.callMethod(
                getRespondActivityTaskCompletedByIdMethod(),
                "workflow_id: $id run_id: 'malformed' activity_id: 'a'"));
    String command =
        formatCommand("signal_external_workflow_execution", execution + "signal_name: 's'");
    client.recordStatus("command", "Invalid RunId", () -> client.completeWorkflowTask(command));
  }

  private static void probeNamespaceNameAndId(ProbeClient client) {
    String id = client.callMethod(getDescribeNamespaceMethod(), "").getNamespaceInfo().getId();
    client.recordStatus(
        "description",
        "",
        () -> client.callMethod(getDescribeNamespaceMethod(), "id: '%s'".formatted(id)));
  }

  private static void probeOversizedQuery(ProbeClient client) {
    client.startWorkflow("");
    client.completeWorkflowTask("");
    String payloads = "{payloads {data: '%s'}}".formatted("x".repeat(3_000_000));
    var query =
        startCall(
            client,
            getQueryWorkflowMethod(),
            "execution {workflow_id: $id} query {query_type: 'q'}");
    client.callMethod(
        getRespondQueryTaskCompletedMethod(),
        client.pollWorkflowTask()
            + "completed_type: QUERY_RESULT_TYPE_ANSWERED query_result "
            + payloads);
    client.recordStatus("result", "exceeds", query::join);
    String request =
        "execution {workflow_id: $id} query {query_type: 'q' query_args %s}".formatted(payloads);
    client.recordStatus(
        "arguments", "exceeds", () -> client.callMethod(getQueryWorkflowMethod(), request));
  }

  private static void probeScheduleRanges(ProbeClient client) {
    client.callMethod(
        getCreateScheduleMethod(),
        """
        schedule_id: $id request_id: $id
        schedule {
          spec {
            structured_calendar {hour {start: 12}}
            exclude_structured_calendar {minute {start: 1 end: 5}}
            cron_string: '0 9 * * 1/2'
          }
          action {
            start_workflow {workflow_id: $id workflow_type {name: 'Probe'} task_queue {name: $id}}
          }
        }
        """);
    client.recordFields(
        "spec",
        client.callMethod(getDescribeScheduleMethod(), "schedule_id: $id").getSchedule().getSpec());
    client.callMethod(
        getPatchScheduleMethod(),
        "schedule_id: $id request_id: 'trigger' patch {trigger_immediately {}}");
    var task = client.callMethod(getPollWorkflowTaskQueueMethod(), "task_queue {name: $id}");
    var start = task.getHistory().getEvents(0).getWorkflowExecutionStartedEventAttributes();
    client.recordValue("has execution timeout", start.hasWorkflowExecutionTimeout());
    client.recordValue("has run timeout", start.hasWorkflowRunTimeout());
  }

  private static void probeStandaloneActivity(ProbeClient client) {
    client.callMethod(
        getStartActivityExecutionMethod(),
        """
        activity_id: $id request_id: $id activity_type {name: 'Probe'} task_queue {name: $id}
        start_to_close_timeout {seconds: 60}
        """);
    client.callMethod(getRespondActivityTaskCompletedMethod(), client.pollActivityTask());
    var info =
        client.callMethod(getDescribeActivityExecutionMethod(), "activity_id: $id").getInfo();
    client.recordValue("has last attempt time", info.hasLastAttemptCompleteTime());
  }

  private static void scheduleActivity(ProbeClient client, String fields) {
    client.startWorkflow("");
    client.completeWorkflowTask(
        formatCommand(
            "schedule_activity_task",
            "activity_id: 'a' activity_type {name: 'Probe'} task_queue {name: $id} " + fields));
  }

  /**
   * A call that ends at its deadline has one of two codes, depending on which side notices first.
   */
  private static void recordTimeout(
      ProbeClient client, MethodDescriptor<? extends Message, ?> method, String fields) {
    Status.Code code = Status.Code.OK;
    try {
      client.callMethod(method, fields, Duration.ofSeconds(3));
    } catch (StatusRuntimeException failure) {
      code = failure.getStatus().getCode();
    }
    client.recordValue(
        method.getFullMethodName(),
        code == Status.Code.CANCELLED ? Status.Code.DEADLINE_EXCEEDED : code);
  }

  private static void recordRunIdError(
      ProbeClient client, MethodDescriptor<? extends Message, ?> method, String fields) {
    client.recordStatus(
        method.getFullMethodName(), "Invalid RunId", () -> client.callMethod(method, fields));
  }

  private static <R> CompletableFuture<R> startCall(
      ProbeClient client, MethodDescriptor<? extends Message, R> method, String fields) {
    return CompletableFuture.supplyAsync(
        () -> client.callMethod(method, fields), Thread::startVirtualThread);
  }

  private static String formatCommand(String type, String fields) {
    return "commands {command_type: COMMAND_TYPE_%s %s_command_attributes {%s}}"
        .formatted(type.toUpperCase(Locale.ROOT), type, fields);
  }
}
