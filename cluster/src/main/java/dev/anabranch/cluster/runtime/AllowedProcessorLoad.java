package dev.anabranch.cluster.runtime;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The load that all processes put on the processors in this process's affinity mask. The JDK's load
 * covers the whole host or container, so it hides the saturation of a pinned node. Not thread-safe.
 */
final class AllowedProcessorLoad {
  private static final Pattern AFFINITY_MASK = Pattern.compile("Cpus_allowed:\\s*([0-9a-f,]+)");

  /** The times are user, nice, system, idle, iowait, irq, softirq and steal. See proc_stat(5). */
  private static final Pattern PROCESSOR_TIMES = Pattern.compile("cpu(\\d+) ((?:\\d+ ){7}\\d+)");

  private static final int IDLE_INDEX = 3;
  private static final int IO_WAIT_INDEX = 4;

  private long previousTotalTicks;
  private long previousIdleTicks;

  /** Returns the busy share since the last sample, or 0 on a system without Linux's procfs. */
  double sampleLoad() {
    try {
      return computeLoad(
          Files.readString(Path.of("/proc/self/status")), Files.readString(Path.of("/proc/stat")));
    } catch (IOException _) {
      return 0;
    }
  }

  double computeLoad(String processStatus, String kernelStatistics) {
    Matcher maskMatcher = AFFINITY_MASK.matcher(processStatus);
    if (!maskMatcher.find()) {
      return 0;
    }
    BigInteger mask = new BigInteger(maskMatcher.group(1).replace(",", ""), 16);
    long totalTicks = 0;
    long idleTicks = 0;
    Matcher processor = PROCESSOR_TIMES.matcher(kernelStatistics);
    while (processor.find()) {
      if (mask.testBit(Integer.parseInt(processor.group(1)))) {
        long[] ticks =
            Splitter.on(' ').splitToStream(processor.group(2)).mapToLong(Long::parseLong).toArray();
        totalTicks += Arrays.stream(ticks).sum();
        idleTicks += ticks[IDLE_INDEX] + ticks[IO_WAIT_INDEX];
      }
    }
    long elapsedTicks = totalTicks - previousTotalTicks;
    long busyTicks = elapsedTicks - (idleTicks - previousIdleTicks);
    previousTotalTicks = totalTicks;
    previousIdleTicks = idleTicks;
    return elapsedTicks > 0 ? (double) busyTicks / elapsedTicks : 0;
  }
}
