package dev.anabranch.systemtest.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.reconciliation.ExecutionStatus;
import dev.anabranch.protocol.reconciliation.ListRepeatedStepsResponse;
import dev.anabranch.protocol.reconciliation.RolledBackChild;
import dev.anabranch.protocol.reconciliation.RolledBackChildStep;
import dev.anabranch.protocol.reconciliation.RolledBackInput;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.DeclaredLoss;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import io.temporal.api.command.v1.Command;
import io.temporal.api.enums.v1.CommandType;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The reports account for lost work that is not an activity of the forked workflow. */
class LostWorkReportTest extends PaymentFixture {
  @Test
  void childOfALosingBranchIsReportedWithItsSteps() {
    startReplicated(
        new Step.RunChild(List.of(Step.runActivity(), Step.runActivity())), AWAIT_RELEASE);
    DeclaredLoss.holdReplicationTo(scenario, "central");
    east.startWorker();
    east.getClient().awaitResult(WORKFLOW_ID + "/0");
    DeclaredLoss.declareOtherSitesLost(scenario, "central");
    central.getClient().terminateWorkflow(WORKFLOW_ID);
    finishScenario();
    scenario.runFor(Duration.ofSeconds(5));

    RolledBackChild child =
        listRollbacks(west).stream()
            .flatMap(rollback -> rollback.getInputsList().stream())
            .filter(RolledBackInput::hasChild)
            .findFirst()
            .orElseThrow()
            .getChild();
    assertThat(child.getWorkflowId()).isEqualTo(WORKFLOW_ID + "/0");
    assertThat(child.getStepsList())
        .map(RolledBackChildStep::getStatus)
        .hasSize(2)
        .containsOnly(ExecutionStatus.EXECUTION_STATUS_COMPLETED);
    assertThat(west.getClient().listRepeatedSteps())
        .isEqualTo(ListRepeatedStepsResponse.getDefaultInstance());
  }

  @Test
  void localActivityOfALosingBranchMakesTheReportIncomplete() {
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    Command.Builder marker =
        Command.newBuilder().setCommandType(CommandType.COMMAND_TYPE_RECORD_MARKER);
    marker.getRecordMarkerCommandAttributesBuilder().setMarkerName("LocalActivity");
    completeWorkflowTask(east, marker);
    central.getClient().failOverByForce();
    sendSignal(central, "rival");
    finishScenario();

    assertThat(west.getClient().listRepeatedSteps().getLostLocalActivityCount()).isOne();
  }
}
