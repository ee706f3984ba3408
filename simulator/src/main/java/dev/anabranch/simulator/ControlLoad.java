package dev.anabranch.simulator;

import static io.temporal.api.enums.v1.UpdateWorkflowExecutionLifecycleStage.UPDATE_WORKFLOW_EXECUTION_LIFECYCLE_STAGE_ACCEPTED;
import static io.temporal.api.enums.v1.WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_FAIL;
import static io.temporal.api.enums.v1.WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING;
import static io.temporal.api.enums.v1.WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_USE_EXISTING;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getCreateScheduleMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getDeleteScheduleMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getExecuteMultiOperationMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getPatchScheduleMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getPollWorkflowExecutionUpdateMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getSignalWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getStartBatchOperationMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getStartWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getStopBatchOperationMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getUpdateActivityOptionsMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getUpdateScheduleMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod;

import dev.anabranch.simulator.client.JobRequests;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.worker.Commands;
import dev.anabranch.simulator.worker.Step;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.WorkflowIdConflictPolicy;
import io.temporal.api.workflowservice.v1.CreateScheduleRequest;
import io.temporal.api.workflowservice.v1.ExecuteMultiOperationRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowExecutionUpdateRequest;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Adds control operations of every kind, among starts and signals. The workflow IDs change over
 * time, so that a lag window often holds the first start of an ID.
 */
public final class ControlLoad {
  private static final int CONCURRENT_WORKFLOW_COUNT = 4;
  private static final int OPERATIONS_PER_NEW_WORKFLOW = 25;
  private static final int MAX_INTERVAL_MILLIS = 300;
  private static final int MAX_FOLLOW_UP_MILLIS = 1_500;
  private static final int SCHEDULE_ACTION_COUNT = 2;
  private static final List<String> UPDATE_NAMES =
      List.of(
          "amend",
          Commands.REJECTED_UPDATE_NAME,
          Commands.ACTIVITY_UPDATE_NAME,
          Commands.ACTIVITY_UPDATE_NAME);
  private static final List<WorkflowIdConflictPolicy> CONFLICT_POLICIES =
      List.of(
          WORKFLOW_ID_CONFLICT_POLICY_FAIL,
          WORKFLOW_ID_CONFLICT_POLICY_FAIL,
          WORKFLOW_ID_CONFLICT_POLICY_USE_EXISTING,
          WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING);

  private final Scenario scenario;
  private final Workload workload;
  private final RequestFactory requests;
  private final JobRequests jobRequests;
  private final WeightedChoice<Operation> operations;

  /** Independent of the scheduler's generator, so that a seed keeps its deployment and faults. */
  private final SplittableRandom random;

  private int operationCount;

  /** Each seed enables starts, signals and about two thirds of the others. */
  private enum Operation {
    START(4),
    SIGNAL(6),
    SIGNAL_WITH_START(4),
    UPDATE(4),
    UPDATE_WITH_START(2),
    CANCEL(1),
    TERMINATE(1),
    RESET(1),
    DELETE(1),
    UPDATE_ACTIVITY_OPTIONS(1),
    CHANGE_SCHEDULE(2),
    START_BATCH(1);

    private final int weight;

    Operation(int weight) {
      this.weight = weight;
    }
  }

  public ControlLoad(Scenario scenario, Workload workload) {
    this.scenario = scenario;
    this.workload = workload;
    this.requests = scenario.getRequests();
    this.jobRequests = new JobRequests(requests);
    this.random = new SplittableRandom(Long.reverse(scenario.getScheduler().getSeed()));
    this.operations =
        new WeightedChoice<>(
            random,
            List.of(Operation.values()),
            operation ->
                operation == Operation.START
                        || operation == Operation.SIGNAL
                        || random.nextInt(3) > 0
                    ? operation.weight
                    : 0);
  }

