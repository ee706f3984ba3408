package dev.anabranch.testkit.check.payment;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.ManagedProcess;
import dev.anabranch.testkit.cluster.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One worker process per site. Its log continues across restarts. */
public final class PaymentWorkers implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final ImmutableList<String> JVM_OPTIONS =
      ImmutableList.<String>builder()
          .addAll(ClusterOptions.SHORT_RUN_JVM_OPTIONS)
          .add("-Xmx512m")
          .build();

  private final LocalCluster cluster;
  private final Path directory;
  private final Map<String, ManagedProcess> processesBySite = new HashMap<>();

  /** {@code directory} receives a subdirectory for each worker. */
  public PaymentWorkers(LocalCluster cluster, Path directory) {
    this.cluster = cluster;
    this.directory = directory;
  }

  /** Returns when the worker polls. {@code site} must be ready. */
  public void startWorker(String site) throws IOException {
    ManagedProcess process =
        processesBySite.computeIfAbsent(
            site, _ -> new ManagedProcess(directory.resolve("worker-" + site)));
    int startCount = Collections.frequency(readLog(process), PaymentWorkerMain.READY_LINE);
    process.start(
        JVM_OPTIONS, PaymentWorkerMain.class.getName(), List.of(cluster.getAddress(site)));
    Polling.waitUntil(
        "the worker whose log is " + process.getLogFile(),
        START_TIMEOUT,
        () -> Collections.frequency(readLog(process), PaymentWorkerMain.READY_LINE) > startCount);
  }

  /** Sends SIGKILL to the worker and to the nodes of {@code site}, and waits for their exit. */
  public void killWithSite(String site) throws IOException {
    ManagedProcess process = requireNonNull(processesBySite.get(site), site);
    process.kill();
    cluster.kill(site);
    process.waitForExit();
  }

  /** Returns the payment ID of each execution that any worker has logged. */
  public Multiset<String> readCharges() throws IOException {
    Multiset<String> paymentIds = TreeMultiset.create();
    readLogs().stream()
        .filter(line -> line.startsWith(PaymentWorkerMain.CHARGE_PREFIX))
        .forEach(line -> paymentIds.add(line.substring(PaymentWorkerMain.CHARGE_PREFIX.length())));
    return paymentIds;
  }

  /** Waits until the workers have logged {@code chargeCount} further charges. */
  public void waitForCharges(int chargeCount, Duration timeout) throws IOException {
    int expectedCount = readCharges().size() + chargeCount;
    Polling.waitUntil("further charges", timeout, () -> readCharges().size() >= expectedCount);
  }

  List<String> readLogs() throws IOException {
    List<String> lines = new ArrayList<>();
    for (ManagedProcess process : processesBySite.values()) {
      lines.addAll(readLog(process));
    }
    return lines;
  }

  @Override
  public void close() {
    processesBySite.values().forEach(ManagedProcess::kill);
  }

  private static List<String> readLog(ManagedProcess process) throws IOException {
    return Files.exists(process.getLogFile())
        ? Files.readAllLines(process.getLogFile())
        : List.of();
  }
}
