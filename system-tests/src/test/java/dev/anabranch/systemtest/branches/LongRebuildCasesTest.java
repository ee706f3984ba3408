package dev.anabranch.systemtest.branches;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_TIMER_STARTED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.worker.SimulatedWorker;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.simulator.worker.WorkerOptions;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A site of three nodes rebuilds a long history whose losing branch has pending tasks. */
class LongRebuildCasesTest extends ThreeSiteFixture {
  private static final int SHARED_SIGNAL_COUNT = 1500;
  private static final String REBUILDS = "anabranch.reconciliation.rebuilds";
  private static final String REBUILT_TRANSITIONS = "anabranch.reconciliation.transitions.rebuilt";

  LongRebuildCasesTest() {
    super(
        OPTIONS
            .withNodesPerSite(3)
            .withConfigValue("reconciliation.rebuild-from-checkpoints", false));
  }

  /** East's branch has a timer and a queued workflow task. */
  @BeforeEach
  void createForkThatEastHasNotSeen() {
    startReplicated(AWAIT_RELEASE, new Step.Sleep(Duration.ofSeconds(30)));
    IntStream.range(0, SHARED_SIGNAL_COUNT).forEach(_ -> sendSignal(east, "shared"));
    scenario.awaitReplication();
    east.holdReplication();
    holdReplication(central, east);
    holdReplication(west, east);
    SimulatedWorker worker =
        east.startWorker(new WorkerOptions(WorkerOptions.Sdk.JAVA, 1, 0, false));
    sendSignal(east, "release");
    awaitEvents(east, EVENT_TYPE_TIMER_STARTED, 1);
    worker.kill();
    sendSignal(east, "queues a workflow task");
    central.getClient().failOverByForce();
    scenario.runFor(Duration.ofSeconds(1));
    central.holdReplication();
    west.holdReplication();
    sendUnacknowledged(
        central,
        WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod(),
        scenario.getRequests().createTerminate(WORKFLOW_ID));
  }

  @Test
  void newLeaderFinishesTheRebuildOfACrashedLeader() {
    scenario.healFaults();
    awaitFirstSlice();
    SimulatedNode leader =
        Iterables.find(east.getNodes(), node -> node.getCounterTotal(REBUILT_TRANSITIONS) > 0);
    leader.getMachine().cutPower();
    assertThat(east.getCounterTotal(REBUILDS)).isZero();

    scenario.waitUntil("the rebuild", () -> east.getCounterTotal(REBUILDS) == 1);
    finishScenario();

    assertThat(describeRun(east, "")).isEqualTo(describeRun(central, ""));
  }

  @Test
  void tasksOfALosingBranchAreNotDispatchedWhileTheActiveSiteRebuilds() {
    east.getClient().failOverByForce();
    scenario.healFaults();
    awaitFirstSlice();
    assertThat(east.getCounterTotal(REBUILDS)).isZero();
    east.startWorker();
    scenario.runFor(Duration.ofSeconds(40));
    finishScenario();

    assertThat(getEvents(east, EVENT_TYPE_TIMER_STARTED)).isEmpty();
    assertThat(describeRun(east, "").getStatus())
        .isEqualTo(WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED);
  }

  private void awaitFirstSlice() {
    scenario
        .getScheduler()
        .runUntil(
            "the first slice of a rebuild", () -> east.getCounterTotal(REBUILT_TRANSITIONS) > 0);
  }
}
