package dev.anabranch.systemtest.control;

import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import com.google.rpc.Code;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.grpc.MethodDescriptor;
import io.temporal.api.workflowservice.v1.TerminateWorkflowExecutionRequest;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A termination has no request ID, so the retry after a lost response is a second call. */
final class RetriedTerminationTest extends ThreeSiteFixture {
  private final TerminateWorkflowExecutionRequest termination =
      scenario.getRequests().createTerminate(WORKFLOW_ID);

  /** The retry of the first call sends the same bytes, and would need OK. */
  @Test
  void onlyOneOfTwoEqualTerminationsSucceeds() {
    startReplicated(AWAIT_RELEASE);
    east.getClient().terminateWorkflow(WORKFLOW_ID);

    assertThat(catchApiException(() -> east.getClient().terminateWorkflow(WORKFLOW_ID)).getCode())
        .isEqualTo(Code.NOT_FOUND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneRetrySucceedsAfterAnUnconfirmedAttempt(boolean isDeletion) {
    startReplicated(AWAIT_RELEASE);
    if (isDeletion) {
      checkRetries(
          getDeleteWorkflowExecutionMethod(),
          scenario.getRequests().createDelete(RequestFactory.createExecution(WORKFLOW_ID, "")));
    } else {
      checkRetries(getTerminateWorkflowExecutionMethod(), termination);
    }
  }

  @Test
  void retrySucceedsAfterAnAttemptThatWasConfirmedAfterItsDeadline() {
    startReplicated(AWAIT_RELEASE);
    NetworkFault hold = east.holdReplication();
    var attempt =
        east.getClient()
            .getChannel()
            .call(getTerminateWorkflowExecutionMethod(), termination, Duration.ofSeconds(1));
    scenario.waitUntil("the deadline", attempt::isCompletedExceptionally);
    hold.heal();
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(sendTermination(termination)).isEqualTo(Code.OK);
  }

  @Test
  void terminationOfALaterCompletedRunIsNoRetry() {
    startReplicated(AWAIT_RELEASE);
    sendUnconfirmed(getTerminateWorkflowExecutionMethod(), termination);
    startReplicatedWithWorker();
    east.getClient().awaitResult(WORKFLOW_ID);

    assertThat(sendTermination(termination)).isEqualTo(Code.NOT_FOUND);
  }

  @Test
  void retryThatNamesItsChainSucceedsAfterALaterStart() {
    String runId = startReplicated(AWAIT_RELEASE);
    var request = termination.toBuilder().setFirstExecutionRunId(runId).build();
    sendUnconfirmed(getTerminateWorkflowExecutionMethod(), request);
    startReplicated(AWAIT_RELEASE);

    assertThat(sendTermination(request)).isEqualTo(Code.OK);
  }

  @Test
  void terminationWithAnotherReasonIsNoRetry() {
    startReplicated(AWAIT_RELEASE);
    sendUnconfirmed(getTerminateWorkflowExecutionMethod(), termination);

    assertThat(sendTermination(termination.toBuilder().setReason("other").build()))
        .isEqualTo(Code.NOT_FOUND);
  }

  @Test
  @ExpectedToFail(
      value = "The retry of a termination whose response was lost gets NOT_FOUND",
      withExceptions = AssertionError.class)
  void retrySucceedsAfterALostResponse() {
    startReplicated(AWAIT_RELEASE);
    sendTermination(termination);

    assertThat(sendTermination(termination)).isEqualTo(Code.OK);
  }

  @Test
  @ExpectedToFail(
      value = "The leader does not learn that a caller has cancelled its termination",
      withExceptions = AssertionError.class)
  void retrySucceedsAfterACancelledAttempt() {
    startReplicated(AWAIT_RELEASE);
    NetworkFault hold = east.holdReplication();
    var channel = east.getClient().getChannel();
    var attempt =
        channel.call(getTerminateWorkflowExecutionMethod(), termination, Duration.ofSeconds(60));
    scenario.runFor(Duration.ofSeconds(1));
    channel.cancelCalls();
    scenario.waitUntil("the cancellation", attempt::isCompletedExceptionally);
    hold.heal();
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(sendTermination(termination)).isEqualTo(Code.OK);
  }

  @Test
  @ExpectedToFail(
      value = "The retry of a termination by workflow ID reaches a later run",
      withExceptions = AssertionError.class)
  void retrySparesALaterRun() {
    startReplicated(AWAIT_RELEASE);
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    String laterRunId = startReplicated(AWAIT_RELEASE);

    east.getClient().terminateWorkflow(WORKFLOW_ID);

    assertThat(describeRun(east, laterRunId).hasCloseTime()).isFalse();
  }

  private <Q extends Message, R extends Message> void checkRetries(
      MethodDescriptor<Q, R> method, Q request) {
    sendUnconfirmed(method, request);

    assertThat(scenario.getScheduler().awaitResult(sendAttempt(east, method, request)))
        .isEqualTo(Code.OK);
    assertThat(scenario.getScheduler().awaitResult(sendAttempt(east, method, request)))
        .isEqualTo(Code.NOT_FOUND);
  }

  private <Q extends Message, R extends Message> void sendUnconfirmed(
      MethodDescriptor<Q, R> method, Q request) {
    NetworkFault hold = east.holdReplication();
    sendUnacknowledged(east, method, request);
    hold.heal();
    scenario.runFor(Duration.ofSeconds(5));
  }

  private Code sendTermination(TerminateWorkflowExecutionRequest request) {
    return scenario
        .getScheduler()
        .awaitResult(sendAttempt(east, getTerminateWorkflowExecutionMethod(), request));
  }
}
