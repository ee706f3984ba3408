package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import io.temporal.api.enums.v1.WorkerVersioningMode;
import io.temporal.api.workflowservice.v1.DescribeWorkerDeploymentVersionRequest;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each change of a large namespace record takes a large share of the rate of changes. */
final class QueueRegistrationTest extends QueueFixture {
  QueueRegistrationTest() {
    super(ScenarioOptions.DEFAULT.withNodesPerSite(1).withPartitionCount(1));
  }

  /** A version has at most 100 queues. */
  @ParameterizedTest
  @CsvSource({"80, 10, 80", "120, 10, 100", "60, 900, 60"})
  void queuesOfANewVersionAreRegisteredTogether(int queueCount, int nameLength, int expectedCount) {
    var weights = createUpdate();
    IntStream.range(0, 1_000)
        .forEach(index -> weights.putSetFairnessWeightOverrides("%064d".formatted(index), 2));
    updateConfig(weights);
    ScenarioClient client = scenario.getSite("east").getClient();

    for (int index = 0; index < queueCount; index++) {
      var poll = PollActivityTaskQueueRequest.newBuilder().setNamespace(Scenario.NAMESPACE);
      poll.getTaskQueueBuilder().setName("q".repeat(nameLength) + index);
      poll.getDeploymentOptionsBuilder()
          .setDeploymentName("shipping")
          .setBuildId("2")
          .setWorkerVersioningMode(WorkerVersioningMode.WORKER_VERSIONING_MODE_VERSIONED);
      client
          .getChannel()
          .sendCall(
              WorkflowServiceGrpc.getPollActivityTaskQueueMethod(),
              poll.build(),
              Duration.ofMinutes(1));
    }
    scenario.runFor(Duration.ofSeconds(4));

    var request =
        DescribeWorkerDeploymentVersionRequest.newBuilder().setNamespace(Scenario.NAMESPACE);
    request.getDeploymentVersionBuilder().setDeploymentName("shipping").setBuildId("2");
    assertThat(
            client
                .call(
                    WorkflowServiceGrpc.getDescribeWorkerDeploymentVersionMethod(), request.build())
                .getVersionTaskQueuesCount())
        .isEqualTo(expectedCount);
  }
}
