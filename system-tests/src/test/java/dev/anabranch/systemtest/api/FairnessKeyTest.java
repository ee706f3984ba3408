package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.ListTaskQueuesRequest;
import dev.anabranch.protocol.admin.TaskQueueSummary;
import dev.anabranch.protocol.admin.UpdateNamespaceRequest;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import io.temporal.api.command.v1.Command;
import io.temporal.api.enums.v1.RateLimitSource;
import io.temporal.api.enums.v1.TaskQueueType;
import io.temporal.api.taskqueue.v1.TaskQueueConfig;
import io.temporal.api.taskqueue.v1.TaskQueueStats;
import io.temporal.api.workflowservice.v1.DescribeTaskQueueResponse;
import io.temporal.api.workflowservice.v1.ShutdownWorkerRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The order, the rates and the statistics of a backlog with fairness keys. */
class FairnessKeyTest extends QueueFixture {
  FairnessKeyTest() {
    super(ScenarioOptions.DEFAULT.withSites(List.of("east")).withPartitionCount(2));
  }

  @Test
  void newKeyOvertakesTheBacklogOfAnother() {
    scheduleActivities("large", 0, 3, 300);
    pollKeys(10);
    scheduleActivities("small", 0, 1, 3);
    scenario.runFor(Duration.ofMillis(100));

    assertThat(pollKeys(8)).filteredOn("small"::equals).hasSize(3);
  }

  @Test
  void sharesFollowTheWeightsWhateverTheNumberOfPartitionsWithTheKey() {
    scheduleActivities("spread", 1, 8, 40);
    scheduleActivities("single", 3, 1, 320);
    scenario.runFor(Duration.ofMillis(100));

    assertThat(Collections.frequency(pollKeys(200), "single")).isBetween(147, 153);

    updateConfig(createUpdate().putSetFairnessWeightOverrides("spread", 12));
    assertThat(Collections.frequency(pollKeys(100), "spread")).isBetween(76, 84);
  }

  @Test
  void priorityPrecedesFairness() {
    scheduleActivities("heavy", 1_000, 1, 5);
    scheduleWorkflow(
        5,
        index -> {
          Command.Builder command = createActivity(index, "urgent", 0.001f);
          command
              .getScheduleActivityTaskCommandAttributesBuilder()
              .getPriorityBuilder()
              .setPriorityKey(1);
          return command;
        });
    scenario.runFor(Duration.ofSeconds(2));

    assertThat(pollKeys(4)).containsOnly("urgent");
    Map<Integer, TaskQueueStats> stats = worker.describeActivityQueue().getStatsByPriorityKeyMap();
    assertThat(Maps.transformValues(stats, TaskQueueStats::getApproximateBacklogCount))
        .isEqualTo(Map.of(1, 1L, 3, 5L));
    assertThat(stats.get(1).getTasksDispatchRate()).isPositive();
    assertThat(stats.get(3).getTasksDispatchRate()).isZero();
    assertThat(stats.get(3).getApproximateBacklogAge().getSeconds()).isEqualTo(2);
  }

  @Test
  void everyKeyGetsItsTurnWhenTheLeadersHoldOnlyPartOfThem() {
    int keyCount = 1_500;
    scheduleActivities("large", 0, 4, 300);
    for (int workflow = 0; workflow < 2 * keyCount / 100; workflow++) {
      int firstKey = workflow * 100 % keyCount;
      scheduleWorkflow(100, index -> createActivity(index, "key-" + (firstKey + index), 0));
    }
    scenario.getNodes().forEach(node -> node.getMachine().killProcess());
    scenario.getSite("east").startNodes();
    worker.getClient().awaitActive();
    scenario.runFor(Duration.ofSeconds(15));

    assertThat(Set.copyOf(pollKeys(keyCount + 1))).hasSize(keyCount + 1);
  }

  @Test
  void configuredRateHoldsUntilItIsRemoved() {
    updateConfig(createUpdate().setUpdateQueueRateLimit(createRate(0)));
    scheduleActivities("", 0, 2, 100);
    List<String> keys = new ArrayList<>();
    startPollers(worker, 4, task -> keys.add(getKey(task)));
    scenario.runFor(Duration.ofSeconds(5));
    assertThat(keys).isEmpty();

    updateConfig(createUpdate().setUpdateQueueRateLimit(createRate(10)));
    scenario.runFor(Duration.ofSeconds(2));
    keys.clear();
    scenario.runFor(Duration.ofSeconds(5));
    assertThat(keys).hasSizeBetween(49, 51);
    DescribeTaskQueueResponse description = worker.describeActivityQueue();
    assertThat(description.getStats().getRateLimitingActive()).isTrue();
    assertThat(description.getEffectiveRateLimit().getRequestsPerSecond()).isEqualTo(10);
    assertThat(description.getEffectiveRateLimit().getRateLimitSource())
        .isEqualTo(RateLimitSource.RATE_LIMIT_SOURCE_API);

    updateConfig(createUpdate().setUpdateQueueRateLimit(createRate(0).clearRateLimit()));
    scenario.runFor(Duration.ofSeconds(1));
    assertThat(worker.describeActivityQueue().getStats().getApproximateBacklogCount()).isZero();
  }

