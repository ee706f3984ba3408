package dev.anabranch.systemtest.control;

import static io.temporal.api.enums.v1.WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING;
import static io.temporal.api.enums.v1.WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_USE_EXISTING;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getExecuteMultiOperationMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getPauseActivityMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getPauseWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getQueryWorkflowMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getResetActivityMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getResetWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getSignalWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getStartWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getUnpauseActivityMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getUnpauseWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getUpdateActivityOptionsMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getUpdateWorkflowExecutionOptionsMethod;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.BackgroundTaskHold;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.simulator.worker.WorkerOptions;
import dev.anabranch.systemtest.fixture.ManualTasks;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.ParentClosePolicy;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.enums.v1.WorkflowIdConflictPolicy;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.ExecuteMultiOperationRequest;
import io.temporal.api.workflowservice.v1.PauseActivityRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.ResetActivityRequest;
import io.temporal.api.workflowservice.v1.ResetWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UnpauseActivityRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionOptionsRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** A request ends after a few round trips, however quickly its workflow moves on. */
class MovingTargetTest extends PaymentFixture {
  private static final Duration ROUND_TRIP = Duration.ofMillis(150);
  private static final Duration START_INTERVAL = Duration.ofMillis(10);
  private static final Step SHORT_SLEEP = new Step.Sleep(Duration.ofMillis(30));
  private static final String CHILD_QUEUE = "children";

  private final RequestFactory requests = scenario.getRequests();

  enum Operation {
    REPLACE,
    UPDATE_WITH_START,
    CANCEL,
    TERMINATE,
    DELETE,
    UPDATE,
    SIGNAL,
    PAUSE,
    UNPAUSE,
    RESET,
    QUERY,
    READ_HISTORY,
    OVERRIDE,
    CHANGE_ACTIVITY_OPTIONS,
    PAUSE_ACTIVITY,
    UNPAUSE_ACTIVITY,
    RESET_ACTIVITY
  }

  enum Movement {
    STEP,
    CONTINUE_AS_NEW,
    RESTART
  }

  @BeforeEach
  void setRoundTrips() {
    scenario.getNetwork().setRoundTrip("east", "central", ROUND_TRIP);
    scenario.getNetwork().setRoundTrip("east", "west", ROUND_TRIP);
  }

  @CartesianTest
  void operationTakesFewRoundTripsWhileItsWorkflowMoves(
      @CartesianTest.Enum Operation operation,
      @CartesianTest.Enum Movement movement,
      @CartesianTest.Enum(names = {"JAVA", "CORE"}) WorkerOptions.Sdk sdk) {
    startWorker(sdk);
    if (movement != Movement.RESTART) {
      List<Step> cycle =
          List.of(
              Step.runActivity(),
              movement == Movement.STEP ? SHORT_SLEEP : new Step.ContinueAsNew());
      east.getClient()
          .startWorkflow(
              WORKFLOW_ID,
              Collections.nCopies(100, cycle).stream().flatMap(List::stream).toArray(Step[]::new));
    }
    moveWorkflow(movement, ROUND_TRIP);

    CompletableFuture<Code> code = sendOperation(operation);
    // A reset whose first read is outdated takes one further attempt.
    moveWorkflow(movement, ROUND_TRIP.multipliedBy(operation == Operation.RESET ? 4 : 3));

    assertThat(code).isDone();
    assertThat(code.join())
        .isIn(
            switch (operation) {
              case REPLACE, UPDATE_WITH_START, CANCEL, DELETE, RESET, QUERY, READ_HISTORY ->
                  List.of(Code.OK);
              case TERMINATE, UPDATE, SIGNAL, PAUSE, OVERRIDE ->
                  movement == Movement.RESTART
                      ? List.of(Code.OK, Code.NOT_FOUND)
                      : List.of(Code.OK);
              case UNPAUSE -> List.of(Code.FAILED_PRECONDITION, Code.NOT_FOUND);
              case CHANGE_ACTIVITY_OPTIONS, PAUSE_ACTIVITY, UNPAUSE_ACTIVITY, RESET_ACTIVITY ->
                  List.of(Code.OK, Code.NOT_FOUND);
            });
  }

