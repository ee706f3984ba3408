package dev.anabranch.systemtest.steps;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Retention deletes a workflow whose step ran on two branches. */
class ExpiredRepetitionTest extends PaymentFixture {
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
    central.getClient().terminateWorkflow(WORKFLOW_ID);
    scenario.runFor(Duration.ofSeconds(60));
  }

  @Test
  void rollbackRecordStillNamesTheStepAndTheReportCountsTheWorkflow() {
    assertThat(central.getClient().listRepeatedSteps().getDeletedWorkflowCount()).isOne();
    assertThat(listRollbacks(central)).anyMatch(rollback -> rollback.getStepsCount() == 1);
  }

  @Test
  @ExpectedToFail(
      value = "The report of repeated steps derives from the history, which retention has deleted",
      withExceptions = AssertionError.class)
  void reportStillListsTheStep() {
    assertThat(listRepeatedSteps(central)).hasSize(1);
  }
}
