package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.util.Durations;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.UpdateTaskQueueRequest;
import dev.anabranch.protocol.namespace.KeyConcurrencyUpdate;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import io.temporal.api.command.v1.Command;
import io.temporal.api.enums.v1.PendingActivityState;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.UpdateActivityOptionsRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers never run more attempts at once than a queue's limits allow. */
class ConcurrencyLimitTest extends QueueFixture {
  private static final int QUEUE_LIMIT = 7;
  private static final int KEY_LIMIT = 3;
  private static final List<String> KEYS = List.of("a", "b", "c");

  private final Multiset<String> runningKeys = HashMultiset.create();
  private int maxRunningCount;
  private int maxKeyCount;
  private int finishedCount;

  ConcurrencyLimitTest() {
    super(ScenarioOptions.DEFAULT.withPartitionCount(4));
  }

  @BeforeEach
  void setLimits() {
    var request =
        UpdateTaskQueueRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setUpdate(createUpdate())
            .setKeyConcurrency(
                KeyConcurrencyUpdate.newBuilder()
                    .setSetDefault(KEY_LIMIT)
                    .putSetLimits("stopped", 0));
    request
        .getUpdateBuilder()
        .getUpdateQueueConcurrencyLimitBuilder()
        .getConcurrencyLimitBuilder()
        .setConcurrentTasks(QUEUE_LIMIT);
    worker.getClient().call(AdminServiceGrpc.getUpdateTaskQueueMethod(), request.build());
    scenario.runFor(Duration.ofSeconds(1));
  }

  @Test
  void keyAtItsLimitHoldsUpNoOtherKey() {
    scheduleActivities("stopped", 0, 4, 200);
    scheduleActivities("slow", 0, 4, 200);
    List<String> keys = new ArrayList<>();
    startPollers(worker, 10, task -> keys.add(getKey(task)));
    scenario.runFor(Duration.ofSeconds(10));

    scheduleActivities("other", 0, 1, 1);
    scenario.runFor(Duration.ofMillis(100));

    assertThat(keys).containsExactly("slow", "slow", "slow", "other");
  }

  @ParameterizedTest
  @ValueSource(strings = {"priority.fairness_key", "task_queue.name"})
  void runningAttemptKeepsItsSlotWhenItsOptionsChange(String fieldPath) {
    scheduleActivities("a", 0, 1, 2 * KEY_LIMIT);
    List<PollActivityTaskQueueResponse> tasks = new ArrayList<>();
    startPollers(worker, 10, tasks::add);
    scenario.runFor(Duration.ofSeconds(5));
    var request = UpdateActivityOptionsRequest.newBuilder().setNamespace(Scenario.NAMESPACE);
    request
        .setId(tasks.getFirst().getActivityId())
        .getExecutionBuilder()
        .setWorkflowId("workflow-0");
    request.getActivityOptionsBuilder().getPriorityBuilder().setFairnessKey("b");
    request.getActivityOptionsBuilder().getTaskQueueBuilder().setName("other");
    request.getUpdateMaskBuilder().addPaths(fieldPath);

    worker.getClient().call(WorkflowServiceGrpc.getUpdateActivityOptionsMethod(), request.build());
    scenario.runFor(Duration.ofSeconds(10));
    assertThat(tasks).hasSize(KEY_LIMIT);

    worker.completeActivity(tasks.getFirst().getTaskToken());
    scenario.runFor(Duration.ofSeconds(1));
    assertThat(tasks).hasSize(KEY_LIMIT + 1);
  }

  @Test
  void eagerActivitiesAndRetriesCount() {
    List<PollActivityTaskQueueResponse> tasks = new ArrayList<>();
    startPollers(worker, 10, tasks::add);
    scheduleWorkflow(
        5,
        index -> {
          Command.Builder command = createActivity(index, "a", 0);
          command
              .getScheduleActivityTaskCommandAttributesBuilder()
              .setRequestEagerExecution(true)
              .setStartToCloseTimeout(Durations.fromSeconds(10));
          return command;
        });

    for (int round = 1; round <= 4; round++) {
      scenario.runFor(Duration.ofSeconds(round == 1 ? 5 : 11));
      assertThat(worker.getClient().describeRun("workflow-0", "").getPendingActivitiesList())
          .filteredOn(
              activity ->
                  activity.getState() == PendingActivityState.PENDING_ACTIVITY_STATE_STARTED)
          .hasSize(KEY_LIMIT);
      assertThat(tasks).hasSize(round * KEY_LIMIT);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"kill", "pause", "isolate"})
  void limitsHoldWhileEachNodeFailsAndThroughAGracefulFailover(String fault) {
    int taskCount = 360;
    for (int workflow = 0; workflow < taskCount / 30; workflow++) {
      scheduleWorkflow(
          30,
          index -> {
            Command.Builder command = createActivity(index, KEYS.get(index % KEYS.size()), 0);
            command
                .getScheduleActivityTaskCommandAttributesBuilder()
                .setStartToCloseTimeout(Durations.fromSeconds(20));
            return command;
          });
    }
    for (String site : List.of("east", "east", "east", "west")) {
      ManualWorker poller = new ManualWorker(scenario, site, site);
      startPollers(poller, 4, task -> runActivity(poller, task));
    }

    for (SimulatedNode node : scenario.getSite("east").getNodes()) {
      scenario.runFor(Duration.ofSeconds(5));
      switch (fault) {
        case "kill" -> node.getMachine().killProcess();
        case "pause" -> node.getMachine().pauseProcess();
        default ->
            scenario
                .getNetwork()
                .holdFrames(
                    route ->
                        route.source().equals(node.getNodeId())
                            != route.target().equals(node.getNodeId()));
      }
      scenario.runFor(Duration.ofSeconds(12));
      scenario.healFaults();
    }
    scenario.runFor(Duration.ofSeconds(10));
    assertThat(finishedCount).isLessThan(taskCount - 50);
    scenario.createClient("west", Scenario.NAMESPACE).failOverGracefully();
    scenario.runFor(Duration.ofSeconds(130));

    assertThat(finishedCount).isGreaterThanOrEqualTo(taskCount);
    assertThat(maxRunningCount).isEqualTo(QUEUE_LIMIT);
    assertThat(maxKeyCount).isEqualTo(KEY_LIMIT);
  }

  private void runActivity(ManualWorker poller, PollActivityTaskQueueResponse task) {
    runningKeys.add(getKey(task));
    maxRunningCount = Math.max(maxRunningCount, runningKeys.size());
    maxKeyCount = Math.max(maxKeyCount, runningKeys.count(getKey(task)));
    var completion =
        RespondActivityTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(task.getTaskToken());
    scenario
        .getScheduler()
        .schedule(
            Duration.ofMillis(1_000 + Math.floorMod(task.getActivityId().hashCode() * 317, 2_000)),
            () -> {
              runningKeys.remove(getKey(task));
              finishedCount++;
              poller
                  .getClient()
                  .getChannel()
                  .sendCallWithRetries(
                      WorkflowServiceGrpc.getRespondActivityTaskCompletedMethod(),
                      completion.build());
            });
  }
}
