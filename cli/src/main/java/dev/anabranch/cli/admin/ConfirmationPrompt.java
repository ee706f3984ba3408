package dev.anabranch.cli.admin;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import picocli.CommandLine.Option;

/** The {@code --yes} mixin of the commands that give up data. */
final class ConfirmationPrompt {
  @Option(names = "--yes", description = "Do not ask for confirmation.")
  private boolean isConfirmed;

  /** Returns whether the operator has passed {@code --yes}, or types {@code expectedAnswer}. */
  boolean requestConfirmation(PrintWriter prompt, String expectedAnswer) throws IOException {
    if (isConfirmed) {
      return true;
    }
    prompt.print("Type '" + expectedAnswer + "' to continue: ");
    prompt.flush();
    String answer =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).readLine();
    if (!expectedAnswer.equals(answer)) {
      prompt.println("Not confirmed. Nothing has changed.");
    }
    return expectedAnswer.equals(answer);
  }
}
