package dev.anabranch.testkit.check.scenario;

import dev.anabranch.protocol.admin.CreateNamespaceRequest;
import dev.anabranch.testkit.bench.SteadyLoad;
import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.client.DeploymentReports;
import dev.anabranch.testkit.client.LatencySummary;
import dev.anabranch.testkit.client.SiteClient;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/**
 * Steps at a fixed rate, in one namespace per site. It logs their latency at an interval, and
 * reports it for each period of a scenario.
 */
final class LiveTraffic implements AutoCloseable {
  private static final int STEPS_PER_SECOND = 200;
  private static final Duration LOG_INTERVAL = Duration.ofSeconds(5);

  private final CheckRun run;
  private final Map<String, SiteLoad> loadsBySite = new LinkedHashMap<>();
  private final ScheduledExecutorService logger = Executors.newSingleThreadScheduledExecutor();

  private record SiteLoad(SteadyLoad load, Histogram periodMicros) {}

  LiveTraffic(CheckRun run) {
    this.run = run;
  }

  void start(List<String> sites) throws IOException {
    for (String site : sites) {
      loadsBySite.put(site, new SiteLoad(startLoad(site), new Histogram(3)));
    }
    long intervalMillis = LOG_INTERVAL.toMillis();
    var _ =
        logger.scheduleAtFixedRate(
            () -> run.getLog().printLine("Live steps %s", collectLatencies()),
            intervalMillis,
            intervalMillis,
            TimeUnit.MILLISECONDS);
  }

  /** Starts a period without reporting the previous one. */
  synchronized void discardPeriod() {
    collectLatencies();
    loadsBySite.values().forEach(site -> site.periodMicros().reset());
  }

  /** Reports the p99 at each site since the previous period, and starts the next. */
  synchronized void reportPeriod(String periodName) {
    collectLatencies();
    loadsBySite.forEach(
        (name, site) -> {
          run.addMeasurement(
              "live step p99 at " + name + ", " + periodName,
              LatencySummary.summarizeMicros(site.periodMicros()).p99Millis(),
              "ms");
          site.periodMicros().reset();
        });
  }

  /** Stops the traffic, and adds its wrong results and failed calls to the check's errors. */
  @Override
  public void close() {
    logger.close();
    for (SiteLoad site : loadsBySite.values()) {
      site.load().close();
      site.load().getFailures().forEach(run::addError);
    }
  }

  /** Adds the latencies since the previous call to the period, and returns their description. */
  private synchronized String collectLatencies() {
    StringJoiner description = new StringJoiner("; ");
    loadsBySite.forEach(
        (name, site) -> {
          Histogram micros = site.load().takeStepLatencyMicros();
          site.periodMicros().add(micros);
          description.add(
              "at " + name + ": " + LatencySummary.summarizeMicros(micros).formatPercentiles());
        });
    return description.toString();
  }

  private SteadyLoad startLoad(String site) throws IOException {
    String namespace = "live-" + site;
    CreateNamespaceRequest request =
        CreateNamespaceRequest.newBuilder().setNamespace(namespace).setActiveSite(site).build();
    run.getClients().callSite(site, client -> client.getAdminService().createNamespace(request));
    List<String> addresses =
        Objects.requireNonNull(run.getDeployment().addressesBySite().get(site));
    for (String address : addresses) {
      try (SiteClient client = new SiteClient(address, namespace)) {
        new DeploymentReports(List.of(site), _ -> client, run.getReports().timeout())
            .waitForActiveSite(List.of(site));
      }
    }
    return new SteadyLoad(addresses, namespace, STEPS_PER_SECOND);
  }
}
