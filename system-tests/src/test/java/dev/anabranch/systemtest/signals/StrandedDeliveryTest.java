package dev.anabranch.systemtest.signals;

import static com.google.common.base.Preconditions.checkState;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_SIGNAL_EXTERNAL_WORKFLOW_EXECUTION_FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import io.temporal.api.command.v1.Command;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A workflow's signal finds its target closed at the new site. */
@ParameterizedClass
@ValueSource(ints = {FormatVersions.VERSION_3, FormatVersions.VERSION_4})
class StrandedDeliveryTest extends PaymentFixture {
  private static final String SENDER_ID = "sender";

  StrandedDeliveryTest(int formatVersion) {
    super(OPTIONS, formatVersion);
  }

  @BeforeEach
  void startWorkflows() {
    startReplicated(AWAIT_RELEASE);
    issueCommand(east, WORKFLOW_ID);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 120})
  void signalWhoseSenderGetsAFailureNeverTakesEffect(int outageSeconds) {
    strandDeliveryAndCloseTarget();
    scenario.runFor(Duration.ofSeconds(outageSeconds));
    assertThat(getSenderEventTypes())
        .contains(EVENT_TYPE_SIGNAL_EXTERNAL_WORKFLOW_EXECUTION_FAILED);

    central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    finishScenario();

    assertThat(getSignals(central)).isEmpty();
    assertThat(listLateSignalIds(central)).isEmpty();
  }

  @Test
  void signalSentAfterTheFailoverFailsAtOnce() {
    east.holdReplication();
    central.getClient().failOverByForce();
    central.getClient().terminateWorkflow(WORKFLOW_ID);

    issueSignal(central);
    scenario.runFor(Duration.ofSeconds(2));

    assertThat(getSenderEventTypes())
        .contains(EVENT_TYPE_SIGNAL_EXTERNAL_WORKFLOW_EXECUTION_FAILED);
  }

  /** The new site cannot confirm the sender, and so send again, before the target has closed. */
  private void strandDeliveryAndCloseTarget() {
    issueSignal(east);
    scenario.runAfterNextCommit(east::holdReplication);
    scenario.runFor(Duration.ofSeconds(1));
    checkState(
        getSignals(east).size() > getSignals(central).size(), "The delivery is not stranded");
    var hold = holdReplication(central, west);
    var holdToEast = holdReplication(central, east);
    central.getClient().failOverByForce();
    completeWorkflow(central, WORKFLOW_ID);
    hold.heal();
    holdToEast.heal();
  }

  private static void issueSignal(SimulatedSite site) {
    site.getClient().startWorkflow(SENDER_ID, AWAIT_RELEASE);
    var command =
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_SIGNAL_EXTERNAL_WORKFLOW_EXECUTION);
    command
        .getSignalExternalWorkflowExecutionCommandAttributesBuilder()
        .setSignalName("note")
        .getExecutionBuilder()
        .setWorkflowId(WORKFLOW_ID);
    completeWorkflowTask(site, command);
  }

  private List<EventType> getSenderEventTypes() {
    return central.getClient().getHistory(SENDER_ID, "").stream()
        .map(HistoryEvent::getEventType)
        .toList();
  }
}
