package dev.anabranch.server.migration;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.engine.child.ChildModes;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.ChildMode;
import dev.anabranch.protocol.transition.ChildOrphaned;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.StateChange;
import dev.anabranch.server.store.PartitionTable;
import dev.anabranch.server.store.WorkflowKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Suspends the orphans that an earlier release has kept for adoption. Release 0.1.0 stored no
 * suspension, and a parent's state does not show which release recorded an orphan. Each site
 * therefore keeps a row per such parent, until it is active or the parent has no orphan.
 */
final class StoredOrphans {
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);

  private final Partition partition;
  private final LeaderSession session;
  private final Set<WorkflowKey> pendingParents = new HashSet<>();

  StoredOrphans(Partition partition) {
    this.partition = partition;
    this.session = partition.getSession();
  }

  /** This release enqueues the termination of an orphan with its record, so it causes none. */
  static List<ChildOrphaned> listKeptOrphans(WorkflowState parent) {
    return parent.getOrphanedChildrenList().stream()
        .filter(orphan -> ChildModes.findUnconfirmedCommand(parent, orphan.getMessageId()) == null)
        .toList();
  }

  void start() {
    partition.addStateListener((change, _) -> handleStateChange(change));
    loadParents();
  }

  void addParent(WorkflowKey parent) {
    session.put(getRowKey(parent), new byte[0]);
    if (pendingParents.add(parent)) {
      session.getLoop().execute(() -> suspendOrphans(parent));
    }
  }

  private void handleStateChange(StateChange change) {
    if (change.after().getOrphanedChildrenCount() == 0) {
      if (change.before().getOrphanedChildrenCount() > 0) {
        removeParent(change.key());
      }
    } else if (change.cause() != StateChange.Cause.DECISION
        && !listKeptOrphans(change.after()).isEmpty()) {
      addParent(change.key());
    }
  }

  private void loadParents() {
    Futures.handleOnLoop(
        session.getLoop(),
        session.read(StoredOrphans::readParents),
        parents -> parents.forEach(this::addParent),
        _ -> session.getLoop().schedule(RETRY_DELAY, this::loadParents));
  }

  private static List<WorkflowKey> readParents(KeyValueReader reader) {
    List<WorkflowKey> parents = new ArrayList<>();
    reader.scan(
        PartitionTable.ORPHAN_PARENT.startKey().build(),
        PartitionTable.ORPHAN_PARENT.startKey().buildPrefixEnd(),
        (key, _) -> parents.add(WorkflowKey.parseKey(key)));
    return parents;
  }

  private void suspendOrphans(WorkflowKey parent) {
    if (!pendingParents.contains(parent)) {
      return;
    }
    CompletableFuture<Boolean> suspension =
        partition.updateWorkflow(
            parent,
            update -> {
              Decision decision = update.getDecision();
              for (ChildOrphaned orphan : listKeptOrphans(decision.getState())) {
                ChildModes.sendCommand(
                    decision,
                    orphan.getWorkflowId(),
                    orphan.getMessageId(),
                    ChildMode.CHILD_MODE_SUSPENDED);
              }
              return true;
            });
    Futures.handleOnLoop(
        session.getLoop(),
        suspension,
        _ -> removeParent(parent),
        _ -> session.getLoop().schedule(RETRY_DELAY, () -> suspendOrphans(parent)));
  }

  private void removeParent(WorkflowKey parent) {
    if (pendingParents.remove(parent)) {
      session.delete(getRowKey(parent));
    }
  }

  private static byte[] getRowKey(WorkflowKey parent) {
    return PartitionTable.ORPHAN_PARENT.startKey(parent).build();
  }
}
