package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import io.temporal.api.command.v1.Command;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The backlog has one row for each waiting task of a workflow's state. */
class BacklogIndexTest extends QueueFixture {
  private static final String WORKFLOW_ID = "shipment";

  BacklogIndexTest() {
    super(ScenarioOptions.DEFAULT);
  }

  @AfterEach
  void checkRowsOfEveryReplica() {
    scenario.awaitReplication();
    scenario.getNodes().forEach(scenario::checkBacklog);
    scenario.runFor(Duration.ZERO);
  }

  @Test
  void waitingActivityStartsAfterItsWorkflowHasScheduledAnother() {
    worker.scheduleActivities(WORKFLOW_ID, List.of(createActivity(0, "", 0).build()));
    scheduleInNextTask(createActivity(1, "", 0));
    // The rendezvous node drops an offer that is not renewed.
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(getBacklogCount()).isEqualTo(2);
    assertThat(List.of(worker.pollActivity(), worker.pollActivity()))
        .extracting(PollActivityTaskQueueResponse::getActivityId)
        .containsExactly("step-0", "step-1");
  }

  @Test
  void countIsZeroAfterOneOfTwoActivitiesHasEndedWhileTheOtherWaited() {
    scheduleActivities("", 0, 1, 2);
    worker.completeActivity(worker.pollActivity().getTaskToken());
    assertThat(getBacklogCount()).isOne();

    worker.completeActivity(worker.pollActivity().getTaskToken());

    assertThat(getBacklogCount()).isZero();
  }

  @Test
  void terminationRemovesActivitiesWithAndWithoutAFairnessKey() {
    worker.scheduleActivities(
        WORKFLOW_ID,
        List.of(createActivity(0, "", 0).build(), createActivity(1, "carrier", 0).build()));
    scenario.runFor(Duration.ofSeconds(1));

    worker.getClient().terminateWorkflow(WORKFLOW_ID);

    assertThat(getBacklogCount()).isZero();
    assertThat(scenario.getNodes()).allMatch(node -> node.getMachine().isRunning());
  }

  private void scheduleInNextTask(Command.Builder activity) {
    worker.getClient().signalWorkflow(WORKFLOW_ID, "next");
    worker.completeTask(
        worker
            .createCompletion(worker.pollWorkflowTask(RequestFactory.TASK_QUEUE))
            .addCommands(activity));
  }

  private long getBacklogCount() {
    scenario.runFor(Duration.ofSeconds(2));
    return worker.describeActivityQueue().getStats().getApproximateBacklogCount();
  }
}
