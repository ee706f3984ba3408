package dev.anabranch.server.multisite.replication;

import dev.anabranch.cluster.runtime.BoundedMap;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.replication.WorkflowTailRequest;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the origin of a stranded log where the transitions of single workflows end in it. */
final class TailEnds {
  private static final Logger LOGGER = LoggerFactory.getLogger(TailEnds.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_REQUEST_COUNT = 256;
  private static final int MAX_REMEMBERED_COUNT = 16_384;

  private final ReplicationSession session;
  private final TailLogId logId;
  private final Set<String> requestedWorkflowIds = new HashSet<>();
  private final Map<String, Long> endSequencesByWorkflowId =
      BoundedMap.createLruMap(MAX_REMEMBERED_COUNT);

  TailEnds(ReplicationSession session, TailLogId logId) {
    this.session = session;
    this.logId = logId;
  }

  /**
   * Returns whether the log can have a transition of the workflow after {@code storedSequence}.
   * That is true until the origin has answered. After a failure, the next call asks again.
   */
  boolean mayEndAfter(String workflowId, long storedSequence) {
    Long endSequence = endSequencesByWorkflowId.get(workflowId);
    if (endSequence != null) {
      return endSequence > storedSequence;
    }
    if (requestedWorkflowIds.size() < MAX_REQUEST_COUNT && requestedWorkflowIds.add(workflowId)) {
      requestEnd(workflowId);
    }
    return true;
  }

  private void requestEnd(String workflowId) {
    WorkflowTailRequest request =
        WorkflowTailRequest.newBuilder()
            .setNamespaceId(logId.namespaceId())
            .setWorkflowId(workflowId)
            .setAfterId(TransitionIds.createId(logId.version(), 0))
            .setIsEndOnly(true)
            .build();
    session.continueWith(
        session.callPeer(
            logId.sourceSite(), ReplicationMethods.FETCH_WORKFLOW_TAIL, request, CALL_TIMEOUT),
        page -> {
          requestedWorkflowIds.remove(workflowId);
          endSequencesByWorkflowId.put(workflowId, page.getEndSequence());
        },
        error -> {
          requestedWorkflowIds.remove(workflowId);
          LOGGER.debug(
              "The tail end of workflow {} is unknown: {}", workflowId, error.getMessage());
        });
  }
}
