package dev.anabranch.simulator;

import com.google.common.collect.Comparators;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.environment.Scheduler;
import dev.anabranch.simulator.environment.VirtualClock;
import dev.anabranch.simulator.environment.VirtualMachine;
import dev.anabranch.simulator.environment.VirtualNetwork;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Injects a random subset of the fault kinds at random times. Faults overlap, most of them at the
 * active site, and each ends after a random duration.
 */
final class FaultSchedule {
  /** The lease tolerates clocks that are 4% fast or slow. */
  private static final int MAX_DRIFT_PARTS_PER_MILLION = 40_000;

  private static final Duration MAX_CLOCK_SHIFT = Duration.ofMinutes(3);
  private static final Duration MAX_TRIGGER_DELAY = Duration.ofMillis(10);
  private static final Duration TRIGGER_TIMEOUT = Duration.ofMillis(500);

  private final Scenario scenario;
  private final Scheduler scheduler;
  private final VirtualNetwork network;
  private final List<String> namespaces;
  private final WorkerPool workers;
  private final Coverage coverage;
  private final SplittableRandom random;
  private final DiskFaults diskFaults;
  private final FailoverFaults failovers;
  private final MemberChanges memberChanges;
  private final WeightedChoice<FaultKind> kinds;
  private final int meanIntervalMillis;
  private Duration maxClockShift = Duration.ZERO;

  private boolean isStopped;
  private boolean hasLargeClockShifts = true;

  FaultSchedule(Scenario scenario, List<String> namespaces, WorkerPool workers, Coverage coverage) {
    this.scenario = scenario;
    this.scheduler = scenario.getScheduler();
    this.network = scenario.getNetwork();
    this.namespaces = namespaces;
    this.workers = workers;
    this.coverage = coverage;
    this.random = scheduler.splitRandom();
    this.diskFaults = new DiskFaults(scenario, this::scheduleAction, coverage);
    this.memberChanges = new MemberChanges(scheduler, diskFaults, coverage);
    this.failovers = new FailoverFaults(scenario, workers, this::scheduleAction);
    double enabledFraction = random.nextDouble(0.2, 0.8);
    this.kinds =
        new WeightedChoice<>(
            random,
            List.of(FaultKind.values()),
            kind ->
                kind == FaultKind.STRANDING_FAILOVER || random.nextDouble() < enabledFraction
                    ? kind.getWeight()
                    : 0);
    this.meanIntervalMillis = random.nextInt(1500, 5000);
  }

  /** A shift of minutes would end a short tombstone retention at once. */
  void disableLargeClockShifts() {
    hasLargeClockShifts = false;
  }

  void start() {
    if (random.nextInt(3) == 0) {
      for (SimulatedNode node : scenario.getNodes()) {
        node.getMachine()
            .getClock()
            .setDrift(random.nextInt(-MAX_DRIFT_PARTS_PER_MILLION, MAX_DRIFT_PARTS_PER_MILLION));
      }
    }
    // One disk of a site may lose data, and page faults must displace no other fault of a seed.
    if (!kinds.hasItem(FaultKind.DAMAGE_DISK) && !kinds.hasItem(FaultKind.REVERT_SITE_DISKS)) {
      diskFaults.startPageFaults();
    }
    scheduleNextFault();
  }

  /**
   * Ends all faults. Every wall clock moves forward to the latest time that any has shown, since
   * workflow time waits for a clock that has been set back.
   */
  void stop() {
    isStopped = true;
    scenario.healFaults();
    workers.endTaskFailures();
    long maxDriftNanos = scheduler.getNowNanos() / 1_000_000 * MAX_DRIFT_PARTS_PER_MILLION;
    for (SimulatedNode node : scenario.getNodes()) {
      VirtualClock clock = node.getMachine().getClock();
      clock.setDrift(0);
      clock.synchronizeWallClock();
      clock.shiftWallClock(maxClockShift.plusNanos(maxDriftNanos));
    }
  }

