package dev.anabranch.simulator;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.consensus.GroupSnapshot;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.backup.SnapshotId;
import dev.anabranch.server.api.backup.BlockVerifier;
import dev.anabranch.simulator.environment.Scheduler;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.scenario.SimulatedNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** Damages the page files of one node again and again, and checks the backups that it serves. */
final class PageFaults {
  private static final String DIRECTORY = "pages/";
  private static final int BLOCK_BYTES = 4096;
  private static final int MAX_DELAY_MILLIS = 2000;

  private enum Damage {
    ZEROED_PAGE,
    STALE_PAGE,
    MISPLACED_PAGE,
    UNREADABLE_PAGE
  }

  private final SimulatedNode node;
  private final VirtualDisk disk;
  private final Scheduler scheduler;
  private final BiConsumer<Duration, Runnable> scheduleAction;
  private final Coverage coverage;
  private final SplittableRandom random;
  private final Map<String, byte[]> earlierContents = new HashMap<>();

  PageFaults(
      SimulatedNode node,
      BiConsumer<Duration, Runnable> scheduleAction,
      Coverage coverage,
      SplittableRandom random) {
    this.node = node;
    this.scheduleAction = scheduleAction;
    this.coverage = coverage;
    this.random = random;
    disk = node.getMachine().getDisk();
    scheduler = node.getMachine().getScheduler();
  }

  void scheduleNextFault() {
    scheduleAction.accept(
        drawDelay(),
        () -> {
          List<String> paths =
              disk.getFilePaths().stream()
                  .filter(path -> path.matches(DIRECTORY + "[0-9]+"))
                  .filter(path -> disk.getFileSize(path) >= BLOCK_BYTES)
                  .toList();
          if (!paths.isEmpty()) {
            damageFile(WeightedChoice.drawUniformly(random, paths));
          }
          scheduleNextFault();
        });
  }

  private void damageFile(String path) {
    if (node.isReady() && random.nextInt(12) == 0) {
      losePages(path);
      return;
    }
    byte[] content = disk.readFile(path, 0, (int) disk.getFileSize(path));
    byte[] earlierContent = earlierContents.getOrDefault(path, content);
    earlierContents.put(path, content);
    Damage damage = WeightedChoice.drawUniformly(random, List.of(Damage.values()));
    recordFault(Coverage.formatName(damage), path);
    for (int offset = 0; offset + BLOCK_BYTES <= content.length; offset += BLOCK_BYTES) {
      if (random.nextInt(4) == 0) {
        int otherOffset = BLOCK_BYTES * random.nextInt(content.length / BLOCK_BYTES);
        switch (damage) {
          case ZEROED_PAGE -> disk.overwriteFile(path, offset, new byte[BLOCK_BYTES]);
          case STALE_PAGE -> disk.overwriteFile(path, offset, copyBlock(earlierContent, offset));
          case MISPLACED_PAGE -> disk.overwriteFile(path, offset, copyBlock(content, otherOffset));
          case UNREADABLE_PAGE -> disk.markUnreadable(path, offset);
        }
      }
    }
    if (node.isReady()) {
      int groupNumber = Integer.parseInt(path.substring(DIRECTORY.length()));
      verifyBackup(GroupId.forPartition(groupNumber - GroupId.forPartition(0).getNumber()));
      if (random.nextInt(20) == 0) {
        restartNodeLater("kill-after-page-damage", path);
      }
    }
  }

  private void losePages(String path) {
    node.getMachine().killProcess();
    if (random.nextBoolean()) {
      recordFault("missing-page-file", path);
      disk.deleteFile(path);
    } else {
      recordFault("short-page-file", path);
      disk.truncateFile(path, random.nextLong(disk.getFileSize(path)));
    }
    node.start();
    if (random.nextBoolean()) {
      restartNodeLater("kill-after-page-loss", path);
    }
  }

  private void restartNodeLater(String faultName, String path) {
    scheduleAction.accept(
        drawDelay().dividedBy(random.nextInt(1, 100)),
        () -> {
          if (node.getMachine().isRunning()) {
            recordFault(faultName, path);
            node.getMachine().killProcess();
            node.start();
          }
        });
  }

  /** Has no effect unless the node leads {@code group}. A backup may fail, but lose no page. */
  private void verifyBackup(GroupId group) {
    var verifier = new BlockVerifier(SnapshotId.newBuilder().setPartition(group.index()).build());
    Futures.handleOutcome(
        requireNonNull(node.findNode())
            .getReplicaHost()
            .openSnapshot(group)
            .thenCompose(
                snapshot ->
                    snapshot
                        .resumeGroup()
                        .thenCompose(_ -> readChunks(snapshot, ByteString.EMPTY, verifier))
                        .whenComplete((_, _) -> snapshot.close())),
        (_, failure) -> {
          if (failure == null) {
            coverage.addCount("disk.backup-of-damaged-pages", 1);
          } else if (!(Futures.unwrapFailure(failure) instanceof ApiException error)
              || error.getCode() == Code.DATA_LOSS) {
            scheduler.reportFailure("the backup of " + group + " lacks pages", failure);
          }
        });
  }

  private static CompletableFuture<Void> readChunks(
      GroupSnapshot snapshot, ByteString startKey, BlockVerifier verifier) {
    return snapshot
        .readChunk(startKey)
        .thenCompose(
            chunk -> {
              try {
                verifier.addChunk(chunk);
              } catch (IOException exception) {
                throw new UncheckedIOException(exception);
              }
              return chunk.getLast()
                  ? CompletableFuture.completedFuture(null)
                  : readChunks(snapshot, chunk.getNextKey(), verifier);
            });
  }

  private void recordFault(String faultName, String path) {
    scheduler.getLog().logAction("%s in %s of %s".formatted(faultName, path, node.getNodeId()));
    coverage.addCount("disk." + faultName, 1);
  }

  private Duration drawDelay() {
    return Duration.ofMillis(random.nextInt(MAX_DELAY_MILLIS));
  }

  private static byte[] copyBlock(byte[] content, int offset) {
    return offset < content.length
        ? Arrays.copyOfRange(content, offset, offset + BLOCK_BYTES)
        : new byte[BLOCK_BYTES];
  }
}
