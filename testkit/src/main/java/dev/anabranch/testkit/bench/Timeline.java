package dev.anabranch.testkit.bench;

import dev.anabranch.testkit.client.LatencySummary;
import dev.anabranch.testkit.client.PeriodicTasks;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Recorder;

/** The latency of each second of a run, as CSV. It makes no call, so no fault delays a row. */
final class Timeline {
  static final String HEADER =
      "end_epoch_ms,steps,step_p50_ms,step_p99_ms,step_max_ms,"
          + "calls,call_p50_ms,call_p99_ms,call_max_ms,refusals";

  private final Recorder stepMicros = new Recorder(3);
  private final Recorder callMicros = new Recorder(3);
  private final LongAdder refusalCount = new LongAdder();

  void recordStep(long latencyMicros) {
    stepMicros.recordValue(latencyMicros);
  }

  void recordCall(long latencyMicros) {
    callMicros.recordValue(latencyMicros);
  }

  void recordRefusal() {
    refusalCount.increment();
  }

  /** Appends a row to a new {@code file} every second, until the result is closed. */
  Closeable startWriting(Path file) throws IOException {
    PrintWriter writer = new PrintWriter(Files.newBufferedWriter(file), /* autoFlush= */ true);
    writer.println(HEADER);
    ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();
    PeriodicTasks.scheduleTask(
        scheduler,
        Duration.ofSeconds(1),
        () -> writer.println(takeRow(System.currentTimeMillis())));
    return () -> {
      scheduler.close();
      writer.close();
      if (writer.checkError()) {
        throw new IOException("cannot write the timeline " + file);
      }
    };
  }

  /** Returns the row of everything that was recorded since the previous call. */
  String takeRow(long endEpochMillis) {
    return String.join(
        ",",
        Long.toString(endEpochMillis),
        takeColumns(stepMicros),
        takeColumns(callMicros),
        Long.toString(refusalCount.sumThenReset()));
  }

  private static String takeColumns(Recorder micros) {
    LatencySummary latency = LatencySummary.summarizeMicros(micros.getIntervalHistogram());
    return String.format(
        Locale.ROOT,
        "%d,%.1f,%.1f,%.1f",
        latency.count(),
        latency.p50Millis(),
        latency.p99Millis(),
        latency.maxMillis());
  }
}
