package dev.anabranch.testkit.bench;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Measures the CPU time of the thread pools of local processes, from its creation on. Linux. */
final class ThreadCpuMeter {
  private static final Pattern THREAD_NUMBER = Pattern.compile("[-#\\d]+$");

  private record ThreadSample(String name, long cpuNanos) {}

  private final List<Long> pids;
  private final Map<Path, ThreadSample> initialSamples;

  ThreadCpuMeter(List<Long> pids) {
    this.pids = pids;
    initialSamples = sampleThreads(pids);
  }

  /** Returns the pools with at least 1 µs per step, by descending time. Omits exited threads. */
  Map<String, Long> computeMicrosPerStep(long stepCount) {
    Map<String, Long> nanosByPool = new HashMap<>();
    sampleThreads(pids)
        .forEach(
            (directory, sample) -> {
              ThreadSample initial = initialSamples.get(directory);
              long nanos = sample.cpuNanos() - (initial == null ? 0 : initial.cpuNanos());
              nanosByPool.merge(
                  THREAD_NUMBER.matcher(sample.name()).replaceFirst(""), nanos, Long::sum);
            });
    Map<String, Long> microsByPool = new LinkedHashMap<>();
    nanosByPool.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .forEachOrdered(
            pool -> microsByPool.put(pool.getKey(), pool.getValue() / 1000 / stepCount));
    microsByPool.values().removeIf(micros -> micros <= 0);
    return microsByPool;
  }

  private static Map<Path, ThreadSample> sampleThreads(List<Long> pids) {
    Map<Path, ThreadSample> samples = new HashMap<>();
    for (long pid : pids) {
      try (DirectoryStream<Path> directories =
          Files.newDirectoryStream(Path.of("/proc", Long.toString(pid), "task"))) {
        directories.forEach(directory -> addSample(directory, samples));
      } catch (IOException _) {
        // The process has exited, or the system has no procfs.
      }
    }
    return samples;
  }

  private static void addSample(Path directory, Map<Path, ThreadSample> samples) {
    try {
      // The first field is the time on a processor, in nanoseconds.
      List<String> statistics =
          Splitter.on(' ').splitToList(Files.readString(directory.resolve("schedstat")));
      String name = Files.readString(directory.resolve("comm")).strip();
      samples.put(directory, new ThreadSample(name, Long.parseLong(statistics.getFirst())));
    } catch (IOException _) {
      // The thread has exited.
    }
  }
}
