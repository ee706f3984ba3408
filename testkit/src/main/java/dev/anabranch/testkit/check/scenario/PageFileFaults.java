package dev.anabranch.testkit.check.scenario;

import static java.util.Objects.requireNonNull;

import dev.anabranch.protocol.backup.BackupChunkRequest;
import dev.anabranch.protocol.backup.BackupManifest;
import dev.anabranch.protocol.backup.HoldBackupRequest;
import dev.anabranch.protocol.backup.OpenBackupRequest;
import dev.anabranch.protocol.backup.SnapshotInfo;
import dev.anabranch.protocol.consensus.StateChunk;
import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.check.record.SdkPayloads;
import dev.anabranch.testkit.cluster.DiskEmulator;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.Polling;
import dev.anabranch.testkit.cluster.Slowdown;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.temporal.api.history.v1.HistoryEvent;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Damages the page files of one node. The workload's histories are too short to be packed, so this
 * writes its own, and compares them after each step.
 */
final class PageFileFaults {
  private static final int WORKFLOW_COUNT = 12;
  private static final int SIGNAL_BYTES = 15_000;
  private static final int BLOCK_BYTES = 4096;
  private static final Duration FETCH_DELAY = Duration.ofMillis(200);
  private static final Duration SYNC_DELAY = Duration.ofMillis(400);

  /** The groups are the partition's index and the first page's. */
  private static final Pattern REPAIR_START =
      Pattern.compile("index=(\\d+)]: pages (\\d+) to \\d+ are corrupt. Repairing them");

  private final LocalCluster cluster;
  private final CheckRun run;
  private final String site;
  private final String node;
  private final Map<ScriptedWorkflow, List<String>> inputsByWorkflow = new LinkedHashMap<>();

  PageFileFaults(LocalCluster cluster, CheckRun run, String site, String node) {
    this.cluster = cluster;
    this.run = run;
    this.site = site;
    this.node = node;
  }

  void injectFaults() throws IOException {
    for (int index = 0; index < WORKFLOW_COUNT; index++) {
      inputsByWorkflow.put(ScriptedWorkflow.startWorkflow(run, site), new ArrayList<>());
    }
    sendSignals(8);
    Polling.waitUntil(
        "a page file of " + node, run.getReports().timeout(), () -> !readPageFiles().isEmpty());
    Map<Path, byte[]> earlierFiles = readPageFiles();
    sendSignals(2);
    damagePages(earlierFiles);
    sendSignals(2);
    compareHistories();
    damagePages(earlierFiles);
    downloadBackup();
    failPageReads();
    killDuringRepair(earlierFiles);

    cluster.kill(node);
    compareHistories();
    losePageFiles();
    Map<Path, Long> lostSizes = getFileSizes();
    cluster.start(node);
    Polling.waitUntil(
        "the copy of the pages",
        run.getReports().timeout(),
        () -> !getFileSizes().equals(lostSizes));
    cluster.kill(node);
    cluster.start(node);
    cluster.waitUntilReady(node);
    compareHistories();
    killDuringCopy();
  }

  /**
   * A backup starts the repairs, and a slow network prolongs them. The kill counts if the node has
   * logged the repair of a page that it has not replaced. A node that leads no partition with pages
   * repairs none.
   */
  private void killDuringRepair(Map<Path, byte[]> earlierFiles) throws IOException {
    int earlierRepairCount = listRepairs().size();
    damagePages(earlierFiles);
    Map<Path, byte[]> damagedFiles = readPageFiles();
    cluster.slowDown(node, Slowdown.Resource.NETWORK, FETCH_DELAY);
    CompletableFuture<Void> backup = CompletableFuture.runAsync(this::downloadBackup);
    Polling.waitUntil(
        "a repair at " + node,
        run.getReports().timeout(),
        () -> backup.isDone() || listRepairs().size() > earlierRepairCount);
    cluster.kill(node);
    Map<Path, byte[]> files = readPageFiles();
    boolean isInterrupted = false;
    for (MatchResult repair : listRepairs().stream().skip(earlierRepairCount).toList()) {
      isInterrupted |= hasEqualFirstPage(repair, damagedFiles, files);
    }
    restartWithoutSlowdown();
    backup.join();
    run.addCount("kills during a page repair", isInterrupted ? 1 : 0);
    compareHistories();
    downloadBackup();
  }

