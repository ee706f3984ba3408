package dev.anabranch.testkit.bench;

import dev.anabranch.testkit.client.SiteClient;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** The warm workload at a fixed rate in the background, for measuring how other work affects it. */
public final class SteadyLoad implements AutoCloseable {
  private static final int MAX_STEP_COUNT = 40;
  private static final int POLLER_COUNT = 16;
  private static final int CACHE_SIZE = 10_000;

  private final StepLedger ledger = new StepLedger(false);
  private final List<SiteClient> sites;
  private final List<ProtocolWorker> workers;
  private final ScriptClient client;
  private final LoadSource load;

  public SteadyLoad(List<String> addresses, String namespace, double stepsPerSecond) {
    String taskQueue = "steady-" + UUID.randomUUID();
    BenchWorker.Settings settings =
        new BenchWorker.Settings(taskQueue, POLLER_COUNT, CACHE_SIZE, false);
    sites = addresses.stream().map(address -> new SiteClient(address, namespace)).toList();
    workers =
        IntStream.range(0, sites.size())
            .mapToObj(index -> new ProtocolWorker(index, sites.get(index), ledger, settings))
            .toList();
    client = new ScriptClient(sites, ledger, taskQueue);
    load = new LoadSource(StartWorkload.createWarm(client, MAX_STEP_COUNT), client, ledger);
    load.startOpenLoop(stepsPerSecond, Duration.ZERO);
  }

  /** Returns the step latency since the previous call. */
  public Histogram takeStepLatencyMicros() {
    return ledger.takeStepLatencyMicros();
  }

  /** Returns the first few wrong results and failed calls. Complete after {@link #close}. */
  public List<String> getFailures() {
    return client.getFailures();
  }

  @Override
  public void close() {
    load.close();
    workers.forEach(BenchWorker::close);
    sites.forEach(SiteClient::close);
  }
}
