package dev.anabranch.testkit.bench.operations;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Samples each operation on each server in turn, so that a change of load affects all alike. */
public final class OperationBenchmark {
  private static final int LARGE_SAMPLE_COUNT = 3;
  private static final double NANOS_PER_MILLI = 1e6;

  private OperationBenchmark() {}

  /**
   * Returns a timing for each operation and address. A wrong answer ends the run with an exception.
   *
   * @param sampleCount the samples of a small operation, after as many that are not measured
   */
  public static List<OperationTiming> timeOperations(
      List<String> addresses,
      String namespace,
      List<Operation> operations,
      int sampleCount,
      Consumer<String> progress) {
    checkArgument(sampleCount > 0, "the sample count is %s, expected at least 1", sampleCount);
    List<TimedServer> servers = new ArrayList<>();
    try {
      addresses.forEach(address -> servers.add(new TimedServer(address, namespace)));
      List<OperationTiming> timings = new ArrayList<>();
      for (Operation operation : operations) {
        for (OperationTiming timing : timeOperation(servers, operation, sampleCount)) {
          progress.accept(
              "%s at %s: median %.1f ms"
                  .formatted(operation, timing.address(), timing.medianMillis()));
          timings.add(timing);
        }
      }
      return timings;
    } finally {
      servers.forEach(TimedServer::close);
    }
  }

  private static List<OperationTiming> timeOperation(
      List<TimedServer> servers, Operation operation, int smallSampleCount) {
    int warmUpCount = operation.isLarge() ? 1 : smallSampleCount;
    int sampleCount = operation.isLarge() ? LARGE_SAMPLE_COUNT : smallSampleCount;
    takeSamples(servers, operation, warmUpCount);
    long[][] nanosByServer = takeSamples(servers, operation, sampleCount);
    List<OperationTiming> timings = new ArrayList<>();
    for (int index = 0; index < servers.size(); index++) {
      long[] nanos = nanosByServer[index];
      Arrays.sort(nanos);
      timings.add(
          new OperationTiming(
              operation,
              servers.get(index).getAddress(),
              sampleCount,
              nanos[sampleCount / 2] / NANOS_PER_MILLI,
              nanos[Math.ceilDiv(sampleCount * 99, 100) - 1] / NANOS_PER_MILLI,
              nanos[sampleCount - 1] / NANOS_PER_MILLI));
    }
    return timings;
  }

  private static long[][] takeSamples(
      List<TimedServer> servers, Operation operation, int sampleCount) {
    long[][] nanosByServer = new long[servers.size()][sampleCount];
    for (int sampleIndex = 0; sampleIndex < sampleCount; sampleIndex++) {
      for (int serverIndex = 0; serverIndex < servers.size(); serverIndex++) {
        nanosByServer[serverIndex][sampleIndex] = operation.takeSample(servers.get(serverIndex));
      }
    }
    return nanosByServer;
  }
}
