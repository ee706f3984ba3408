package dev.anabranch.cli.admin;

import static dev.anabranch.cli.admin.TextFormats.formatEnum;
import static dev.anabranch.cli.admin.TextFormats.formatTime;
import static dev.anabranch.cli.admin.TextFormats.formatTransitionId;

import dev.anabranch.cli.TextTable;
import dev.anabranch.protocol.admin.ListRollbacksResponse;
import dev.anabranch.protocol.reconciliation.DroppedInput;
import dev.anabranch.protocol.reconciliation.InputOutcome;
import dev.anabranch.protocol.reconciliation.LateSignal;
import dev.anabranch.protocol.reconciliation.ListLateSignalsResponse;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.RolledBackChild;
import dev.anabranch.protocol.reconciliation.RolledBackChildStep;
import dev.anabranch.protocol.reconciliation.RolledBackInput;
import dev.anabranch.protocol.reconciliation.RolledBackStep;
import dev.anabranch.protocol.transition.WorkflowInput;
import io.temporal.api.history.v1.HistoryEvent;
import java.io.PrintWriter;

/** Prints the results of the {@code rollback} commands as text. */
final class RollbackPrinter {
  private RollbackPrinter() {}

  static void printRecords(ListRollbacksResponse page, PrintWriter output) {
    page.getRollbacksList().forEach(rollback -> printRollback(rollback, output));
  }

  /** Prints what follows the records, of which there were {@code recordCount}. */
  static void printListEnd(ListRollbacksResponse response, long recordCount, PrintWriter output) {
    if (recordCount == 0) {
      GapPrinter.printAbsence("rollbacks", response.getGapsCount() == 0, output);
    }
    GapPrinter.printGaps(response.getGapsList(), output);
    output.println("A step can also run twice without a rollback: see `anabranch rollback steps`.");
  }

  /** Prints a page that has new records, or whose gaps have changed. */
  static void printUpdate(ListRollbacksResponse page, PrintWriter output) {
    printRecords(page, output);
    GapPrinter.printGaps(page.getGapsList(), output);
    if (page.getRollbacksCount() == 0 && page.getGapsCount() == 0) {
      output.println("The missing writes have arrived.");
    }
  }

  static void printDroppedInputs(ListLateSignalsResponse response, PrintWriter output) {
    TextTable table = new TextTable("NAMESPACE", "WORKFLOW ID", "INPUT ID", "EVENT", "ACCEPTED IN");
    for (DroppedInput dropped : response.getDroppedInputsList()) {
      WorkflowInput input = dropped.getInput();
      table.addRow(
          dropped.getNamespace(),
          dropped.getWorkflowId(),
          input.getReceipt().getInputId(),
          formatEnum(input.getEvent().getEventType()),
          formatTransitionId(input.getReceipt().getOriginId()));
    }
    if (response.getDroppedInputsCount() == 0) {
      GapPrinter.printAbsence("dropped inputs", response.getGapsCount() == 0, output);
    } else {
      table.print(output);
    }
    GapPrinter.printGaps(response.getGapsList(), output);
  }

  static void printLateSignals(ListLateSignalsResponse response, PrintWriter output) {
    TextTable table = new TextTable("NAMESPACE", "WORKFLOW ID", "INPUT ID", "SIGNAL", "TIME");
    for (LateSignal signal : response.getSignalsList()) {
      HistoryEvent event = signal.getInput().getEvent();
      table.addRow(
          signal.getNamespace(),
          signal.getWorkflowId(),
          signal.getInput().getReceipt().getInputId(),
          event.getWorkflowExecutionSignaledEventAttributes().getSignalName(),
          formatTime(event.getEventTime()));
    }
    if (response.getSignalsCount() == 0) {
      GapPrinter.printAbsence("late signals", response.getGapsCount() == 0, output);
    } else {
      table.print(output);
    }
    GapPrinter.printGaps(response.getGapsList(), output);
  }

  private static void printRollback(RollbackRecord rollback, PrintWriter output) {
    output.printf(
        "%s  %s  %s  %s%n  %d events from %s to %s lost to failover version %d%n",
        formatTime(rollback.getRecordTime()),
        rollback.getNamespace(),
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
    for (RolledBackStep step : rollback.getUnfinishedStepsList()) {
      output.printf(
          "  step   %s (activity ID %s, only started): %s%n",
          step.getActivityType(), step.getActivityId(), formatEnum(step.getOutcome()));
    }
    for (RolledBackInput input : rollback.getInputsList()) {
      output.printf(
          "  input  %s (%s): %s%s%n",
          input.getSignalName().isEmpty()
              ? formatEnum(input.getEventType())
              : input.getSignalName(),
          input.getInputId(),
          formatEnum(input.getOutcome()),
          input.getReopenedRun() ? ", and REOPENED a closed run" : "");
      if (input.hasChild() && input.getOutcome() != InputOutcome.INPUT_OUTCOME_ACCEPTED) {
        printChild(input.getChild(), output);
      }
    }
  }

  private static void printChild(RolledBackChild child, PrintWriter output) {
    output.printf(
        "    child %s has started %d steps%n", child.getWorkflowId(), child.getStepCount());
    for (RolledBackChildStep step : child.getStepsList()) {
      output.printf(
          "    step  %s (activity ID %s): %s%n",
          step.getActivityType(), step.getActivityId(), formatEnum(step.getStatus()));
    }
  }
}
