package dev.anabranch.testkit.simulation;

import com.google.common.base.Throwables;
import dev.anabranch.cluster.storage.StorageCorruptionException;
import dev.anabranch.testkit.simulation.environment.Scheduler;
import dev.anabranch.testkit.simulation.environment.VirtualDisk;
import dev.anabranch.testkit.simulation.scenario.Scenario;
import dev.anabranch.testkit.simulation.scenario.SimulatedNode;
import dev.anabranch.testkit.simulation.scenario.SimulatedSite;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;

/**
 * The disk faults of a {@link FaultSchedule}. At most one disk of each site loses synced data, and
 * only where partitions have other replicas.
 */
final class DiskFaults {
  /** Witnesses cannot recognize a copy that is younger than their last note. */
  private static final Duration MIN_IMAGE_AGE = Duration.ofSeconds(3);

  private static final Duration RESTART_DELAY = Duration.ofSeconds(1);

  private final Scheduler scheduler;
  private final BiConsumer<Duration, Runnable> scheduleAction;
  private final Coverage coverage;
  private final SplittableRandom random;
  private final Set<String> damagedSites = new HashSet<>();

  private enum Damage {
    WIPED,
    OLD,
    DECLARED_OLD,
    CORRUPT_FILE,
    CORRUPT_STORE
  }

  DiskFaults(Scenario scenario, BiConsumer<Duration, Runnable> scheduleAction, Coverage coverage) {
    this.scheduler = scenario.getScheduler();
    this.scheduleAction = scheduleAction;
    this.coverage = coverage;
    this.random = scheduler.splitRandom();
    scheduler.getLog().failOnErrors(this::isInjectedFault);
    scenario.getNodes().forEach(node -> node.getMachine().expectHalts(this::isInjectedFault));
  }

  void tearWrite(SimulatedNode node, Duration duration) {
    VirtualDisk disk = node.getMachine().getDisk();
    disk.cutPowerDuringSync(random.nextInt(1, 6));
    restartLater(node, duration, () -> disk.cutPowerDuringSync(0));
  }

  void slowDisk(VirtualDisk disk, Duration duration) {
    disk.setSyncLatency(Duration.ofMillis(random.nextInt(10, 1500)));
    scheduleAction.accept(duration, () -> disk.setSyncLatency(VirtualDisk.DEFAULT_SYNC_LATENCY));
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

  void damageDisk(SimulatedSite site, SimulatedNode node, Duration duration) {
    if (site.getNodes().size() < 3 || !damagedSites.add(site.getName())) {
      return;
    }
    VirtualDisk disk = node.getMachine().getDisk();
    VirtualDisk.Image image = disk.copyImage();
    Damage damage = WeightedChoice.drawUniformly(random, List.of(Damage.values()));
    scheduleAction.accept(
        MIN_IMAGE_AGE.plus(duration),
        () -> {
          scheduler.getLog().logAction("the disk of " + node.getNodeId() + " is " + damage);
          coverage.addCount("disk." + Coverage.formatName(damage), 1);
          node.getMachine().killProcess();
          switch (damage) {
            case WIPED -> disk.wipe();
            case OLD, DECLARED_OLD -> disk.restoreImage(image);
            case CORRUPT_FILE -> corruptFile(disk);
            case CORRUPT_STORE -> disk.corruptStore();
          }
          if (damage == Damage.DECLARED_OLD) {
            node.startRestored();
          }
          scheduleAction.accept(RESTART_DELAY, node::start);
        });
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

  private boolean isInjectedFault(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(
            cause ->
                cause instanceof VirtualDisk.InjectedFault
                    || (cause instanceof StorageCorruptionException && !damagedSites.isEmpty()));
  }
}
