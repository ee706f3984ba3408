package dev.anabranch.simulator;

import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.environment.Scheduler;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.WorkflowTree;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * The failovers of a {@link FaultSchedule}. In some seeds, workers follow them with their caches.
 */
final class FailoverFaults {
  private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(30);

  /** A forced failover has completed after this long. */
  private static final Duration LEASE_WAIT = Duration.ofSeconds(6);

  private final Scenario scenario;
  private final Scheduler scheduler;
  private final WorkerPool workers;
  private final BiConsumer<Duration, Runnable> scheduleAction;
  private final SplittableRandom random;
  private final boolean doWorkersFollow;

  FailoverFaults(
      Scenario scenario, WorkerPool workers, BiConsumer<Duration, Runnable> scheduleAction) {
    this.scenario = scenario;
    this.scheduler = scenario.getScheduler();
    this.workers = workers;
    this.scheduleAction = scheduleAction;
    this.random = scheduler.splitRandom();
    this.doWorkersFollow = random.nextInt(3) == 0;
  }

  void stallActiveSite(String namespace) {
    for (SimulatedNode node : findActiveSite(namespace).getNodes()) {
      VirtualDisk disk = node.getMachine().getDisk();
      disk.setSyncLatency(LEASE_WAIT.plusSeconds(1));
      scheduleAction.accept(
          LEASE_WAIT, () -> disk.setSyncLatency(VirtualDisk.DEFAULT_SYNC_LATENCY));
    }
    requestFailover(namespace, true);
  }

  void strandTransitions(String namespace, Duration duration) {
    SimulatedSite source = findActiveSite(namespace);
    if (random.nextInt(4) == 0) {
      failBackUnderLag(namespace, source, duration);
      return;
    }
    Predicate<Route> isOutgoing = route -> route.source().site().equals(source.getName());
    // A source that receives nothing either continues to serve its losing branch.
    Predicate<Route> routes =
        Route.matchReplication()
            .and(random.nextInt(3) == 0 ? Route.matchSite(source.getName()) : isOutgoing);
    Duration lag = Duration.ofMillis(random.nextInt(200, 4000));
    NetworkFault fault =
        random.nextBoolean()
            ? scenario.getNetwork().holdFrames(routes)
            : scenario.getNetwork().cutRoutes(routes);
    scheduleAction.accept(lag.plus(LEASE_WAIT).plus(duration), fault::heal);
    scheduleAction.accept(lag, () -> requestFailover(namespace, true));
  }

  /** Strands two branches, of which that with the lower versions can then win. */
  private void failBackUnderLag(String namespace, SimulatedSite source, Duration duration) {
    NetworkFault fault = scenario.getNetwork().holdFrames(Route.matchReplication());
    Duration lag = Duration.ofMillis(random.nextInt(200, 2000));
    Duration failbackDelay = lag.plus(LEASE_WAIT).plusMillis(random.nextInt(200, 2000));
    scheduleAction.accept(lag, () -> requestFailover(namespace, true));
    scheduleAction.accept(
        failbackDelay,
        () -> requestFailover(namespace, findActiveSite(namespace), source.getName(), true));
    scheduleAction.accept(failbackDelay.plus(LEASE_WAIT).plus(duration), fault::heal);
  }

  void requestFailover(String namespace, boolean isForced) {
    SimulatedSite source = findActiveSite(namespace);
    List<SimulatedSite> targets = new ArrayList<>(scenario.getSites());
    if (targets.size() > 1) {
      targets.remove(source);
    }
    requestFailover(
        namespace, source, WeightedChoice.drawUniformly(random, targets).getName(), isForced);
  }

  private void requestFailover(
      String namespace, SimulatedSite source, String target, boolean isForced) {
    scheduler
        .getLog()
        .logAction("failover of %s to %s, forced: %s".formatted(namespace, target, isForced));
    WeightedChoice.drawUniformly(random, scenario.getSites())
        .getClient()
        .getChannel()
        .sendCall(
            AdminServiceGrpc.getFailoverNamespaceMethod(),
            scenario.getContext(namespace).requests().createFailover(target, isForced),
            FAILOVER_TIMEOUT);
    if (doWorkersFollow) {
      scheduleAction.accept(
          Duration.ofMillis(random.nextLong(LEASE_WAIT.toMillis())),
          () -> workers.swapWorkers(source, scenario.getSite(target)));
    }
  }

  /** Returns the site that wrote the highest failover version of {@code namespace}. */
  SimulatedSite findActiveSite(String namespace) {
    return scenario.getLedger().getTrees().stream()
        .filter(tree -> tree.getWorkflowId().startsWith(namespace))
        .map(WorkflowTree::getWinningTip)
        .max(Comparator.comparingLong(StoredTransition::getVersion))
        .map(tip -> scenario.getSite(tip.getOriginSite()))
        .orElse(scenario.getSites().getFirst());
  }
}
