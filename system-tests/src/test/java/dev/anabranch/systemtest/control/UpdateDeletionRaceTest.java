package dev.anabranch.systemtest.control;

import static dev.anabranch.simulator.client.RequestFactory.createExecution;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getExecuteMultiOperationMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getPollWorkflowExecutionUpdateMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.workflowservice.v1.ExecuteMultiOperationRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowExecutionUpdateRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** A deletion commits while the leader serves the retry of a completed update of that run. */
final class UpdateDeletionRaceTest extends ThreeSiteFixture {
  private static final int MAX_OFFSET_MICROS = 4_000;
  private static final int OFFSET_STEP_MICROS = 100;

  private final RequestFactory requests = scenario.getRequests();

  enum RetryKind {
    UPDATE,
    UPDATE_WITH_START,
    POLL
  }

  /** The status of the update's run before its deletion. */
  enum RunStatus {
    RUNNING,
    /** A termination is sent together with the deletion. */
    TERMINATED,
    COMPLETED,
    CONTINUED_AS_NEW
  }

  @CartesianTest
  void retryIsNotRefusedAtAnyOffsetFromTheDeletion(
      @CartesianTest.Enum RetryKind kind, @CartesianTest.Enum RunStatus status) {
    east.startWorker();
    Set<Code> codes = EnumSet.noneOf(Code.class);

    for (int micros = -MAX_OFFSET_MICROS;
        micros <= MAX_OFFSET_MICROS;
        micros += OFFSET_STEP_MICROS) {
      codes.add(sendRetryDuringDeletion(kind, status, micros));
    }

    assertThat(codes).containsExactlyInAnyOrder(Code.OK, Code.DATA_LOSS);
  }

  /** The retry precedes the deletion if {@code offsetMicros} is negative. */
  private Code sendRetryDuringDeletion(RetryKind kind, RunStatus status, int offsetMicros) {
    String workflowId = WORKFLOW_ID + offsetMicros;
    ExecuteMultiOperationRequest request = createUpdateWithStart(workflowId, status);
    WorkflowExecution run =
        createExecution(
            workflowId,
            east.getClient()
                .call(getExecuteMultiOperationMethod(), request)
                .getResponses(0)
                .getStartWorkflow()
                .getRunId());
    if (status == RunStatus.COMPLETED || status == RunStatus.CONTINUED_AS_NEW) {
      east.getClient().signalWorkflow(workflowId, "release");
    }
    scenario.runFor(Duration.ofSeconds(1));
    Supplier<CompletableFuture<Code>> retrySender = () -> sendRetry(kind, request, run);
    Supplier<CompletableFuture<Code>> deletionSender = () -> sendDeletion(run, status);

    boolean isRetryFirst = offsetMicros < 0;
    CompletableFuture<Code> first = (isRetryFirst ? retrySender : deletionSender).get();
    scenario.runFor(Duration.ofNanos(Math.abs(offsetMicros) * 1_000L));
    CompletableFuture<Code> second = (isRetryFirst ? deletionSender : retrySender).get();

    assertThat(scenario.getScheduler().awaitResult(isRetryFirst ? second : first))
        .isEqualTo(Code.OK);
    return scenario.getScheduler().awaitResult(isRetryFirst ? first : second);
  }

  private CompletableFuture<Code> sendDeletion(WorkflowExecution run, RunStatus status) {
    if (status == RunStatus.TERMINATED) {
      var _ =
          sendAttempt(
              east,
              getTerminateWorkflowExecutionMethod(),
              requests.createTerminate(run.getWorkflowId()));
    }
    return sendAttempt(east, getDeleteWorkflowExecutionMethod(), requests.createDelete(run));
  }

  private ExecuteMultiOperationRequest createUpdateWithStart(String workflowId, RunStatus status) {
    List<Step> steps =
        status == RunStatus.CONTINUED_AS_NEW
            ? List.of(AWAIT_RELEASE, new Step.ContinueAsNew(), AWAIT_RELEASE)
            : List.of(AWAIT_RELEASE);
    var request = ExecuteMultiOperationRequest.newBuilder().setNamespace(requests.getNamespace());
    request
        .addOperationsBuilder()
        .setStartWorkflow(
            requests.createStart(workflowId, scenario.getScripts().registerScript(steps)));
    request.addOperationsBuilder().setUpdateWorkflow(requests.createUpdate(workflowId, "amend"));
    return request.build();
  }

  private CompletableFuture<Code> sendRetry(
      RetryKind kind, ExecuteMultiOperationRequest request, WorkflowExecution run) {
    UpdateWorkflowExecutionRequest update = request.getOperations(1).getUpdateWorkflow();
    return switch (kind) {
      case UPDATE -> sendAttempt(east, getUpdateWorkflowExecutionMethod(), update);
      case UPDATE_WITH_START -> sendAttempt(east, getExecuteMultiOperationMethod(), request);
      case POLL -> {
        var poll =
            PollWorkflowExecutionUpdateRequest.newBuilder()
                .setNamespace(update.getNamespace())
                .setWaitPolicy(update.getWaitPolicy());
        poll.getUpdateRefBuilder()
            .setWorkflowExecution(run)
            .setUpdateId(update.getRequest().getMeta().getUpdateId());
        yield sendAttempt(east, getPollWorkflowExecutionUpdateMethod(), poll.build());
      }
    };
  }
}
