package dev.anabranch.systemtest.branches;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.RolledBackInput;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import org.junit.jupiter.api.Test;

/** A stranded signal that arrives after its workflow has completed. */
class ReopenedRunTest extends PaymentFixture {
  private final String firstRunId = startReplicated(AWAIT_RELEASE);

  @Test
  void reopeningIsReportedAtEverySite() {
    String signal = completeBeforeStrandedSignal();

    assertThat(getCurrentRunId(central)).isNotEqualTo(firstRunId);
    assertThat(getSignals(central)).contains(signal);
    assertThat(central.getCounterTotal("anabranch.reconciliation.runs.reopened")).isOne();
    for (SimulatedSite site : scenario.getSites()) {
      assertThat(listRollbacks(site))
          .flatMap(RollbackRecord::getInputsList)
          .map(RolledBackInput::getReopenedRun)
          .containsExactly(true);
    }
  }

  @Test
  void signalIsLateIfTheNamespaceKeepsRunsClosed() {
    updateSettings(scenario, SettingsUpdate.newBuilder().setKeepRunsClosed(true).build());

    String signal = completeBeforeStrandedSignal();

    assertThat(getCurrentRunId(central)).isEqualTo(firstRunId);
    assertThat(listLateSignalIds(central)).containsExactly(InputIds.forSignal(signal));
  }

  private String completeBeforeStrandedSignal() {
    east.holdReplication();
    String signal = sendSignal(east, "note");
    central.getClient().failOverByForce();
    completeWorkflow(central, WORKFLOW_ID);
    finishScenario();
    return signal;
  }
}
