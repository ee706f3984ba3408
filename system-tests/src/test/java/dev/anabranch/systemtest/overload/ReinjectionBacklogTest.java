package dev.anabranch.systemtest.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each re-injected signal adds a workflow task, and the site adds them faster than its worker. */
class ReinjectionBacklogTest extends ThreeSiteFixture {
  private static final String OTHER_ID = "other-queue";
  private static final int WORKFLOW_COUNT = 600;
  private static final Duration TASK_DURATION = Duration.ofMillis(5);

  private final List<String> workflowIds =
      IntStream.range(0, WORKFLOW_COUNT).mapToObj(index -> "forked-" + index).toList();

  @BeforeEach
  void forkWorkflows() {
    workflowIds.forEach(id -> east.getClient().startWorkflow(id, AWAIT_RELEASE));
    runTasks(east, WORKFLOW_COUNT);
    var start =
        scenario.getRequests().createStart(OTHER_ID, Payloads.getDefaultInstance()).toBuilder();
    start.getTaskQueueBuilder().setName("other");
    east.getClient().call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start.build());
    scenario.awaitReplication();
    east.holdReplication();
    workflowIds.forEach(id -> east.getClient().signalWorkflow(id, "stranded"));
    east.getClient().signalWorkflow(OTHER_ID, "stranded");
    east.killNodes();
    central.getClient().failOverByForce();
    central.getClient().signalWorkflow(OTHER_ID, "rival");
    workflowIds.forEach(id -> central.getClient().signalWorkflow(id, "rival"));
    runTasks(central, WORKFLOW_COUNT);
  }

  @Test
  void reinjectionAddsNoBacklogWhileTheWorkerPauses() {
    scenario.healFaults();
    runTasks(central, WORKFLOW_COUNT / 6);
    scenario.runFor(Duration.ofSeconds(2));
    central.getClient().startWorkflow("live", AWAIT_RELEASE);

    int precedingTaskCount = 0;
    while (!runTask(central).getWorkflowExecution().getWorkflowId().equals("live")) {
      precedingTaskCount++;
    }

    assertThat(precedingTaskCount).isLessThan(50);
  }

  @Test
  void reinjectionEndsWithoutAWorker() {
    scenario.healFaults();

    scenario.runFor(Duration.ofSeconds(15));

    assertThat(getStatus(central).getPendingInputCount()).isZero();
    assertThat(listRollbacks(central)).isNotEmpty();
  }

  @Test
  void reinjectionGetsAShareOfAWorkerThatIsAlwaysBusy() {
    IntStream.range(0, 5 * WORKFLOW_COUNT)
        .forEach(index -> central.getClient().startWorkflow("live-" + index, AWAIT_RELEASE));
    scenario.healFaults();

    runTasks(central, 5 * WORKFLOW_COUNT);

    assertThat(getStatus(central).getPendingInputCount()).isZero();
    assertThat(listRollbacks(central)).isNotEmpty();
  }

  @Test
  void slowWorkerDelaysNeitherAnotherQueueNorAWorkflowInUse() {
    scenario.healFaults();
    for (int index = 0; index < 50; index++) {
      runTask(central);
      scenario.runFor(Duration.ofMillis(200));
    }
    central.getClient().signalWorkflow(workflowIds.getLast(), "live");
    scenario.runFor(Duration.ofSeconds(1));

    assertThat(listSignals(OTHER_ID)).contains("stranded");
    assertThat(listSignals(workflowIds.getLast())).contains("stranded");
    assertThat(getStatus(central).getPendingInputCount()).isGreaterThan(WORKFLOW_COUNT / 2);
  }

  private List<String> listSignals(String workflowId) {
    return central.getClient().getHistory(workflowId, "").stream()
        .filter(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes)
        .map(event -> event.getWorkflowExecutionSignaledEventAttributes().getSignalName())
        .toList();
  }

  private void runTasks(SimulatedSite site, int taskCount) {
    IntStream.range(0, taskCount).forEach(_ -> runTask(site));
  }

  private PollWorkflowTaskQueueResponse runTask(SimulatedSite site) {
    PollWorkflowTaskQueueResponse task = pollWorkflowTask(site);
    scenario.runFor(TASK_DURATION);
    site.getClient()
        .call(
            WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(),
            RespondWorkflowTaskCompletedRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setTaskToken(task.getTaskToken())
                .build());
    return task;
  }
}
