package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SettingsBurstTest extends QueueFixture {
  private static final int CALL_COUNT = 1_500;
  private static final long LINK_BYTES_PER_SECOND = 20_000_000 / 8;

  SettingsBurstTest() {
    super(ScenarioOptions.DEFAULT.withNodesPerSite(1).withPartitionCount(1));
  }

  @Test
  void burstOfQueueSettingsLeavesTheSiteActive() {
    var weights = createUpdate();
    IntStream.range(0, 1_000)
        .forEach(index -> weights.putSetFairnessWeightOverrides("%064d".formatted(index), 2));
    updateConfig(weights);
    scenario.getNetwork().limitBandwidth(_ -> true, LINK_BYTES_PER_SECOND);
    ScenarioClient client = scenario.getSite("east").getClient();
    List<Code> outcomes = new ArrayList<>();

    for (int index = 0; index < CALL_COUNT; index++) {
      var update = createUpdate().putSetFairnessWeightOverrides("%064d".formatted(0), 3 + index);
      scenario
          .getScheduler()
          .handleOutcome(
              client
                  .getChannel()
                  .call(
                      WorkflowServiceGrpc.getUpdateTaskQueueConfigMethod(),
                      update.build(),
                      Duration.ofSeconds(20)),
              _ -> outcomes.add(Code.OK),
              failure -> outcomes.add(ApiException.fromFailure(failure).getCode()));
    }

    for (int second = 0; second < 20; second++) {
      scenario.runFor(Duration.ofSeconds(1));
      var start =
          scenario
              .getRequests()
              .createStart("start-" + second, scenario.getScripts().registerScript(List.of()));
      assertThat(
              client
                  .callOnce(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start)
                  .getStarted())
          .isTrue();
    }
    assertThat(outcomes).hasSize(CALL_COUNT).containsOnly(Code.OK, Code.RESOURCE_EXHAUSTED);
  }
}
