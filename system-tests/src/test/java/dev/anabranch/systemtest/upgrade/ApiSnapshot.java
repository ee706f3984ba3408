package dev.anabranch.systemtest.upgrade;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableMap;
import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.util.JsonFormat;
import dev.anabranch.protocol.admin.DescribeBranchesRequest;
import dev.anabranch.protocol.admin.ListRollbacksRequest;
import dev.anabranch.protocol.admin.ReadBranchRequest;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.testkit.client.SiteClient;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.history.v1.History;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.CountWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.DescribeScheduleRequest;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsRequest;
import java.io.IOException;
import java.util.List;

/** Reads everything that the API shows of the fixture's namespace, as JSON. */
final class ApiSnapshot {
  static final ObjectMapper JSON = new ObjectMapper();

  /**
   * These advance by themselves once the fixture is opened, so only their first events are read.
   */
  private static final ImmutableMap<String, Integer> STABLE_EVENT_COUNTS =
      ImmutableMap.of("due-timer", 5, "running-workflow-task", 3);

  private final SiteClient client;
  private final String namespace;
  private final ObjectNode responses = JSON.createObjectNode();

  private ApiSnapshot(SiteClient client) {
    this.client = client;
    this.namespace = client.getNamespace();
  }

  static JsonNode readSnapshot(SiteClient client) throws IOException {
    ApiSnapshot snapshot = new ApiSnapshot(client);
    snapshot.readRuns();
    snapshot.readFork();
    snapshot.readSchedule();
    snapshot.addResponse("settings", client.describeNamespace().getNamespace().getSettings());
    return snapshot.responses;
  }

  private void readRuns() throws IOException {
    var list = ListWorkflowExecutionsRequest.newBuilder().setNamespace(namespace).build();
    for (WorkflowExecutionInfo info :
        client.getWorkflowService().listWorkflowExecutions(list).getExecutionsList()) {
      readRun(info);
    }
    var count = CountWorkflowExecutionsRequest.newBuilder().setNamespace(namespace);
    for (String query :
        List.of(
            "ExecutionStatus = 'Completed'",
            "WorkflowType = 'Fixture' AND WorkflowId != 'log-tail'")) {
      addResponse(
          "count " + query,
          client.getWorkflowService().countWorkflowExecutions(count.setQuery(query).build()));
    }
  }

  private void readRun(WorkflowExecutionInfo info) throws IOException {
    WorkflowExecution execution = info.getExecution();
    String name = execution.getWorkflowId() + " " + execution.getRunId();
    List<HistoryEvent> events = client.readHistory(execution.getWorkflowId(), execution.getRunId());
    int eventCount = STABLE_EVENT_COUNTS.getOrDefault(execution.getWorkflowId(), events.size());
    addResponse(
        "history " + name, History.newBuilder().addAllEvents(events.subList(0, eventCount)));
    if (!STABLE_EVENT_COUNTS.containsKey(execution.getWorkflowId())) {
      var describe =
          DescribeWorkflowExecutionRequest.newBuilder()
              .setNamespace(namespace)
              .setExecution(execution);
      addResponse("listing " + name, info);
      addResponse(
          "description " + name,
          client.getWorkflowService().describeWorkflowExecution(describe.build()));
    }
  }

  private void readFork() throws IOException {
    var describe =
        DescribeBranchesRequest.newBuilder().setNamespace(namespace).setWorkflowId("forked");
    var branches = client.getAdminService().describeBranches(describe.build());
    addResponse("branches", branches);
    var read = ReadBranchRequest.newBuilder().setNamespace(namespace).setWorkflowId("forked");
    for (int index = 0; index < branches.getSectionsCount(); index++) {
      read.setTipId(branches.getSections(index).getLastId());
      addResponse("branch " + index, client.getAdminService().readBranch(read.build()));
    }
    var list = ListRollbacksRequest.newBuilder().setNamespace(namespace).build();
    for (RollbackRecord rollback :
        client.getAdminService().listRollbacks(list).getRollbacksList()) {
      addResponse("rollback " + rollback.getWorkflowId(), rollback);
    }
  }

  private void readSchedule() throws IOException {
    var describe =
        DescribeScheduleRequest.newBuilder().setNamespace(namespace).setScheduleId("hourly");
    addResponse(
        "schedule", client.getWorkflowService().describeSchedule(describe.build()).getSchedule());
  }

  private void addResponse(String name, MessageOrBuilder response) throws IOException {
    responses.set(name, JSON.readTree(JsonFormat.printer().print(response)));
  }
}
