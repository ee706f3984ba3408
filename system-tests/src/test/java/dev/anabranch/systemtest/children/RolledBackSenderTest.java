package dev.anabranch.systemtest.children;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_SIGNALED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.DeclaredLoss;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A declaration at west rolls back the command that has sent a signal to another workflow. */
final class RolledBackSenderTest extends ThreeSiteFixture {
  private static final String SENDER_ID = "sender";
  private static final Step[] SENDER_STEPS = {
    new Step.AwaitSignal("send"), new Step.SendSignal(WORKFLOW_ID, "arrived"), AWAIT_RELEASE
  };

  RolledBackSenderTest() {
    east.startWorker();
    startReplicated(AWAIT_RELEASE);
  }

  @Test
  void sameRunSendsNoSecondSignal() {
    east.getClient().startWorkflow(SENDER_ID, SENDER_STEPS);
    scenario.awaitReplication();
    DeclaredLoss.holdReplicationTo(scenario, west.getName());
    sendSignalAndDeclareLoss();
    west.getClient().signalWorkflow(SENDER_ID, "rival");

    assertThat(countSignalsAfterReturn()).isEqualTo(1);
  }

  @Test
  @ExpectedToFail(
      value = "The run that replaces the sender gets its re-injected signal, and sends again",
      withExceptions = AssertionError.class)
  void replacingRunSendsNoSecondSignal() {
    DeclaredLoss.holdReplicationTo(scenario, west.getName());
    east.getClient().startWorkflow(SENDER_ID, SENDER_STEPS);
    sendSignalAndDeclareLoss();
    west.getClient().startWorkflow(SENDER_ID, SENDER_STEPS);

    assertThat(countSignalsAfterReturn()).isEqualTo(1);
  }

  private void sendSignalAndDeclareLoss() {
    east.getClient().signalWorkflow(SENDER_ID, "send");
    east.getClient().awaitEvents(SENDER_ID, EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_SIGNALED, 1);
    scenario.runFor(Duration.ofSeconds(5));
    DeclaredLoss.declareOtherSitesLost(scenario, west.getName());
  }

  private int countSignalsAfterReturn() {
    DeclaredLoss.returnLostSites(scenario);
    west.startWorker();
    west.getClient().awaitEvents(SENDER_ID, EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_SIGNALED, 1);
    return getSignals(west).size();
  }
}
