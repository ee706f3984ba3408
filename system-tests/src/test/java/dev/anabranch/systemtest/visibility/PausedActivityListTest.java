package dev.anabranch.systemtest.visibility;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.FailoverFixture;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.workflowservice.v1.PauseActivityRequest;
import io.temporal.api.workflowservice.v1.UnpauseActivityRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PausedActivityListTest {
  private final Scenario scenario =
      Scenario.start(FailoverFixture.SMALL.withSites(List.of("east")));
  private final ScenarioClient client = scenario.getSite("east").getClient();

  @Test
  void runIsListedByItsPausedActivityUntilTheUnpause() {
    scenario.getSite("east").startWorker();
    for (String workflowId : List.of("paused", "running")) {
      client.startWorkflow(workflowId, Step.runActivity(Duration.ofMinutes(1)));
      client.awaitEvents(workflowId, EventType.EVENT_TYPE_ACTIVITY_TASK_SCHEDULED, 1);
    }
    var execution = RequestFactory.createExecution("paused", "");

    client.call(
        WorkflowServiceGrpc.getPauseActivityMethod(),
        PauseActivityRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setExecution(execution)
            .setType(Step.ACTIVITY_TYPE)
            .build());

    assertThat(listPausedIds()).containsExactly("paused");
    assertThat(
            client
                .describeRun("paused", "")
                .getWorkflowExecutionInfo()
                .getSearchAttributes()
                .getIndexedFieldsMap())
        .containsKey("TemporalPauseInfo");

    client.call(
        WorkflowServiceGrpc.getUnpauseActivityMethod(),
        UnpauseActivityRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setExecution(execution)
            .setUnpauseAll(true)
            .build());

    assertThat(listPausedIds()).isEmpty();
  }

  private List<String> listPausedIds() {
    var request =
        scenario.getRequests().createList().toBuilder()
            .setQuery("TemporalPauseInfo = 'property:activityType=" + Step.ACTIVITY_TYPE + "'");
    return client
        .call(WorkflowServiceGrpc.getListWorkflowExecutionsMethod(), request.build())
        .getExecutionsList()
        .stream()
        .map(run -> run.getExecution().getWorkflowId())
        .toList();
  }
}
