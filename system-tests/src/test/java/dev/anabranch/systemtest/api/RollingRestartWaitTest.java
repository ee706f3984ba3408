package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.server.api.frontend.CallHeaders;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import io.temporal.api.enums.v1.UpdateWorkflowExecutionLifecycleStage;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * All attempts of a Go client's wait share one deadline, and each reaches the next node to stop.
 */
class RollingRestartWaitTest {
  private static final Duration SDK_TIMEOUT = Duration.ofSeconds(60);

  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withSites(List.of("east")).withNodesPerSite(3));
  private final SimulatedSite site = scenario.getSite("east");

  @ParameterizedTest
  @ValueSource(ints = {9, 14, 18})
  void waitForAnUpdateEndsWithoutAnError(int stopIntervalSeconds) {
    site.getClient().startWorkflow("shipment");
    var request = scenario.getRequests().createUpdate("shipment", "book");
    long deadlineNanos = scenario.getScheduler().getNowNanos() + SDK_TIMEOUT.toNanos();
    List<SimulatedNode> nodes = site.getNodes();

    var attempt = sendAttempt(nodes.getFirst(), request, deadlineNanos);
    for (int index = 0; index < nodes.size(); index++) {
      scenario.runFor(Duration.ofSeconds(stopIntervalSeconds));
      if (attempt.isDone()) {
        break;
      }
      nodes.get(index).getMachine().killProcess();
      scenario.getScheduler().runUntil("the attempt's failure", attempt::isDone);
      assertThat(ApiChannel.isRetryable(attempt.exceptionNow())).isTrue();
      nodes.get(index).start();
      attempt = sendAttempt(nodes.get((index + 1) % nodes.size()), request, deadlineNanos);
    }

    assertThat(scenario.getScheduler().awaitResult(attempt).getStage())
        .isEqualTo(
            UpdateWorkflowExecutionLifecycleStage
                .UPDATE_WORKFLOW_EXECUTION_LIFECYCLE_STAGE_ADMITTED);
  }

  private CompletableFuture<UpdateWorkflowExecutionResponse> sendAttempt(
      SimulatedNode node, UpdateWorkflowExecutionRequest request, long deadlineNanos) {
    return node.getDirectAddress()
        .openChannel(new CallHeaders("temporal-go", true, "", true))
        .call(
            WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(),
            request,
            Duration.ofNanos(deadlineNanos - scenario.getScheduler().getNowNanos()));
  }
}
