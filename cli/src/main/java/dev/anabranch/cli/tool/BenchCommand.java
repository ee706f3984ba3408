package dev.anabranch.cli.tool;

import static com.google.common.base.Preconditions.checkArgument;

import dev.anabranch.cli.OutputOptions;
import dev.anabranch.testkit.bench.BenchOptions;
import dev.anabranch.testkit.bench.BenchReport;
import dev.anabranch.testkit.bench.Benchmark;
import dev.anabranch.testkit.bench.ConfinedCluster;
import dev.anabranch.testkit.bench.LatencyChart;
import dev.anabranch.testkit.bench.RateSearch;
import dev.anabranch.testkit.bench.WorkloadKind;
import dev.anabranch.testkit.client.SiteClient;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.ClusterStatus;
import dev.anabranch.testkit.cluster.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "bench",
    description = "Generate load on a Temporal-compatible server, and check every result.",
    footer = {
      "",
      "Examples:",
      "  anabranch bench --dir sites",
      "  anabranch bench --cores 12 --workload cold --size 100000 --driver protocol",
      "  anabranch bench --dir sites --rate 1000,2000,4000 --chart latency.svg",
      "  anabranch bench --address 127.0.0.1:7233 --server-pid 4711 --workload signals"
    })
public final class BenchCommand implements Callable<Integer> {
  private static final Duration MAX_P99 = Duration.ofMillis(50);

  @Option(
      names = "--address",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Each gets a client and a worker. Default: the active nodes of DIR, or :7233.")
  private List<String> addresses = new ArrayList<>();

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "A local cluster, whose CPU time is reported for each site.")
  private @Nullable Path clusterDirectory;

  @Option(
      names = "--server-pid",
      split = ",",
      paramLabel = "PID",
      description = "Server processes whose CPU time is reported.")
  private List<Long> serverPids = new ArrayList<>();

  @Option(names = "--namespace", paramLabel = "NAME", description = "Default: ${DEFAULT-VALUE}.")
  private String namespace = LocalCluster.NAMESPACE;

  @Option(
      names = "--workload",
      paramLabel = "NAME",
      description = "${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
  private WorkloadKind workload = WorkloadKind.WARM;

  @Option(
      names = "--size",
      paramLabel = "N",
      description =
          "Steps per workflow (warm: up to 400, fanout: 200, long-history: 6500) or workflows"
              + " (cold: 10000, signals: 1000, timers: 10000), or signals (burst: 10000).")
  private int size;

  @Option(
      names = "--rate",
      split = ",",
      paramLabel = "STEPS/S",
      description =
          "One open-loop phase for each rate, or a closed loop for 0."
              + " Default: a closed-loop phase, then 70%% of its rate.")
  private List<Double> rates = new ArrayList<>();

  @Option(
      names = "--concurrency",
      paramLabel = "N",
      description = "Concurrent operations in the closed-loop phase. Default: ${DEFAULT-VALUE}.")
  private int concurrency = 64;

  @Option(
      names = "--warm-up",
      paramLabel = "DURATION",
      defaultValue = "15s",
      description = "Unmeasured load before the first phase. Default: ${DEFAULT-VALUE}.")
  private Duration warmUp;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      defaultValue = "15s",
      description = "The length of each phase. Default: ${DEFAULT-VALUE}.")
  private Duration duration;

  @Option(
      names = "--phases",
      paramLabel = "N",
      description = "Consecutive phases at each rate, without a pause. Default: ${DEFAULT-VALUE}.")
  private int phasesPerRate = 1;

  @Option(
      names = "--history-events",
      paramLabel = "N",
      description = "The mean history length of cold. Default: ${DEFAULT-VALUE}.")
  private int meanEventCount = 150;

  @Option(
      names = "--worker-cache",
      paramLabel = "N",
      description = "Workflows that a worker of cold caches. Default: 200, and forced misses.")
  private int workerCacheSize;