  private void scheduleNextFault() {
    Duration delay = Duration.ofMillis(random.nextInt(2 * meanIntervalMillis));
    // Some copies directly precede the fault, so that no peer observes anything after them.
    if (delay.toMillis() % 3 == 0) {
      scheduleAction(
          delay.toMillis() % 2 == 0 ? delay : delay.dividedBy(2), diskFaults::copyImages);
    }
    scheduleAction(delay, this::triggerFault);
  }

  /** Most faults closely follow a commit, where replies and further proposals are in flight. */
  private void triggerFault() {
    Runnable injection =
        () -> {
          injectFault(kinds.drawItem(), drawSite(), drawDuration());
          scheduleNextFault();
        };
    if (random.nextInt(3) == 0) {
      injection.run();
      return;
    }
    Duration delay =
        Duration.ofNanos(random.nextBoolean() ? 0 : random.nextLong(MAX_TRIGGER_DELAY.toNanos()));
    CompletableFuture<Boolean> trigger = new CompletableFuture<>();
    Futures.runOnSuccess(trigger, () -> scheduleAction(delay, injection));
    scenario.runAfterNextCommit(() -> trigger.complete(true));
    scheduleAction(TRIGGER_TIMEOUT, () -> trigger.complete(true));
  }

  private void injectFault(FaultKind kind, SimulatedSite site, Duration duration) {
    SimulatedNode node = WeightedChoice.drawUniformly(random, site.getNodes());
    VirtualMachine machine = node.getMachine();
    scheduler.getLog().logAction("%s at %s for %s".formatted(kind, node.getNodeId(), duration));
    coverage.addCount("fault." + Coverage.formatName(kind), 1);
    switch (kind) {
      case GRACEFUL_FAILOVER -> failovers.requestFailover(drawNamespace(), false);
      case FORCED_FAILOVER -> failovers.requestFailover(drawNamespace(), true);
      case STRANDING_FAILOVER -> failovers.strandTransitions(drawNamespace(), duration);
      case STALLED_FAILOVER -> failovers.stallActiveSite(drawNamespace());
      case KILL_NODE -> stopNodes(List.of(node), VirtualMachine::killProcess, duration);
      case CUT_NODE_POWER -> stopNodes(List.of(node), VirtualMachine::cutPower, duration);
      case TEAR_WRITE -> diskFaults.tearWrite(node, duration);
      case PAUSE_NODE -> stopNodes(List.of(node), VirtualMachine::pauseProcess, duration);
      case KILL_SITE -> stopNodes(site.getNodes(), VirtualMachine::killProcess, duration);
      case CUT_SITE_POWER -> stopNodes(site.getNodes(), VirtualMachine::cutPower, duration);
      case PAUSE_SITE -> stopNodes(site.getNodes(), VirtualMachine::pauseProcess, duration);
      case ISOLATE_NODE ->
          healLater(network.cutRoutes(Route.matchNode(node.getNodeId())), duration);
      case ISOLATE_SITE -> healLater(site.isolate(), duration);
      case CUT_NODE_LINK_ONE_WAY ->
          healLater(network.cutRoutes(drawNodeLink(site, node)), duration);
      case CUT_SITE_LINK -> healLater(network.cutRoutes(drawSiteLink(site)), duration);
      case HOLD_REPLICATION ->
          healLater(
              network.holdFrames(drawSiteLink(site).and(Route.matchReplication())),
              duration.multipliedBy(2));
      case DROP_FRAMES ->
          healLater(network.dropFrames(drawRoutes(node), random.nextDouble(0.01, 0.3)), duration);
      case REORDER_FRAMES ->
          healLater(
              network.reorderFrames(drawRoutes(node), Duration.ofMillis(random.nextInt(1, 800))),
              duration);
      case RESET_CONNECTIONS -> network.resetConnections(drawRoutes(node));
      case LOSE_RESPONSES -> {
        site.getBalancer().setResponseLossProbability(random.nextDouble(0.3));
        scheduleAction(duration, () -> site.getBalancer().setResponseLossProbability(0));
      }
      case SHIFT_CLOCK -> shiftClocks(random.nextBoolean() ? List.of(node) : site.getNodes());
      case SLOW_DISK -> diskFaults.slowDisk(machine.getDisk(), duration);
      case FAIL_DISK -> diskFaults.failDisk(node, duration);
      case DAMAGE_DISK -> diskFaults.damageDisk(site, node);
      case REVERT_SITE_DISKS -> diskFaults.revertSiteDisks(site, duration);
      case STOP_NODE -> node.stopGracefully(() -> scheduler.schedule(duration, node::start));
      case CHANGE_MEMBERS -> memberChanges.changeMembers(site, node);
      case KILL_WORKER -> workers.replaceWorker();
      case MOVE_WORKER -> workers.moveWorker(site);
    }
  }

