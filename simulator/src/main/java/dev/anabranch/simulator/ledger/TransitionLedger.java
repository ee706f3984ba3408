package dev.anabranch.simulator.ledger;

import static com.google.common.base.Verify.verify;
import static com.google.common.base.Verify.verifyNotNull;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.TransitionApplier;
import dev.anabranch.protocol.partition.WorkflowHead;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.partition.HeartbeatDetails;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.simulator.environment.Scheduler;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Builds every history tree from the rows that replicas apply, without the server's tree code. A
 * replica applies only committed entries, so the first application at a site marks the commit
 * there. Workflow IDs must be unique across the namespaces of a simulation.
 */
public final class TransitionLedger {

  private final Scheduler scheduler;
  private final Map<String, WorkflowTree> trees = new TreeMap<>();
  private final Map<ByteString, Row> rowsByKey = new HashMap<>();

  private record Row(ByteString value, StoredTransition transition) {}

  public TransitionLedger(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public Collection<WorkflowTree> getTrees() {
    return trees.values();
  }

  public int getTransitionCount() {
    return rowsByKey.size();
  }

  public @Nullable WorkflowTree findTree(String workflowId) {
    return trees.get(workflowId);
  }

  public WorkflowTree getTree(String workflowId) {
    return verifyNotNull(trees.get(workflowId), "no site has stored workflow %s", workflowId);
  }

  /**
   * Records a batch that a replica at {@code site} has applied, and returns the transitions that
   * the site had not stored before. A batch is sorted by key, so it has no order between versions.
   *
   * @throws VerifyException if an ID is reused, or the site lacks the parent (R5)
   */
  public List<StoredTransition> recordBatch(String site, List<Map.Entry<byte[], byte[]>> puts) {
    List<StoredTransition> transitions = new ArrayList<>();
    for (Map.Entry<byte[], byte[]> put : puts) {
      if (PartitionRows.isInTable(put.getKey(), PartitionTable.TRANSITION)) {
        StoredTransition transition =
            resolveRow(site, put.getKey(), ByteString.copyFrom(put.getValue()));
        transition.getTree().endAbsence(site, transition, scheduler.getNowNanos());
        if (!transition.isStoredAt(site)) {
          transitions.add(transition);
        }
      }
    }
    for (Map.Entry<byte[], byte[]> put : puts) {
      if (PartitionRows.isInTable(put.getKey(), PartitionTable.WORKFLOW_HEAD)) {
        WorkflowHead head =
            PartitionRows.parseRow(WorkflowHead.parser(), ByteString.copyFrom(put.getValue()));
        recordPurgedHistory(site, put.getKey(), head, transitions);
      }
    }
    for (StoredTransition transition : transitions) {
      StoredTransition parent = transition.findParent();
      verify(
          parent == null || parent.isStoredAt(site),
          "%s stores %s before its parent",
          site,
          transition);
      transition.addSite(site, scheduler.getNowNanos());
      transition.getTree().updateTip(site, transition, scheduler.getNowNanos());
    }
    return transitions;
  }

  /** Exempts {@code site} from storing {@code tree}, provided that all its runs are deleted. */
  public void recordReclamation(String site, WorkflowTree tree) {
    StoredTransition tip = tree.getWinningTip();
    if (tip.getDeletedRunIds().containsAll(tip.getRuns().keySet())) {
      for (StoredTransition transition : tree.getTransitions()) {
        transition.recordPurge(site, scheduler.getNowNanos());
        transition.addSite(site, scheduler.getNowNanos());
      }
    }
  }

  private StoredTransition resolveRow(String site, byte[] key, ByteString content) {
    Row row =
        rowsByKey.computeIfAbsent(
            ByteString.copyFrom(key), _ -> new Row(content, addTransition(site, key, content)));
    if (!row.value().equals(content)) {
      Transition copy = parseTransition(content);
      verify(
          isOtherForm(row.transition(), copy),
          "%s stores other content for %s",
          site,
          row.transition());
      if (copy.getHeartbeatDetailsRemoved()) {
        recordHeartbeatPurge(site, row.transition());
      }
    }
    return row.transition();
  }

  private static boolean isOtherForm(StoredTransition original, Transition copy) {
    Transition expected = original.getTransition();
    return copy.getHeartbeatDetailsRemoved()
        ? copy.equals(HeartbeatDetails.removeDetails(expected))
        : expected.equals(original.getTree().restoreParent(copy));
  }

  private static void recordHeartbeatPurge(String site, StoredTransition heartbeat) {
    WorkflowTree tree = heartbeat.getTree();
    if (tree.getPurgedHeartbeats().add(heartbeat)) {
      verify(
          tree.getWinningTip().descendsFrom(heartbeat) && !needsPurgedDetails(tree.getWinningTip()),
          "%s removes the details of %s, which the winning branch has not superseded",
          site,
          heartbeat);
    }
  }

  /** Returns whether the state after {@code tip} depends on details that a site has removed. */
  private static boolean needsPurgedDetails(StoredTransition tip) {
    Set<StoredTransition> heartbeats = tip.getTree().getPurgedHeartbeats();
    return !heartbeats.isEmpty() && !foldBranch(tip, heartbeats).equals(foldBranch(tip, Set.of()));
  }

  /** Returns the state after {@code tip}, without the details of {@code purgedHeartbeats}. */
  public static WorkflowState foldBranch(
      StoredTransition tip, Set<StoredTransition> purgedHeartbeats) {
    WorkflowState state = WorkflowState.getDefaultInstance();
    for (StoredTransition stored : tip.getBranch()) {
      Transition transition = stored.getTransition();
      boolean isPurged = purgedHeartbeats.contains(stored);
      state =
          TransitionApplier.apply(
              state, isPurged ? HeartbeatDetails.removeDetails(transition) : transition);
    }
    return state;
  }

  /**
   * A transition before the purge boundary counts as stored if the head's tree contains it. Its row
   * can have been freed by the sender, or in the batch that stored it. One up to the
   * garbage-collection watermark has been reclaimed.
   */
  private void recordPurgedHistory(
      String site, byte[] key, WorkflowHead head, List<StoredTransition> batch) {
    if (!head.hasPurgeBoundaryId() && !head.hasGcWatermarkId()) {
      return;
    }
    KeyParser fields = PartitionRows.parseKey(key);
    fields.readString();
    fields.readInt();
    for (StoredTransition transition : getTree(fields.readString()).getTransitions()) {
      boolean isReclaimed = !TransitionIds.isAfter(transition.getId(), head.getGcWatermarkId());
      boolean isPurged = TransitionIds.isAfter(head.getPurgeBoundaryId(), transition.getId());
      if (isReclaimed || isPurged) {
        transition.recordPurge(site, scheduler.getNowNanos());
      }
      if (isReclaimed) {
        transition.addSite(site, scheduler.getNowNanos());
      } else if (isPurged
          && !batch.contains(transition)
          && head.getSegmentsList().stream()
              .anyMatch(
                  segment ->
                      segment.getFailoverVersion() == transition.getVersion()
                          && segment.getLastSequence() >= transition.getId().getOriginSequence())) {
        transition.addSite(site, scheduler.getNowNanos());
      }
    }
  }

  private StoredTransition addTransition(String site, byte[] key, ByteString content) {
    Transition transition = parseTransition(content);
    WorkflowKey workflow =
        new WorkflowKey(PartitionRows.parseKey(key).readString(), transition.getWorkflowId());
    WorkflowTree tree =
        trees.computeIfAbsent(
            workflow.workflowId(),
            _ -> new WorkflowTree(workflow, PartitionRows.getPartitionIndex(key)));
    verify(tree.getKey().equals(workflow), "two namespaces have the ID %s", workflow.workflowId());
    transition = tree.restoreParent(transition);
    StoredTransition parent = tree.findTransition(transition.getParentId());
    verify(
        parent != null || TransitionIds.isNone(transition.getParentId()),
        "no site stores the parent of transition %s of %s",
        TransitionIds.formatId(transition.getId()),
        workflow);
    StoredTransition stored =
        new StoredTransition(tree, transition, parent, site, scheduler.getNowNanos());
    tree.addTransition(stored);
    verify(
        parent == null || parent.getVersion() == stored.getVersion() || !needsPurgedDetails(parent),
        "%s continues a state whose heartbeat details a site has removed",
        stored);
    return stored;
  }

  private static Transition parseTransition(ByteString content) {
    return PartitionRows.parseRow(Transition.parser(), content);
  }
}
