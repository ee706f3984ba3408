package dev.anabranch.simulator;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.backup.BackupChunkRequest;
import dev.anabranch.protocol.backup.BackupManifest;
import dev.anabranch.protocol.backup.BackupServiceGrpc;
import dev.anabranch.protocol.backup.OpenBackupRequest;
import dev.anabranch.protocol.backup.SnapshotInfo;
import dev.anabranch.protocol.consensus.StateChunk;
import dev.anabranch.server.api.backup.BackupFiles;
import dev.anabranch.server.api.backup.RestoreSource;
import dev.anabranch.simulator.environment.VirtualEnvironment;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Backs up two sites at different times, and later restores both while the workload runs. The third
 * site then has every transition, so all invariants still apply.
 */
final class SiteRestores {
  private static final int MAX_DELAY_MILLIS = 10_000;
  private static final int MAX_START_DELAY_MILLIS = 3000;
  private static final Duration REPLICATION_TIMEOUT = Duration.ofSeconds(20);

  private final Scenario scenario;
  private final VirtualEnvironment environment;
  private final ScenarioOptions options;
  private final Coverage coverage;
  private final SplittableRandom random;
  private final SimulatedSite survivor;
  private final List<SimulatedSite> restoredSites;
  private final Map<SimulatedSite, Backup> backupsBySite = new LinkedHashMap<>();
  private int attemptCount;

  /** {@code restoreListener} tells the invariants that the site is back at {@code timeNanos}. */
  private record Backup(BackupFiles files, long timeNanos, Runnable restoreListener) {}

  SiteRestores(
      Scenario scenario,
      VirtualEnvironment environment,
      ScenarioOptions options,
      Coverage coverage) {
    this.scenario = scenario;
    this.environment = environment;
    this.options = options;
    this.coverage = coverage;
    this.random = scenario.getScheduler().splitRandom();
    this.restoredSites = new ArrayList<>(scenario.getSites());
    Collections.shuffle(restoredSites, random);
    this.survivor = restoredSites.removeLast();
  }

  /** Call it while other faults are injected. A backup can then fail. */
  void createBackups() {
    for (SimulatedSite site : restoredSites) {
      runForRandomTime(MAX_DELAY_MILLIS);
      tryCreateBackup(site);
    }
  }

  /** Call it when all other faults have just ended. It needs sites that have their first nodes. */
  void restoreSites() {
    if (options.nodesPerSite() > 3
        || restoredSites.stream()
            .anyMatch(site -> site.getNodes().size() != options.nodesPerSite())) {
      return;
    }
    scenario.waitUntil("recovery of all replicas", this::hasRecovered);
    runForRandomTime(MAX_DELAY_MILLIS);
    restoredSites.stream().filter(site -> !hasUsableBackup(site)).forEach(this::tryCreateBackup);
    runForRandomTime(MAX_DELAY_MILLIS);
    if (!scenario.tryWaitUntil(REPLICATION_TIMEOUT, this::isRestoreLossless)) {
      return;
    }
    scenario.getScheduler().getLog().logAction("only " + survivor.getName() + " keeps its disks");
    for (SimulatedSite site : restoredSites) {
      // The delayed restart of an earlier fault would start a node without the backup.
      site.getNodes().forEach(SimulatedNode::decommission);
      site.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
    }
    backupsBySite.values().forEach(backup -> backup.restoreListener().run());
    backupsBySite.forEach(
        (site, backup) -> {
          runForRandomTime(MAX_START_DELAY_MILLIS);
          site.getNodes().forEach(node -> startNode(node, backup));
        });
    scenario.waitUntil("the restore of two sites", this::hasRecovered);
    runForRandomTime(MAX_DELAY_MILLIS);
    coverage.addCount("backup.two-sites-restored", 1);
  }

  private boolean hasRecovered() {
    return scenario.getNodes().stream().allMatch(SimulatedNode::hasRecovered);
  }

  private boolean isRestoreLossless() {
    return restoredSites.stream().allMatch(this::hasUsableBackup)
        && scenario.getLedger().getTrees().stream()
            .flatMap(tree -> tree.getTransitions().stream())
            .allMatch(transition -> transition.isStoredAt(survivor.getName()));
  }

  /** No other site has the record of a branch switch. */
  private boolean hasUsableBackup(SimulatedSite site) {
    Backup backup = backupsBySite.get(site);
    return backup != null
        && scenario.getLedger().getTrees().stream()
            .flatMap(tree -> tree.getBranchSwitches(site.getName()).stream())
            .allMatch(branchSwitch -> branchSwitch.timeNanos() < backup.timeNanos());
  }

  private void startNode(SimulatedNode node, Backup backup) {
    try {
      node.recommissionFromBackup(
          RestoreSource.openBackup(
              backup.files(),
              options.createConfig(node.getNodeId()),
              /* areAllSitesLost= */ false));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void tryCreateBackup(SimulatedSite site) {
    var host = new NodeId("backups", "backup-" + ++attemptCount);
    var files = new BackupFiles(environment.getMachine(host).startProcess().getDisk());
    var backup = new Backup(files, scenario.getScheduler().getNowNanos(), site.observeBackup());
    try {
      downloadFiles(site.getClient(), files);
      backupsBySite.put(site, backup);
      scenario.getScheduler().getLog().logAction(site.getName() + " has a backup");
    } catch (ApiException error) {
      // ExpectedErrorInvariant judges the error.
      scenario.getScheduler().getLog().logAction("a backup has failed: " + error.getMessage());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static void downloadFiles(ScenarioClient client, BackupFiles files) throws IOException {
    BackupManifest manifest =
        client.callOnce(
            BackupServiceGrpc.getOpenBackupMethod(), OpenBackupRequest.getDefaultInstance());
    for (SnapshotInfo snapshot : manifest.getSnapshotsList()) {
      var request =
          BackupChunkRequest.newBuilder().setSnapshot(snapshot).setStartKey(ByteString.EMPTY);
      long position = 0;
      StateChunk chunk;
      do {
        chunk = client.callOnce(BackupServiceGrpc.getDownloadBackupChunkMethod(), request.build());
        position = files.writeChunk(snapshot.getId(), position, chunk);
        request.setStartKey(chunk.getNextKey());
      } while (!chunk.getLast());
    }
    files.writeManifest(manifest);
  }

  private void runForRandomTime(int maxMillis) {
    scenario.runFor(Duration.ofMillis(random.nextInt(maxMillis)));
  }
}
