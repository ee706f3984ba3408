package dev.anabranch.testkit.client;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Locale;
import java.util.function.Consumer;

/** Prefixes progress lines with the seconds since its creation. */
public final class ProgressLog {
  private final long startNanos = System.nanoTime();
  private final Consumer<String> output;

  public ProgressLog(Consumer<String> output) {
    this.output = output;
  }

  @FormatMethod
  public void printLine(String format, Object... arguments) {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    String message = String.format(Locale.ROOT, format, arguments);
    output.accept(String.format(Locale.ROOT, "[%5.1f s] %s", seconds, message));
  }
}
