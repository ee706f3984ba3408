package dev.anabranch.cli.tool;

import static dev.anabranch.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {
  @Test
  void completesShipmentsThroughLossOfActiveSite(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    JsonNode report =
        runCommand("demo", "--shipments", 33, "--dir", directory, "--json").requireJson();

    assertThat(report.get("failures")).isEmpty();
    // Each of the two canceled shipments has a hold and no capture.
    assertThat(report.get("paymentCount").asInt()).isEqualTo(68);
    assertThat(report.get("canceledShipmentCount").asInt()).isEqualTo(2);
    assertThat(report.get("repeatedPaymentCount").asInt(-1)).isZero();
    assertThat(report.get("strandedEventCount").asInt()).isPositive();
    assertThat(report.at("/rollbacks/reinjectedInputCount").asInt()).isGreaterThanOrEqualTo(20);
    assertThat(
            ProcessHandle.current()
                .descendants()
                .filter(
                    child -> child.info().commandLine().orElse("").contains(directory.toString())))
        .isEmpty();
  }
}
