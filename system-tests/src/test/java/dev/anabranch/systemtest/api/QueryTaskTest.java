package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.util.Durations;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.api.frontend.CallHeaders;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.client.SiteBalancer;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.enums.v1.QueryResultType;
import io.temporal.api.enums.v1.TaskQueueKind;
import io.temporal.api.enums.v1.WorkflowTaskFailedCause;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.taskqueue.v1.StickyExecutionAttributes;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.QueryWorkflowRequest;
import io.temporal.api.workflowservice.v1.QueryWorkflowResponse;
import io.temporal.api.workflowservice.v1.RespondQueryTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskFailedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No worker answers or decides from a history or a cache that is outdated. */
class QueryTaskTest {
  private static final String WORKFLOW_ID = "shipment";
  private static final Duration QUERY_TIMEOUT = Duration.ofMinutes(1);
  private static final TaskQueue STICKY_QUEUE =
      TaskQueue.newBuilder()
          .setName("sticky")
          .setKind(TaskQueueKind.TASK_QUEUE_KIND_STICKY)
          .setNormalName(RequestFactory.TASK_QUEUE.getName())
          .build();

  private final Scenario scenario = Scenario.start(ScenarioOptions.DEFAULT.withNodesPerSite(1));
  private final ManualWorker worker = new ManualWorker(scenario, "east", "worker");
  private final ScenarioClient client = worker.getClient();

  @Test
  void replyIsRefusedAfterALaterWorkflowTaskAndStillAnswersItsQuery() {
    worker.scheduleActivities(WORKFLOW_ID, List.of());
    CompletableFuture<QueryWorkflowResponse> answer = startQuery(client);
    PollWorkflowTaskQueueResponse queryTask = worker.pollWorkflowTask(RequestFactory.TASK_QUEUE);
    client.signalWorkflow(WORKFLOW_ID, "tracking");
    completeNextTask(worker);

    assertReplyIsRefused(client, queryTask, "");
    assertThat(awaitText(answer)).isEmpty();
  }

  @Test
  void replyIsRefusedWhileALaterWorkflowTaskRuns() {
    worker.scheduleActivities(WORKFLOW_ID, List.of());
    Futures.logUnexpectedFailure(startQuery(client));
    PollWorkflowTaskQueueResponse queryTask = worker.pollWorkflowTask(RequestFactory.TASK_QUEUE);
    client.signalWorkflow(WORKFLOW_ID, "tracking");
    worker.pollWorkflowTask(RequestFactory.TASK_QUEUE);

    assertReplyIsRefused(client, queryTask, "");
  }

  @Test
  void replyIsRefusedAfterTheRunHasBeenSuperseded() {
    worker.scheduleActivities(WORKFLOW_ID, List.of());
    Futures.logUnexpectedFailure(startQuery(client));
    PollWorkflowTaskQueueResponse queryTask = worker.pollWorkflowTask(RequestFactory.TASK_QUEUE);
    client.terminateWorkflow(WORKFLOW_ID);
    client.startWorkflow(WORKFLOW_ID);

    assertReplyIsRefused(client, queryTask, "");
  }

  @Test
  void oversizedCompletionTerminatesTheRunOnlyIfItsTaskCarriedNoQuery() {
    worker.scheduleActivities(WORKFLOW_ID, List.of());
    client.signalWorkflow(WORKFLOW_ID, "tracking");
    Futures.logUnexpectedFailure(startQuery(client));
    scenario.runFor(Duration.ofMillis(100));
    PollWorkflowTaskQueueResponse task = worker.pollWorkflowTask(RequestFactory.TASK_QUEUE);
    assertThat(task.getQueriesCount()).isEqualTo(1);

    assertThat(reportOversizedCompletion(task))
        .isEqualTo(EventType.EVENT_TYPE_WORKFLOW_TASK_FAILED);
    PollWorkflowTaskQueueResponse retry = worker.pollWorkflowTask(RequestFactory.TASK_QUEUE);
    assertThat(retry.getQueriesCount()).isZero();
    assertThat(reportOversizedCompletion(retry))
        .isEqualTo(EventType.EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED);
  }