  private void stopNodes(
      List<SimulatedNode> nodes, Consumer<VirtualMachine> fault, Duration duration) {
    for (SimulatedNode node : nodes) {
      fault.accept(node.getMachine());
      scheduleAction(
          duration.plusMillis(random.nextInt(1000)),
          () -> {
            node.getMachine().resumeProcess();
            node.start();
          });
    }
  }

  private void shiftClocks(List<SimulatedNode> nodes) {
    long maxShiftMillis =
        random.nextBoolean() || !hasLargeClockShifts ? 2000 : MAX_CLOCK_SHIFT.toMillis();
    Duration shift = Duration.ofMillis(random.nextLong(-maxShiftMillis, maxShiftMillis));
    maxClockShift = Comparators.max(maxClockShift, shift);
    scheduler.getLog().logAction(nodes.size() + " wall clocks are off by " + shift);
    for (SimulatedNode node : nodes) {
      node.getMachine().getClock().synchronizeWallClock();
      node.getMachine().getClock().shiftWallClock(shift);
    }
  }

  private void healLater(NetworkFault fault, Duration duration) {
    scheduleAction(duration, fault::heal);
  }

  private void scheduleAction(Duration delay, Runnable action) {

    scheduler.schedule(
        delay,
        () -> {
          if (!isStopped) {
            action.run();
          }
        });
  }

  private String drawNamespace() {
    return WeightedChoice.drawUniformly(random, namespaces);
  }

  private SimulatedSite drawSite() {
    return random.nextBoolean()
        ? failovers.findActiveSite(drawNamespace())
        : WeightedChoice.drawUniformly(random, scenario.getSites());
  }

  /** Half of the faults are shorter than an election, and a quarter outlast a lease. */
  private Duration drawDuration() {
    return Duration.ofMillis(random.nextInt(random.nextBoolean() ? 1500 : 13_000));
  }

  private Predicate<Route> drawNodeLink(SimulatedSite site, SimulatedNode node) {
    NodeId nodeId = node.getNodeId();
    return switch (random.nextInt(3)) {
      case 0 -> route -> route.source().equals(nodeId);
      case 1 -> route -> route.target().equals(nodeId);
      default ->
          Route.matchOneWay(
              nodeId, WeightedChoice.drawUniformly(random, site.getNodes()).getNodeId());
    };
  }

  private Predicate<Route> drawSiteLink(SimulatedSite site) {
    String peer = WeightedChoice.drawUniformly(random, scenario.getSites()).getName();
    Predicate<Route> link =
        switch (random.nextInt(3)) {
          case 0 -> Route.matchOneWay(site.getName(), peer);
          case 1 -> Route.matchOneWay(peer, site.getName());
          default -> Route.matchBothWays(site.getName(), peer);
        };
    return link.and(Route::isBetweenSites);
  }

  private Predicate<Route> drawRoutes(SimulatedNode node) {
    return switch (random.nextInt(3)) {
      case 0 -> Route.matchNode(node.getNodeId());
      case 1 -> Route::isBetweenSites;
      default -> _ -> true;
    };
  }
}
