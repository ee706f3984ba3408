package dev.anabranch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SimulateCommandIT {
  private static final List<String> ARGUMENTS = List.of("simulate", "--seeds", "4", "--json");

  /** Identity hashes and the iteration order of immutable collections differ between JVMs. */
  @Test
  void anotherJvmReplaysSameExecutions() throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of("--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow"));
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), AnabranchCommand.class.getName()));
    command.addAll(ARGUMENTS);
    Process process = new ProcessBuilder(command).redirectError(Redirect.INHERIT).start();
    try {
      JsonNode summary = CommandResult.runCommand(ARGUMENTS.toArray()).requireJson();
      assertThat(summary.get("seedCount").asInt()).isEqualTo(4);
      assertThat(new ObjectMapper().readTree(process.getInputStream())).isEqualTo(summary);
      assertThat(process.waitFor()).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void refusesLogOfSeveralSeeds() {
    CommandResult result = CommandResult.runCommand("simulate", "--seeds", "2", "--log", "info");
    assertThat(result.exitCode()).isNotZero();
    assertThat(result.errorOutput()).contains("--log needs --seeds 1, not 2");
  }
}
