package dev.anabranch.systemtest.branches;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.reconciliation.RunEventRange;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A run whose start had lost wins after a further failover. */
class RevivedRunTest extends ThreeSiteFixture {
  @Test
  void shownTerminationIsReportedAsRolledBack() {
    NetworkFault eastHold = east.holdReplication();
    String runId = east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    central.getClient().failOverByForce();
    holdReplication(central, east);
    holdReplication(central, west);
    central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    eastHold.heal();
    scenario.runFor(Duration.ofSeconds(5));
    assertThat(describeRun(central, runId).getStatus())
        .isEqualTo(WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED);

    east.getClient().failOverByForce();
    sendSignal(east, "tracking");
    finishScenario();

    assertThat(getCurrentRunId(central)).isEqualTo(runId);
    assertThat(listRollbacks(central))
        .flatMap(rollback -> rollback.getRunsList())
        .contains(
            RunEventRange.newBuilder()
                .setRunId(runId)
                .setFirstEventId(2)
                .setLastEventId(2)
                .build());
  }
}
