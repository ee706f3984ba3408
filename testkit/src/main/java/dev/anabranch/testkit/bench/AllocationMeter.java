package dev.anabranch.testkit.bench;

import dev.anabranch.testkit.cluster.ClusterStatus;
import dev.anabranch.testkit.cluster.Subprocesses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the heap allocation of local nodes, from its creation on. It reads thread dumps, so it
 * works with nodes of any release, but omits threads that exit before the second dump.
 */
final class AllocationMeter {
  private static final Logger logger = LoggerFactory.getLogger(AllocationMeter.class);
  private static final Pattern THREAD_HEADER =
      Pattern.compile("\" #(\\d+) .* allocated=(\\d+)([BKMG]) ");

  /** The nodes are sampled in turn, so each sample has its own {@code stepCount}. */
  private record Sample(Map<String, Long> bytesByThreadId, long stepCount) {}

  private final List<ClusterStatus.Node> nodes;
  private final StepLedger ledger;
  private final List<Sample> initialSamples;

  AllocationMeter(List<ClusterStatus.Node> nodes, StepLedger ledger) {
    this.nodes = nodes;
    this.ledger = ledger;
    initialSamples = sampleNodes(nodes, ledger);
  }

  /** Returns the sum over all nodes, or null if there are none or a thread dump has failed. */
  @Nullable Long computeBytesPerStep() {
    List<Sample> samples = sampleNodes(nodes, ledger);
    if (initialSamples.isEmpty() || samples.isEmpty()) {
      return null;
    }
    long bytesPerStep = 0;
    for (int index = 0; index < samples.size(); index++) {
      Sample initial = initialSamples.get(index);
      Sample current = samples.get(index);
      bytesPerStep +=
          sumIncreases(initial.bytesByThreadId(), current.bytesByThreadId())
              / Math.max(1, current.stepCount() - initial.stepCount());
    }
    return bytesPerStep;
  }

  static Map<String, Long> parseThreadDump(String threadDump) {
    Map<String, Long> bytesByThreadId = new HashMap<>();
    Matcher header = THREAD_HEADER.matcher(threadDump);
    while (header.find()) {
      int unitShift = 10 * "BKMG".indexOf(header.group(3));
      bytesByThreadId.put(header.group(1), Long.parseLong(header.group(2)) << unitShift);
    }
    return bytesByThreadId;
  }

  static long sumIncreases(Map<String, Long> initial, Map<String, Long> current) {
    return current.entrySet().stream()
        .mapToLong(thread -> thread.getValue() - initial.getOrDefault(thread.getKey(), 0L))
        .sum();
  }

  private static List<Sample> sampleNodes(List<ClusterStatus.Node> nodes, StepLedger ledger) {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    List<Sample> samples = new ArrayList<>();
    try {
      for (ClusterStatus.Node node : nodes) {
        String threadDump =
            Subprocesses.runCommand(
                new ProcessBuilder(jcmd, String.valueOf(node.pid()), "Thread.print", "-e"));
        samples.add(new Sample(parseThreadDump(threadDump), ledger.getStepCount()));
      }
    } catch (IOException exception) {
      logger.warn("Cannot measure allocation: {}", exception.getMessage());
      samples.clear();
    }
    return samples;
  }
}
