package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.anabranch.engine.state.Runs;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.CountWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.PauseWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.QueryWorkflowRequest;
import io.temporal.api.workflowservice.v1.UnpauseWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A paused run records its inputs and starts no task, at any site. */
class WorkflowPauseTest {
  private static final String WORKFLOW_ID = "shipment";

  private final Scenario scenario = Scenario.start(ScenarioOptions.DEFAULT.withPartitionCount(2));
  private final ManualWorker worker = new ManualWorker(scenario, "east", "worker");
  private final ScenarioClient client = worker.getClient();

  @Test
  void pauseSurvivesAForcedFailoverAndHoldsBackAllTasks() {
    worker.scheduleActivities(
        WORKFLOW_ID,
        List.of(
            ManualWorker.createActivity("running", 0), ManualWorker.createActivity("waiting", 0)));
    var runningTask = worker.pollActivity();
    pauseRun(client, "first");
    worker.completeActivity(runningTask.getTaskToken());
    client.signalWorkflow(WORKFLOW_ID, "arrived");
    scenario.awaitReplication();
    ManualWorker westWorker = new ManualWorker(scenario, "west", "west");
    ScenarioClient west = westWorker.getClient();
    west.failOverByForce();
    var workflowPoll = westWorker.startWorkflowPoll(RequestFactory.TASK_QUEUE);
    var activityPoll = westWorker.startActivityPoll();
    scenario.runFor(Duration.ofSeconds(20));

    assertThat(List.of(workflowPoll, activityPoll)).noneMatch(CompletableFuture::isDone);
    var description = west.describeRun(WORKFLOW_ID, "");
    assertThat(description.getWorkflowExecutionInfo().getStatus())
        .isEqualTo(WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_PAUSED);
    assertThat(description.getWorkflowExtendedInfo().getPauseInfo().getReason())
        .isEqualTo("bad build");
    assertThat(
            countRuns(
                west, "ExecutionStatus = 'Paused' AND TemporalPauseInfo = 'Reason:bad build'"))
        .isOne();
    assertThat(countRuns(west, "ExecutionStatus = 'Running'")).isZero();

    unpauseRun(west, "second");
    scenario.runFor(Duration.ofSeconds(1));

    assertThat(activityPoll.getNow(null).getActivityId()).isNotEqualTo(runningTask.getActivityId());
    assertThat(workflowPoll.getNow(null).getHistory().getEventsList())
        .anyMatch(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes)
        .anyMatch(HistoryEvent::hasActivityTaskCompletedEventAttributes);
    assertThat(countRuns(west, "ExecutionStatus = 'Running'")).isOne();
  }

  @Test
  void runningWorkflowTaskCompletesAndStartsNoEagerTask() {
    client.startWorkflow(WORKFLOW_ID);
    var task = worker.pollWorkflowTask(RequestFactory.TASK_QUEUE);
    pauseRun(client, "first");
    Command.Builder activity = ManualWorker.createActivity("charge", 0).toBuilder();
    activity.getScheduleActivityTaskCommandAttributesBuilder().setRequestEagerExecution(true);

    var response =
        worker.completeTask(
            worker.createCompletion(task).addCommands(activity).setReturnNewWorkflowTask(true));

    assertThat(response.getActivityTasksList()).isEmpty();
    assertThat(response.hasWorkflowTask()).isFalse();
    unpauseRun(client, "second");
    assertThat(worker.pollActivity().getActivityId()).isEqualTo("charge");
  }

  @Test
  void runThatTriedToCloseStaysPausedAndAcceptsSignals() {
    client.startWorkflow(WORKFLOW_ID);
    var completion = worker.createCompletion(worker.pollWorkflowTask(RequestFactory.TASK_QUEUE));
    completion
        .addCommandsBuilder()
        .setCommandType(CommandType.COMMAND_TYPE_CONTINUE_AS_NEW_WORKFLOW_EXECUTION)
        .getContinueAsNewWorkflowExecutionCommandAttributesBuilder();
    pauseRun(client, "first");

    assertThatThrownBy(() -> worker.completeTask(completion))
        .hasMessageContaining("UnhandledCommand");

    client.signalWorkflow(WORKFLOW_ID, "arrived");
    assertThat(countRuns(client, "ExecutionStatus = 'Paused'")).isOne();
  }

  @Test
  void retryOfAPauseDoesNotUndoALaterUnpause() {
    client.startWorkflow(WORKFLOW_ID);
    pauseRun(client, "first");
    pauseRun(client, "first");
    assertThatThrownBy(() -> pauseRun(client, "other")).hasMessageContaining("already paused");
    unpauseRun(client, "first");

    pauseRun(client, "first");

    assertThatThrownBy(() -> unpauseRun(client, "other")).hasMessageContaining("not paused");
  }

  @Test
  void pausedRunRefusesQueriesAndUpdatesAndCanBeTerminated() {
    client.startWorkflow(WORKFLOW_ID);
    pauseRun(client, "first");
    WorkflowExecution execution = Runs.toExecution(WORKFLOW_ID, "");
    var query =
        QueryWorkflowRequest.newBuilder().setNamespace(Scenario.NAMESPACE).setExecution(execution);
    query.getQueryBuilder().setQueryType("state");
    var update =
        UpdateWorkflowExecutionRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setWorkflowExecution(execution);
    update.getRequestBuilder().getMetaBuilder().setUpdateId("change");
    update.getRequestBuilder().getInputBuilder().setName("change");

    assertThat(
            client
                .call(WorkflowServiceGrpc.getQueryWorkflowMethod(), query.build())
                .getQueryRejected()
                .getStatus())
        .isEqualTo(WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_PAUSED);
    assertThatThrownBy(
            () ->
                client.call(WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(), update.build()))
        .hasMessageContaining("is paused");
    client.terminateWorkflow(WORKFLOW_ID);
    assertThat(countRuns(client, "ExecutionStatus = 'Terminated'")).isOne();
    assertThat(countRuns(client, "ExecutionStatus = 'Paused'")).isZero();
  }

  private static long countRuns(ScenarioClient client, String query) {
    return client
        .call(
            WorkflowServiceGrpc.getCountWorkflowExecutionsMethod(),
            CountWorkflowExecutionsRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setQuery(query)
                .build())
        .getCount();
  }

  private static void pauseRun(ScenarioClient client, String requestId) {
    client.call(
        WorkflowServiceGrpc.getPauseWorkflowExecutionMethod(),
        PauseWorkflowExecutionRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setWorkflowId(WORKFLOW_ID)
            .setReason("bad build")
            .setRequestId(requestId)
            .build());
  }

  private static void unpauseRun(ScenarioClient client, String requestId) {
    client.call(
        WorkflowServiceGrpc.getUnpauseWorkflowExecutionMethod(),
        UnpauseWorkflowExecutionRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setWorkflowId(WORKFLOW_ID)
            .setRequestId(requestId)
            .build());
  }
}
