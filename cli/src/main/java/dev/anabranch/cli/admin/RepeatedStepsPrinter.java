package dev.anabranch.cli.admin;

import static dev.anabranch.cli.admin.TextFormats.formatEnum;
import static dev.anabranch.cli.admin.TextFormats.formatTime;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableList;
import dev.anabranch.cli.TextTable;
import dev.anabranch.protocol.reconciliation.ListRepeatedStepsResponse;
import dev.anabranch.protocol.reconciliation.RepeatedStep;
import dev.anabranch.protocol.reconciliation.StepExecution;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.Payloads;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Prints the report of repeated steps as a table or as CSV. */
final class RepeatedStepsPrinter {
  private static final int MAX_TABLE_PAYLOAD_LENGTH = 48;
  private static final int MIN_CSV_EXECUTION_COUNT = 2;
  private static final ImmutableList<String> STEP_COLUMNS =
      ImmutableList.of(
          "workflow_id", "activity_type", "outcome", "input", "execution_count", "namespace");
  private static final ImmutableList<String> EXECUTION_COLUMNS =
      ImmutableList.of(
          "site",
          "worker",
          "run_id",
          "activity_id",
          "start_time",
          "end_time",
          "status",
          "input",
          "result",
          "truncated",
          "workflow_id");

  /** Text that a spreadsheet would evaluate, other than a signed number. */
  private static final Pattern FORMULA = Pattern.compile("(?![+-][0-9.]+\\z)[=+@\\t\\r-]");

  private RepeatedStepsPrinter() {}

  /** Prints a row per step, which continues on a further line for each further execution. */
  static void printTable(ListRepeatedStepsResponse report, PrintWriter output) {
    TextTable table =
        new TextTable(
            "NAMESPACE",
            "WORKFLOW ID",
            "STEP",
            "OUTCOME",
            "INPUT",
            "SITE",
            "WORKER",
            "STARTED",
            "STATUS",
            "RESULT");
    for (RepeatedStep step : report.getStepsList()) {
      for (int index = 0; index < step.getExecutionsCount(); index++) {
        StepExecution execution = step.getExecutions(index);
        String outcome = formatEnum(step.getOutcome()) + " x" + step.getExecutionCount();
        table.addRow(
            index == 0 ? step.getNamespace() : "",
            index == 0
                ? removeControls(step.getWorkflowId())
                : formatOtherWorkflowId(step, execution),
            index == 0 ? removeControls(step.getActivityType()) : "",
            index == 0 ? outcome : "",
            abbreviateText(formatPayloads(execution.getInput())),
            execution.getSite(),
            removeControls(execution.getWorkerIdentity()),
            formatTime(execution.getStartTime()),
            formatEnum(execution.getStatus()),
            abbreviateText(formatResult(execution)));
      }
    }
    List<String> omissions = listOmissions(report);
    if (report.getStepsCount() == 0) {
      GapPrinter.printAbsence("repeated steps", omissions.isEmpty(), output);
    } else {
      table.print(output);
    }
    GapPrinter.printReasons(omissions, output);
  }

  /** Prints a row per step, with a numbered group of columns for each execution. */
  static void printCsv(ListRepeatedStepsResponse report, PrintWriter output) {
    int groupCount =
        report.getStepsList().stream()
            .mapToInt(RepeatedStep::getExecutionsCount)
            .max()
            .orElse(MIN_CSV_EXECUTION_COUNT);
    List<String> header = new ArrayList<>(STEP_COLUMNS);
    for (int number = 1; number <= groupCount; number++) {
      for (String column : EXECUTION_COLUMNS) {
        header.add(column + "_" + number);
      }
    }
    List<List<String>> rows = new ArrayList<>(List.of(header));
    for (RepeatedStep step : report.getStepsList()) {
      List<String> cells = listCells(step);
      cells.addAll(Collections.nCopies(header.size() - cells.size(), ""));
      cells.replaceAll(cell -> FORMULA.matcher(cell).lookingAt() ? "'" + cell : cell);
      rows.add(cells);
    }
    try {
      output.print(new CsvMapper().writeValueAsString(rows));
    } catch (JsonProcessingException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns the reasons why {@code report} is incomplete. */
  static List<String> listOmissions(ListRepeatedStepsResponse report) {
    List<String> omissions = new ArrayList<>();
    report.getGapsList().forEach(gap -> omissions.add(GapPrinter.describeGap(gap)));
    if (report.getDeletedWorkflowCount() > 0) {
      omissions.add(
          "runs of %d affected workflows have been deleted"
              .formatted(report.getDeletedWorkflowCount()));
    }
    if (report.getLostLocalActivityCount() > 0) {
      omissions.add(
          "%d local activities rolled back, and can have run again"
              .formatted(report.getLostLocalActivityCount()));
    }
    if (report.getUnreadWorkflowCount() > 0) {
      omissions.add(
          "%d affected workflows, their children or their parents are deleted, or exceed a read limit"
              .formatted(report.getUnreadWorkflowCount()));
    }
    return omissions;
  }

  private static List<String> listCells(RepeatedStep step) {
    List<String> cells = new ArrayList<>();
    Collections.addAll(
        cells,
        step.getWorkflowId(),
        step.getActivityType(),
        formatEnum(step.getOutcome()),
        formatPayloads(step.getExecutions(0).getInput()),
        Integer.toString(step.getExecutionCount()),
        step.getNamespace());
    for (StepExecution execution : step.getExecutionsList()) {
      Collections.addAll(
          cells,
          execution.getSite(),
          execution.getWorkerIdentity(),
          execution.getRunId(),
          execution.getActivityId(),
          formatTime(execution.getStartTime()),
          execution.hasEndTime() ? formatTime(execution.getEndTime()) : "",
          formatEnum(execution.getStatus()),
          formatPayloads(execution.getInput()),
          formatResult(execution),
          Boolean.toString(execution.getTruncated()),
          execution.getWorkflowId());
    }
    return cells;
  }

  private static String formatOtherWorkflowId(RepeatedStep step, StepExecution execution) {
    String workflowId = execution.getWorkflowId();
    return workflowId.equals(step.getWorkflowId()) ? "" : removeControls(workflowId);
  }

  private static String formatResult(StepExecution execution) {
    return execution.getFailureMessage() + formatPayloads(execution.getResult());
  }

  private static String formatPayloads(Payloads payloads) {
    return payloads.getPayloadsList().stream()
        .map(Payload::getData)
        .map(
            data ->
                data.isValidUtf8()
                    ? data.toStringUtf8()
                    : "base64:" + Base64.getEncoder().encodeToString(data.toByteArray()))
        .collect(Collectors.joining(", "));
  }

  private static String abbreviateText(String text) {
    return Ascii.truncate(removeControls(text), MAX_TABLE_PAYLOAD_LENGTH, "...");
  }

  private static String removeControls(String text) {
    return CharMatcher.javaIsoControl().replaceFrom(text, ' ');
  }
}
