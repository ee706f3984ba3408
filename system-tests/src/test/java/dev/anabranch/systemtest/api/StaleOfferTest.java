package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.UpdateTaskQueueRequest;
import dev.anabranch.protocol.namespace.KeyConcurrencyUpdate;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import io.temporal.api.command.v1.Command;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An offer that is outdated, or has expired, changes no limit and hides no task. */
class StaleOfferTest extends QueueFixture {
  StaleOfferTest() {
    super(ScenarioOptions.DEFAULT.withSites(List.of("east")).withPartitionCount(1));
  }

  @Test
  void offerOfAnEarlierRunStartsNoTaskOfAStoppedKey() {
    var request =
        UpdateTaskQueueRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setUpdate(createUpdate())
            .setKeyConcurrency(KeyConcurrencyUpdate.newBuilder().putSetLimits("stopped", 0));
    worker.getClient().call(AdminServiceGrpc.getUpdateTaskQueueMethod(), request.build());
    scenario.runFor(Duration.ofSeconds(1));
    worker.scheduleActivities("shipment", List.of(createActivity(0, "", 0).build()));
    worker.getClient().terminateWorkflow("shipment");
    worker.scheduleActivities("shipment", List.of(createActivity(0, "stopped", 0).build()));

    var poll = worker.startActivityPoll();
    scenario.runFor(Duration.ofSeconds(10));

    assertThat(poll).isNotDone();
  }

  @Test
  void endedTasksDoNotCountTowardsTheRateOfTheirKey() {
    updateConfig(createUpdate().setUpdateFairnessKeyRateLimitDefault(createRate(1)));
    scheduleActivities("", 0, 1, 10);
    worker.getClient().terminateWorkflow("workflow-0");
    scheduleActivities("", 0, 1, 1);
    List<PollActivityTaskQueueResponse> tasks = new ArrayList<>();

    startPollers(worker, 2, tasks::add);
    scenario.runFor(Duration.ofMillis(900));

    assertThat(tasks).hasSize(1);
  }

  @Test
  void backlogAgeOmitsATerminatedTask() {
    scheduleActivities("carrier", 0, 1, 1);
    scenario.runFor(Duration.ofSeconds(1));
    worker.getClient().terminateWorkflow("workflow-0");
    scenario.runFor(Duration.ofSeconds(60));

    scheduleActivities("carrier", 0, 1, 1);
    scenario.runFor(Duration.ofSeconds(1));

    assertThat(worker.describeActivityQueue().getStats().getApproximateBacklogAge().getSeconds())
        .isOne();
  }

  @Test
  void weightOverrideReachesAKeyThatWaits() {
    scheduleActivities("heavy", 1, 1, 100);
    scheduleActivities("light", 0.001f, 1, 1);
    scenario.runFor(Duration.ofSeconds(1));
    pollKeys(5);

    updateConfig(createUpdate().putSetFairnessWeightOverrides("light", 1_000));

    assertThat(pollKeys(2)).contains("light");
  }

  /** One of the nodes is the queue's rendezvous node. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void rateHoldsAfterANodeHasRestarted(int nodeIndex) {
    updateConfig(createUpdate().setUpdateQueueRateLimit(createRate(5)));
    scheduleWorkflow(600, index -> createActivity(index, "key-" + index % 20, 0));
    List<String> keys = new ArrayList<>();
    startPollers(worker, 6, task -> keys.add(getKey(task)));
    SimulatedNode node = scenario.getNodes().get(nodeIndex);
    node.getMachine().killProcess();
    scenario.runFor(Duration.ofSeconds(10));
    node.start();
    scenario.runFor(Duration.ofSeconds(15));
    keys.clear();

    scenario.runFor(Duration.ofSeconds(20));

    assertThat(keys).hasSizeBetween(95, 105);
  }

  @Test
  void busyWorkerFindsItsTaskBesideAQueueWithManyKeys() {
    scheduleActivities("", 0, 1, 2);
    worker.pollActivity();
    for (int workflow = 0; workflow < 20; workflow++) {
      String prefix = "key-" + workflow + "-";
      scheduleWorkflow(1_000, index -> moveToOtherQueue(createActivity(index, prefix + index, 0)));
      if (workflow >= 17) {
        scenario.runFor(Duration.ofSeconds(2));
      }
    }
    scenario.runFor(Duration.ofSeconds(40));

    var poll = worker.startActivityPoll();
    scenario.runFor(Duration.ofMillis(500));

    assertThat(poll).isCompleted();
  }

  private static Command.Builder moveToOtherQueue(Command.Builder command) {
    command
        .getScheduleActivityTaskCommandAttributesBuilder()
        .getTaskQueueBuilder()
        .setName(RequestFactory.TASK_QUEUE.getName() + "-other");
    return command;
  }
}
