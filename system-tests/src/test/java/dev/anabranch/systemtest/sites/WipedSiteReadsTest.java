package dev.anabranch.systemtest.sites;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site that has lost its disks answers no read from a partial copy. */
class WipedSiteReadsTest extends ThreeSiteFixture {
  private static final Duration TWO_TRIM_INTERVALS = Duration.ofSeconds(65);
  private static final int SIGNAL_COUNT = 4;
  private static final int SIGNAL_BYTES = 200_000;
  private static final List<String> WORKFLOW_IDS =
      IntStream.range(0, 20).mapToObj(index -> "shipment-" + index).toList();

  private final List<Code> errorCodes = new ArrayList<>();
  private final List<Integer> eventCounts = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyReadDuringTheCopyIsUnavailableOrComplete(boolean isLogTrimmed) {
    WORKFLOW_IDS.forEach(id -> east.getClient().startWorkflow(id, AWAIT_RELEASE));
    for (int index = 0; index < SIGNAL_COUNT; index++) {
      WORKFLOW_IDS.forEach(this::sendLargeSignal);
    }
    scenario.awaitReplication();
    int expectedEventCount = readEventCount(WORKFLOW_IDS.getFirst());
    if (isLogTrimmed) {
      scenario.runFor(TWO_TRIM_INTERVALS);
    }
    scenario.getNetwork().reorderFrames(Route.matchReplication(), Duration.ofMillis(500));
    west.killNodes();
    west.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
    west.startNodes();

    for (int readIndex = 0; readIndex < 300; readIndex++) {
      recordRead(WORKFLOW_IDS.get(readIndex % WORKFLOW_IDS.size()));
      scenario.runFor(Duration.ofMillis(50));
    }

    assertThat(eventCounts).containsOnly(expectedEventCount);
    assertThat(errorCodes).containsOnly(Code.UNAVAILABLE);
    finishScenario();
  }

  private void sendLargeSignal(String workflowId) {
    var request = scenario.getRequests().createSignal(workflowId, "document").toBuilder();
    ByteString data = ByteString.copyFromUtf8(request.getRequestId() + " ".repeat(SIGNAL_BYTES));
    request.getInputBuilder().getPayloadsBuilder(0).setData(data);
    east.getClient().sendSignal(request.build());
  }

  private void recordRead(String workflowId) {
    try {
      eventCounts.add(readEventCount(workflowId));
    } catch (ApiException error) {
      errorCodes.add(error.getCode());
    }
  }

  private int readEventCount(String workflowId) {
    var request =
        scenario.getRequests().createHistoryRequest(RequestFactory.createExecution(workflowId, ""));
    return west.getClient()
        .callOnce(WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(), request)
        .getHistory()
        .getEventsCount();
  }
}