  @Test
  void rateOfAKeyIsTheDefaultTimesItsWeight() {
    updateConfig(createUpdate().setUpdateFairnessKeyRateLimitDefault(createRate(4)));
    scheduleActivities("light", 1, 2, 100);
    scheduleActivities("heavy", 3, 2, 100);
    List<String> keys = new ArrayList<>();
    startPollers(worker, 4, task -> keys.add(getKey(task)));
    scenario.runFor(Duration.ofSeconds(2));
    keys.clear();

    scenario.runFor(Duration.ofSeconds(10));

    assertThat(Collections.frequency(keys, "light")).isBetween(39, 41);
    assertThat(Collections.frequency(keys, "heavy")).isBetween(118, 122);
  }

  @Test
  void invalidUpdateChangesNothing() {
    TaskQueueConfig config = updateConfig(createUpdate().putSetFairnessWeightOverrides("a", 2));
    var tooManyKeys = createUpdate();
    IntStream.range(0, 1_000)
        .forEach(index -> tooManyKeys.putSetFairnessWeightOverrides("key-" + index, 1));

    for (var update :
        List.of(
            createUpdate().setUpdateQueueRateLimit(createRate(-1)),
            createUpdate().setUpdateFairnessKeyRateLimitDefault(createRate(Float.NaN)),
            createUpdate().putSetFairnessWeightOverrides("k".repeat(65), 1),
            createUpdate().putSetFairnessWeightOverrides("b", 0),
            createUpdate().addUnsetFairnessWeightOverrides("a"),
            createUpdate()
                .setTaskQueueType(TaskQueueType.TASK_QUEUE_TYPE_WORKFLOW)
                .setUpdateQueueRateLimit(createRate(1)),
            createUpdate().clearTaskQueue(),
            tooManyKeys)) {
      assertThatThrownBy(() -> updateConfig(update.putSetFairnessWeightOverrides("a", 5)))
          .isInstanceOfSatisfying(
              ApiException.class,
              error -> assertThat(error.getCode()).isEqualTo(Code.INVALID_ARGUMENT));
    }

    assertThat(updateConfig(createUpdate())).isEqualTo(config);
  }

  @Test
  void largeQueueSettingsDoNotBlockAnUpdateOfTheNamespace() {
    for (String queueName : List.of("first", "second", "third")) {
      var update = createUpdate().setTaskQueue(queueName);
      IntStream.range(0, 1_000)
          .forEach(index -> update.putSetFairnessWeightOverrides("k".repeat(60) + index, 1));
      updateConfig(update);
    }
    var request = UpdateNamespaceRequest.newBuilder().setNamespace(Scenario.NAMESPACE);
    request.getSettingsBuilder().setDescription("freight");

    var namespace =
        worker.getClient().call(AdminServiceGrpc.getUpdateNamespaceMethod(), request.build());

    assertThat(namespace.getSettings().getActivityQueuesMap()).hasSize(3);
  }

  @Test
  void workerThatHasShutDownLeavesThePollers() {
    scheduleActivities("a", 0, 1, 2);
    pollKeys(1);
    assertThat(listQueues()).extracting(TaskQueueSummary::getPollerCount).containsExactly(1, 1);

    new ManualWorker(scenario, "east", "other")
        .getClient()
        .call(
            WorkflowServiceGrpc.getShutdownWorkerMethod(),
            ShutdownWorkerRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setTaskQueue(RequestFactory.TASK_QUEUE.getName())
                .setIdentity("worker")
                .build());
    scenario.runFor(Duration.ofMillis(100));

    assertThat(worker.describeActivityQueue().getPollersList()).isEmpty();
    assertThat(listQueues().getLast().getStats().getApproximateBacklogCount()).isOne();
  }

  @Test
  void pollFindsItsQueueAmongThousandsWithoutWorkers() {
    scheduleActivities("", 0, 1, 1);
    for (int workflow = 0; workflow < 100; workflow++) {
      String prefix = "unused-" + workflow + "-";
      scheduleWorkflow(
          100,
          index -> {
            Command.Builder command = createActivity(index, "", 0);
            command
                .getScheduleActivityTaskCommandAttributesBuilder()
                .getTaskQueueBuilder()
                .setName(prefix + index);
            return command;
          });
    }
    scenario.runFor(Duration.ofSeconds(25));

    var poll = worker.startActivityPoll();
    scenario.runFor(Duration.ofMillis(100));

    assertThat(poll).isCompleted();
  }

  private List<TaskQueueSummary> listQueues() {
    return worker
        .getClient()
        .call(
            AdminServiceGrpc.getListTaskQueuesMethod(),
            ListTaskQueuesRequest.newBuilder().setNamespace(Scenario.NAMESPACE).build())
        .getQueuesList();
  }
}
