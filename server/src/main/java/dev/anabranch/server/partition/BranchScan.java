package dev.anabranch.server.partition;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.history.TransitionRange;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.WorkflowMessage;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import dev.anabranch.server.partition.pacing.BackgroundPacer;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads the stored transitions of a workflow's winning branch, oldest first, in paced pages. */
public final class BranchScan {
  private static final int MAX_PAGE_COST = 256;
  private static final Duration MAX_PAGE_DELAY = Duration.ofMillis(40);

  private final Partition partition;
  private final WorkflowKey key;
  private final Branch branch;
  private final PageHandler handler;

  /** Runs on the partition's loop. The next page is read after the result has completed. */
  public interface PageHandler {
    CompletableFuture<?> handlePage(List<Transition> page);
  }

  private BranchScan(Partition partition, WorkflowKey key, Branch branch, PageHandler handler) {
    this.partition = partition;
    this.key = key;
    this.branch = branch;
    this.handler = handler;
  }

  public static CompletableFuture<Void> scanBranch(
      Partition partition, WorkflowKey key, PageHandler handler) {
    return partition
        .readWorkflow(key)
        .thenCompose(
            snapshot ->
                scanBranchAfter(partition, key, snapshot.getBranch(), TransitionIds.NONE, handler));
  }

  /** Reads the transitions of {@code branch} that follow {@code afterId}. */
  public static CompletableFuture<Void> scanBranchAfter(
      Partition partition,
      WorkflowKey key,
      Branch branch,
      TransitionId afterId,
      PageHandler handler) {
    return new BranchScan(partition, key, branch, handler).scanAfter(afterId);
  }

  /** Returns the outbox after the purge boundary. The history can lack these messages. */
  public static CompletableFuture<List<WorkflowMessage>> readBoundaryOutbox(
      Partition partition, WorkflowSnapshot snapshot) {
    if (TransitionIds.isNone(snapshot.purgeBoundaryId())) {
      return completedFuture(List.of());
    }
    Branch purgedBranch = snapshot.getBranch().truncateAfter(snapshot.purgeBoundaryId());
    return partition.readRows(
        snapshot.key(), rows -> rows.readLatestCheckpoint(purgedBranch).getOutboxList());
  }

  private CompletableFuture<Void> scanAfter(TransitionId lastId) {
    List<TransitionRange> ranges = branch.getRangesAfter(lastId);
    return partition
        .getPacer()
        .acquirePermit(MAX_PAGE_COST, MAX_PAGE_DELAY)
        .thenCompose(_ -> partition.readRows(key, rows -> readPage(rows, ranges)))
        .thenCompose(
            page ->
                page.isEmpty()
                    ? completedFuture(null)
                    : handler.handlePage(page).thenCompose(_ -> scanAfter(page.getLast().getId())));
  }

  private static List<Transition> readPage(WorkflowRows rows, List<TransitionRange> ranges) {
    List<Transition> page = new ArrayList<>();
    int[] pageCost = {0};
    rows.scanTransitions(
        ranges,
        transition -> {
          page.add(transition);
          pageCost[0] += BackgroundPacer.getCost(1, transition.getSerializedSize());
          return pageCost[0] < MAX_PAGE_COST;
        });
    return page;
  }
}
