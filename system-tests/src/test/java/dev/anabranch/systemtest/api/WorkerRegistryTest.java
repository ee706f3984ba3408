package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import io.temporal.api.enums.v1.WorkerStatus;
import io.temporal.api.workflowservice.v1.DescribeWorkerRequest;
import io.temporal.api.workflowservice.v1.ListWorkersRequest;
import io.temporal.api.workflowservice.v1.ListWorkersResponse;
import io.temporal.api.workflowservice.v1.RecordWorkerHeartbeatRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WorkerRegistryTest {
  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withSites(List.of("east")));
  private final ScenarioClient client = scenario.getSite("east").getClient();

  @BeforeEach
  void recordHeartbeats() {
    var request = RecordWorkerHeartbeatRequest.newBuilder().setNamespace(Scenario.NAMESPACE);
    for (int index = 0; index < 10; index++) {
      request
          .addWorkerHeartbeatBuilder()
          .setWorkerInstanceKey("worker-" + index)
          .setTaskQueue(index % 2 == 0 ? "customs" : "payments")
          .setStatus(WorkerStatus.WORKER_STATUS_RUNNING);
    }
    client.call(WorkflowServiceGrpc.getRecordWorkerHeartbeatMethod(), request.build());
  }

  @Test
  void pagesThroughTheMatchingWorkersOfAllNodes() {
    assertThat(
            listWorkers(
                "TaskQueue = 'customs' and Status = \"Running\" AND WorkerInstanceKey != 'worker-4'"))
        .containsExactly("worker-0", "worker-2", "worker-6", "worker-8");
  }

  @Test
  void forgetsAWorkerThatStopsSendingHeartbeats() {
    var request =
        DescribeWorkerRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setWorkerInstanceKey("worker-3")
            .build();
    var description = client.call(WorkflowServiceGrpc.getDescribeWorkerMethod(), request);
    assertThat(description.getWorkerInfo().getWorkerHeartbeat().getTaskQueue())
        .isEqualTo("payments");

    scenario.runFor(Duration.ofMinutes(5));

    assertThat(listWorkers("")).isEmpty();
  }

  @Test
  void refusesAnUnsupportedQuery() {
    assertThatThrownBy(() -> listWorkers("TaskQueue = 'customs' OR TaskQueue = 'payments'"))
        .hasMessageContaining("Invalid worker query");
  }

  private List<String> listWorkers(String query) {
    List<String> instanceKeys = new ArrayList<>();
    var request =
        ListWorkersRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setQuery(query)
            .setPageSize(3);
    do {
      ListWorkersResponse page =
          client.call(WorkflowServiceGrpc.getListWorkersMethod(), request.build());
      page.getWorkersList().forEach(worker -> instanceKeys.add(worker.getWorkerInstanceKey()));
      request.setNextPageToken(page.getNextPageToken());
    } while (!request.getNextPageToken().isEmpty());
    return instanceKeys;
  }
}
