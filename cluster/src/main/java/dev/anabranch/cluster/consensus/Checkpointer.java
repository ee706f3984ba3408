package dev.anabranch.cluster.consensus;

import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.consensus.EntryId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Truncates the write-ahead log after a few new segments, or 30 s after the first. The steps run in
 * this order:
 *
 * <ol>
 *   <li>Record each replica's applied entry.
 *   <li>Sync the page files and flush the store, which makes those entries redundant for recovery.
 *   <li>Let each replica write its hard state again and forget the entries that it can.
 *   <li>Sync the log, then delete the segments that no replica needs.
 * </ol>
 *
 * <p>An idle group needs no segment after step 3. A member that is behind holds segments back only
 * up to {@link ConsensusOptions#retainedLogBytes}.
 */
final class Checkpointer {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_DELAYED_POLL_COUNT = 30;

  private record Progress(Replica replica, EntryId applied) {}

  private final HostContext host;
  private final List<ReplicaLoop> replicaLoops;
  private final EventLoop controlLoop;

  private final AtomicLong rewrittenBytes = new AtomicLong();
  private int checkpointSegment;
  private int dueSegment;
  private int delayedPollCount;

  Checkpointer(HostContext host, List<ReplicaLoop> replicaLoops) {
    this.host = host;
    this.replicaLoops = replicaLoops;
    controlLoop = host.runtime().getControlLoop();

    checkpointSegment = host.writeAheadLog().getLastSegment();
    // The logs of a group's replicas grow alike, and a majority should not flush at once.
    int nameHash = host.transport().getLocalNode().name().hashCode();
    dueSegment =
        checkpointSegment + 1 + Math.floorMod(nameHash, host.options().getCheckpointSegmentCount());
  }

  void start() {
    controlLoop.scheduleTick(POLL_INTERVAL, this::pollLog);
  }

  private void pollLog() {
    int lastSegment = host.writeAheadLog().getLastSegment();
    if (lastSegment == checkpointSegment
        || (lastSegment < dueSegment && ++delayedPollCount < MAX_DELAYED_POLL_COUNT)) {
      start();
      return;
    }
    checkpointSegment = lastSegment;
    dueSegment = lastSegment + host.options().getCheckpointSegmentCount();
    delayedPollCount = 0;
    host.witness().appendState();
    Futures.handleOutcome(
        writeCheckpoint(lastSegment),
        (_, failure) -> {
          if (failure == null) {
            start();
          } else {
            host.runtime().halt("cannot write a checkpoint", failure);
          }
        });
  }

  private CompletableFuture<Void> writeCheckpoint(int lastSegment) {
    var checkpoint = LogTruncator.Checkpoint.create(lastSegment, host.options(), rewrittenBytes);
    List<CompletableFuture<List<Progress>>> progressByLoop = new ArrayList<>();
    for (ReplicaLoop replicaLoop : replicaLoops) {
      progressByLoop.add(
          CompletableFuture.supplyAsync(() -> collectProgress(replicaLoop), replicaLoop.getLoop()));
    }
    CompletableFuture<Integer> firstSegment =
        CompletableFuture.allOf(progressByLoop.toArray(CompletableFuture[]::new))
            .thenCompose(_ -> host.pageStore().syncPages())
            .thenCompose(_ -> host.storeFlusher().flushStorePaced())
            .thenApply(_ -> lastSegment);
    for (int index = 0; index < replicaLoops.size(); index++) {
      firstSegment =
          firstSegment.thenCombineAsync(
              progressByLoop.get(index),
              (segment, progress) -> Math.min(segment, truncateLogs(progress, checkpoint)),
              replicaLoops.get(index).getLoop());
    }
    return firstSegment.thenAccept(
        segment ->
            host.writeAheadLog().sync(() -> host.writeAheadLog().deleteSegmentsBefore(segment)));
  }

  private static List<Progress> collectProgress(ReplicaLoop replicaLoop) {
    return replicaLoop.getReplicas().stream()
        .map(replica -> new Progress(replica, replica.getAppliedEntry()))
        .toList();
  }

  /** Returns the oldest segment that one of the replicas still needs. */
  private int truncateLogs(List<Progress> progressList, LogTruncator.Checkpoint checkpoint) {
    int firstSegment = checkpoint.lastSegment();
    for (Progress progress : progressList) {
      int neededSegment = progress.replica().truncateLog(progress.applied(), checkpoint);
      firstSegment = Math.min(firstSegment, neededSegment);
    }
    return firstSegment;
  }
}
