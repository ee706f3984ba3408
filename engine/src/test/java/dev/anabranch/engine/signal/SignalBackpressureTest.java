package dev.anabranch.engine.signal;

import static dev.anabranch.engine.testing.Commands.completeRun;
import static dev.anabranch.engine.testing.Commands.toPayloads;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.testing.TestBranch;
import dev.anabranch.protocol.ApiException;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SignalBackpressureTest {
  private final TestBranch branch = TestBranch.createStarted();
  private int acceptedCount;

  @ParameterizedTest
  @CsvSource({"100, 1", "101, 1", "3, 1000000"})
  void closesByTheThirdTaskUnderASteadyStreamOfSignals(int signalCount, int inputBytes) {
    for (int taskIndex = 0; taskIndex < 3 && Runs.isOpen(branch.getRun()); taskIndex++) {
      branch.startTask();
      sendSignals(signalCount, inputBytes);
      if (Runs.hasStartedTask(branch.getRun())) {
        branch.completeTask(completeRun("done"));
      }
    }

    assertThat(branch.getEventTypes(1)).endsWith("WorkflowExecutionCompleted");
    assertThat(branch.getSignalNames()).hasSize(acceptedCount);
  }

  @Test
  void acceptsSignalsAgainOnceTheRetryOfACloseHasFailed() {
    branch.startTask();
    branch.signal("first");
    branch.completeTask(completeRun("done"));
    branch.failTask();
    branch.startTask();

    sendSignals(1, 1);

    assertThat(acceptedCount).isOne();
  }

  private void sendSignals(int signalCount, int inputBytes) {
    var request =
        SignalWorkflowExecutionRequest.newBuilder()
            .setSignalName("scan")
            .setInput(toPayloads("x".repeat(inputBytes)))
            .build();
    for (int index = 0; index < signalCount; index++) {
      try {
        branch.execute(
            decision -> SignalHandler.signalWorkflow(decision, request, /* earlier= */ null));
        acceptedCount++;
      } catch (ApiException refusal) {
        assertThat(refusal.getCode()).isEqualTo(Code.RESOURCE_EXHAUSTED);
      }
    }
  }
}
