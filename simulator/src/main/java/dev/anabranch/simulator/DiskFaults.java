package dev.anabranch.simulator;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import dev.anabranch.cluster.storage.StorageCorruptionException;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.simulator.environment.Scheduler;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.WorkflowTree;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;

/**
 * The disk faults of a {@link FaultSchedule}. At most one disk of each site loses synced data, and
 * only where partitions have other replicas. Alternatively, all disks of one site lose transitions
 * that another site stores.
 */
final class DiskFaults {

  private static final Duration RESTART_DELAY = Duration.ofSeconds(1);

  /** A slow disk serves this many reads in the time of one sync. */
  private static final int READS_PER_SYNC = 10;

  private static final int MAX_COPY_AGE_MILLIS = 800;

  private final Scenario scenario;
  private final Scheduler scheduler;
  private final BiConsumer<Duration, Runnable> scheduleAction;
  private final Coverage coverage;
  private final SplittableRandom random;
  private final Set<String> damagedSites = new HashSet<>();

  private final Map<NodeId, VirtualDisk.Image> images = new HashMap<>();
  private boolean hasRevertedSite;

  private enum Damage {
    WIPED,
    OLD,
    DECLARED_OLD,
    CORRUPT_FILE,
    CORRUPT_STORE
  }

  DiskFaults(Scenario scenario, BiConsumer<Duration, Runnable> scheduleAction, Coverage coverage) {
    this.scenario = scenario;
    this.scheduler = scenario.getScheduler();
    this.scheduleAction = scheduleAction;
    this.coverage = coverage;
    this.random = scheduler.splitRandom();
    scheduler.getLog().failOnErrors(this::isInjectedFault);
    scenario.getNodes().forEach(this::expectHalts);
  }

  /**
   * Lets {@code node} halt on an injected fault. It restarts a second later, as under a supervisor.
   */
  void expectHalts(SimulatedNode node) {
    node.getMachine()
        .expectHalts(
            cause -> {
              scheduler.schedule(RESTART_DELAY, node::start);
              return isInjectedFault(cause);
            });
  }

  /** Makes one disk of each site damage its page files until the faults end. */
  void startPageFaults() {
    SplittableRandom pageRandom = new SplittableRandom(~scheduler.getSeed());
    for (SimulatedSite site : scenario.getSites()) {
      if (site.getNodes().size() >= 3 && damagedSites.add(site.getName())) {
        SimulatedNode node = WeightedChoice.drawUniformly(pageRandom, site.getNodes());
        new PageFaults(node, scheduleAction, coverage, pageRandom.split()).scheduleNextFault();
        scenario
            .getNetwork()
            .addFrameListener(new PageFetchKills(node, scheduleAction, coverage)::observeFrame);
      }
    }
  }

  void tearWrite(SimulatedNode node, Duration duration) {
    VirtualDisk disk = node.getMachine().getDisk();
    disk.cutPowerDuringSync(random.nextInt(1, 6));
    restartLater(node, duration, () -> disk.cutPowerDuringSync(0));
  }

  void slowDisk(VirtualDisk disk, Duration duration) {
    Duration syncLatency = Duration.ofMillis(random.nextInt(10, 1500));
    disk.setSyncLatency(syncLatency);
    disk.setReadLatency(syncLatency.dividedBy(READS_PER_SYNC));
    scheduleAction.accept(
        duration,
        () -> {
          disk.setSyncLatency(VirtualDisk.DEFAULT_SYNC_LATENCY);
          disk.setReadLatency(Duration.ZERO);
        });
  }

  void failDisk(SimulatedNode node, Duration duration) {
    VirtualDisk disk = node.getMachine().getDisk();
    if (random.nextBoolean()) {
      disk.setFull(true);
    } else {
      disk.setSyncFailing(true);
    }
    restartLater(node, duration, disk::healFaults);
  }

  /** Copies the disks of the sites that have a ready node, also those of stopped nodes. */
  void copyImages() {
    for (SimulatedNode node : scenario.getNodes()) {
      if (scenario.getSite(node.getNodeId().site()).getNodes().stream()
          .anyMatch(SimulatedNode::isReady)) {
        images.put(node.getNodeId(), node.getMachine().getDisk().copyImage());
      }
    }
  }