  /** Runs until the workload stops. */
  public void start() {
    workload.scheduleOperation(
        drawDuration(MAX_INTERVAL_MILLIS),
        () -> {
          operationCount++;
          runOperation(operations.drawItem(), drawWorkflowId());
          start();
        });
  }

  private void runOperation(Operation operation, String workflowId) {
    switch (operation) {
      case START -> workload.sendWrite(getStartWorkflowExecutionMethod(), drawStart(workflowId));
      case SIGNAL ->
          workload.sendWrite(
              getSignalWorkflowExecutionMethod(),
              requests.createSignal(workflowId, drawSignalName()));
      case SIGNAL_WITH_START -> sendSignalWithStart(workflowId);
      case UPDATE ->
          sendUpdate(drawUpdate(workflowId).setWorkflowExecution(drawTarget(workflowId)).build());
      case UPDATE_WITH_START -> {
        var request =
            ExecuteMultiOperationRequest.newBuilder().setNamespace(requests.getNamespace());
        request.addOperationsBuilder().setStartWorkflow(drawStart(workflowId));
        request.addOperationsBuilder().setUpdateWorkflow(drawUpdate(workflowId));
        workload.sendWrite(getExecuteMultiOperationMethod(), request.build());
      }
      case CANCEL ->
          workload.sendWrite(
              getRequestCancelWorkflowExecutionMethod(),
              requests.createCancel(workflowId).toBuilder()
                  .setWorkflowExecution(drawTarget(workflowId))
                  .build());
      case TERMINATE ->
          workload.sendWrite(
              getTerminateWorkflowExecutionMethod(),
              requests.createTerminate(workflowId).toBuilder()
                  .setWorkflowExecution(drawTarget(workflowId))
                  .build());
      case RESET -> workload.resetWorkflow(workflowId);
      case DELETE ->
          workload.sendWrite(
              getDeleteWorkflowExecutionMethod(), requests.createDelete(drawTarget(workflowId)));
      case UPDATE_ACTIVITY_OPTIONS ->
          workload.sendWrite(
              getUpdateActivityOptionsMethod(),
              requests.createActivityOptionsUpdate(workflowId, Step.ACTIVITY_TYPE));
      case CHANGE_SCHEDULE -> changeSchedule(Scenario.NAMESPACE + "-control-schedule");
      case START_BATCH -> startBatch(workflowId);
    }
  }

  private void sendSignalWithStart(String workflowId) {
    var request =
        requests.createSignalWithStart(workflowId, drawInput(), drawSignalName()).toBuilder();
    if (random.nextInt(5) == 0) {
      request.setWorkflowIdConflictPolicy(WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING);
    }
    workload.sendWrite(getSignalWithStartWorkflowExecutionMethod(), request.build());
  }

  /** Another client polls for the outcome, which can overtake the update's own answer. */
  private void sendUpdate(UpdateWorkflowExecutionRequest update) {
    workload.sendWrite(getUpdateWorkflowExecutionMethod(), update);
    var poll =
        PollWorkflowExecutionUpdateRequest.newBuilder()
            .setNamespace(requests.getNamespace())
            .setWaitPolicy(update.getWaitPolicy());
    poll.getUpdateRefBuilder()
        .setWorkflowExecution(update.getWorkflowExecution())
        .setUpdateId(update.getRequest().getMeta().getUpdateId());
    workload.scheduleOperation(
        drawDuration(MAX_FOLLOW_UP_MILLIS),
        () -> workload.sendWrite(getPollWorkflowExecutionUpdateMethod(), poll.build()));
  }

