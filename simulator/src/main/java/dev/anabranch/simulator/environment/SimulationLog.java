package dev.anabranch.simulator.environment;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import com.google.common.base.Throwables;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.slf4j.helpers.FormattingTuple;
import org.slf4j.helpers.MessageFormatter;

/**
 * The log of one simulation. It receives what code logs inside the simulation's events, and labels
 * each line with virtual time, node and thread. It is off unless {@link #setOutput} is called or
 * the system property {@code anabranch.simulation.log} names a level.
 */
public final class SimulationLog {
  private static final String LEVEL_PROPERTY = "anabranch.simulation.log";

  static {
    ((LoggerContext) LoggerFactory.getILoggerFactory()).addTurboFilter(new CaptureFilter());
  }

  private final Scheduler scheduler;
  private Level minLevel = Level.toLevel(System.getProperty(LEVEL_PROPERTY), Level.OFF);
  private Consumer<String> output = System.out::println;
  private Predicate<Throwable> isErrorExpected = _ -> true;

  SimulationLog(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public void setOutput(org.slf4j.event.Level level, Consumer<String> output) {
    this.minLevel = Level.convertAnSLF4JLevel(level);
    this.output = output;
  }

  /** Makes a line at level ERROR fail the simulation, unless its exception matches. */
  public void failOnErrors(Predicate<Throwable> isErrorExpected) {
    this.isErrorExpected = isErrorExpected;
  }

  public boolean isDebugEnabled() {
    return Level.DEBUG.isGreaterOrEqual(minLevel);
  }

  /** Logs an action of the test, such as a fault. */
  public void logAction(String message) {
    writeLine(Level.INFO, "Simulation", message);
  }

  /** Logs a client call or a stored transition. */
  public void logDetail(String message) {
    writeLine(Level.DEBUG, "Simulation", message);
  }

  private void writeLine(Level level, String source, String message) {
    if (level.isGreaterOrEqual(minLevel)) {
      String time = Scheduler.formatTime(scheduler.getNowNanos());
      output.accept(
          "%s [%s] %s %s: %s"
              .formatted(time, scheduler.getCurrentThreadName(), level, source, message));
    }
  }

  private void captureLine(
      Logger logger, Level level, FormattingTuple line, @Nullable Throwable explicitCause) {
    Throwable cause = explicitCause != null ? explicitCause : line.getThrowable();
    TaskQueue thread = scheduler.getCurrentQueue();
    if (thread != null && !thread.isAlive()) {
      return;
    }
    String source = logger.getName().substring(logger.getName().lastIndexOf('.') + 1);
    String stackTrace = cause == null ? "" : "\n" + Throwables.getStackTraceAsString(cause);
    writeLine(level, source, line.getMessage() + stackTrace);
    if (level.isGreaterOrEqual(Level.ERROR)
        && !isErrorExpected.test(cause != null ? cause : new Exception(line.getMessage()))) {
      scheduler.reportFailure(
          scheduler.getCurrentThreadName() + " logged an error: " + line.getMessage(), cause);
    }
  }

  private static final class CaptureFilter extends TurboFilter {
    @Override
    public FilterReply decide(
        @Nullable Marker marker,
        Logger logger,
        Level level,
        @Nullable String format,
        Object @Nullable [] arguments,
        @Nullable Throwable cause) {
      Scheduler scheduler = Scheduler.findRunningScheduler();
      if (scheduler == null) {
        return FilterReply.NEUTRAL;
      }
      SimulationLog log = scheduler.getLog();
      if (!level.isGreaterOrEqual(log.minLevel) && !level.isGreaterOrEqual(Level.ERROR)) {
        return FilterReply.DENY;
      }
      if (format == null) {
        // The caller only asks whether the level is enabled.
        return FilterReply.ACCEPT;
      }
      log.captureLine(logger, level, MessageFormatter.arrayFormat(format, arguments), cause);
      return FilterReply.DENY;
    }
  }
}
