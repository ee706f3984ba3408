package dev.anabranch.systemtest.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.environment.VirtualProcess;
import dev.anabranch.systemtest.fixture.MemoryFixture;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A call waits in the queue of its partition's event loop. */
final class ExpiredCallTest extends MemoryFixture {
  ExpiredCallTest() {
    super(ONE_NODE);
  }

  @ParameterizedTest
  @CsvSource({"500, true", "3000, false"})
  void leaderRunsOnlyACallWhoseCallerStillWaits(int queueMillis, boolean isSignalExpected) {
    startWorkflow(createStart("shipment", 1));
    VirtualProcess process = east.getNodes().getFirst().getProcess();
    process.setDataLoopsBlocked(true);
    var call =
        east.getClient()
            .getChannel()
            .call(
                WorkflowServiceGrpc.getSignalWorkflowExecutionMethod(),
                requests.createSignal("shipment", "go"),
                Duration.ofSeconds(2));
    scenario.runFor(Duration.ofMillis(queueMillis));

    process.setDataLoopsBlocked(false);
    scenario.runFor(Duration.ofSeconds(1));

    assertThat(call.isCompletedExceptionally()).isNotEqualTo(isSignalExpected);
    assertThat(
            east.getClient().getHistory("shipment", "").stream()
                .map(HistoryEvent::getEventType)
                .anyMatch(EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED::equals))
        .isEqualTo(isSignalExpected);
  }
}