  /** An activity is pending throughout, while signals add events and workflow tasks. */
  @CartesianTest
  void operationOnAPendingActivitySucceedsWhileItsWorkflowMoves(
      @CartesianTest.Enum(mode = CartesianTest.Enum.Mode.MATCH_ANY, names = ".*ACTIVITY.*")
          Operation operation,
      @CartesianTest.Enum(names = {"JAVA", "CORE"}) WorkerOptions.Sdk sdk) {
    startWorker(sdk);
    east.getClient().startWorkflow(WORKFLOW_ID, Step.runActivity(Duration.ofSeconds(10)));
    // While the run is open, each signal-with-start only signals it.
    restartWorkflow(ROUND_TRIP);
    String runId = getCurrentRunId(east);
    long historyLength = describeRun(east, runId).getHistoryLength();

    CompletableFuture<Code> code = sendOperation(operation);
    restartWorkflow(ROUND_TRIP.multipliedBy(3));

    assertThat(code).isCompletedWithValue(Code.OK);
    assertThat(describeRun(east, runId).getHistoryLength()).isGreaterThan(historyLength + 40);
  }

  @Test
  void parentTerminatesAChildThatKeepsContinuingAsNew() {
    east.getClient().startWorkflow("parent", AWAIT_RELEASE);
    Command.Builder start = ManualTasks.createChildStart(WORKFLOW_ID, CHILD_QUEUE).toBuilder();
    start
        .getStartChildWorkflowExecutionCommandAttributesBuilder()
        .setParentClosePolicy(ParentClosePolicy.PARENT_CLOSE_POLICY_TERMINATE);
    issueCommand(east, "parent", start.build());
    long deadlineNanos = scenario.getScheduler().getNowNanos() + ROUND_TRIP.toNanos() * 4;

    CompletableFuture<Code> close =
        sendAttempt(
            east, getTerminateWorkflowExecutionMethod(), requests.createTerminate("parent"));
    while (scenario.getScheduler().getNowNanos() < deadlineNanos
        && !describeRun(east, "").hasCloseTime()) {
      continueChild();
    }

    assertThat(close).isCompletedWithValue(Code.OK);
    assertThat(describeRun(east, "").getStatus())
        .isEqualTo(WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED);
  }

  @Test
  void resetSucceedsWhileSignalsArriveDuringEachRead() {
    String runId = startReplicatedWithWorker(AWAIT_RELEASE);
    CompletableFuture<Code> code =
        sendAttempt(
            east,
            getResetWorkflowExecutionMethod(),
            requests.createReset(RequestFactory.createExecution(WORKFLOW_ID, runId), 4));
    List<CompletableFuture<Code>> signalCodes = new ArrayList<>();

    for (int readCount = 0; readCount < 2; readCount++) {
      BackgroundTaskHold read =
          east.getNodes().getFirst().getMachine().holdBackgroundTask("HistoryReader");
      scenario.waitUntil("a read of the history", read::hasTask);
      signalCodes.add(
          sendAttempt(
              east,
              getSignalWorkflowExecutionMethod(),
              requests.createSignal(WORKFLOW_ID, "note")));
      scenario.runFor(Duration.ofMillis(100));
      read.releaseTask();
    }
    BackgroundTaskHold thirdRead =
        east.getNodes().getFirst().getMachine().holdBackgroundTask("HistoryReader");
    scenario.runFor(ROUND_TRIP.multipliedBy(2));

    assertThat(code).isCompletedWithValue(Code.OK);
    assertThat(thirdRead.hasTask()).isFalse();
    assertThat(signalCodes).allMatch(each -> each.getNow(Code.UNKNOWN) == Code.OK);
    scenario.awaitReplication();
    assertThat(getSignals(central)).hasSize(2);
  }

  @Test
  void signalsThatWaitForAResetKeepTheirOrder() {
    String runId = startReplicatedWithWorker(AWAIT_RELEASE);
    CompletableFuture<Code> code =
        sendAttempt(
            east,
            getResetWorkflowExecutionMethod(),
            requests.createReset(RequestFactory.createExecution(WORKFLOW_ID, runId), 4));
    List<String> signalIds = new ArrayList<>();
    List<CompletableFuture<Code>> signalCodes = new ArrayList<>();

    for (int readCount = 0; readCount < 2; readCount++) {
      BackgroundTaskHold read =
          east.getNodes().getFirst().getMachine().holdBackgroundTask("HistoryReader");
      scenario.waitUntil("a read of the history", read::hasTask);
      for (int index = 0; index < 3; index++) {
        var signal = requests.createSignal(WORKFLOW_ID, "note");
        signalIds.add(signal.getRequestId());
        signalCodes.add(sendAttempt(east, getSignalWorkflowExecutionMethod(), signal));
        scenario.runFor(Duration.ofMillis(50));
      }
      read.releaseTask();
    }
    scenario.runFor(ROUND_TRIP.multipliedBy(2));

    assertThat(code).isCompletedWithValue(Code.OK);
    assertThat(signalCodes).allMatch(each -> each.getNow(Code.UNKNOWN) == Code.OK);
    assertThat(getSignals(east)).isEqualTo(signalIds);
  }

