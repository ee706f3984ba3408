package dev.anabranch.cli.admin;

import static dev.anabranch.cli.admin.TextFormats.formatEnum;
import static dev.anabranch.cli.admin.TextFormats.formatTime;
import static dev.anabranch.cli.admin.TextFormats.formatTransitionId;

import dev.anabranch.cli.TextTable;
import dev.anabranch.protocol.admin.ListRollbacksResponse;
import dev.anabranch.protocol.reconciliation.LateSignal;
import dev.anabranch.protocol.reconciliation.ListLateSignalsResponse;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.RolledBackInput;
import dev.anabranch.protocol.reconciliation.RolledBackStep;
import io.temporal.api.history.v1.HistoryEvent;
import java.io.PrintWriter;

/** Prints the results of the {@code rollback} commands as text. */
final class RollbackPrinter {
  private RollbackPrinter() {}

  static void printRollbacks(ListRollbacksResponse response, PrintWriter output) {
    if (response.getRollbacksCount() == 0) {
      output.println("No rollbacks.");
    }
    response.getRollbacksList().forEach(rollback -> printRollback(rollback, output));
  }

  static void printLateSignals(ListLateSignalsResponse response, PrintWriter output) {
    if (response.getSignalsCount() == 0) {
      output.println("No late signals.");
      return;
    }
    TextTable table = new TextTable("WORKFLOW ID", "INPUT ID", "SIGNAL", "TIME");
    for (LateSignal signal : response.getSignalsList()) {
      HistoryEvent event = signal.getInput().getEvent();
      table.addRow(
          signal.getWorkflowId(),
          signal.getInput().getReceipt().getInputId(),
          event.getWorkflowExecutionSignaledEventAttributes().getSignalName(),
          formatTime(event.getEventTime()));
    }
    table.print(output);
  }

  private static void printRollback(RollbackRecord rollback, PrintWriter output) {
    output.printf(
        "%s  %s  %s%n  %d events from %s to %s lost to failover version %d%n",
        formatTime(rollback.getRecordTime()),
        rollback.getWorkflowId(),
        formatEnum(rollback.getKind()),
        rollback.getEventCount(),
        rollback.hasForkId() ? formatTransitionId(rollback.getForkId()) : "the root",
        formatTransitionId(rollback.getLosingTipId()),
        rollback.getFailoverVersion());
    for (RolledBackStep step : rollback.getStepsList()) {
      output.printf(
          "  step   %s (activity ID %s): %s%n",
          step.getActivityType(), step.getActivityId(), formatEnum(step.getOutcome()));
    }
    for (RolledBackInput input : rollback.getInputsList()) {
      output.printf(
          "  input  %s (%s): %s%n",
          input.getSignalName().isEmpty()
              ? formatEnum(input.getEventType())
              : input.getSignalName(),
          input.getInputId(),
          formatEnum(input.getOutcome()));
    }
  }
}
