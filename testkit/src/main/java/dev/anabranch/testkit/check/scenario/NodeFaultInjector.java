package dev.anabranch.testkit.check.scenario;

import dev.anabranch.server.node.CorruptionHistory;
import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.link.LinkFault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Carries out a {@link NodeFault} at a site of three nodes, and ends it. */
record NodeFaultInjector(LocalCluster cluster, CheckRun run, String site) {
  /** Longer than an election, so that the other nodes take over during the fault. */
  static final int OUTAGE_MILLIS = 4_000;

  private static final Set<NodeFault> PROCESS_PRESERVING_FAULTS =
      EnumSet.of(NodeFault.PAUSE, NodeFault.ISOLATION, NodeFault.ONE_WAY_CUT, NodeFault.SLOW_DISK);

  /** Returns the site's nodes in a seeded order. */
  List<String> shuffleNodes() {
    List<String> nodes = new ArrayList<>(List.of(site + "-1", site + "-2", site + "-3"));
    Collections.shuffle(nodes, run.getRandom());
    return nodes;
  }

  /**
   * Applies {@code fault} to as many of {@code nodes} as it needs, in that order, and returns when
   * the site is ready. A node that stops although the fault does not stop it is not restarted, and
   * fails the check.
   */
  void injectFault(NodeFault fault, List<String> nodes) throws IOException {
    String node = nodes.getFirst();
    run.getLog().printLine("%s at %s", fault, fault.restartsAllNodes() ? site : node);
    run.addCount("node faults", 1);
    EmulatedDiskFaults disks = new EmulatedDiskFaults(cluster, run);
    switch (fault) {
      case KILL -> measureOutage(fault, () -> cluster.kill(node));
      case RESTART -> run.measureWritePause("node restart", () -> cluster.stop(node));
      case PAUSE -> measureOutage(fault, () -> cluster.pause(node));
      case ISOLATION -> measureOutage(fault, () -> cluster.isolate(node));
      case ONE_WAY_CUT -> measureOutage(fault, () -> cluster.addFaults(createOneWayCut(node)));
      case EMPTY_DISK -> cluster.wipe(node);
      case OLD_DISK -> {
        suspendNode(node);
        Path copy = copyDiskAndResume(node);
        run.runWorkloadFor(2_000);
        restoreDisk(node, copy);
      }
      case TORN_LOG -> {
        cluster.kill(node);
        DataDirectoryFaults.tearLog(cluster.getDataDirectory(node), run.getRandom());
      }
      case CORRUPT_FILE -> {
        cluster.kill(node);
        // Each fault stands for another disk. A node halts at the fourth corruption of one.
        Files.deleteIfExists(cluster.getDataDirectory(node).resolve(CorruptionHistory.FILE_NAME));
        Path file =
            DataDirectoryFaults.corruptFile(cluster.getDataDirectory(node), run.getRandom());
        run.getLog().printLine("Changed one byte of %s", file.getFileName());
      }
      case DAMAGED_PAGES -> new PageFileFaults(cluster, run, site, node).injectFaults();
      case LOST_MAJORITY_DISK -> loseMajorityDisk(node, nodes.get(1), nodes.get(2));
      case SITE_CRASH -> cluster.kill(site);
      case SLOW_DISK -> run.measureWritePause("slow disk", () -> disks.slowDownDisk(node));
      case FULL_DISK -> disks.fillDisk(node);
      case FAILED_SYNC -> disks.failSyncs(node);
      case POWER_CUT -> disks.cutPower(nodes.subList(0, 1 + run.getRandom().nextInt(2)));
      case SITE_POWER_CUT -> disks.cutPower(nodes);
    }
    cluster.heal();
    cluster.resume(site);
    if (!PROCESS_PRESERVING_FAULTS.contains(fault)) {
      cluster.start(fault.restartsAllNodes() ? site : node);
    }
    cluster.waitUntilReady(site);
  }

  private void measureOutage(NodeFault fault, CheckRun.Action injection) throws IOException {
    run.measureWritePause(
        "node " + fault.name().toLowerCase(Locale.ROOT).replace('_', ' '),
        () -> {
          injection.run();
          run.runWorkloadFor(OUTAGE_MILLIS);
        });
  }

  private LinkFault createOneWayCut(String node) {
    return run.getRandom().nextBoolean()
        ? new LinkFault(LinkFault.Kind.CUT, node, LinkFault.OTHERS)
        : new LinkFault(LinkFault.Kind.CUT, LinkFault.OTHERS, node);
  }

  /** The two nodes that run at the end form a majority, and neither has the latest writes. */
  private void loseMajorityDisk(String damagedNode, String witnessNode, String laggingNode)
      throws IOException {
    suspendNode(damagedNode);

    Path copy = copyDiskAndResume(damagedNode);

    cluster.kill(laggingNode);
    run.runWorkloadFor(2_000);
    run.waitForActiveSite();
    run.runWorkloadFor(2_000);
    cluster.kill(witnessNode);
    if (run.getRandom().nextBoolean()) {
      restoreDisk(damagedNode, copy);
    } else {
      cluster.wipe(damagedNode);
    }
    cluster.start(damagedNode);
    cluster.start(laggingNode);
    run.runWorkloadFor(3 * OUTAGE_MILLIS);
  }

  private void suspendNode(String node) throws IOException {
    if (run.getRandom().nextBoolean()) {
      cluster.pause(node);
    } else {
      cluster.kill(node);
    }
  }

  private Path copyDiskAndResume(String node) throws IOException {
    Path dataDirectory = cluster.getDataDirectory(node);
    Path copy = Files.createTempDirectory(dataDirectory.resolveSibling(""), "copy").resolve("data");
    DataDirectoryFaults.copyDirectory(dataDirectory, copy);
    cluster.resume(node);
    cluster.start(node);
    cluster.waitUntilReady(node);
    return copy;
  }

  private void restoreDisk(String node, Path copy) throws IOException {
    cluster.wipe(node);
    Files.move(copy, cluster.getDataDirectory(node));
  }
}
