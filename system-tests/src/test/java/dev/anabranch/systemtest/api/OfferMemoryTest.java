package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import io.temporal.api.command.v1.Command;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A simulated node has the limits of a heap of 1 GiB. */
final class OfferMemoryTest extends QueueFixture {
  private static final int WORKFLOW_COUNT = 800;
  private static final int ACTIVITIES_PER_WORKFLOW = 20;
  private static final String LONG_NAME = "x".repeat(990);

  private final Set<String> startedKeys = new HashSet<>();

  OfferMemoryTest() {
    super(
        ScenarioOptions.DEFAULT
            .withSites(List.of("east"))
            .withNodesPerSite(1)
            .withPartitionCount(1));
  }

  @Test
  void offersBeyondTheBoundAreDroppedAndTheirTasksStillStart() {
    // These keys have no worker. They fill the leader's table, which slows its scan.
    for (int workflow = 0; workflow < 60; workflow++) {
      String keyPrefix = "idle-" + workflow + "-";
      scheduleWorkflow(100, index -> createActivity(index, keyPrefix + index, 0));
    }

    for (int workflow = 0; workflow < WORKFLOW_COUNT; workflow++) {
      String keyPrefix = "k".repeat(200) + (9_999 - workflow) + "-";
      worker.scheduleActivities(
          workflow + LONG_NAME,
          IntStream.range(0, ACTIVITIES_PER_WORKFLOW)
              .mapToObj(index -> createLargeActivity(index, keyPrefix + index))
              .toList());
    }

    SimulatedNode node = scenario.getNodes().getFirst();
    assertThat(node.getMeterRegistry().get("anabranch.matching.offer.bytes").gauge().value())
        .isBetween(32.0 * (1 << 20), 68.0 * (1 << 20));
    IntStream.range(0, 100).forEach(_ -> pollTasks());
    // The scan of the namespace alone finds 128 keys per second.
    assertThat(
            scenario.tryWaitUntil(
                Duration.ofSeconds(20),
                () -> startedKeys.size() == WORKFLOW_COUNT * ACTIVITIES_PER_WORKFLOW))
        .as(() -> startedKeys.size() + " tasks have started")
        .isTrue();
  }

  private static Command createLargeActivity(int index, String fairnessKey) {
    Command.Builder command = createActivity(index, fairnessKey, 0);
    command
        .getScheduleActivityTaskCommandAttributesBuilder()
        .getTaskQueueBuilder()
        .setName(LONG_NAME);
    return command.build();
  }

  private void pollTasks() {
    var poll = PollActivityTaskQueueRequest.newBuilder().setNamespace(Scenario.NAMESPACE);
    poll.getTaskQueueBuilder().setName(LONG_NAME);
    scenario
        .getScheduler()
        .handleOutcome(
            worker
                .getClient()
                .getChannel()
                .call(
                    WorkflowServiceGrpc.getPollActivityTaskQueueMethod(),
                    poll.build(),
                    Duration.ofSeconds(70)),
            task -> {
              if (!task.getTaskToken().isEmpty()) {
                startedKeys.add(getKey(task));
              }
              pollTasks();
            },
            _ -> {});
  }
}
