package dev.anabranch.testkit.check.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.anabranch.testkit.check.CheckReport.Measurement;
import dev.anabranch.testkit.cluster.ClusterStatus;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.Subprocesses;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Samples the memory, threads and file descriptors of each node's process, to find leaks. */
final class ResourceMonitor {
  private static final int MIN_JUDGED_SAMPLE_COUNT = 12;
  private static final double MAX_GROWTH_FACTOR = 1.2;

  enum Resource {
    /** After a full collection. */
    LIVE_HEAP("MiB"),
    RESIDENT_MEMORY("MiB"),
    THREADS("threads"),
    FILE_DESCRIPTORS("descriptors");

    private final String unit;

    Resource(String unit) {
      this.unit = unit;
    }
  }

  private record NodeProcess(String node, long pid) {}

  private final Map<NodeProcess, List<Map<Resource, Long>>> samplesByProcess =
      new LinkedHashMap<>();

  /** Collects the garbage of each running node, and then samples it. */
  void sampleNodes(LocalCluster cluster) throws IOException {
    for (ClusterStatus.Site site : cluster.getStatus().sites()) {
      for (ClusterStatus.Node node : site.nodes()) {
        if (node.pid() != null) {
          addSample(node.name(), node.pid(), readSample(node.pid(), node.httpAddress()));
        }
      }
    }
  }

  void addSample(String node, long pid, Map<Resource, Long> sample) {
    samplesByProcess
        .computeIfAbsent(new NodeProcess(node, pid), _ -> new ArrayList<>())
        .add(sample);
  }

  Map<Resource, Long> getLastSample(String node) {
    return getLongestSeries().getOrDefault(node, List.of(Map.of())).getLast();
  }

  /**
   * Reports each resource whose lowest value in the last quarter of a process's samples is 20%
   * above its highest in the second quarter. Caches fill during the first quarter.
   */
  List<String> findLeaks() {
    List<String> leaks = new ArrayList<>();
    getLongestSeries()
        .forEach(
            (node, samples) -> {
              for (Resource resource : Resource.values()) {
                List<Long> values = getValues(samples, resource);
                if (values.size() >= MIN_JUDGED_SAMPLE_COUNT && isGrowing(values)) {
                  leaks.add("%s of %s keeps growing: %s".formatted(resource, node, values));
                }
              }
            });
    return leaks;
  }

  /** Returns the growth over the second half of each node's longest-running process. */
  List<Measurement> measureGrowth() {
    List<Measurement> measurements = new ArrayList<>();
    getLongestSeries()
        .forEach(
            (node, samples) -> {
              for (Resource resource : Resource.values()) {
                List<Long> values = getValues(samples, resource);
                int middleIndex = (values.size() - 1) / 2;
                long middleValue = values.get(middleIndex);
                String name =
                    "%s %s: growth from %d, rounds %d to %d of its process"
                        .formatted(node, resource, middleValue, middleIndex + 1, values.size());
                measurements.add(
                    new Measurement(
                        name, (double) (values.getLast() - middleValue), resource.unit));
              }
            });
    return measurements;
  }

  private static boolean isGrowing(List<Long> values) {
    int count = values.size();
    return Collections.min(values.subList(3 * count / 4, count))
        > MAX_GROWTH_FACTOR * Collections.max(values.subList(count / 4, count / 2));
  }

  private static List<Long> getValues(List<Map<Resource, Long>> samples, Resource resource) {
    return samples.stream().map(sample -> sample.getOrDefault(resource, 0L)).toList();
  }

  private Map<String, List<Map<Resource, Long>>> getLongestSeries() {
    Map<String, List<Map<Resource, Long>>> samplesByNode = new LinkedHashMap<>();
    samplesByProcess.forEach(
        (process, samples) ->
            samplesByNode.merge(
                process.node(),
                samples,
                (first, second) -> first.size() > second.size() ? first : second));
    return samplesByNode;
  }

  private static Map<Resource, Long> readSample(long pid, String httpAddress) throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    Subprocesses.runCommand(new ProcessBuilder(jcmd, Long.toString(pid), "GC.run"));
    String metrics;
    try (InputStream response =
        URI.create("http://" + httpAddress + "/metrics").toURL().openStream()) {
      metrics = new String(response.readAllBytes(), UTF_8);
    }
    String status = Files.readString(Path.of("/proc", Long.toString(pid), "status"));
    Map<Resource, Long> sample = new EnumMap<>(Resource.class);
    // The serial collector leaves all live objects in the old generation.
    sample.put(
        Resource.LIVE_HEAP, findValue(metrics, "jvm_memory_used_bytes\\{.*Tenured.*}") >> 20);
    sample.put(Resource.RESIDENT_MEMORY, findValue(status, "VmRSS:") >> 10);
    sample.put(Resource.THREADS, findValue(status, "Threads:"));
    sample.put(Resource.FILE_DESCRIPTORS, findValue(metrics, "process_files_open_files\\S*"));
    return sample;
  }

  /** Returns the number that follows {@code keyPattern} at the start of a line. */
  private static long findValue(String text, String keyPattern) throws IOException {
    Matcher matcher = Pattern.compile("(?m)^" + keyPattern + "\\s+(\\S+)").matcher(text);
    if (!matcher.find()) {
      throw new IOException("no line of a node's metrics or status starts with " + keyPattern);
    }
    return (long) Double.parseDouble(matcher.group(1));
  }
}
