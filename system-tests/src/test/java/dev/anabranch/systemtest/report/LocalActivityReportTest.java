package dev.anabranch.systemtest.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.anabranch.protocol.reconciliation.RepeatedStep;
import dev.anabranch.protocol.reconciliation.StepExecution;
import dev.anabranch.protocol.reconciliation.StepOutcome;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import io.temporal.api.command.v1.Command;
import io.temporal.api.enums.v1.CommandType;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A local activity that ran on both branches has a row among the repeated steps. */
class LocalActivityReportTest extends PaymentFixture {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          LocalActivity       | type | "Charge"                   | Charge
          LocalActivity       | data | {"ActivityType":"Charge"}  | Charge
          core_local_activity | data | {"activity_type":"Charge"} | Charge
          core_local_activity | data | {"activity_type":          | (local activity)
          """)
  void localActivityWithoutAnInputIsPossiblyRepeated(
      String markerName, String detailName, String json, String expectedType) {
    RepeatedStep row = runOnBothBranches(createMarker(markerName, Map.of(detailName, json)));

    assertThat(row.getActivityType()).isEqualTo(expectedType);
    assertThat(row.getOutcome()).isEqualTo(StepOutcome.STEP_OUTCOME_POSSIBLY_REPEATED);
  }

  @Test
  void localActivityWithAnEqualInputIsRepeated() {
    RepeatedStep row =
        runOnBothBranches(
            createMarker(
                "LocalActivity", Map.of("type", "\"Charge\"", "input", "7", "result", "8")));

    assertThat(row.getOutcome()).isEqualTo(StepOutcome.STEP_OUTCOME_REPEATED);
    assertThat(row.getExecutionsList())
        .extracting(execution -> execution.getResult().getPayloads(0).getData().toStringUtf8())
        .containsExactly("8", "8");
  }

  private RepeatedStep runOnBothBranches(Command.Builder marker) {
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    completeWorkflowTask(east, marker);
    central.getClient().failOverByForce();
    completeWorkflowTask(central, marker);
    finishScenario();

    RepeatedStep row =
        Iterables.getOnlyElement(west.getClient().listRepeatedSteps().getStepsList());
    assertThat(row.getExecutionsList())
        .extracting(StepExecution::getSite)
        .containsExactly("east", "central");
    return row;
  }

  private static Command.Builder createMarker(String name, Map<String, String> jsonByDetailName) {
    Command.Builder command =
        Command.newBuilder().setCommandType(CommandType.COMMAND_TYPE_RECORD_MARKER);
    var marker = command.getRecordMarkerCommandAttributesBuilder().setMarkerName(name);
    jsonByDetailName.forEach(
        (detailName, json) ->
            marker
                .putDetailsBuilderIfAbsent(detailName)
                .addPayloadsBuilder()
                .putMetadata("encoding", ByteString.copyFromUtf8("json/plain"))
                .setData(ByteString.copyFromUtf8(json)));
    return command;
  }
}
