package dev.anabranch.systemtest.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.worker.SimulatedWorker;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.batch.v1.BatchOperationTermination;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch finds a later chain instead of its target, on a branch that then loses. */
final class BatchAbsenceRollbackTest extends ThreeSiteFixture {
  BatchAbsenceRollbackTest() {
    super(OPTIONS.withNodesPerSite(3).withPartitionCount(3));
  }

  @ParameterizedTest
  @ValueSource(ints = {7_400, 7_700, 8_000, 8_300})
  void targetThatIsOpenOnTheWinningBranchIsTerminated(int lagMillis) {
    SimulatedWorker worker = east.startWorker();
    String runId = startReplicated(AWAIT_RELEASE);
    startBatchWithDelayedTarget();
    scenario.runFor(Duration.ofSeconds(1));
    scenario.awaitReplication();
    List<NetworkFault> eastHolds =
        List.of(holdReplication(east, central), holdReplication(east, west));
    List<NetworkFault> westHolds =
        List.of(holdReplication(west, central), holdReplication(west, east));
    sendSignal(east, "release");
    scenario.runFor(Duration.ofSeconds(1));
    worker.kill();
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    west.getClient().failOverByForce();
    sendSignal(west, "rival");
    NetworkFault isolation = west.isolate();
    east.getClient().failOverByForce();
    isolation.heal();
    eastHolds.forEach(NetworkFault::heal);
    // The switch can then fall between the batch's read of the target and its confirmation.
    scenario.getNetwork().delayFrames(Route.matchClass(TrafficClass.DATA), Duration.ofMillis(300));
    scenario.runFor(Duration.ofMillis(lagMillis));

    westHolds.forEach(NetworkFault::heal);
    scenario.runFor(Duration.ofSeconds(60));

    assertThat(describeRun(east, runId).getStatus())
        .isEqualTo(WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED);
  }

  /** The rate delays the second target by 20 s, until both failovers have ended. */
  private void startBatchWithDelayedTarget() {
    StartBatchOperationRequest.Builder request =
        StartBatchOperationRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setJobId("cleanup")
            .setReason("test")
            .setMaxOperationsPerSecond(0.05f)
            .setTerminationOperation(BatchOperationTermination.getDefaultInstance());
    request.addTargetExecutionsBuilder().setBusinessId("missing");
    request.addTargetExecutionsBuilder().setBusinessId(WORKFLOW_ID);
    east.getClient().call(WorkflowServiceGrpc.getStartBatchOperationMethod(), request.build());
  }
}
