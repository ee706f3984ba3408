package dev.anabranch.cli.tool;

import static dev.anabranch.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class CheckIT {
  /** With one site nothing may roll back, so the checker accepts no loss and no repetition. */
  @Test
  void killOfLeadersAndOfWholeSiteLosesAndRepeatsNothing(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    JsonNode report =
        runCommand(
                "check",
                "--scenario=single-site",
                "--fault=kill,site_crash",
                "--load=15",
                "--dir=" + directory,
                "--json")
            .requireJson();

    assertThat(report.get("passed").asBoolean()).isTrue();
    assertThat(report.at("/counts/saved steps").asInt()).isPositive();
    assertThat(report.at("/counts/accepted signals").asInt()).isPositive();
  }
}