  private List<MatchResult> listRepairs() throws IOException {
    Path logFile = cluster.getProcess(node).getLogFile();
    return REPAIR_START
        .matcher(Files.readString(logFile, StandardCharsets.ISO_8859_1))
        .results()
        .toList();
  }

  private boolean hasEqualFirstPage(
      MatchResult repair, Map<Path, byte[]> firstFiles, Map<Path, byte[]> secondFiles)
      throws IOException {
    Path pageFile = cluster.getPageFile(node, Integer.parseInt(repair.group(1)));
    int start = Integer.parseInt(repair.group(2)) * BLOCK_BYTES;
    int end = start + BLOCK_BYTES;
    return firstFiles.entrySet().stream()
        .filter(file -> file.getKey().equals(pageFile) && file.getValue().length >= end)
        .anyMatch(
            file ->
                Arrays.equals(
                    file.getValue(),
                    start,
                    end,
                    requireNonNull(secondFiles.get(file.getKey())),
                    start,
                    end));
  }

  /**
   * A copy ends with a sync of its pages. The kill counts if it follows the first write to a short
   * file by less than the delay of that sync.
   */
  private void killDuringCopy() throws IOException {
    cluster.kill(node);
    losePageFiles();
    long remainingBytes = countPageFileBytes();
    cluster.slowDown(node, Slowdown.Resource.DISK, SYNC_DELAY);
    AtomicLong lastUnchangedNanos = new AtomicLong(System.nanoTime());
    cluster.start(node);
    Polling.waitUntil(
        "the first restored page of " + node,
        run.getReports().timeout(),
        () -> {
          long nowNanos = System.nanoTime();
          if (countPageFileBytes() > remainingBytes) {
            return true;
          }
          lastUnchangedNanos.set(nowNanos);
          return false;
        });
    cluster.kill(node);
    boolean isInterrupted = System.nanoTime() - lastUnchangedNanos.get() < SYNC_DELAY.toNanos();
    run.addCount("kills during a page copy", isInterrupted ? 1 : 0);
    restartWithoutSlowdown();
    compareHistories();
    downloadBackup();
  }

  private long countPageFileBytes() throws IOException {
    return getFileSizes().values().stream().mapToLong(Long::longValue).sum();
  }

  private void restartWithoutSlowdown() throws IOException {
    cluster.heal();
    cluster.start(node);
    cluster.waitUntilReady(node);
  }

  /** A follower writes its pages up to 2 s after the leader. */
  private void sendSignals(int signalCount) throws IOException {
    for (int index = 0; index < signalCount; index++) {
      inputsByWorkflow.forEach(
          (workflow, inputs) -> {
            byte[] bytes = new byte[SIGNAL_BYTES];
            run.getRandom().nextBytes(bytes);
            inputs.add(Base64.getEncoder().encodeToString(bytes));
            workflow.sendSignal(site, inputs.getLast());
          });
    }
    run.runWorkloadFor(2_000);
  }

  /** A standby site can lag. A read that fails with {@code DATA_LOSS} fails the check at once. */
  private void compareHistories() throws IOException {
    for (Map.Entry<ScriptedWorkflow, List<String>> entry : inputsByWorkflow.entrySet()) {
      String workflowId = entry.getKey().workflowId();
      Polling.waitUntil(
          "the signals of " + workflowId + " at " + site,
          run.getReports().timeout(),
          () -> readInputs(workflowId).equals(entry.getValue()));
    }
  }

