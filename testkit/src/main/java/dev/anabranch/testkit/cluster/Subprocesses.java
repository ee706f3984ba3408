package dev.anabranch.testkit.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;

/** Runs short-lived programs. */
public final class Subprocesses {
  private Subprocesses() {}

  /** Returns the program's output, or throws an exception with it if the exit code is not 0. */
  @CanIgnoreReturnValue
  public static String runCommand(ProcessBuilder command) throws IOException {
    Process process = command.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    int exitCode = process.onExit().join().exitValue();
    if (exitCode != 0) {
      throw new IOException(command.command() + " exited with code " + exitCode + ": " + output);
    }
    return output;
  }
}
