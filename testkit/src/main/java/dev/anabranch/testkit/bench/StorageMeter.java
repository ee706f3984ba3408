package dev.anabranch.testkit.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import dev.anabranch.testkit.cluster.ClusterStatus;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Scanner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Measures the workflow loads and the disk traffic of local nodes, from its creation on. Linux. */
final class StorageMeter {
  private static final int MAX_REPLICA_COUNT = 3;

  private final List<ClusterStatus.Node> nodes;
  private final BenchReport.@Nullable Storage initial;

  StorageMeter(List<ClusterStatus.Node> nodes) {
    this.nodes = nodes;
    this.initial = tryReadTotals(nodes);
  }

  /** Returns null if there are no nodes, or if one of them has stopped. */
  BenchReport.@Nullable Storage computeCostPerStep(long stepCount) {
    BenchReport.Storage current = tryReadTotals(nodes);
    if (initial == null || current == null) {
      return null;
    }
    return new BenchReport.Storage(
        (current.loadCount() - initial.loadCount()) / stepCount,
        (current.diskReadCount() - initial.diskReadCount()) / stepCount,
        (current.readBytes() - initial.readBytes()) / stepCount,
        (current.writtenBytes() - initial.writtenBytes()) / stepCount,
        (current.writtenBytesPerReplica() - initial.writtenBytesPerReplica()) / stepCount);
  }

  private static BenchReport.@Nullable Storage tryReadTotals(List<ClusterStatus.Node> nodes) {
    try {
      return nodes.isEmpty() ? null : readTotals(nodes);
    } catch (IOException _) {
      return null;
    }
  }

  private static BenchReport.Storage readTotals(List<ClusterStatus.Node> nodes) throws IOException {
    double loadCount = 0;
    double readBytes = 0;
    double writtenBytes = 0;
    for (ClusterStatus.Node node : nodes) {
      String metrics =
          Resources.toString(
              URI.create("http://" + node.httpAddress() + "/metrics").toURL(), UTF_8);
      loadCount += parseCounter(metrics, "anabranch_partition_loads_total");
      String counters = Files.readString(Path.of("/proc/" + node.pid() + "/io"));
      readBytes += parseCounter(counters, "read_bytes");
      writtenBytes += parseCounter(counters, "write_bytes");
    }
    return new BenchReport.Storage(
        loadCount,
        readDiskReadCount(),
        readBytes,
        writtenBytes,
        writtenBytes / Math.min(MAX_REPLICA_COUNT, nodes.size()));
  }

  private static double parseCounter(String text, String name) {
    return text.lines()
        .filter(line -> line.startsWith(name))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  private static long readDiskReadCount() throws IOException {
    long readCount = 0;
    try (Stream<Path> devices = Files.list(Path.of("/sys/block"))) {
      for (Path device : devices.filter(path -> Files.exists(path.resolve("device"))).toList()) {
        try (Scanner fields = new Scanner(device.resolve("stat"), UTF_8)) {
          readCount += fields.nextLong();
        }
      }
    }
    return readCount;
  }
}