  @Test
  void queryTaskNeverHasTheEventsOfAPendingWorkflowTask() {
    worker.scheduleActivities(WORKFLOW_ID, List.of());
    Futures.logUnexpectedFailure(startQuery(client));
    scenario.runFor(Duration.ofMillis(100));
    client.signalWorkflow(WORKFLOW_ID, "tracking");

    PollWorkflowTaskQueueResponse task = worker.pollWorkflowTask(RequestFactory.TASK_QUEUE);

    assertThat(task.hasQuery()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void waitingQueryMovesToTheRunThatIsCurrentAfterASwitch(boolean isAtomic) {
    worker.scheduleActivities(WORKFLOW_ID, List.of());
    client.signalWorkflow(WORKFLOW_ID, "tracking");
    scenario.awaitReplication();
    NetworkFault hold = holdReplicationOfCentral();
    NetworkFault eastHold = scenario.getSite("east").holdReplication();
    client.signalWorkflow(WORKFLOW_ID, "tracking");
    ScenarioClient central = scenario.getSite("central").getClient();
    central.failOverByForce();
    String laterRunId =
        closeAndRestartRun(new ManualWorker(scenario, "central", "central-worker"), isAtomic);
    ManualWorker westWorker = new ManualWorker(scenario, "west", "west-worker");
    westWorker.getClient().failOverByForce();
    eastHold.heal();
    westWorker
        .getClient()
        .awaitEvents(WORKFLOW_ID, EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED, 2);
    Futures.logUnexpectedFailure(startQuery(westWorker.getClient()));
    scenario.runFor(Duration.ofMillis(100));
    hold.heal();
    scenario.awaitReplication();
    scenario.runFor(Duration.ofSeconds(1));

    PollWorkflowTaskQueueResponse task = westWorker.pollWorkflowTask(RequestFactory.TASK_QUEUE);

    assertThat(task.getWorkflowExecution().getRunId()).isEqualTo(laterRunId);
    assertThat(task.getQueriesCount()).isOne();
  }

  @Test
  void waitingQueryMovesFromATerminatedRunToTheNextOne() {
    worker.scheduleActivities(WORKFLOW_ID, List.of());
    client.signalWorkflow(WORKFLOW_ID, "tracking");
    Futures.logUnexpectedFailure(startQuery(client));
    scenario.runFor(Duration.ofMillis(100));

    client.terminateWorkflow(WORKFLOW_ID);
    String laterRunId = client.startWorkflow(WORKFLOW_ID);

    PollWorkflowTaskQueueResponse task = worker.pollWorkflowTask(RequestFactory.TASK_QUEUE);
    assertThat(task.getWorkflowExecution().getRunId()).isEqualTo(laterRunId);
    assertThat(task.getQueriesCount()).isOne();
  }

  @Test
  void heartbeatOfAWorkerWithoutAStickyQueueIsAnsweredWithOnlyTheNewEvents() {
    client.startWorkflow(WORKFLOW_ID);
    var heartbeat =
        worker
            .createCompletion(worker.pollWorkflowTask(RequestFactory.TASK_QUEUE))
            .setForceCreateNewWorkflowTask(true)
            .setReturnNewWorkflowTask(true);

    var response =
        client.call(WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(), heartbeat.build());

    assertThat(response.getWorkflowTask().getHistory().getEventsList())
        .extracting(HistoryEvent::getEventId)
        .containsExactly(4L, 5L, 6L);
  }

  @Test
  void repeatedWorkflowTaskCarriesNoQueryThatArrivedAfterItsStart() {
    var start =
        scenario.getRequests().createStart(WORKFLOW_ID, Payloads.getDefaultInstance()).toBuilder()
            .setRequestEagerExecution(true)
            .build();
    SiteBalancer balancer = scenario.getSite("east").getBalancer();
    balancer.setResponseLossProbability(1);
    assertThatThrownBy(
            () -> client.callOnce(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start))
        .hasMessageContaining("response lost");
    balancer.setResponseLossProbability(0);
    client.signalWorkflow(WORKFLOW_ID, "tracking");
    Futures.logUnexpectedFailure(startQuery(client));
    scenario.runFor(Duration.ofMillis(100));

    var response = client.call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start);

    assertThat(response.getEagerWorkflowTask().getStartedEventId()).isEqualTo(3);
    assertThat(response.getEagerWorkflowTask().getQueriesMap()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"temporal-java, 0", "temporal-go, 0", "temporal-typescript, 4"})
  void stickyQueryTaskHasTheHistoryIfTheSdkIgnoresRefusals(String sdkName, int eventCount) {
    startStickyWorkflow();
    scenario.runFor(Duration.ofSeconds(1));
    var headers = new CallHeaders(sdkName, true, "", true);
    var poll =
        PollWorkflowTaskQueueRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskQueue(STICKY_QUEUE)
            .setIdentity("worker")
            .build();
    ApiChannel channel = scenario.getSite("east").getBalancer().openChannel(headers);
    var task =
        channel.call(WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod(), poll, QUERY_TIMEOUT);

    Futures.logUnexpectedFailure(startQuery(client));

    assertThat(scenario.getScheduler().awaitResult(task).getHistory().getEventsCount())
        .isEqualTo(eventCount);
  }

  /** Core replays Completed and Scheduled as a heartbeat, with the values of the later task. */
  @Test
  void queryUnderLagKeepsTheHistoryLengthOfThePreviousTask() {
    NetworkFault hold = scenario.getSite("east").holdReplication();
    worker.scheduleActivities(WORKFLOW_ID, List.of());
    var poll = startCorePoll();
    Futures.logUnexpectedFailure(startQuery(client));
    scenario.runFor(Duration.ofSeconds(3));
    assertThat(poll).isNotDone();

    hold.heal();

    PollWorkflowTaskQueueResponse task = scenario.getScheduler().awaitResult(poll);
    assertThat(task.hasQuery()).isTrue();
    assertThat(task.getHistory().getEventsList())
        .hasSize(4)
        .isEqualTo(client.getHistory(WORKFLOW_ID, ""));
  }

  @Test
  void queryUnderLagIsCarriedByAWorkflowTaskIfThePreviousOneHadACommand() {
    scenario.getSite("east").holdReplication();
    worker.scheduleActivities(WORKFLOW_ID, List.of(ManualWorker.createActivity("book", 0)));
    var poll = startCorePoll();
    Futures.logUnexpectedFailure(startQuery(client));

    PollWorkflowTaskQueueResponse task = scenario.getScheduler().awaitResult(poll);
    var completion = worker.createCompletion(task);
    completion.getCapabilitiesBuilder().setDiscardSpeculativeWorkflowTaskWithEvents(true);
    worker.completeTask(completion);

    assertThat(task.getQueriesCount()).isOne();
    assertThat(client.getHistory(WORKFLOW_ID, "")).hasSize(5);
  }

  @Test
  void taskOfAWithdrawnUpdateCarriesNoQueryAndIsRefusedSoThatItsWorkerEvictsTheRun() {
    worker.scheduleActivities(WORKFLOW_ID, List.of());
    var update = scenario.getRequests().createUpdate(WORKFLOW_ID, "hold");
    var _ =
        client
            .getChannel()
            .call(
                WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(),
                update,
                Duration.ofSeconds(1));
    scenario.runFor(Duration.ofSeconds(2));
    ManualWorker westWorker = new ManualWorker(scenario, "west", "west-worker");
    westWorker.getClient().failOverByForce();
    Futures.logUnexpectedFailure(startQuery(westWorker.getClient()));
    scenario.runFor(Duration.ofMillis(100));

    PollWorkflowTaskQueueResponse task = westWorker.pollWorkflowTask(RequestFactory.TASK_QUEUE);

    assertThat(task.getQueriesCount()).isZero();
    assertThatThrownBy(() -> westWorker.completeTask(westWorker.createCompletion(task)))
        .hasMessageContaining("it is discarded");
    assertThat(westWorker.getClient().getHistory(WORKFLOW_ID, "")).hasSize(4);
    assertThat(westWorker.pollWorkflowTask(RequestFactory.TASK_QUEUE).hasQuery()).isTrue();
  }

  private CompletableFuture<PollWorkflowTaskQueueResponse> startCorePoll() {
    var poll =
        PollWorkflowTaskQueueRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskQueue(RequestFactory.TASK_QUEUE)
            .setIdentity("other-worker")
            .build();
    var headers = new CallHeaders("temporal-python", true, "", true);
    ApiChannel channel = scenario.getSite("east").getBalancer().openChannel(headers);
    return channel.call(WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod(), poll, QUERY_TIMEOUT);
  }

  @Test
  void stickyQueryTaskHasTheHistoryWhileAnySiteWouldReturnAnOlderOne() {
    scenario.getNetwork().holdFrames(Route.matchReplication().and(Route.matchSite("west")));
    startStickyWorkflow();
    scenario.runFor(Duration.ofSeconds(1));
    var task = worker.startWorkflowPoll(STICKY_QUEUE);

    Futures.logUnexpectedFailure(startQuery(client));

    assertThat(scenario.getScheduler().awaitResult(task).getHistory().getEventsCount())
        .isEqualTo(4);
  }

  @Test
  void replyFromAHistoryThatHasRolledBackIsDiscarded() {
    worker.scheduleActivities(WORKFLOW_ID, List.of());
    scenario.awaitReplication();
    NetworkFault hold = holdReplicationOfCentral();
    NetworkFault eastHold = scenario.getSite("east").holdReplication();
    String losingSignal = client.signalWorkflow(WORKFLOW_ID, "tracking").getRequestId();
    completeNextTask(worker);
    ScenarioClient central = scenario.getSite("central").getClient();
    central.failOverByForce();
    String winningSignal = central.signalWorkflow(WORKFLOW_ID, "tracking").getRequestId();
    ManualWorker westWorker = new ManualWorker(scenario, "west", "west-worker");
    ScenarioClient west = westWorker.getClient();
    west.failOverByForce();
    eastHold.heal();
    west.awaitEvents(WORKFLOW_ID, EventType.EVENT_TYPE_WORKFLOW_TASK_COMPLETED, 2);
    CompletableFuture<QueryWorkflowResponse> answer = startQuery(west);
    var queryTask = westWorker.pollWorkflowTask(RequestFactory.TASK_QUEUE);
    hold.heal();
    west.awaitEvents(WORKFLOW_ID, EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED, 2);

    assertReplyIsRefused(west, queryTask, losingSignal);
    scenario.getSite("west").startWorker();

    assertThat(awaitText(answer)).isEqualTo(winningSignal + "," + losingSignal);
  }

  @Test
  void stickyWorkflowTaskThatSpansAForcedFailoverRunsAgainWithTheFullHistory() {
    startStickyWorkflow();
    client.signalWorkflow(WORKFLOW_ID, "tracking");
    PollWorkflowTaskQueueResponse task = worker.pollWorkflowTask(STICKY_QUEUE);
    scenario.awaitReplication();
    ManualWorker movedWorker = new ManualWorker(scenario, "west", "worker");
    movedWorker.getClient().failOverByForce();

    assertThatThrownBy(() -> movedWorker.completeTask(movedWorker.createCompletion(task)))
        .hasMessageContaining("before a forced failover");
    assertThat(
            movedWorker
                .pollWorkflowTask(RequestFactory.TASK_QUEUE)
                .getHistory()
                .getEvents(0)
                .getEventId())
        .isOne();
  }

  /** Closes the run and starts another, in one transition if {@code isAtomic}. */
  private static String closeAndRestartRun(ManualWorker closer, boolean isAtomic) {
    var completion = closer.createCompletion(closer.pollWorkflowTask(RequestFactory.TASK_QUEUE));
    Command.Builder command = completion.addCommandsBuilder();
    if (isAtomic) {
      command
          .setCommandType(CommandType.COMMAND_TYPE_CONTINUE_AS_NEW_WORKFLOW_EXECUTION)
          .getContinueAsNewWorkflowExecutionCommandAttributesBuilder();
    } else {
      command
          .setCommandType(CommandType.COMMAND_TYPE_COMPLETE_WORKFLOW_EXECUTION)
          .getCompleteWorkflowExecutionCommandAttributesBuilder();
    }
    closer.completeTask(completion);
    ScenarioClient sender = closer.getClient();
    return isAtomic
        ? sender.describeRun(WORKFLOW_ID, "").getWorkflowExecutionInfo().getExecution().getRunId()
        : sender.startWorkflow(WORKFLOW_ID);
  }

  private NetworkFault holdReplicationOfCentral() {
    return scenario
        .getNetwork()
        .holdFrames(Route.matchReplication().and(Route.matchSite("central")));
  }

  private void startStickyWorkflow() {
    var start =
        scenario.getRequests().createStart(WORKFLOW_ID, Payloads.getDefaultInstance()).toBuilder()
            .setWorkflowTaskTimeout(Durations.fromMinutes(1));
    client.call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start.build());
    worker.completeTask(
        worker
            .createCompletion(worker.pollWorkflowTask(RequestFactory.TASK_QUEUE))
            .setStickyAttributes(
                StickyExecutionAttributes.newBuilder().setWorkerTaskQueue(STICKY_QUEUE)));
  }