  @Test
  void coreWorkerAnswersAQueryBetweenShortSteps() {
    east.startWorker(WorkerOptions.CORE);
    east.getClient()
        .startWorkflow(WORKFLOW_ID, Collections.nCopies(100, SHORT_SLEEP).toArray(Step[]::new));

    scenario.runFor(ROUND_TRIP.plusMillis(15));

    CompletableFuture<Code> code =
        sendAttempt(east, getQueryWorkflowMethod(), requests.createQuery(WORKFLOW_ID));
    scenario.runFor(ROUND_TRIP.multipliedBy(2));

    assertThat(code).isCompletedWithValue(Code.OK);
  }

  @Test
  void queryTravelsWithTheFirstTaskOfTheNextRun() {
    ManualTasks.startWorkflow(scenario, WORKFLOW_ID, RequestFactory.TASK_QUEUE.getName());
    PollWorkflowTaskQueueResponse firstTask = pollWorkflowTask(east);
    east.getClient()
        .getChannel()
        .sendCall(
            getQueryWorkflowMethod(), requests.createQuery(WORKFLOW_ID), Duration.ofSeconds(10));
    var nextTask =
        sendCall(
            east,
            getPollWorkflowTaskQueueMethod(),
            PollWorkflowTaskQueueRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setTaskQueue(RequestFactory.TASK_QUEUE)
                .build());
    scenario.runFor(START_INTERVAL);

    east.getClient()
        .call(
            getRespondWorkflowTaskCompletedMethod(),
            RespondWorkflowTaskCompletedRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setTaskToken(firstTask.getTaskToken())
                .addCommands(ManualTasks.createContinueAsNew())
                .build());

    assertThat(scenario.getScheduler().awaitResult(nextTask).getQueriesMap()).hasSize(1);
  }

  private void startWorker(WorkerOptions.Sdk sdk) {
    east.startWorker(sdk == WorkerOptions.Sdk.JAVA ? WorkerOptions.JAVA : WorkerOptions.CORE);
  }

  private void continueChild() {
    ManualTasks.completeTask(
        east.getClient(), CHILD_QUEUE, List.of(ManualTasks.createContinueAsNew()));
    scenario.runFor(ROUND_TRIP.dividedBy(4));
  }

  private void moveWorkflow(Movement movement, Duration duration) {
    if (movement == Movement.RESTART) {
      restartWorkflow(duration);
    } else {
      scenario.runFor(duration);
    }
  }

  /** Each chain ends after {@link #SHORT_SLEEP}, and the next signal starts another. */
  private void restartWorkflow(Duration duration) {
    for (long index = 0; index < duration.dividedBy(START_INTERVAL); index++) {
      east.getClient()
          .getChannel()
          .sendCall(
              getSignalWithStartWorkflowExecutionMethod(),
              requests.createSignalWithStart(WORKFLOW_ID, createInput(), "note"),
              Duration.ofSeconds(10));
      scenario.runFor(START_INTERVAL);
    }
  }