  void damageDisk(SimulatedSite site, SimulatedNode node) {
    if (site.getNodes().size() < 3 || hasRevertedSite || !damagedSites.add(site.getName())) {
      return;
    }
    VirtualDisk disk = node.getMachine().getDisk();
    VirtualDisk.Image image = images.get(node.getNodeId());
    Damage damage =
        image == null
            ? Damage.WIPED
            : WeightedChoice.drawUniformly(random, List.of(Damage.values()));
    if (damage == Damage.OLD && node.trustsRestartedDisks()) {
      damage = Damage.DECLARED_OLD;
    }
    scheduler.getLog().logAction("the disk of " + node.getNodeId() + " is " + damage);
    coverage.addCount("disk." + Coverage.formatName(damage), 1);
    node.getMachine().killProcess();
    switch (damage) {
      case WIPED -> disk.wipe();
      case OLD, DECLARED_OLD -> disk.restoreImage(requireNonNull(image));
      case CORRUPT_FILE -> corruptFile(disk);
      case CORRUPT_STORE -> disk.corruptStore();
    }
    if (damage == Damage.DECLARED_OLD) {
      node.startRestored();
    }
    scheduleAction.accept(RESTART_DELAY, node::start);
  }

  /** Has no effect if it would destroy the last copy of a transition or of a rollback record. */
  void revertSiteDisks(SimulatedSite site, Duration duration) {
    List<SimulatedNode> nodes = site.getNodes();
    if (!nodes.stream().allMatch(SimulatedNode::isReady)) {
      return;
    }
    List<VirtualDisk.Image> siteImages = site.copyDisks();
    long copyNanos = scheduler.getNowNanos();
    scheduleAction.accept(
        Duration.ofMillis(random.nextInt(MAX_COPY_AGE_MILLIS)),
        () -> {
          if (hasRevertedSite
              || !damagedSites.isEmpty()
              || !site.getNodes().equals(nodes)
              || hasIrreplaceableData(site.getName(), copyNanos)) {
            return;
          }
          hasRevertedSite = true;
          scheduler.getLog().logAction("all disks of " + site.getName() + " are old copies");
          coverage.addCount("disk.site-reverted", 1);
          site.replaceDisks(siteImages);
          scheduleAction.accept(duration, site::startNodes);
        });
  }

  private boolean hasIrreplaceableData(String site, long copyNanos) {
    List<String> otherSites =
        scenario.getSites().stream()
            .map(SimulatedSite::getName)
            .filter(name -> !name.equals(site))
            .toList();
    for (WorkflowTree tree : scenario.getLedger().getTrees()) {
      if (tree.getBranchSwitches(site).stream()
          .anyMatch(branchSwitch -> branchSwitch.timeNanos() >= copyNanos)) {
        return true;
      }
      for (StoredTransition transition : tree.getTransitions()) {
        boolean isLost =
            transition.isStoredAt(site) && !transition.wasStoredBefore(site, copyNanos);
        if (isLost && otherSites.stream().noneMatch(transition::isStoredAt)) {
          return true;
        }
      }
    }
    return false;
  }

  private void corruptFile(VirtualDisk disk) {
    String path = WeightedChoice.drawUniformly(random, disk.getFilePaths());
    if (disk.getFileSize(path) > 0) {
      long position = random.nextLong(1 + random.nextLong(disk.getFileSize(path)));
      scheduler.getLog().logAction("byte " + position + " of " + path + " is corrupt");
      disk.corruptFile(path, position);
    }
  }

  private void restartLater(SimulatedNode node, Duration duration, Runnable healFault) {
    scheduleAction.accept(duration, healFault);
    scheduleAction.accept(duration.plus(RESTART_DELAY), node::start);
  }

  private static boolean reportsCorruption(Throwable cause) {
    return cause instanceof StorageCorruptionException
        || String.valueOf(cause.getMessage()).contains("corrupt");
  }

  private boolean isInjectedFault(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(
            cause ->
                cause instanceof VirtualDisk.InjectedFault
                    || (!damagedSites.isEmpty() && reportsCorruption(cause)));
  }
}
