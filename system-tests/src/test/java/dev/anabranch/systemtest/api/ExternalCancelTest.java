package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import io.temporal.api.command.v1.Command;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.EventType;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExternalCancelTest {
  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withSites(List.of("east")).withNodesPerSite(1));
  private final ManualWorker worker = new ManualWorker(scenario, "east", "worker");
  private final ScenarioClient client = worker.getClient();

  @Test
  void cancellationOfAnEarlierRunSucceedsAndLeavesTheCurrentOneAlone() {
    String earlierRunId = client.startWorkflow("target");
    client.terminateWorkflow("target");
    worker.scheduleActivities("target", List.of());
    Command.Builder cancel =
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_REQUEST_CANCEL_EXTERNAL_WORKFLOW_EXECUTION);
    cancel
        .getRequestCancelExternalWorkflowExecutionCommandAttributesBuilder()
        .setWorkflowId("target")
        .setRunId(earlierRunId);

    worker.scheduleActivities("sender", List.of(cancel.build()));

    client.awaitEvents(
        "sender", EventType.EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_CANCEL_REQUESTED, 1);
    assertThat(client.describeRun("target", "").getWorkflowExtendedInfo().getCancelRequested())
        .isFalse();
  }
}