  private List<String> readInputs(String workflowId) {
    return run
        .getClients()
        .findAtSite(site, client -> client.readHistory(workflowId, ""))
        .orElse(List.of())
        .stream()
        .filter(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes)
        .map(
            event ->
                SdkPayloads.decodeText(
                    event.getWorkflowExecutionSignaledEventAttributes().getInput()))
        .toList();
  }

  private void damagePages(Map<Path, byte[]> earlierFiles) throws IOException {
    for (Map.Entry<Path, byte[]> entry : readPageFiles().entrySet()) {
      byte[] content = entry.getValue();
      byte[] earlierContent =
          Arrays.copyOf(earlierFiles.getOrDefault(entry.getKey(), content), content.length);
      try (var file = new RandomAccessFile(entry.getKey().toFile(), "rw")) {
        for (int offset = 0; offset + BLOCK_BYTES <= content.length; offset += BLOCK_BYTES) {
          file.seek(offset);
          switch (run.getRandom().nextInt(6)) {
            case 0 -> file.write(new byte[BLOCK_BYTES]);
            case 1 -> file.write(earlierContent, offset, BLOCK_BYTES);
            case 2 ->
                file.write(
                    content,
                    BLOCK_BYTES * run.getRandom().nextInt(content.length / BLOCK_BYTES),
                    BLOCK_BYTES);
            default -> {}
          }
        }
      }
      run.addCount("damaged page files", 1);
    }
  }

  private void failPageReads() throws IOException {
    DiskEmulator disk = cluster.getDiskEmulator(node);
    disk.setFailure(DiskEmulator.Failure.PAGE_READ_ERROR);
    compareHistories();
    downloadBackup();
    disk.removeFaults();
  }

  private void losePageFiles() throws IOException {
    for (Map.Entry<Path, Long> entry : getFileSizes().entrySet()) {
      if (run.getRandom().nextBoolean()) {
        Files.delete(entry.getKey());
      } else {
        try (var file = new RandomAccessFile(entry.getKey().toFile(), "rw")) {
          file.setLength(entry.getValue() / 4);
        }
      }
    }
  }

  /** The site may abort a backup, but must not report a loss. */
  private void downloadBackup() {
    BackupManifest manifest =
        run.getClients()
            .callSite(
                site,
                client ->
                    client.getBackupService().openBackup(OpenBackupRequest.getDefaultInstance()));
    var close = HoldBackupRequest.newBuilder().setBackupId(manifest.getBackupId()).setClose(true);
    manifest.getSnapshotsList().forEach(snapshot -> close.addNodes(snapshot.getNode()));
    try {
      manifest.getSnapshotsList().forEach(this::downloadGroup);
      run.addCount("backups of damaged pages", 1);
    } catch (StatusRuntimeException failure) {
      if (failure.getStatus().getCode() != Status.Code.ABORTED) {
        throw failure;
      }
    }
    var _ =
        run.getClients()
            .callSite(site, client -> client.getBackupService().holdBackup(close.build()));
  }

  private void downloadGroup(SnapshotInfo snapshot) {
    for (var chunk = StateChunk.getDefaultInstance(); !chunk.getLast(); ) {
      var request =
          BackupChunkRequest.newBuilder()
              .setSnapshot(snapshot)
              .setStartKey(chunk.getNextKey())
              .build();
      chunk =
          run.getClients()
              .callSite(site, client -> client.getBackupService().downloadBackupChunk(request));
    }
  }

  private Map<Path, byte[]> readPageFiles() throws IOException {
    Map<Path, byte[]> contents = new TreeMap<>();
    for (Path path : getFileSizes().keySet()) {
      contents.put(path, Files.readAllBytes(path));
    }
    return contents;
  }

  private Map<Path, Long> getFileSizes() throws IOException {
    Map<Path, Long> sizes = new TreeMap<>();
    Path directory = cluster.getDataDirectory(node).resolve("pages");
    if (Files.isDirectory(directory)) {
      try (var paths = Files.newDirectoryStream(directory, "[0-9]*")) {
        paths.forEach(path -> sizes.put(path, path.toFile().length()));
      }
    }
    return sizes;
  }
}