  @Option(
      names = "--population",
      paramLabel = "FILE",
      description = "Keep the workflows of cold open, list them in FILE, and reuse them next time.")
  private @Nullable Path populationFile;

  @Option(
      names = "--complete-population",
      description = "At the end, complete and check every workflow of FILE, and delete FILE.")
  private boolean completesPopulation;

  @Option(
      names = "--driver",
      paramLabel = "NAME",
      description =
          "sdk (default): Java SDK workers. autoscaling: those with poller autoscaling."
              + " protocol: the same calls with less CPU.")
  private BenchOptions.Driver driver = BenchOptions.Driver.SDK;

  @Option(
      names = "--pollers",
      paramLabel = "N",
      description =
          "Concurrent polls per worker and task kind. 0 leaves all options of SDK workers at their"
              + " defaults. Default: ${DEFAULT-VALUE}.")
  private int pollerCount = 32;

  @Option(
      names = "--open-workflows",
      paramLabel = "N",
      description = "First create N workflows that stay open and idle.")
  private int openWorkflowCount;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Run N protocol workers, each with its own connection and two pollers.")
  private int fleetSize;

  @Option(
      names = "--worker-address",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Where those N workers connect. Default: the addresses.")
  private List<String> fleetAddresses = new ArrayList<>();

  @Option(
      names = "--shared-queue",
      paramLabel = "NAME",
      description = "Share this task queue with other bench processes.")
  private @Nullable String sharedQueue;

  @Option(
      names = "--chart",
      paramLabel = "FILE",
      description = "Write latency by throughput as SVG.")
  private @Nullable Path chartFile;

  @Option(
      names = "--timeline",
      paramLabel = "FILE",
      description = "Write the step and call latency of each second as CSV, during the run.")
  private @Nullable Path timelineFile;

  @Option(
      names = "--cores",
      paramLabel = "N",
      description =
          "Start three local sites, in DIR if given, confine the active one to N cores, and search"
              + " for the highest rate per core. Needs Linux.")
  private @Nullable Integer coreCount;

  @Option(
      names = "--release",
      paramLabel = "DIR",
      description = "With --cores: run the nodes of this built release, for a comparison.")
  private @Nullable Path releaseDirectory;

  @Option(
      names = "--search",
      description = "Continue after the last rate, and find the highest with a p99 of 50 ms.")
  private boolean searchesRate;

  @Option(
      names = "--saturate",
      description = "At the end, double the concurrency of a closed loop until throughput is flat.")
  private boolean saturates;

  @Option(
      names = "--progress-timeout",
      paramLabel = "DURATION",
      defaultValue = "5m",
      description =
          "Fail after this time without a step, accepted call or result."
              + " Default: ${DEFAULT-VALUE}.")
  private Duration progressTimeout;

  @Mixin private NodeOptions nodeOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    LoadGeneratorHeap.setSoftLimit();
    if (coreCount == null) {
      checkArgument(releaseDirectory == null, "--release requires --cores");
      return runBenchmark(clusterDirectory == null ? null : LocalCluster.open(clusterDirectory));
    }
    searchesRate = true;
    WorkDirectory directory = WorkDirectory.create(clusterDirectory, "bench");
    int exitCode;
    try (ConfinedCluster confined =
        new ConfinedCluster(directory.path(), coreCount, this::configureCluster)) {
      exitCode = runBenchmark(confined.getCluster());
    }
    if (exitCode == ExitCode.OK) {
      directory.deleteIfTemporary();
    }
    return exitCode;
  }

  private void configureCluster(ClusterOptions.Builder options) {
    nodeOptions.applyTo(options);
    if (releaseDirectory != null) {
      options.setInitialRelease(releaseDirectory);
    }
  }

