package dev.anabranch.server.multisite.replication.standby;

import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.history.TransitionRange;
import dev.anabranch.engine.reconciliation.RolledBackInputs;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.replication.WorkflowTailPage;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.List;

/** Reads one page of what a workflow's transitions of one version have for the winning branch. */
final class WorkflowTailReader {
  private static final int MAX_SCANNED_BYTES = 1 << 20;

  /** Concurrent pages queue on one connection, ahead of the answers for short tails. */
  private static final int MAX_PAGE_BYTES = 64 << 10;

  private final WorkflowRows rows;
  private final WorkflowTailPage.Builder page = WorkflowTailPage.newBuilder();
  private TransitionId lastId;
  private long scannedBytes;
  private long pageBytes;

  WorkflowTailReader(WorkflowRows rows, TransitionId afterId) {
    this.rows = rows;
    this.lastId = afterId;
  }

  /** Fails with {@code NOT_FOUND} if a part of the tail is missing. Blocking. */
  WorkflowTailPage readPage() {
    long version = lastId.getFailoverVersion();
    long firstSequence = lastId.getOriginSequence() + 1;
    long endSequence = rows.readTree().getLastSequence(version);
    requireStored(endSequence >= lastId.getOriginSequence());
    if (endSequence >= firstSequence) {
      rows.scanTransitions(
          List.of(new TransitionRange(version, firstSequence, endSequence)), this::addTransition);
      requireStored(lastId.getOriginSequence() >= firstSequence);
    }
    return page.setLastSequence(lastId.getOriginSequence()).setEndSequence(endSequence).build();
  }

  /** Returns a page that has only its end. Blocking. */
  WorkflowTailPage readEnd() {
    return page.setEndSequence(rows.readTree().getLastSequence(lastId.getFailoverVersion()))
        .build();
  }

  private boolean addTransition(Transition transition) {
    requireStored(transition.getParentId().equals(lastId));
    lastId = transition.getId();
    if (!RolledBackInputs.listInputs(transition).isEmpty()
        || !Transitions.getCompletedSteps(transition).isEmpty()) {
      page.addTransitions(transition);
      pageBytes += transition.getSerializedSize();
    }
    scannedBytes += transition.getSerializedSize();
    return scannedBytes < MAX_SCANNED_BYTES && pageBytes < MAX_PAGE_BYTES;
  }

  private void requireStored(boolean isStored) {
    if (!isStored) {
      throw Errors.createNotFound(
          "This site does not store the transitions of workflow %s after %s."
              .formatted(rows.getKey(), TransitionIds.formatId(lastId)));
    }
  }
}
