package dev.anabranch.server.partition.cache;

import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.history.TransitionRange;
import dev.anabranch.engine.index.RequestRows;
import dev.anabranch.engine.state.TransitionApplier;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.WorkflowHead;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.partition.entry.InputFilter;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.history.SerializedTransition;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds a workflow's cache entry from its head row and the transitions after it. Blocking. */
public final class WorkflowLoader {
  private static final Logger LOG = LoggerFactory.getLogger(WorkflowLoader.class);

  private WorkflowLoader() {}

  /** Returns the committed state, for a scan that must not fill the cache. */
  public static WorkflowState loadState(WorkflowRows rows) {
    return loadState(rows, /* mayBeUnsealed= */ true);
  }

  /** Reads only the head row unless {@code mayBeUnsealed}; see {@link UnsealedSlots#readSlots}. */
  public static WorkflowState loadState(WorkflowRows rows, boolean mayBeUnsealed) {
    return loadEntry(rows, mayBeUnsealed).getState();
  }

  static WorkflowEntry loadEntry(WorkflowRows rows, boolean mayBeUnsealed) {
    byte[] headRow = rows.findHeadRow();
    if (headRow == null) {
      return new WorkflowEntry(rows.getKey(), WorkflowHead.getDefaultInstance());
    }
    WorkflowHead head = rows.parseHead(headRow);
    WorkflowEntry entry = new WorkflowEntry(rows.getKey(), head);
    entry.countHeadElements(headRow);
    if (!head.getRebuilding() && (mayBeUnsealed || !head.getSealed())) {
      TransitionId tipId = entry.getTree().getWinningTipId();
      TransitionRange unfolded =
          new TransitionRange(
              tipId.getFailoverVersion(), tipId.getOriginSequence() + 1, Long.MAX_VALUE);
      rows.scanTransitionRows(List.of(unfolded), false, row -> foldTransition(entry, row));
    }
    // The steps of a fetched tail can precede its losing branch.
    if (!head.getLacksSalvageableSteps() && entry.getTree().getSegments().size() > 1) {
      loadSalvageableSteps(rows, entry);
    }
    return entry;
  }

  /** Loads none if they are too large, which release 0.2.0 allowed. */
  private static void loadSalvageableSteps(WorkflowRows rows, WorkflowEntry entry) {
    rows.scanSalvageableSteps(
        step -> {
          if (entry.hasCapacityFor(step)) {
            entry.addSalvageableStep(step);
            return true;
          }
          List.copyOf(entry.getSalvageableStepsByKey().keySet())
              .forEach(entry::removeSalvageableStep);
          return false;
        });
  }

  private static boolean foldTransition(WorkflowEntry entry, byte[] row) {
    Transition transition = StoredRows.parseRow(Transition.parser(), row);
    entry.setTree(entry.getTree().addTransition(transition.getId(), transition.getParentId()));
    RequestRows.visitRows(
        transition, (inputId, _) -> InputFilter.addInput(entry.getHeadBuilder(), inputId));
    entry.addFoldedRow(row);
    if (entry.isRebuilding()) {
      return true;
    }
    try {
      WorkflowState state = TransitionApplier.apply(entry.getState(), transition);
      entry.setState(
          state,
          entry
              .getRecentEvents()
              .addTransition(new SerializedTransition(transition, row), state.getRun()));
    } catch (RuntimeException e) {
      // The rebuild meets the same failure and quarantines the workflow.
      LOG.error("Cannot apply a stored transition of workflow {}", entry.getKey(), e);
      entry.getHeadBuilder().setRebuilding(true);
    }
    return true;
  }
}
