package dev.anabranch.cli.backup;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.anabranch.protocol.backup.BackupChunkRequest;
import dev.anabranch.protocol.backup.BackupManifest;
import dev.anabranch.protocol.backup.BackupServiceGrpc;
import dev.anabranch.protocol.backup.BackupServiceGrpc.BackupServiceBlockingStub;
import dev.anabranch.protocol.backup.HoldBackupRequest;
import dev.anabranch.protocol.backup.OpenBackupRequest;
import dev.anabranch.protocol.backup.SnapshotInfo;
import dev.anabranch.protocol.consensus.StateChunk;
import dev.anabranch.server.api.backup.BackupFiles;
import dev.anabranch.server.api.backup.BlockVerifier;
import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Downloads one backup. One chunk is in flight at a time, which bounds the load on the site to one
 * reading thread.
 */
final class BackupDownload {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(40);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration HOLD_INTERVAL = Duration.ofMinutes(1);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);
  private static final int MAX_ATTEMPTS = 10;

  private final BackupServiceBlockingStub stub;
  private final BackupFiles files;
  private final Consumer<String> progressPrinter;
  private long holdNanos = System.nanoTime();
  private long progressNanos = System.nanoTime();
  private long writtenBytes;

  BackupDownload(Channel channel, BackupFiles files, Consumer<String> progressPrinter) {
    this.files = files;
    this.progressPrinter = progressPrinter;
    stub = BackupServiceGrpc.newBlockingStub(channel);
  }

  BackupSummary downloadBackup() throws IOException {
    BackupManifest manifest =
        callWithRetries(call -> call.openBackup(OpenBackupRequest.getDefaultInstance()));
    if (manifest.getUsesDirectoryCopy()) {
      progressPrinter.accept(
          "The global metadata group is unavailable. Using this site's copy of the namespaces.");
    }
    try {
      for (SnapshotInfo snapshot : manifest.getSnapshotsList()) {
        downloadGroup(manifest, snapshot);
      }
    } finally {
      holdSnapshots(manifest, true);
    }
    files.writeManifest(manifest);
    return BackupSummary.create(manifest, writtenBytes);
  }

  private void downloadGroup(BackupManifest manifest, SnapshotInfo snapshot) throws IOException {
    long position = 0;
    ByteString startKey = ByteString.EMPTY;
    var blocks = new BlockVerifier(snapshot.getId());
    StateChunk chunk;
    do {
      var request = BackupChunkRequest.newBuilder().setSnapshot(snapshot).setStartKey(startKey);
      chunk = downloadChunk(request.build(), blocks);
      startKey = chunk.getNextKey();
      long endPosition = files.writeChunk(snapshot.getId(), position, chunk);
      writtenBytes += endPosition - position;
      position = endPosition;
      runPeriodicTasks(manifest, snapshot);
    } while (!chunk.getLast());
  }

  private StateChunk downloadChunk(BackupChunkRequest request, BlockVerifier blocks)
      throws IOException {
    try {
      StateChunk chunk = callWithRetries(call -> call.downloadBackupChunk(request));
      blocks.addChunk(chunk);
      return chunk;
    } catch (StatusRuntimeException exception) {
      if (exception.getStatus().getCode() == Status.Code.DATA_LOSS) {
        blocks
            .findNextWorkflow()
            .ifPresent(
                key ->
                    progressPrinter.accept(
                        "The history of workflow ID \"%s\" in namespace ID %s is corrupt. Delete all its runs, or restore an earlier backup."
                            .formatted(key.workflowId(), key.namespaceId())));
      }
      throw exception;
    }
  }

  private void runPeriodicTasks(BackupManifest manifest, SnapshotInfo snapshot) {
    long nowNanos = System.nanoTime();
    if (nowNanos - progressNanos >= PROGRESS_INTERVAL.toNanos()) {
      progressNanos = nowNanos;
      int groupNumber = manifest.getSnapshotsList().indexOf(snapshot) + 1;
      progressPrinter.accept(
          "Group %d of %d, %,d bytes written"
              .formatted(groupNumber, manifest.getSnapshotsCount(), writtenBytes));
    }
    if (nowNanos - holdNanos >= HOLD_INTERVAL.toNanos()) {
      holdNanos = nowNanos;
      holdSnapshots(manifest, false);
    }
  }

  /** A failure is only reported: snapshots expire, and a download from an expired one fails. */
  private void holdSnapshots(BackupManifest manifest, boolean close) {
    var request =
        HoldBackupRequest.newBuilder().setBackupId(manifest.getBackupId()).setClose(close);
    manifest.getSnapshotsList().forEach(snapshot -> request.addNodes(snapshot.getNode()));
    try {
      stub.withDeadlineAfter(CALL_TIMEOUT).holdBackup(request.build());
    } catch (StatusRuntimeException exception) {
      progressPrinter.accept("Cannot reach every node of the backup: " + exception.getMessage());
    }
  }

  private <T> T callWithRetries(Function<BackupServiceBlockingStub, T> call) {
    for (int attempt = 1; ; attempt++) {
      try {
        return call.apply(stub.withDeadlineAfter(CALL_TIMEOUT));
      } catch (StatusRuntimeException exception) {
        if (exception.getStatus().getCode() != Status.Code.UNAVAILABLE || attempt == MAX_ATTEMPTS) {
          throw exception;
        }
        progressPrinter.accept("Retrying after " + exception.getMessage());
        Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
      }
    }
  }
}
