package dev.anabranch.testkit.check.scenario;

import static dev.anabranch.testkit.check.scenario.NodeFaultInjector.OUTAGE_MILLIS;

import com.google.protobuf.ByteString;
import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.cluster.DiskEmulator;
import dev.anabranch.testkit.cluster.DiskEmulator.Failure;
import dev.anabranch.testkit.cluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The faults that need a {@link DiskEmulator}. Each returns with the disks healthy. */
record EmulatedDiskFaults(LocalCluster cluster, CheckRun run) {
  private static final int MIN_SYNC_DELAY_MILLIS = 50;
  private static final int MAX_SYNC_DELAY_MILLIS = 500;
  private static final Duration STALL_DELAY = Duration.ofHours(1);

  void slowDownDisk(String node) throws IOException {
    DiskEmulator disk = cluster.getDiskEmulator(node);
    disk.setSyncDelay(pickSyncDelay());
    run.runWorkloadFor(OUTAGE_MILLIS);
    disk.setSyncDelay(STALL_DELAY);
    run.runWorkloadFor(OUTAGE_MILLIS);
    disk.removeFaults();
  }

  /** A node that only overwrites preallocated space can keep running on a full disk. */
  void fillDisk(String node) throws IOException {
    DiskEmulator disk = cluster.getDiskEmulator(node);
    disk.setFailure(
        run.pickRandom(List.of(Failure.NO_SPACE_FOR_GROWTH, Failure.NO_SPACE_FOR_WRITES)));
    for (int period = 0; period < 2; period++) {
      cluster.start(node);
      run.runWorkloadFor(OUTAGE_MILLIS);
      run.addCount("stops on a full disk", cluster.getProcess(node).isRunning() ? 0 : 1);
    }
    // The node can be about to stop because of a write that has already failed.
    cluster.kill(node);
    disk.removeFaults();
  }

  void failSyncs(String node) throws IOException {
    DiskEmulator disk = cluster.getDiskEmulator(node);
    disk.setFailure(Failure.SYNC_ERROR);
    cluster.getProcess(node).waitForExit();
    dropUnsyncedWrites(List.of(node));
  }

  /** Slows the syncs first, so that the cut meets unsynced writes. Restarts the nodes. */
  void cutPower(List<String> nodes) throws IOException {
    for (String node : nodes) {
      cluster.getDiskEmulator(node).setSyncDelay(pickSyncDelay());
    }
    run.runWorkloadFor(1_500);
    for (String node : nodes) {
      cluster.getProcess(node).kill();
    }
    dropUnsyncedWrites(nodes);
    for (String node : nodes) {
      cluster.start(node);
    }
  }

  private void dropUnsyncedWrites(List<String> nodes) throws IOException {
    for (String node : nodes) {
      cluster.kill(node);
      DiskEmulator disk = cluster.getDiskEmulator(node);
      RandomGenerator random = new SplittableRandom(run.getRandom().nextLong());
      List<ByteString> logFiles = DataDirectoryFaults.readLogFiles(cluster.getDataDirectory(node));
      disk.dropUnsyncedWrites(random);
      boolean isLogIntact =
          logFiles.equals(DataDirectoryFaults.readLogFiles(cluster.getDataDirectory(node)));
      run.addCount("logs that lost unsynced writes", isLogIntact ? 0 : 1);
      disk.removeFaults();
    }
  }

  private Duration pickSyncDelay() {
    return Duration.ofMillis(run.getRandom().nextInt(MIN_SYNC_DELAY_MILLIS, MAX_SYNC_DELAY_MILLIS));
  }
}
