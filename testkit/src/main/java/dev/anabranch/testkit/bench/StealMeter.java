package dev.anabranch.testkit.bench;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Measures the CPU time that the hypervisor steals, from its creation on. Linux. */
final class StealMeter {
  private static final Pattern AFFINITY_MASK = Pattern.compile("Cpus_allowed:\\s*([0-9a-f,]+)");

  /** The steal time is the eighth time of a core. See proc_stat(5). */
  private static final Pattern STEAL_TICKS = Pattern.compile("cpu(\\d+) (?:\\d+ ){7}(\\d+)");

  private static final double TICKS_PER_SECOND = 100;

  private final long startNanos = System.nanoTime();
  private final String initialStatistics = readProcFile("stat");

  /** Returns the stolen share of each group's allowed cores. Omits groups without a process. */
  Map<String, Double> computeStolenShares(Map<String, List<Long>> pidsByGroup) {
    String statistics = readProcFile("stat");
    double elapsedTicks = (System.nanoTime() - startNanos) / 1e9 * TICKS_PER_SECOND;
    Map<String, Double> sharesByGroup = new LinkedHashMap<>();
    pidsByGroup.forEach(
        (group, pids) -> {
          BigInteger mask =
              pids.stream()
                  .map(StealMeter::readAffinityMask)
                  .reduce(BigInteger.ZERO, BigInteger::or);
          if (mask.bitCount() > 0) {
            long ticks = sumStealTicks(statistics, mask) - sumStealTicks(initialStatistics, mask);
            sharesByGroup.put(group, ticks / elapsedTicks / mask.bitCount());
          }
        });
    return sharesByGroup;
  }

  static long sumStealTicks(String statistics, BigInteger affinityMask) {
    return STEAL_TICKS
        .matcher(statistics)
        .results()
        .filter(core -> affinityMask.testBit(Integer.parseInt(core.group(1))))
        .mapToLong(core -> Long.parseLong(core.group(2)))
        .sum();
  }

  private static BigInteger readAffinityMask(long pid) {
    Matcher matcher = AFFINITY_MASK.matcher(readProcFile(pid + "/status"));
    return matcher.find() ? new BigInteger(matcher.group(1).replace(",", ""), 16) : BigInteger.ZERO;
  }

  /** Returns an empty string without procfs, and for a process that has exited. */
  private static String readProcFile(String relativePath) {
    try {
      return Files.readString(Path.of("/proc", relativePath));
    } catch (IOException _) {
      return "";
    }
  }
}
