package dev.anabranch.systemtest.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.workflowservice.v1.PollWorkflowExecutionUpdateRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby lacks an accepted update while a forced failover waits for the old site's lease. */
class UpdateWaitInFailoverTest extends ThreeSiteFixture {
  @ParameterizedTest
  @ValueSource(strings = {"central", "west"})
  void waitForAnAcknowledgedUpdateIsNeverNotFound(String clientSite) {
    startReplicatedWithWorker(AWAIT_RELEASE);
    holdReplication(east, scenario.getSite(clientSite));
    var update =
        east.getClient()
            .call(
                WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(),
                scenario.getRequests().createUpdate(WORKFLOW_ID, "book"));
    var poll =
        PollWorkflowExecutionUpdateRequest.newBuilder()
            .setNamespace(scenario.getRequests().getNamespace())
            .setUpdateRef(update.getUpdateRef())
            .build();
    ApiChannel channel = scenario.getSite(clientSite).getClient().getChannel();

    var failover =
        channel.callWithRetries(
            AdminServiceGrpc.getFailoverNamespaceMethod(),
            scenario.getRequests().createFailover("central", /* isForced= */ true));
    List<CompletableFuture<Code>> codes = new ArrayList<>();
    while (!failover.isDone()) {
      codes.add(
          channel
              .call(
                  WorkflowServiceGrpc.getPollWorkflowExecutionUpdateMethod(),
                  poll,
                  ApiChannel.CALL_TIMEOUT)
              .handle(
                  (_, failure) ->
                      failure == null ? Code.OK : ApiException.fromFailure(failure).getCode()));
      scenario.runFor(Duration.ofMillis(200));
    }

    assertThat(codes)
        .map(code -> scenario.getScheduler().awaitResult(code))
        .isSubsetOf(Code.OK, Code.UNAVAILABLE)
        .endsWith(Code.OK);
  }
}
