package dev.anabranch.server.leader.outbox;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.history.TransitionRange;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import dev.anabranch.server.partition.pacing.BackgroundPacer;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads the stored transitions of a workflow's winning branch, oldest first, in paced pages. */
final class BranchScan {
  private static final int MAX_PAGE_COST = 256;
  private static final Duration MAX_PAGE_DELAY = Duration.ofMillis(40);

  private final Partition partition;
  private final WorkflowSnapshot snapshot;
  private final PageHandler handler;

  /** Runs on the partition's loop. The next page is read after the result has completed. */
  interface PageHandler {
    CompletableFuture<?> handlePage(List<Transition> page);
  }

  private BranchScan(Partition partition, WorkflowSnapshot snapshot, PageHandler handler) {
    this.partition = partition;
    this.snapshot = snapshot;
    this.handler = handler;
  }

  static CompletableFuture<Void> scanBranch(
      Partition partition, WorkflowKey key, PageHandler handler) {
    return partition
        .readWorkflow(key)
        .thenCompose(
            snapshot -> new BranchScan(partition, snapshot, handler).scanAfter(TransitionIds.NONE));
  }

  private CompletableFuture<Void> scanAfter(TransitionId lastId) {
    List<TransitionRange> ranges = snapshot.getBranch().getRangesAfter(lastId);
    return partition
        .getPacer()
        .acquirePermit(MAX_PAGE_COST, MAX_PAGE_DELAY)
        .thenCompose(_ -> partition.readRows(snapshot.key(), rows -> readPage(rows, ranges)))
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
