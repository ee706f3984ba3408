package dev.anabranch.testkit.cluster;

import java.io.IOException;
import java.math.BigDecimal;

/** Stops and resumes a process periodically, as a CPU quota does. */
final class CpuThrottle implements AutoCloseable {
  /** Ends with either process, and never leaves the throttled one stopped. */
  private static final String SCRIPT =
      """
      trap 'kill -s CONT $1; exit' TERM
      while kill -0 $PPID && kill -s STOP $1; do
        sleep $2
        kill -s CONT $1
        sleep 0.02
      done
      """;

  private final Process shell;

  CpuThrottle(ProcessHandle process, long stoppedMillis) throws IOException {
    String stoppedSeconds = BigDecimal.valueOf(stoppedMillis, 3).toPlainString();
    shell =
        new ProcessBuilder(
                "sh", "-c", SCRIPT, "cpu-throttle", Long.toString(process.pid()), stoppedSeconds)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
  }

  /** Returns once the process runs freely. */
  @Override
  public void close() {
    shell.destroy();
    shell.onExit().join();
  }
}
