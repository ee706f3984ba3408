package dev.anabranch.systemtest.steps;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.protocol.reconciliation.RepeatedStep;
import dev.anabranch.protocol.reconciliation.StepExecution;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Retention deletes a workflow whose step ran on two branches. */
class ExpiredRepetitionTest extends PaymentFixture {
  private RepeatedStep stepBeforeDeletion;

  ExpiredRepetitionTest() {
    super(
        OPTIONS.withSettings(SettingsUpdate.newBuilder().setRetention(Durations.fromSeconds(10))));
  }

  @BeforeEach
  void repeatStepAndAwaitDeletion() {
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    runCharge(east, "x");
    central.getClient().failOverByForce();
    runCharge(central, "x");
    finishScenario();
    assertThat(listRepeatedSteps(central)).hasSize(1);
    stepBeforeDeletion = central.getClient().listRepeatedSteps().getSteps(0);
    central.getClient().terminateWorkflow(WORKFLOW_ID);
    scenario.runFor(Duration.ofSeconds(60));
  }

  @Test
  void rollbackRecordStillNamesTheStepAndTheReportCountsTheWorkflow() {
    assertThat(central.getClient().listRepeatedSteps().getDeletedWorkflowCount()).isOne();
    assertThat(listRollbacks(central)).anyMatch(rollback -> rollback.getStepsCount() == 1);
  }

  @Test
  void reportStillListsTheStep() {
    assertThat(listRepeatedSteps(central)).hasSize(1);
  }

  @Test
  void everySiteKeepsBothExecutionsWithoutPayloads() {
    RepeatedStep.Builder expected = stepBeforeDeletion.toBuilder();
    assertThat(expected.getExecutionsList()).hasSize(2).allMatch(StepExecution::hasInput);
    expected
        .getExecutionsBuilderList()
        .forEach(execution -> execution.clearInput().clearResult().setTruncated(true));

    for (SimulatedSite site : List.of(east, central, west)) {
      assertThat(site.getClient().listRepeatedSteps().getStepsList())
          .containsExactly(expected.build());
    }
  }
}
