package dev.anabranch.testkit.check.scenario;

import static com.google.common.base.Preconditions.checkArgument;

import dev.anabranch.protocol.membership.MemberStatus;
import dev.anabranch.protocol.membership.SiteStatus;
import dev.anabranch.protocol.membership.SlowResource;
import dev.anabranch.protocol.node.ListNodesRequest;
import dev.anabranch.testkit.bench.SteadyLoad;
import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.check.Scenario;
import dev.anabranch.testkit.client.LatencySummary;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.Polling;
import dev.anabranch.testkit.cluster.Slowdown;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.HdrHistogram.Histogram;

/**
 * Slows down the network, the CPU and the disk of one node after another, in one site under a
 * steady load, and logs the step latency of each second. The check fails if the slow node is not
 * evicted, or does not get leaders again afterwards.
 *
 * @param duration how long each fault lasts
 */
public record SlowNodeScenario(int nodeCount, double stepsPerSecond, Duration duration)
    implements Scenario {
  private static final Duration DELAY = Duration.ofMillis(100);
  private static final Duration WARM_UP_TIME = Duration.ofSeconds(20);
  private static final Duration BASELINE_TIME = Duration.ofSeconds(10);
  private static final Duration EVICTION_TIME = Duration.ofSeconds(5);
  private static final Duration RETURN_TIMEOUT = Duration.ofMinutes(3);

  public SlowNodeScenario {
    checkArgument(nodeCount >= 3, "the node count is %s, expected at least 3", nodeCount);
    checkArgument(stepsPerSecond > 0, "the rate is %s, expected more than 0", stepsPerSecond);
    checkArgument(
        duration.toSeconds() > EVICTION_TIME.toSeconds(),
        "the duration is %s s, expected more than %s",
        duration.toSeconds(),
        EVICTION_TIME.toSeconds());
  }

  @Override
  public String getName() {
    return "slow-node";
  }

  @Override
  public void configureCluster(ClusterOptions.Builder options) {
    options
        .setSize(1, nodeCount)
        .setRelayNodeLinks(true)
        .setEmulateDisks(true)
        .addJvmOptions(ClusterOptions.SHORT_RUN_JVM_OPTIONS);
  }

  @Override
  public boolean usesBalancers() {
    return true;
  }

  @Override
  public void injectFaults(LocalCluster cluster, CheckRun run) throws IOException {
    String site = run.waitForActiveSite();
    Iterator<String> nodes = new NodeFaultInjector(cluster, run, site).shuffleNodes().iterator();
    List<String> addresses = Collections.nCopies(2 * nodeCount, cluster.getAddress(site));
    for (Slowdown.Resource resource : Slowdown.Resource.values()) {
      // New connections, so that every node has clients again.
      SteadyLoad load = new SteadyLoad(addresses, run.getDeployment().namespace(), stepsPerSecond);
      try (load) {
        Polling.sleepFor(WARM_UP_TIME);
        new Trial(cluster, run, load, site, nodes.next(), resource).runFault(duration);
      }
      load.getFailures().forEach(run::addError);
    }
  }

  private record Trial(
      LocalCluster cluster,
      CheckRun run,
      SteadyLoad load,
      String site,
      String node,
      Slowdown.Resource resource) {
    void runFault(Duration duration) throws IOException {
      load.takeStepLatencyMicros();
      measurePhase("before", BASELINE_TIME);
      run.getLog().printLine("Slowing down the %s of %s", resource, node);
      cluster.slowDown(node, resource, DELAY);
      measurePhase("first 5 s", EVICTION_TIME);
      measurePhase("after 5 s", duration.minus(EVICTION_TIME));
      MemberStatus status = fetchStatus();
      if (status.getSlowResource() == SlowResource.SLOW_RESOURCE_NONE
          || status.getLeaderCount() > 0) {
        run.addError("%s was not evicted for its slow %s".formatted(node, resource));
      }
      cluster.heal();
      Polling.waitUntil(
          node + " to lead a partition again",
          RETURN_TIMEOUT,
          () -> fetchStatus().getLeaderCount() > 0);
      reportLatency("return", load.takeStepLatencyMicros());
    }

    private void measurePhase(String phase, Duration duration) throws IOException {
      Histogram phaseMicros = new Histogram(3);
      for (long second = 1; second <= duration.toSeconds(); second++) {
        Polling.sleepFor(Duration.ofSeconds(1));
        Histogram micros = load.takeStepLatencyMicros();
        phaseMicros.add(micros);
        run.getLog()
            .printLine(
                "slow %s, %s, second %d: %d steps, %s",
                resource,
                phase,
                second,
                micros.getTotalCount(),
                LatencySummary.summarizeMicros(micros).formatPercentiles());
      }
      reportLatency(phase, phaseMicros);
    }

    private void reportLatency(String phase, Histogram micros) {
      LatencySummary latency = LatencySummary.summarizeMicros(micros);
      run.addMeasurement(
          "slow %s, %s: step p99".formatted(resource, phase), latency.p99Millis(), "ms");
      run.addMeasurement(
          "slow %s, %s: longest step".formatted(resource, phase), latency.maxMillis(), "ms");
    }

    private MemberStatus fetchStatus() {
      SiteStatus status =
          run.getClients()
              .callSite(
                  site,
                  client ->
                      client.getNodeService().listNodes(ListNodesRequest.getDefaultInstance()));
      return status.getNodesList().stream()
          .filter(member -> member.getMember().getName().equals(node))
          .findFirst()
          .orElseThrow();
    }
  }
}
