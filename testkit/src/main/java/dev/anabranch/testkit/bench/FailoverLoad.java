package dev.anabranch.testkit.bench;

import dev.anabranch.testkit.client.SiteClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** The cold workload at a fixed rate, with clients and workers that follow the active site. */
public final class FailoverLoad implements AutoCloseable {
  private static final int MEAN_EVENT_COUNT = 150;
  private static final int CACHE_SIZE = 200;
  private static final Duration RAMP_TIME = Duration.ofSeconds(5);

  private final StepLedger ledger = new StepLedger(false);
  private final SiteSwitch siteSwitch;
  private final List<SiteClient> connections;
  private final List<ProtocolWorker> workers;
  private final ScriptClient client;
  private final SignalWorkload workload;
  private final LoadSource source;

  /**
   * Starts one worker with {@code pollerCount} polls of each kind for each address of {@code
   * activeSite}.
   */
  public FailoverLoad(
      Map<String, List<String>> addressesBySite,
      String activeSite,
      String namespace,
      int workflowCount,
      int pollerCount) {
    String taskQueue = "failover-" + UUID.randomUUID();
    BenchWorker.Settings settings =
        new BenchWorker.Settings(taskQueue, pollerCount, CACHE_SIZE, true);
    List<String> addresses = Objects.requireNonNull(addressesBySite.get(activeSite));
    siteSwitch = new SiteSwitch(addressesBySite);
    siteSwitch.routeTo(activeSite);
    connections =
        IntStream.range(0, addresses.size())
            .mapToObj(
                index ->
                    new SiteClient(
                        addresses.get(index), namespace, siteSwitch.createInterceptor(index)))
            .toList();
    workers =
        IntStream.range(0, addresses.size())
            .mapToObj(index -> new ProtocolWorker(index, connections.get(index), ledger, settings))
            .toList();
    client = new ScriptClient(connections, ledger, taskQueue);
    workload = SignalWorkload.createCold(client, workflowCount, MEAN_EVENT_COUNT);
    source = new LoadSource(workload, client, ledger);
  }

  /** Writes the initial histories, and then starts to send signals in the background. */
  public void startSignals(double stepsPerSecond) throws IOException {
    workload.prepareState();
    source.startOpenLoop(stepsPerSecond, RAMP_TIME);
  }

  /** Holds new calls until {@link #routeTo}. Signals stay due, and build up a backlog. */
  public void suspendRouting() {
    siteSwitch.suspendRouting();
  }

  public void routeTo(String site) {
    siteSwitch.routeTo(site);
  }

  /** Returns the step latency since the previous call. */
  public Histogram takeStepLatencyMicros() {
    return ledger.takeStepLatencyMicros();
  }

  /**
   * Completes every workflow, and returns the first few wrong results and failed calls. All sites
   * must have caught up, because a workflow waits for its stranded signals.
   */
  public List<String> checkResults() throws IOException {
    siteSwitch.requireAllWorkflows();
    source.close();
    workload.checkRemainingResults();
    return client.getFailures();
  }

  @Override
  public void close() {
    siteSwitch.close();
    workers.forEach(BenchWorker::close);
    connections.forEach(SiteClient::close);
    source.close();
  }
}