  private void changeSchedule(String scheduleId) {
    CreateScheduleRequest creation =
        requests.createSchedule(
            scheduleId,
            drawInput(),
            Duration.ofSeconds(random.nextInt(1, 4)),
            SCHEDULE_ACTION_COUNT);
    switch (random.nextInt(8)) {
      case 0 ->
          workload.sendWrite(
              getDeleteScheduleMethod(), jobRequests.createScheduleDeletion(scheduleId));
      case 1 ->
          workload.sendWrite(
              getPatchScheduleMethod(), jobRequests.createScheduleTrigger(scheduleId));
      case 2, 3 ->
          workload.sendWrite(
              getPatchScheduleMethod(),
              jobRequests.createSchedulePause(scheduleId, random.nextBoolean()));
      case 4 ->
          workload.sendWrite(getUpdateScheduleMethod(), jobRequests.createScheduleUpdate(creation));
      default -> workload.sendWrite(getCreateScheduleMethod(), creation);
    }
  }

  @SuppressWarnings("deprecation") // Current CLIs name their targets in `executions`.
  private void startBatch(String workflowId) {
    StartBatchOperationRequest.Builder batch = jobRequests.createBatch();
    if (random.nextBoolean()) {
      batch.setVisibilityQuery(
          "WorkflowId IN ('%s', '%s')".formatted(workflowId, drawWorkflowId()));
    } else {
      batch.addExecutions(drawTarget(workflowId));
    }
    switch (random.nextInt(4)) {
      case 0 -> batch.getTerminationOperationBuilder().setIdentity("batch");
      case 1 -> batch.getCancellationOperationBuilder().setIdentity("batch");
      case 2 -> batch.getDeletionOperationBuilder().setIdentity("batch");
      default -> batch.getSignalOperationBuilder().setSignal(drawSignalName());
    }
    workload.sendWrite(getStartBatchOperationMethod(), batch.build());
    if (random.nextInt(4) == 0) {
      workload.scheduleOperation(
          drawDuration(MAX_INTERVAL_MILLIS),
          () ->
              workload.sendWrite(
                  getStopBatchOperationMethod(), jobRequests.createBatchStop(batch.getJobId())));
    }
  }

  private StartWorkflowExecutionRequest drawStart(String workflowId) {
    return requests.createStart(workflowId, drawInput()).toBuilder()
        .setWorkflowIdConflictPolicy(WeightedChoice.drawUniformly(random, CONFLICT_POLICIES))
        .build();
  }

  private UpdateWorkflowExecutionRequest.Builder drawUpdate(String workflowId) {
    var update =
        requests
            .createUpdate(workflowId, WeightedChoice.drawUniformly(random, UPDATE_NAMES))
            .toBuilder();
    if (random.nextInt(3) == 0) {
      update
          .getWaitPolicyBuilder()
          .setLifecycleStage(UPDATE_WORKFLOW_EXECUTION_LIFECYCLE_STAGE_ACCEPTED);
    }
    return update;
  }

  /** Activities surround the wait, so that most operations are followed by a dispatch. */
  private Payloads drawInput() {
    Step activity = Step.runActivity(Duration.ofMillis(100L * random.nextInt(1, 9)));
    Step wait =
        random.nextInt(3) == 0
            ? new Step.Sleep(Duration.ofSeconds(random.nextInt(1, 4)))
            : new Step.AwaitSignal(ScriptGenerator.AWAITED_SIGNAL_NAME);
    Step nextStep = random.nextInt(4) == 0 ? new Step.ContinueAsNew() : activity;
    return scenario.getScripts().registerScript(List.of(activity, wait, nextStep, activity));
  }

  private WorkflowExecution drawTarget(String workflowId) {
    return random.nextBoolean()
        ? RequestFactory.createExecution(workflowId, "")
        : workload.drawExecution(workflowId);
  }

  private String drawWorkflowId() {
    int firstIndex = operationCount / OPERATIONS_PER_NEW_WORKFLOW;
    return Scenario.NAMESPACE
        + "-control-"
        + (firstIndex + random.nextInt(CONCURRENT_WORKFLOW_COUNT));
  }

  private String drawSignalName() {
    return random.nextInt(3) == 0 ? ScriptGenerator.AWAITED_SIGNAL_NAME : "tracking";
  }

  private Duration drawDuration(int maxMillis) {
    return Duration.ofMillis(random.nextInt(1, maxMillis));
  }
}