  private CompletableFuture<Code> sendOperation(Operation operation) {
    WorkflowExecution execution = RequestFactory.createExecution(WORKFLOW_ID, "");
    return switch (operation) {
      case REPLACE ->
          sendAttempt(
              east,
              getStartWorkflowExecutionMethod(),
              createStart(WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING));
      case UPDATE_WITH_START -> {
        var request = ExecuteMultiOperationRequest.newBuilder().setNamespace(Scenario.NAMESPACE);
        request
            .addOperationsBuilder()
            .setStartWorkflow(createStart(WORKFLOW_ID_CONFLICT_POLICY_USE_EXISTING));
        request.addOperationsBuilder().setUpdateWorkflow(requests.createUpdate(WORKFLOW_ID, "add"));
        yield sendAttempt(east, getExecuteMultiOperationMethod(), request.build());
      }
      case CANCEL ->
          sendAttempt(
              east, getRequestCancelWorkflowExecutionMethod(), requests.createCancel(WORKFLOW_ID));
      case TERMINATE ->
          sendAttempt(
              east, getTerminateWorkflowExecutionMethod(), requests.createTerminate(WORKFLOW_ID));
      case DELETE ->
          sendAttempt(east, getDeleteWorkflowExecutionMethod(), requests.createDelete(execution));
      case UPDATE ->
          sendAttempt(
              east, getUpdateWorkflowExecutionMethod(), requests.createUpdate(WORKFLOW_ID, "add"));
      case SIGNAL ->
          sendAttempt(
              east, getSignalWorkflowExecutionMethod(), requests.createSignal(WORKFLOW_ID, "note"));
      case PAUSE ->
          sendAttempt(east, getPauseWorkflowExecutionMethod(), requests.createPause(WORKFLOW_ID));
      case UNPAUSE ->
          sendAttempt(
              east, getUnpauseWorkflowExecutionMethod(), requests.createUnpause(WORKFLOW_ID));
      case RESET -> sendAttempt(east, getResetWorkflowExecutionMethod(), createResetOfCurrentRun());
      case QUERY -> sendAttempt(east, getQueryWorkflowMethod(), requests.createQuery(WORKFLOW_ID));
      case READ_HISTORY ->
          sendAttempt(
              east,
              getGetWorkflowExecutionHistoryMethod(),
              requests.createHistoryRequest(execution));
      case OVERRIDE ->
          sendAttempt(east, getUpdateWorkflowExecutionOptionsMethod(), createOverride(execution));
      case CHANGE_ACTIVITY_OPTIONS, PAUSE_ACTIVITY, UNPAUSE_ACTIVITY, RESET_ACTIVITY ->
          sendActivityOperation(operation, execution);
    };
  }

  private CompletableFuture<Code> sendActivityOperation(
      Operation operation, WorkflowExecution execution) {
    return switch (operation) {
      case CHANGE_ACTIVITY_OPTIONS ->
          sendAttempt(
              east,
              getUpdateActivityOptionsMethod(),
              requests.createActivityOptionsUpdate(WORKFLOW_ID, Step.ACTIVITY_TYPE));
      case PAUSE_ACTIVITY ->
          sendAttempt(
              east,
              getPauseActivityMethod(),
              PauseActivityRequest.newBuilder()
                  .setNamespace(Scenario.NAMESPACE)
                  .setExecution(execution)
                  .setType(Step.ACTIVITY_TYPE)
                  .build());
      case UNPAUSE_ACTIVITY ->
          sendAttempt(
              east,
              getUnpauseActivityMethod(),
              UnpauseActivityRequest.newBuilder()
                  .setNamespace(Scenario.NAMESPACE)
                  .setExecution(execution)
                  .setType(Step.ACTIVITY_TYPE)
                  .build());
      default ->
          sendAttempt(
              east,
              getResetActivityMethod(),
              ResetActivityRequest.newBuilder()
                  .setNamespace(Scenario.NAMESPACE)
                  .setExecution(execution)
                  .setType(Step.ACTIVITY_TYPE)
                  .build());
    };
  }

  private ResetWorkflowExecutionRequest createResetOfCurrentRun() {
    String runId = getCurrentRunId(east);
    scenario.runFor(START_INTERVAL.multipliedBy(2));
    HistoryEvent completion =
        east.getClient().getHistory(WORKFLOW_ID, runId).stream()
            .filter(HistoryEvent::hasWorkflowTaskCompletedEventAttributes)
            .findFirst()
            .orElseThrow();
    return requests.createReset(
        RequestFactory.createExecution(WORKFLOW_ID, runId), completion.getEventId());
  }

  private static UpdateWorkflowExecutionOptionsRequest createOverride(WorkflowExecution execution) {
    var request =
        UpdateWorkflowExecutionOptionsRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setWorkflowExecution(execution);
    request
        .getWorkflowExecutionOptionsBuilder()
        .getVersioningOverrideBuilder()
        .setAutoUpgrade(true);
    request.getUpdateMaskBuilder().addPaths("versioning_override");
    return request.build();
  }

  private StartWorkflowExecutionRequest createStart(WorkflowIdConflictPolicy policy) {
    return requests.createStart(WORKFLOW_ID, createInput()).toBuilder()
        .setWorkflowIdConflictPolicy(policy)
        .build();
  }

  private Payloads createInput() {
    return scenario.getScripts().registerScript(List.of(SHORT_SLEEP));
  }
}
