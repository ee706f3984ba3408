package dev.anabranch.tools.simulation.scenario.reconciliation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.FormatVersions;
import io.temporal.api.command.v1.Command;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.history.v1.HistoryEvent;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The old site sends messages before their cause is confirmed, as releases up to 0.2.0 do. */
class EarlierReleaseMessageTest extends PaymentFixture {
  private static final String TARGET_ID = "account";

  EarlierReleaseMessageTest() {
    super(OPTIONS.withUnconfirmedMessages(), FormatVersions.VERSION_2);
  }

  @Test
  @ExpectedToFail(
      value = "The signal of the losing branch has been delivered under another message ID",
      withExceptions = AssertionError.class)
  void signalArrivesOnceIfTheWinnerSendsItInItsNextRun() {
    east.getClient().startWorkflow(TARGET_ID);
    startReplicated();
    east.holdReplication();
    issueCommand(east, WORKFLOW_ID, createSignalCommand());
    central.getClient().failOverByForce();
    Command.Builder continueAsNew =
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_CONTINUE_AS_NEW_WORKFLOW_EXECUTION);
    continueAsNew.getContinueAsNewWorkflowExecutionCommandAttributesBuilder();
    issueCommand(central, WORKFLOW_ID, continueAsNew.build());
    finishScenario();

    issueCommand(central, WORKFLOW_ID, createSignalCommand());

    assertThat(central.getClient().getHistory(TARGET_ID, ""))
        .filteredOn(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes)
        .hasSize(1);
  }

  private static Command createSignalCommand() {
    Command.Builder command =
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_SIGNAL_EXTERNAL_WORKFLOW_EXECUTION);
    command
        .getSignalExternalWorkflowExecutionCommandAttributesBuilder()
        .setSignalName("credit")
        .getExecutionBuilder()
        .setWorkflowId(TARGET_ID);
    return command.build();
  }
}