  private int runBenchmark(@Nullable LocalCluster cluster) throws IOException {
    Map<String, List<Long>> pidsByGroup = new LinkedHashMap<>();
    if (!serverPids.isEmpty()) {
      pidsByGroup.put("server", serverPids);
    }
    List<ClusterStatus.Node> activeNodes =
        cluster == null ? List.of() : inspectCluster(cluster, pidsByGroup);
    List<String> defaultAddresses =
        cluster == null ? List.of("127.0.0.1:7233") : listAddresses(activeNodes);
    List<String> clientAddresses = addresses.isEmpty() ? defaultAddresses : addresses;
    BenchOptions options =
        new BenchOptions(
            clientAddresses,
            namespace,
            workload,
            driver,
            rates,
            concurrency,
            size,
            warmUp,
            duration,
            phasesPerRate,
            pollerCount,
            new BenchOptions.Cold(
                meanEventCount, workerCacheSize, populationFile, completesPopulation),
            new BenchOptions.Background(
                openWorkflowCount,
                fleetSize,
                fleetAddresses.isEmpty() ? clientAddresses : fleetAddresses,
                sharedQueue),
            pidsByGroup,
            activeNodes,
            searchesRate ? MAX_P99 : null,
            saturates,
            progressTimeout,
            timelineFile);
    BenchReport report = Benchmark.runBenchmark(options, output::printProgress);
    output.print(report, writer -> printReport(report, writer));
    if (chartFile != null) {
      Files.writeString(chartFile, LatencyChart.renderSvg(report));
    }
    return report.failureCount() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  /** One thread serves each connection, and cannot load more than two cores of a node. */
  private List<String> listAddresses(List<ClusterStatus.Node> activeNodes) {
    int copyCount = coreCount == null ? 1 : Math.ceilDiv(coreCount, 2 * activeNodes.size());
    return activeNodes.stream()
        .flatMap(node -> Collections.nCopies(copyCount, node.address()).stream())
        .toList();
  }

  /** Adds each site's PIDs to {@code pidsByGroup}, and returns the active nodes. */
  private List<ClusterStatus.Node> inspectCluster(
      LocalCluster cluster, Map<String, List<Long>> pidsByGroup) throws IOException {
    List<ClusterStatus.Site> sites = cluster.getStatus().sites();
    ClusterStatus.Site liveSite =
        sites.stream()
            .filter(site -> !site.getRunningNodes().isEmpty())
            .findFirst()
            .orElseThrow(() -> new IOException("no node of " + clusterDirectory + " is running"));
    String activeSite;
    try (SiteClient client = new SiteClient(liveSite.address(), namespace)) {
      activeSite = client.describeNamespace().getNamespace().getActiveSite();
    }
    List<ClusterStatus.Node> activeNodes = new ArrayList<>();
    for (ClusterStatus.Site site : sites) {
      boolean isActive = site.name().equals(activeSite);
      List<Long> pids = new ArrayList<>();
      for (ClusterStatus.Node node : site.getRunningNodes()) {
        if (node.pid() != null) {
          pids.add(node.pid());
        }
        if (isActive) {
          activeNodes.add(node);
        }
      }
      pidsByGroup.put(isActive ? "active" : "standby-" + site.name(), pids);
    }
    return activeNodes;
  }

  private void printReport(BenchReport report, PrintWriter writer) {
    BenchPrinter.printReport(report, writer);
    if (searchesRate && (rates.isEmpty() || rates.getLast() > 0)) {
      writer.printf(
          "Highest rate with a p99 of %d ms: %s%n",
          MAX_P99.toMillis(), formatRate(RateSearch.findHighestRate(report.phases(), MAX_P99)));
    }
    if (saturates) {
      writer.println(
          "Saturation throughput: "
              + formatRate(RateSearch.findSaturationThroughput(report.phases())));
    }
  }

  private String formatRate(double stepsPerSecond) {
    long rate = Math.round(stepsPerSecond);
    return rate + " steps/s" + (coreCount == null ? "" : ", " + rate / coreCount + " per core");
  }
}
