package dev.anabranch.testkit.check.workload;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.anabranch.testkit.check.record.ControlRecord.Answer;
import dev.anabranch.testkit.check.record.ControlRecord.Kind;
import dev.anabranch.testkit.check.record.FinalRun;
import dev.anabranch.testkit.check.record.SdkPayloads;
import dev.anabranch.testkit.client.SiteClient;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.temporal.api.enums.v1.WorkflowIdConflictPolicy;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.ExecuteMultiOperationRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.WorkflowServiceBlockingStub;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/**
 * One client's sequential requests to one workflow or schedule, from its start to its end. Each
 * method returns whether its request was acknowledged, and an unexpected answer ends the session.
 */
final class ControlSession {
  /** The timeout of one attempt in the Java SDK. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(10);

  private static final int MAX_PAUSE_MILLIS = 2_000;
  private static final int MAX_INTERMEDIATE_REQUEST_COUNT = 4;

  private final ControlClient client;
  private final WriteRequests requests;
  private final RandomGenerator random;
  private final boolean isSchedule;
  private final String targetId;
  private int operationCount;
  private String updatedRunId = "";

  /** Makes one call, and returns the result to record. */
  private interface Attempt {
    String callSite(SiteClient site, String operationId);
  }

  ControlSession(ControlClient client, WriteRequests requests, long index, RandomGenerator random) {
    this.client = client;
    this.requests = requests;
    this.random = random;
    isSchedule = random.nextInt(10) == 0;
    targetId =
        requests.taskQueue() + "-" + index + (isSchedule ? FinalRun.SCHEDULED_ID_MARKER : "");
  }

  void sendRequests() {
    if (isSchedule) {
      changeSchedule();
      return;
    }
    boolean isOpen = openWorkflow();
    int requestCount = random.nextInt(MAX_INTERMEDIATE_REQUEST_COUNT + 1);
    for (int index = 0; isOpen && index < requestCount; index++) {
      isOpen = sendIntermediateRequest();
    }
    if (isOpen) {
      closeWorkflow();
    }
  }

  private boolean openWorkflow() {
    return switch (random.nextInt(4)) {
      case 0 -> sendSignalWithStart(Kind.START);
      case 1 -> sendUpdateWithStart();
      default -> sendStart(Kind.START);
    };
  }

  private boolean sendIntermediateRequest() {
    return switch (random.nextInt(12)) {
      case 0 -> {
        // It succeeds if the first start is stranded.
        sendStart(Kind.CONFLICTING_START);
        yield true;
      }
      case 1 -> !sendUpdate(Kind.INVALID_UPDATE);
      case 2 -> sendStart(Kind.REPLACEMENT);
      case 3 -> sendUpdate(Kind.UPDATE) && sendReset();
      case 4, 5 -> sendSignalWithStart(Kind.SIGNAL);
      case 6, 7, 8 ->
          sendWrite(
              Kind.SIGNAL,
              (service, id) ->
                  service.signalWorkflowExecution(requests.createSignal(targetId, id)));
      default -> sendUpdate(Kind.UPDATE);
    };
  }

  private void closeWorkflow() {
    switch (random.nextInt(8)) {
      case 0 ->
          sendWrite(
              Kind.SIGNAL,
              (service, _) ->
                  service.signalWorkflowExecution(requests.createFinishSignal(targetId)));
      case 1 ->
          sendWrite(
              Kind.DELETION,
              (service, _) -> service.deleteWorkflowExecution(requests.createDeletion(targetId)));
      case 2 -> {
        // A batch need not find a stranded start. The update confirms the start.
        if (sendUpdate(Kind.UPDATE)) {
          sendWrite(
              Kind.BATCH_TERMINATION,
              (service, id) ->
                  service.startBatchOperation(requests.createBatchTermination(targetId, id)));
        }
      }
      case 3, 4 ->
          sendWrite(
              Kind.TERMINATION,
              (service, id) ->
                  service.terminateWorkflowExecution(
                      requests.createTermination(targetId).toBuilder().setReason(id).build()));
      default ->
          sendWrite(
              Kind.CANCELLATION,
              (service, id) ->
                  service.requestCancelWorkflowExecution(
                      requests.createCancellation(targetId, id)));
    }
  }

  private void changeSchedule() {
    ScheduleRequests schedule = new ScheduleRequests(requests.namespace(), targetId);
    boolean exists =
        sendWrite(
                Kind.SCHEDULE_CREATION,
                (service, id) -> service.createSchedule(schedule.createCreation(createStart(id))))
            && sendWrite(
                Kind.SCHEDULE_UPDATE,
                (service, id) -> service.updateSchedule(schedule.createUpdate(createStart(id))));
    if (exists && random.nextBoolean()) {
      sendWrite(Kind.SCHEDULE_PAUSE, (service, _) -> service.patchSchedule(schedule.createPause()));
    } else if (exists) {
      sendWrite(
          Kind.SCHEDULE_DELETION,
          (service, _) -> service.deleteSchedule(schedule.createDeletion()));
    }
  }

