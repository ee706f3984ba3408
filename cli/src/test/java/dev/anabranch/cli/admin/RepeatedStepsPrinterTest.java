package dev.anabranch.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import dev.anabranch.protocol.reconciliation.ExecutionStatus;
import dev.anabranch.protocol.reconciliation.ListRepeatedStepsResponse;
import dev.anabranch.protocol.reconciliation.RepeatedStep;
import dev.anabranch.protocol.reconciliation.ReportGapKind;
import dev.anabranch.protocol.reconciliation.StepExecution;
import dev.anabranch.protocol.reconciliation.StepOutcome;
import dev.anabranch.simulator.client.TextPayloads;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RepeatedStepsPrinterTest {
  private static final String INPUT = "{\"order\": 17,\n\"cents\": 950}";
  private static final ListRepeatedStepsResponse REPORT =
      ListRepeatedStepsResponse.newBuilder()
          .addSteps(
              RepeatedStep.newBuilder()
                  .setWorkflowId("=1+1")
                  .setActivityType("ChargeCard")
                  .setOutcome(StepOutcome.STEP_OUTCOME_REPEATED)
                  .setExecutionCount(2)
                  .addExecutions(createExecution("east", "-950"))
                  .addExecutions(createExecution("west", "receipt")))
          .build();

  private final StringWriter output = new StringWriter();

  @Test
  void csvHasOneRowPerStepAndNoFormula() throws IOException {
    RepeatedStepsPrinter.printCsv(REPORT, new PrintWriter(output));

    Map<String, String> row =
        new CsvMapper()
            .readerForMapOf(String.class)
            .with(CsvSchema.emptySchema().withHeader())
            .readValue(output.toString());
    assertThat(row)
        .containsEntry("workflow_id", "'=1+1")
        .containsEntry("input", INPUT)
        .containsEntry("result_1", "-950")
        .containsEntry("site_2", "west")
        .containsEntry("workflow_id_2", "child-at-west");
  }

  @Test
  void tableHasOneLinePerExecution() {
    RepeatedStepsPrinter.printTable(REPORT, new PrintWriter(output));

    assertThat(output.toString())
        .hasLineCount(3)
        .containsSubsequence(
            "ChargeCard", "repeated x2", "east", "child-at-west", "west", "receipt");
  }

  @Test
  void emptyReportWithAGapDoesNotClaimThatNothingWasRepeated() {
    ListRepeatedStepsResponse.Builder report =
        ListRepeatedStepsResponse.newBuilder().setLostLocalActivityCount(3);
    report.addGapsBuilder().setKind(ReportGapKind.REPORT_GAP_KIND_WINDOW_OPEN).setSite("east");

    RepeatedStepsPrinter.printTable(report.build(), new PrintWriter(output));

    assertThat(output.toString())
        .contains(
            "INCOMPLETE: this site still awaits what east wrote", "INCOMPLETE: 3 local activities")
        .doesNotContain("No repeated steps.");
  }

  private static StepExecution createExecution(String site, String result) {
    return StepExecution.newBuilder()
        .setSite(site)
        .setWorkflowId("child-at-" + site)
        .setStatus(ExecutionStatus.EXECUTION_STATUS_COMPLETED)
        .setInput(TextPayloads.encodeText(INPUT))
        .setResult(TextPayloads.encodeText(result))
        .build();
  }
}
