package dev.anabranch.systemtest.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.io.Resources;
import com.google.common.math.Quantiles;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.anabranch.testkit.bench.PageCacheEvictor;
import dev.anabranch.testkit.client.Parallel;
import dev.anabranch.testkit.client.SiteClient;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.ClusterStatus;
import dev.anabranch.testkit.cluster.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures a cold step by the length of the history, on one node whose store is not in the page
 * cache. Linux. {@code -Dhistory.release} selects another built release, and {@code
 * -Dhistory.basePort} the ports.
 */
class LongHistoryBenchmark {
  private static final Map<Integer, Integer> WORKFLOW_COUNTS_BY_EVENT_COUNT =
      new TreeMap<>(Map.of(150, 400, 1_000, 120, 1_100, 120, 2_400, 120, 40_000, 12));

  /** Their histories exceed the memory cache, so reading them evicts every other workflow. */
  private static final int FILLER_COUNT = 48;

  private static final int FILLER_EVENT_COUNT = 900;
  private static final int WARM_UP_ROUND_COUNT = 4;
  private static final int WARM_UP_EVENT_COUNT = 5_000_000;
  private static final int ROUND_COUNT_PER_MODE = 3;
  private static final int CONCURRENCY = 4;
  private static final int PREPARATION_CONCURRENCY = 32;

  /** Covers the work that a step defers: the write to the disk cache, and packing. */
  private static final Duration SETTLING_TIME = Duration.ofMillis(150);

  /** The costs of one round, per step. */
  private record Sample(
      double cpuMicros,
      double medianMillis,
      double readKilobytes,
      double loadCount,
      double storeLoadCount) {}

  @Test
  void measureColdSteps(@TempDir Path directory) throws IOException {
    try (LocalCluster cluster = createCluster(directory);
        var _ = new PageCacheEvictor(List.of(cluster.getDataDirectory("east-1").resolve("store")));
        SiteClient client = new SiteClient(cluster.getAddress("east"), LocalCluster.NAMESPACE)) {
      ClusterStatus.Node node = cluster.getStatus().sites().getFirst().nodes().getFirst();
      Map<Integer, List<SteppedWorkflow>> populations = new TreeMap<>();
      for (var size : WORKFLOW_COUNTS_BY_EVENT_COUNT.entrySet()) {
        populations.put(size.getKey(), createWorkflows(client, size.getKey(), size.getValue()));
      }
      List<SteppedWorkflow> fillers = createWorkflows(client, FILLER_EVENT_COUNT, FILLER_COUNT);
      Map<String, List<Sample>> samplesByCase = new TreeMap<>();
      for (int round = -WARM_UP_ROUND_COUNT; round < 2 * ROUND_COUNT_PER_MODE; round++) {
        boolean isCached = round >= 0 && round % 2 == 0;
        for (var population : populations.entrySet()) {
          fillers.forEach(filler -> assertThat(filler.readEventIds()).isNotEmpty());
          Uninterruptibles.sleepUninterruptibly(SETTLING_TIME);
          Sample sample = measureRound(node, population.getValue(), isCached);
          if (round == -2) {
            repeatHistoryReads(population.getValue(), population.getKey());
          } else if (round >= 0) {
            samplesByCase
                .computeIfAbsent(formatCase(isCached, population.getKey()), _ -> new ArrayList<>())
                .add(sample);
          }
        }
      }
      samplesByCase.forEach(LongHistoryBenchmark::printSamples);
      assertThat(Iterables.concat(samplesByCase.values()))
          .as("rounds whose workflows were not in memory")
          .allMatch(sample -> sample.loadCount() > 0.9);
      assertThat(getMedianCpuMicros(requireNonNull(samplesByCase.get(formatCase(true, 2_400)))))
          .isLessThanOrEqualTo(
              2 * getMedianCpuMicros(requireNonNull(samplesByCase.get(formatCase(true, 150)))));
    }
  }

  private static LocalCluster createCluster(Path directory) throws IOException {
    ClusterOptions.Builder options =
        ClusterOptions.newBuilder()
            .setSize(1, 1)
            .setPartitionCount(1)
            .setBasePort(Integer.getInteger("history.basePort", 0))
            .addJvmOptions(List.of("-Xms1g", "-Xmx1g"))
            .addDefaultSetting("resources.store-memory", "64MiB")
            .addDefaultSetting("resources.workflow-cache-size", "4MiB");
    String release = System.getProperty("history.release");
    if (release != null) {
      options.setInitialRelease(Path.of(release));
    }
    return LocalCluster.create(directory, options.build(), LocalCluster.Lifetime.THIS_PROCESS);
  }