  @CanIgnoreReturnValue
  private boolean sendStart(Kind kind) {
    WorkflowIdConflictPolicy policy =
        kind == Kind.REPLACEMENT
            ? WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING
            : WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_FAIL;
    return sendRequest(
        kind,
        (site, id) -> {
          var request = createStart(id).toBuilder().setWorkflowIdConflictPolicy(policy).build();
          return getService(site).startWorkflowExecution(request).getRunId();
        });
  }

  private boolean sendSignalWithStart(Kind kind) {
    return sendWrite(
        kind,
        (service, id) ->
            service.signalWithStartWorkflowExecution(WriteRequests.addSignal(createStart(id), id)));
  }

  private boolean sendUpdate(Kind kind) {
    return sendRequest(
        kind, (site, id) -> readResult(getService(site).updateWorkflowExecution(createUpdate(id))));
  }

  private boolean sendUpdateWithStart() {
    return sendRequest(
        Kind.UPDATE,
        (site, id) -> {
          var request =
              ExecuteMultiOperationRequest.newBuilder().setNamespace(requests.namespace());
          request
              .addOperationsBuilder()
              .setStartWorkflow(createStart(id))
              .getStartWorkflowBuilder()
              .setWorkflowIdConflictPolicy(
                  WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_FAIL);
          request.addOperationsBuilder().setUpdateWorkflow(createUpdate(id));
          var response = getService(site).executeMultiOperation(request.build());
          return readResult(response.getResponses(1).getUpdateWorkflow());
        });
  }

  /** Resets the run of the last update to its first completed workflow task. */
  private boolean sendReset() {
    return sendRequest(
        Kind.RESET,
        (site, _) -> {
          long eventId =
              SiteConnections.callUnlessNotFound(() -> site.readHistory(targetId, updatedRunId))
                  .stream()
                  .flatMap(List::stream)
                  .filter(HistoryEvent::hasWorkflowTaskCompletedEventAttributes)
                  .findFirst()
                  .orElseThrow(
                      () -> createError(Status.UNAVAILABLE, "the site lacks the updated run"))
                  .getEventId();
          var request =
              requests.createReset(ClientTraffic.createExecution(targetId, updatedRunId), eventId);
          return getService(site).resetWorkflowExecution(request).getRunId();
        });
  }

  private String readResult(UpdateWorkflowExecutionResponse response) {
    if (response.getOutcome().hasFailure()) {
      throw createError(Status.INVALID_ARGUMENT, response.getOutcome().getFailure().getMessage());
    }
    if (!response.getOutcome().hasSuccess()) {
      throw createError(
          Status.DEADLINE_EXCEEDED, "the update is at the stage " + response.getStage());
    }
    updatedRunId = response.getUpdateRef().getWorkflowExecution().getRunId();
    return SdkPayloads.decodeText(response.getOutcome().getSuccess());
  }

  @CanIgnoreReturnValue
  private boolean sendWrite(Kind kind, BiConsumer<WorkflowServiceBlockingStub, String> write) {
    return sendRequest(
        kind,
        (site, id) -> {
          write.accept(getService(site), id);
          return "";
        });
  }

  private boolean sendRequest(Kind kind, Attempt attempt) {
    if (operationCount > 0) {
      // A third of the requests follow their predecessor before that is replicated.
      long pauseMillis = random.nextInt(3) == 0 ? 0 : random.nextInt(MAX_PAUSE_MILLIS);
      LockSupport.parkNanos(Duration.ofMillis(pauseMillis).toNanos());
    }
    String id =
        targetId
            + "-request-"
            + operationCount++
            + (kind == Kind.INVALID_UPDATE ? ControlledWorkflow.INVALID_SUFFIX : "");
    return client.runOperation(kind, targetId, id, site -> attempt.callSite(site, id)).answer()
        == Answer.ACKNOWLEDGED;
  }

  private StartWorkflowExecutionRequest createStart(String operationId) {
    return requests.createStart(targetId, ControlledWorkflow.TYPE, operationId).toBuilder()
        .setRequestId(operationId)
        .build();
  }

  private UpdateWorkflowExecutionRequest createUpdate(String operationId) {
    return requests.createUpdate(ClientTraffic.createExecution(targetId, ""), operationId);
  }

  private static StatusRuntimeException createError(Status status, String description) {
    return status.withDescription(description).asRuntimeException();
  }

  private static WorkflowServiceBlockingStub getService(SiteClient site) {
    return site.getWorkflowService().withDeadlineAfter(ATTEMPT_TIMEOUT);
  }
}
