package dev.anabranch.server.multisite.replication.standby;

import static java.util.Objects.requireNonNull;

import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.WorkflowHead;
import dev.anabranch.protocol.replication.BranchPage;
import dev.anabranch.protocol.replication.BranchRequest;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Reads one page of a branch, from its root or from a purge boundary, for a site that lacks it. */
public final class BranchPageReader {
  private static final int MAX_PAGE_BYTES = 1 << 20;

  private final WorkflowRows rows;
  private final BranchRequest request;
  private final BranchPage.Builder page = BranchPage.newBuilder();
  private TransitionId lastId;
  private long byteCount;

  private BranchPageReader(WorkflowRows rows, BranchRequest request) {
    this.rows = rows;
    this.request = request;
    this.lastId = request.getAfterId();
  }

  public static CompletableFuture<BranchPage> readPage(WorkflowStore store, BranchRequest request) {
    WorkflowKey key = new WorkflowKey(request.getNamespaceId(), request.getWorkflowId());
    return store.readRows(key, rows -> new BranchPageReader(rows, request).scanBranch());
  }

  private BranchPage scanBranch() {
    HistoryTree tree = rows.readTree();
    requireStored(tree.contains(request.getTipId()));
    Branch branch = tree.getBranch(request.getTipId());
    if (request.getInputsOnly()) {
      page.setLacksInputs(lacksInputs(branch));
      rows.scanTransitions(
          branch.getRangesAfter(lastId),
          transition -> Transitions.getInputIds(transition).isEmpty() || addTransition(transition));
      return page.build();
    }
    TransitionId boundaryId = findBoundary(branch);
    if (!request.hasAfterId() && !TransitionIds.isNone(boundaryId)) {
      Transition boundary = rows.findTransition(boundaryId);
      WorkflowState state = rows.readLatestCheckpoint(branch.truncateAfter(boundaryId));
      requireStored(boundary != null && state.getTipId().equals(boundaryId));
      page.setBoundaryState(state.toByteString());
      addTransition(requireNonNull(boundary));
    }
    rows.scanTransitions(
        branch.getRangesAfter(lastId),
        transition -> {
          requireStored(transition.getParentId().equals(lastId));
          return addTransition(transition);
        });
    requireStored(page.getTransitionsCount() > 0);
    return page.build();
  }

  /** A snapshot brings the IDs of the inputs before a purge boundary, without their transitions. */
  private boolean lacksInputs(Branch branch) {
    return rows.readInputsBefore(request.getTipId(), MAX_PAGE_BYTES).stream()
        .map(input -> input.getOccurrence().getTransitionId())
        .anyMatch(
            id ->
                TransitionIds.isAfter(id, request.getAfterId())
                    && branch.contains(id)
                    && rows.findTransition(id) == null);
  }

  private boolean addTransition(Transition transition) {
    page.addTransitions(transition);
    lastId = transition.getId();
    byteCount += transition.getSerializedSize();
    return byteCount < MAX_PAGE_BYTES;
  }

  private TransitionId findBoundary(Branch branch) {
    WorkflowHead head = requireNonNull(rows.findHead());
    return Stream.concat(
            Stream.of(head.getPurgeBoundaryId()), head.getOtherBoundaryIdsList().stream())
        .filter(branch::contains)
        .max(TransitionIds.ORDER)
        .orElse(TransitionIds.NONE);
  }

  private void requireStored(boolean isStored) {
    if (!isStored) {
      throw Errors.createNotFound(
          "This site does not store the branch of workflow %s that ends at %s."
              .formatted(rows.getKey(), TransitionIds.formatId(request.getTipId())));
    }
  }
}
