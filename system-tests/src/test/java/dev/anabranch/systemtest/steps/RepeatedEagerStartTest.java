package dev.anabranch.systemtest.steps;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_COMPLETED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_SCHEDULED;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getStartWorkflowExecutionMethod;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An eager task is preceded by no cache eviction, so it must be the first task of a new run. */
class RepeatedEagerStartTest extends ThreeSiteFixture {
  @Test
  void retryThatSalvagesAStepGetsNoWorkflowTask() {
    Step activity = new Step.RunActivities(1, Duration.ofSeconds(3), 0, false);
    StartWorkflowExecutionRequest start =
        scenario
            .getRequests()
            .createStart(WORKFLOW_ID, scenario.getScripts().registerScript(List.of(activity)))
            .toBuilder()
            .setRequestEagerExecution(true)
            .build();
    assertThat(east.getClient().call(getStartWorkflowExecutionMethod(), start))
        .matches(StartWorkflowExecutionResponse::hasEagerWorkflowTask);
    east.startWorker();
    awaitEvents(east, EVENT_TYPE_ACTIVITY_TASK_SCHEDULED, 1);
    scenario.awaitReplication();
    NetworkFault hold = east.holdReplication();
    awaitEvents(east, EVENT_TYPE_ACTIVITY_TASK_COMPLETED, 1);
    west.getClient().failOverByForce();
    sendSignal(west, "rival");

    hold.heal();
    List<CompletableFuture<StartWorkflowExecutionResponse>> retries = new ArrayList<>();
    for (int index = 0; index < 5000; index++) {
      retries.add(
          west.getClient()
              .getChannel()
              .call(getStartWorkflowExecutionMethod(), start, Duration.ofSeconds(30)));
      scenario.runFor(Duration.ofNanos(200_000));
    }

    assertThat(getEvents(west, EVENT_TYPE_ACTIVITY_TASK_COMPLETED)).hasSize(1);
    assertThat(retries.stream().map(scenario.getScheduler()::awaitResult))
        .noneMatch(StartWorkflowExecutionResponse::hasEagerWorkflowTask);
    finishScenario();
  }
}
