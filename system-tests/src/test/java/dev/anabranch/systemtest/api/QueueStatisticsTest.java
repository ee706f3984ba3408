package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.ListTaskQueuesRequest;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import io.temporal.api.taskqueue.v1.TaskQueueStats;
import io.temporal.api.workflowservice.v1.DescribeTaskQueueRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class QueueStatisticsTest {
  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withSites(List.of("east")).withPartitionCount(4));
  private final SimulatedSite east = scenario.getSite("east");
  private final ManualWorker worker = new ManualWorker(scenario, "east", "worker");

  @Test
  void wholeBacklogIsCountedAlsoAfterARestart() {
    worker.scheduleActivities(
        "shipment",
        IntStream.range(0, 500)
            .mapToObj(index -> ManualWorker.createActivity("step-" + index, 0))
            .toList());
    IntStream.range(0, 100).forEach(_ -> worker.pollActivity());
    scenario.runFor(Duration.ofSeconds(5));

    TaskQueueStats stats = readActivityStats();
    assertThat(stats.getApproximateBacklogCount()).isEqualTo(400);
    assertThat(stats.getApproximateBacklogAge().getSeconds()).isBetween(5L, 10L);
    assertThat(stats.getTasksAddRate()).isBetween(500 / 30f, 500 / 25f);
    assertThat(stats.getTasksDispatchRate()).isBetween(100 / 30f, 100 / 25f);

    east.killNodes();
    east.startNodes();
    scenario.runFor(Duration.ofSeconds(15));
    assertThat(readActivityStats().getApproximateBacklogCount()).isEqualTo(400);
    assertThat(readActivityStats().getTasksAddRate()).isZero();
  }

  @Test
  void ratesIncludeTasksThatNeverWaitAndReturnToZero() {
    east.startWorker();
    for (int index = 0; index < 80; index++) {
      east.getClient().startWorkflow("shipment-" + index, Step.runActivity());
      scenario.runFor(Duration.ofMillis(500));
    }

    TaskQueueStats stats = readActivityStats();
    assertThat(stats.getApproximateBacklogCount()).isZero();
    assertThat(stats.getTasksAddRate()).isBetween(1.8f, 2.1f);
    assertThat(stats.getTasksDispatchRate()).isBetween(1.8f, 2.1f);

    scenario.runFor(Duration.ofSeconds(31));
    assertThat(readActivityStats().getTasksDispatchRate()).isZero();
  }

  @Test
  void countWithoutAQuorumIsCompleteOrRefused() {
    worker.scheduleActivities("shipment", List.of(ManualWorker.createActivity("step", 0)));
    east.getNodes().stream().skip(1).forEach(node -> node.getMachine().killProcess());
    scenario.runFor(Duration.ofSeconds(20));

    try {
      assertThat(readActivityStats().getApproximateBacklogCount()).isOne();
    } catch (ApiException error) {
      assertThat(error.getCode()).isEqualTo(Code.UNAVAILABLE);
    }
  }

  @Test
  void listWithoutAQuorumIsRefusedAndPollersAreStillDescribed() {
    worker.scheduleActivities("shipment", List.of(ManualWorker.createActivity("step", 0)));
    east.getNodes().stream().skip(1).forEach(node -> node.getMachine().killProcess());
    scenario.runFor(Duration.ofSeconds(20));
    ScenarioClient client = east.getClient();
    var list = ListTaskQueuesRequest.newBuilder().setNamespace(Scenario.NAMESPACE).build();
    var description =
        DescribeTaskQueueRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskQueue(RequestFactory.TASK_QUEUE)
            .build();

    assertThatThrownBy(() -> client.callOnce(AdminServiceGrpc.getListTaskQueuesMethod(), list))
        .hasMessageContaining("4 of 4 partitions have no leader");
    assertThatNoException()
        .isThrownBy(
            () -> client.call(WorkflowServiceGrpc.getDescribeTaskQueueMethod(), description));

    east.startNodes();
    assertThat(client.call(AdminServiceGrpc.getListTaskQueuesMethod(), list).getQueuesList())
        .anyMatch(queue -> queue.getStats().getApproximateBacklogCount() == 1);
  }

  private TaskQueueStats readActivityStats() {
    return worker.describeActivityQueue().getStats();
  }
}