  private static void completeNextTask(ManualWorker worker) {
    worker.completeTask(
        worker.createCompletion(worker.pollWorkflowTask(RequestFactory.TASK_QUEUE)));
  }

  private CompletableFuture<QueryWorkflowResponse> startQuery(ScenarioClient sender) {
    QueryWorkflowRequest request = scenario.getRequests().createQuery(WORKFLOW_ID);
    return sender
        .getChannel()
        .call(WorkflowServiceGrpc.getQueryWorkflowMethod(), request, QUERY_TIMEOUT);
  }

  /** Returns the type of the run's last event after the report. */
  private EventType reportOversizedCompletion(PollWorkflowTaskQueueResponse task) {
    client.callOnce(
        WorkflowServiceGrpc.getRespondWorkflowTaskFailedMethod(),
        RespondWorkflowTaskFailedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(task.getTaskToken())
            .setCause(WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_GRPC_MESSAGE_TOO_LARGE)
            .build());
    return client.getHistory(WORKFLOW_ID, "").getLast().getEventType();
  }

  private String awaitText(CompletableFuture<QueryWorkflowResponse> answer) {
    return TextPayloads.decodeText(scenario.getScheduler().awaitResult(answer).getQueryResult());
  }

  private static void assertReplyIsRefused(
      ScenarioClient sender, PollWorkflowTaskQueueResponse task, String text) {
    assertThat(task.hasQuery()).isTrue();
    assertThatThrownBy(() -> sendReply(sender, task, text))
        .isInstanceOfSatisfying(
            ApiException.class, error -> assertThat(error.getCode()).isEqualTo(Code.NOT_FOUND))
        .hasMessageContaining("outdated");
  }

  private static void sendReply(
      ScenarioClient sender, PollWorkflowTaskQueueResponse task, String text) {
    sender.callOnce(
        WorkflowServiceGrpc.getRespondQueryTaskCompletedMethod(),
        RespondQueryTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(task.getTaskToken())
            .setCompletedType(QueryResultType.QUERY_RESULT_TYPE_ANSWERED)
            .setQueryResult(TextPayloads.encodeText(text))
            .build());
  }
}
