package dev.anabranch.server.partition;

import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.TransitionApplier;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.partition.RunRecord;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies a bounded number of consecutive transitions to a state. It stops at the first failure.
 */
public final class BranchFold {
  private static final Logger LOG = LoggerFactory.getLogger(BranchFold.class);
  private static final int MAX_SLICE_TRANSITIONS = 256;
  private static final int MAX_SLICE_BYTES = 256 << 10;

  private final List<RunRecord> runRecords = new ArrayList<>();
  private WorkflowState state;
  private int transitionCount;
  private long byteCount;
  private @Nullable FoldFailure failure;

  public BranchFold(WorkflowState baseState) {
    this.state = baseState;
  }

  /** Reads and applies the next transitions of {@code branch}. Blocking. */
  public BranchFold foldSlice(WorkflowRows rows, Branch branch) {
    rows.scanTransitions(
        branch.getRangesAfter(state.getTipId()),
        transition -> addTransition(transition) && !isFull());
    if (failure == null && !isFull() && !hasReached(branch)) {
      failure = new FoldFailure.MissingTransition(state.getTipId());
    }
    return this;
  }

  /** Applies {@code transition}. Returns false if this or an earlier one has failed. */
  public boolean addTransition(Transition transition) {
    if (failure == null && !TransitionIds.isSame(transition.getParentId(), state.getTipId())) {
      failure = new FoldFailure.MissingTransition(state.getTipId());
    }
    if (failure != null) {
      return false;
    }
    List<RunState> supersededRuns = new ArrayList<>(0);
    try {
      state = TransitionApplier.apply(state, transition, supersededRuns::add);
    } catch (RuntimeException e) {
      String id = TransitionIds.formatId(transition.getId());
      LOG.error("Cannot apply transition {} of workflow {}", id, transition.getWorkflowId(), e);
      failure = new FoldFailure.InvalidTransition(transition.getId(), e);
      return false;
    }
    runRecords.addAll(
        RunRecords.createRecords(
            transition.getId(), supersededRuns, Transitions.getDeletedRunIds(transition)));
    transitionCount++;
    byteCount += transition.getSerializedSize();
    return true;
  }

  public boolean hasReached(Branch branch) {
    return TransitionIds.isSame(state.getTipId(), branch.getTipId());
  }

  public WorkflowState getState() {
    return state;
  }

  /** Returns the rows of the runs that the applied transitions superseded or deleted. */
  public List<RunRecord> getRunRecords() {
    return runRecords;
  }

  public int getTransitionCount() {
    return transitionCount;
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Returns why the fold cannot continue, if it has failed. */
  public Optional<FoldFailure> getFailure() {
    return Optional.ofNullable(failure);
  }

  private boolean isFull() {
    return transitionCount >= MAX_SLICE_TRANSITIONS || byteCount >= MAX_SLICE_BYTES;
  }
}
