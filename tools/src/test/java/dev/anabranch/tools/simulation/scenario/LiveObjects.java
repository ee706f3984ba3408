package dev.anabranch.tools.simulation.scenario;

import java.lang.management.ManagementFactory;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;

/** Counts the reachable instances of a class in this JVM, relative to their initial count. */
final class LiveObjects {
  private final Pattern histogramRow;
  private final long initialCount;

  LiveObjects(Class<?> type) {
    histogramRow = Pattern.compile("(\\d+) +\\d+ +" + Pattern.quote(type.getName()) + "\\s");
    initialCount = countInstances();
  }

  long countNewInstances() {
    return countInstances() - initialCount;
  }

  private long countInstances() {
    var row = histogramRow.matcher(readHistogram());
    return row.find() ? Long.parseLong(row.group(1)) : 0;
  }

  /** The command starts with a full garbage collection. */
  private static String readHistogram() {
    try {
      return ManagementFactory.getPlatformMBeanServer()
          .invoke(
              new ObjectName("com.sun.management:type=DiagnosticCommand"),
              "gcClassHistogram",
              new Object[] {new String[0]},
              new String[] {String[].class.getName()})
          .toString();
    } catch (JMException exception) {
      throw new IllegalStateException("the JVM provides no class histogram", exception);
    }
  }
}
