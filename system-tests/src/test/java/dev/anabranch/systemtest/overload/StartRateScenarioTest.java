package dev.anabranch.systemtest.overload;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.systemtest.fixture.MemoryFixture;
import dev.anabranch.systemtest.fixture.RateLimits;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.workflowservice.v1.ExecuteMultiOperationRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A start that exceeds the rate limit has no effect, and only such a start says so. */
final class StartRateScenarioTest {
  private final Scenario scenario = Scenario.start(MemoryFixture.ONE_NODE);
  private final ScenarioClient client = scenario.getSite("east").getClient();

  @Test
  void updateWithStartIsRefusedOnlyIfItStartsNoRun() {
    RateLimits.setLimit(scenario, "anabranch.max-starts-per-second-per-node", "0.001");

    assertThat(sendUpdateWithStart("first")).isEqualTo(Code.DEADLINE_EXCEEDED);
    assertThat(sendUpdateWithStart("second")).isEqualTo(Code.RESOURCE_EXHAUSTED);

    assertThat(client.listRuns())
        .map(run -> run.getExecution().getWorkflowId())
        .containsExactly("first");
  }

  /** Returns the code of the failure. No worker answers the update. */
  private Code sendUpdateWithStart(String workflowId) {
    var request = ExecuteMultiOperationRequest.newBuilder().setNamespace(Scenario.NAMESPACE);
    request
        .addOperationsBuilder()
        .setStartWorkflow(
            scenario.getRequests().createStart(workflowId, Payloads.getDefaultInstance()));
    request
        .addOperationsBuilder()
        .setUpdateWorkflow(scenario.getRequests().createUpdate(workflowId, "amend"));
    var call =
        client
            .getChannel()
            .call(
                WorkflowServiceGrpc.getExecuteMultiOperationMethod(),
                request.build(),
                Duration.ofSeconds(10));
    scenario.waitUntil("the end of the call", call::isDone);
    return ApiException.fromFailure(call.exceptionNow()).getCode();
  }
}
