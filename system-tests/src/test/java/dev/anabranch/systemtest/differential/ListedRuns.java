package dev.anabranch.systemtest.differential;

import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getRespondWorkflowTaskFailedMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getSignalWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod;

import com.google.common.base.CaseFormat;
import com.google.common.collect.ImmutableListMultimap;
import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.grpc.Channel;
import io.temporal.api.operatorservice.v1.OperatorServiceGrpc;
import java.util.List;
import java.util.stream.IntStream;

/** Creates the runs that {@link ListQueries} select from. */
final class ListedRuns {
  private static final int RUN_COUNT = 12;

  /** The consecutive failures of a workflow task after which a run reports a problem. */
  private static final int PROBLEM_FAILURE_COUNT = 5;

  /** Run {@code i} has JSON value {@code i} of each attribute, if there is one. */
  private static final ImmutableListMultimap<String, String> VALUES_BY_ATTRIBUTE =
      ImmutableListMultimap.<String, String>builder()
          .putAll("CustomKeyword", quoteAll("order-17", "order-18", "order", "a_b", "axb", "a%"))
          .putAll("CustomKeyword", quoteAll("", "it's", "a\\nb", "a\\\"b", "a;b && c"))
          .putAll("CustomText", quoteAll("order-17", "order-18", "17 in Order", "ann@example.com"))
          .putAll("CustomText", quoteAll("bob@example.com", "Café Zurich 東京 мой", ""))
          .putAll("CustomText", quoteAll("0b9e6f0a-41c2-4e6b", "77aa01bc-41c2-4e6b", "an order 17"))
          .putAll("CustomKeywordList", "[\"x-1\"]", "[\"x-1\",\"x-2\"]", "[\"two words\"]")
          .putAll("CustomKeywordList", "[]", "null")
          .putAll("TemporalChangeVersion", "[\"x-2\"]", "[\"x-1\"]")
          .putAll("CustomInt", "17", "-3", "0", "9007199254740992", "9007199254740993", "null")
          .putAll("CustomDouble", "2.25", "2", "-1.5", "0.0", "10")
          .putAll("CustomBool", "true", "false")
          .putAll("CustomDatetime", quoteAll("2030-01-01T00:00:00Z", "2030-06-01T12:00:00.5Z"))
          .putAll("CustomDatetime", quoteAll("2030-01-01T01:00:00+02:00"))
          .build();

  private ListedRuns() {}

  static void registerAttributes(Channel channel) {
    for (String name : VALUES_BY_ATTRIBUTE.keySet()) {
      if (name.startsWith("Custom")) {
        String type =
            CaseFormat.UPPER_CAMEL.to(CaseFormat.UPPER_UNDERSCORE, name.replace("Custom", ""));
        new ProbeClient(channel, "")
            .callMethod(
                OperatorServiceGrpc.getAddSearchAttributesMethod(),
                "search_attributes {key: '%s' value: INDEXED_VALUE_TYPE_%s}".formatted(name, type));
      }
    }
  }

  static void createRuns(Channel channel) {
    List<ProbeClient> runs =
        IntStream.range(0, RUN_COUNT).mapToObj(index -> startRun(channel, index)).toList();
    runs.get(0)
        .completeWorkflowTask(
            """
            worker_version_stamp {build_id: 'v1'}
            commands {command_type: COMMAND_TYPE_COMPLETE_WORKFLOW_EXECUTION
              complete_workflow_execution_command_attributes {}}\
            """);
    runs.get(1)
        .completeWorkflowTask(
            """
            commands {command_type: COMMAND_TYPE_FAIL_WORKFLOW_EXECUTION
              fail_workflow_execution_command_attributes {failure {message: 'failed'}}}\
            """);
    terminateRun(runs.get(2));
    runs.get(3).completeWorkflowTask("worker_version_stamp {build_id: 'v1'}");
    signalRun(runs.get(3));
    runs.get(3).completeWorkflowTask("worker_version_stamp {build_id: 'v2'}");
    runs.get(4).completeWorkflowTask("binary_checksum: 'checksum'");
    runs.get(5)
        .completeWorkflowTask(
            """
            deployment_options {build_id: 'v2'
              worker_versioning_mode: WORKER_VERSIONING_MODE_UNVERSIONED}\
            """);
    failTasks(runs.get(6), PROBLEM_FAILURE_COUNT - 1);
    failTasks(runs.get(7), PROBLEM_FAILURE_COUNT);
    runs.get(7).completeWorkflowTask("");
    failTasks(runs.get(8), PROBLEM_FAILURE_COUNT);
    terminateRun(runs.get(8));
    for (int index = 0; index < PROBLEM_FAILURE_COUNT; index++) {
      failTasks(runs.get(9), 1);
      signalRun(runs.get(9));
    }
    ProbeClient timedOutRun = new ProbeClient(channel, "timed-out");
    timedOutRun.startWorkflow("workflow_task_timeout {seconds: 1}");
    for (int index = 0; index <= PROBLEM_FAILURE_COUNT; index++) {
      timedOutRun.pollWorkflowTask();
    }
  }

  private static ProbeClient startRun(Channel channel, int runIndex) {
    StringBuilder fields = new StringBuilder();
    for (String name : VALUES_BY_ATTRIBUTE.keySet()) {
      List<String> values = VALUES_BY_ATTRIBUTE.get(name);
      if (runIndex < values.size()) {
        fields.append(
            """
            indexed_fields {key: '%s'
              value {metadata {key: 'encoding' value: 'json/plain'} data: '%s'}}
            """
                .formatted(
                    name, TextFormat.escapeBytes(ByteString.copyFromUtf8(values.get(runIndex)))));
      }
    }
    ProbeClient run = new ProbeClient(channel, "run-" + runIndex);
    run.startWorkflow("search_attributes {" + fields + "}");
    return run;
  }

  private static void failTasks(ProbeClient run, int taskCount) {
    for (int index = 0; index < taskCount; index++) {
      run.callMethod(
          getRespondWorkflowTaskFailedMethod(),
          run.pollWorkflowTask() + "cause: WORKFLOW_TASK_FAILED_CAUSE_NON_DETERMINISTIC_ERROR");
    }
  }

  private static void signalRun(ProbeClient run) {
    run.callMethod(
        getSignalWorkflowExecutionMethod(),
        "workflow_execution {workflow_id: $id} signal_name: 's'");
  }

  private static void terminateRun(ProbeClient run) {
    run.callMethod(getTerminateWorkflowExecutionMethod(), "workflow_execution {workflow_id: $id}");
  }

  private static List<String> quoteAll(String... values) {
    return List.of(values).stream().map(value -> '"' + value + '"').toList();
  }
}