  /** The histories reach {@code eventCount} in the middle of the measured rounds. */
  private static List<SteppedWorkflow> createWorkflows(
      SiteClient client, int eventCount, int workflowCount) throws IOException {
    int stepCount =
        eventCount / SteppedWorkflow.EVENTS_PER_STEP
            - WARM_UP_ROUND_COUNT
            - ROUND_COUNT_PER_MODE
            - 2;
    var workflows = new SteppedWorkflow[workflowCount];
    Parallel.runForRange(
        workflows.length,
        PREPARATION_CONCURRENCY,
        index -> {
          workflows[index] = new SteppedWorkflow(client, eventCount + "-" + index);
          for (int step = 0; step < stepCount; step++) {
            workflows[index].runStep(/* isCached= */ true);
          }
        });
    return Arrays.asList(workflows);
  }

  /** The rounds alone have too few replays for the JIT compiler, and end before packing does. */
  private static void repeatHistoryReads(List<SteppedWorkflow> workflows, int eventCount)
      throws IOException {
    Parallel.runForRange(
        Math.min(2_000, WARM_UP_EVENT_COUNT / eventCount),
        CONCURRENCY,
        index -> assertThat(workflows.get(index % workflows.size()).readEventIds()).isNotEmpty());
  }

  private static Sample measureRound(
      ClusterStatus.Node node, List<SteppedWorkflow> workflows, boolean isCached)
      throws IOException {
    Path process = Path.of("/proc", String.valueOf(node.pid()));
    double loadCount = -readCounter(node, "anabranch_partition_loads_total");
    double hitCount = -readCounter(node, "anabranch_partition_disk_cache_hits_total");
    double readBytes = -parseCounter(Files.readString(process.resolve("io")), "read_bytes");
    long cpuNanos = -readCpuNanos(process);
    List<Long> stepNanos = Collections.synchronizedList(new ArrayList<>());
    Parallel.runForEach(
        workflows,
        CONCURRENCY,
        workflow -> {
          long startNanos = System.nanoTime();
          workflow.runStep(isCached);
          stepNanos.add(System.nanoTime() - startNanos);
        });
    Uninterruptibles.sleepUninterruptibly(SETTLING_TIME);
    cpuNanos += readCpuNanos(process);
    readBytes += parseCounter(Files.readString(process.resolve("io")), "read_bytes");
    loadCount += readCounter(node, "anabranch_partition_loads_total");
    hitCount += readCounter(node, "anabranch_partition_disk_cache_hits_total");
    return new Sample(
        cpuNanos / 1e3 / workflows.size(),
        Quantiles.median().compute(stepNanos) / 1e6,
        readBytes / 1e3 / workflows.size(),
        loadCount / workflows.size(),
        (loadCount - hitCount) / workflows.size());
  }

  /** Omits the JIT compiler and RocksDB's compactions, whose bursts are longer than a round. */
  private static long readCpuNanos(Path process) throws IOException {
    long cpuNanos = 0;
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(process.resolve("task"))) {
      for (Path thread : threads) {
        try {
          String name = Files.readString(thread.resolve("comm"));
          String statistics = Files.readString(thread.resolve("schedstat"));
          if (!name.contains("Compiler") && !name.startsWith("rocksdb")) {
            cpuNanos += Long.parseLong(Splitter.on(' ').splitToList(statistics).getFirst());
          }
        } catch (IOException _) {
          // The thread has exited.
        }
      }
    }
    return cpuNanos;
  }

  private static double readCounter(ClusterStatus.Node node, String name) throws IOException {
    URI metrics = URI.create("http://" + node.httpAddress() + "/metrics");
    return parseCounter(Resources.toString(metrics.toURL(), UTF_8), name);
  }

  private static double parseCounter(String text, String name) {
    return text.lines()
        .filter(line -> line.startsWith(name))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  private static String formatCase(boolean isCached, int eventCount) {
    return "%-8s %,6d events".formatted(isCached ? "cached" : "uncached", eventCount);
  }

  private static double getMedianCpuMicros(List<Sample> samples) {
    return Quantiles.median().compute(samples.stream().map(Sample::cpuMicros).toList());
  }

  private static void printSamples(String caseName, List<Sample> samples) {
    System.out.printf(
        "%s: CPU us %s, median ms %s, KB read %s, loads %s, from the store %s%n",
        caseName,
        samples.stream().map(sample -> Math.round(sample.cpuMicros())).toList(),
        samples.stream().map(sample -> "%.1f".formatted(sample.medianMillis())).toList(),
        samples.stream().map(sample -> Math.round(sample.readKilobytes())).toList(),
        samples.stream().map(sample -> "%.2f".formatted(sample.loadCount())).toList(),
        samples.stream().map(sample -> "%.2f".formatted(sample.storeLoadCount())).toList());
  }
}
