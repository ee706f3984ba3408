package dev.anabranch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;

/** The outcome of running the {@code anabranch} command in the test's process. */
public record CommandResult(int exitCode, String output, String errorOutput) {
  public static CommandResult runCommand(Object... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errorOutput = new StringWriter();
    int exitCode =
        AnabranchCommand.createCommandLine()
            .setOut(new PrintWriter(output, true))
            .setErr(new PrintWriter(errorOutput, true))
            .execute(Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new));
    return new CommandResult(exitCode, output.toString(), errorOutput.toString());
  }

  /** Asserts that the command succeeded, and returns its standard output. */
  public String requireOutput() {
    assertThat(exitCode).as("exit code after:%n%s%s", errorOutput, output).isZero();
    return output;
  }

  public JsonNode requireJson() throws IOException {
    return new ObjectMapper().readTree(requireOutput());
  }
}
