package dev.anabranch.systemtest.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.batch.v1.BatchOperationTermination;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A batch's start calls every partition. A refusal arrives on another loop than the batch's. */
final class BatchStartHandoverTest {
  private final Scenario scenario = Scenario.start(ScenarioOptions.DEFAULT.withPartitionCount(4));

  @Test
  void startsDuringAGracefulFailoverHaltNoNode() {
    List<CompletableFuture<?>> responses = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      var request =
          StartBatchOperationRequest.newBuilder()
              .setNamespace(Scenario.NAMESPACE)
              .setJobId("cleanup")
              .setReason("test")
              .setVisibilityQuery("ExecutionStatus = 'Running'")
              .setTerminationOperation(BatchOperationTermination.getDefaultInstance())
              .build();
      scenario
          .getScheduler()
          .schedule(
              Duration.ofMillis(30L * index),
              () ->
                  responses.add(
                      ThreeSiteFixture.sendAttempt(
                          scenario.getSite("east"),
                          WorkflowServiceGrpc.getStartBatchOperationMethod(),
                          request)));
    }

    NetworkFault hold = scenario.getSite("east").holdReplication();
    scenario.getScheduler().schedule(Duration.ofSeconds(1), hold::heal);

    scenario.getSite("west").getClient().failOverGracefully();
    scenario.runFor(Duration.ofMinutes(2));

    assertThat(responses).hasSize(100).allMatch(CompletableFuture::isDone);
    scenario.finish();
  }
}
