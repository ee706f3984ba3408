package dev.anabranch.server.partition;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.server.store.WorkflowKey;
import dev.anabranch.server.store.WorkflowRows;
import java.util.LinkedHashMap;
import java.util.Map;

/** Stages the head rows of changed workflows, once per proposal. */
final class HeadWriter {
  private final LeaderSession session;
  private final Map<WorkflowKey, WorkflowEntry> changedHeads = new LinkedHashMap<>();

  HeadWriter(LeaderSession session) {
    this.session = session;
  }

  void writeHead(WorkflowEntry entry) {
    if (changedHeads.isEmpty()) {
      session.beforeProposal(this::writeChangedHeads);
    }
    changedHeads.put(entry.getKey(), entry);
    entry.setLastCommit(session.awaitCommit());
  }

  private void writeChangedHeads() {
    for (WorkflowEntry entry : changedHeads.values()) {
      byte[] headKey = WorkflowRows.getHeadKey(entry.getKey());
      if (entry.getTree().isEmpty() && !entry.getHead().getReconciling()) {
        session.delete(headKey);
      } else {
        session.put(headKey, entry.buildHeadRow().toByteArray());
      }
      entry.resetBytesSinceHead();
    }
    changedHeads.clear();
  }
}
