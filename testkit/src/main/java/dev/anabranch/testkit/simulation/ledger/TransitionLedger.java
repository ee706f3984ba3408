package dev.anabranch.testkit.simulation.ledger;

import static com.google.common.base.Verify.verify;
import static com.google.common.base.Verify.verifyNotNull;

import com.google.protobuf.ByteString;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.partition.PartitionTable;
import dev.anabranch.server.partition.WorkflowKey;
import dev.anabranch.testkit.simulation.environment.Scheduler;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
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
   * Records a put at {@code site}. Returns its transition if the site had not stored it before.
   *
   * @throws VerifyException if an ID is reused, or the site lacks the parent (R5)
   */
  public @Nullable StoredTransition recordPut(String site, byte[] key, byte[] value) {
    if (PartitionRows.isInTable(key, PartitionTable.CHECKPOINT)) {
      recordPurgedHistory(
          site, PartitionRows.parseRow(WorkflowState.parser(), ByteString.copyFrom(value)));
    }
    if (!PartitionRows.isInTable(key, PartitionTable.TRANSITION)) {
      return null;
    }
    ByteString content = ByteString.copyFrom(value);
    Row row =
        rowsByKey.computeIfAbsent(
            ByteString.copyFrom(key), _ -> new Row(content, addTransition(site, key, content)));
    StoredTransition stored = row.transition();
    verify(
        row.value().equals(content) || stored.getTransition().equals(parseTransition(content)),
        "%s stores other content for %s",
        site,
        stored);
    if (!stored.addSite(site)) {
      return null;
    }
    StoredTransition parent = stored.findParent();
    verify(
        parent == null || parent.isStoredAt(site), "%s stores %s before its parent", site, stored);
    stored.getTree().updateTip(site, stored, scheduler.getNowNanos());
    return stored;
  }

  /**
   * A checkpoint that precedes its transition replaces the earlier ones, which its sender freed.
   */
  private void recordPurgedHistory(String site, WorkflowState checkpoint) {
    WorkflowTree tree = findTree(checkpoint.getWorkflowId());
    StoredTransition boundary = tree == null ? null : tree.findTransition(checkpoint.getTipId());
    if (boundary != null && !boundary.isStoredAt(site)) {
      for (StoredTransition transition : boundary.getTree().getTransitions()) {
        if (boundary.outranks(transition)) {
          transition.addSite(site);
        }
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
    StoredTransition parent = tree.findTransition(transition.getParentId());
    verify(
        parent != null || TransitionIds.isNone(transition.getParentId()),
        "no site stores the parent of transition %s of %s",
        TransitionIds.formatId(transition.getId()),
        workflow);
    StoredTransition stored =
        new StoredTransition(tree, transition, parent, site, scheduler.getNowNanos());
    tree.addTransition(stored);
    return stored;
  }

  private static Transition parseTransition(ByteString content) {
    return PartitionRows.parseRow(Transition.parser(), content);
  }
}
