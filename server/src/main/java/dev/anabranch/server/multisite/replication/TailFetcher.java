package dev.anabranch.server.multisite.replication;

import dev.anabranch.cluster.runtime.BoundedMap;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.replication.WorkflowTailPage;
import dev.anabranch.protocol.replication.WorkflowTailRequest;
import dev.anabranch.server.multisite.replication.BacklogWindow.Permit;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the inputs and step outcomes of one workflow's stranded tail, ahead of the partition's
 * log. The tree still gets the transitions from that log, so that a site can serve the parent of
 * every transition that it has (R5).
 */
final class TailFetcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(TailFetcher.class);

  /** A page that times out on a thin link still occupies it, and is then sent again. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

  private static final int MAX_FETCH_COUNT = 256;
  private static final int MAX_REMEMBERED_COUNT = 16_384;

  private record Tail(WorkflowKey key, long version) {}

  /** The partition has staged the inputs and outcomes up to {@code storedSequence}. */
  private record Progress(long storedSequence, long endSequence) {}

  private final ReplicationSession session;
  private final TransitionSink sink;
  private final BacklogWindow window;
  private final Set<Tail> fetchingTails = new HashSet<>();
  private final Map<Tail, Progress> progressByTail = BoundedMap.createLruMap(MAX_REMEMBERED_COUNT);

  TailFetcher(ReplicationSession session, TransitionSink sink) {
    this.session = session;
    this.sink = sink;
    this.window =
        new BacklogWindow(
            session, session.context().getBudgets(session.getLocalSite()).backlogMemory());
  }

  /**
   * Returns whether the workflow has all inputs and outcomes of its tail of {@code version}, which
   * its tree has up to {@code treeSequence}. Otherwise starts to fetch them. After a failure, the
   * next call resumes.
   */
  boolean tryCompleteTail(WorkflowKey key, long version, long treeSequence, String sourceSite) {
    Tail tail = new Tail(key, version);
    Progress progress = progressByTail.getOrDefault(tail, new Progress(0, Long.MAX_VALUE));
    long storedSequence = Math.max(treeSequence, progress.storedSequence());
    if (storedSequence >= progress.endSequence()) {
      return true;
    }
    if (fetchingTails.size() < MAX_FETCH_COUNT && fetchingTails.add(tail)) {
      fetchPage(tail, sourceSite, storedSequence);
    }
    return false;
  }

  void close() {
    window.close();
  }

  private void fetchPage(Tail tail, String sourceSite, long afterSequence) {
    WorkflowTailRequest request =
        WorkflowTailRequest.newBuilder()
            .setNamespaceId(tail.key().namespaceId())
            .setWorkflowId(tail.key().workflowId())
            .setAfterId(TransitionIds.createId(tail.version(), afterSequence))
            .build();
    window.acquirePermit(
        permit ->
            session.continueWith(
                session.callPeer(
                    sourceSite, ReplicationMethods.FETCH_WORKFLOW_TAIL, request, CALL_TIMEOUT),
                page -> storePage(tail, sourceSite, page, permit),
                error -> handleFailure(tail, error, permit)));
  }

  private void storePage(Tail tail, String sourceSite, WorkflowTailPage page, Permit permit) {
    permit.setByteCount(page.getSerializedSize());
    session.continueWith(
        sink.storeFetchedTail(tail.key(), page.getTransitionsList()),
        isStored -> {
          long storedSequence = isStored ? page.getLastSequence() : 0;
          progressByTail.put(tail, new Progress(storedSequence, page.getEndSequence()));
          session.runAfterCommit(
              () -> {
                permit.releaseBytes();
                if (isStored && storedSequence < page.getEndSequence()) {
                  fetchPage(tail, sourceSite, storedSequence);
                } else {
                  fetchingTails.remove(tail);
                  if (isStored) {
                    sink.handleCompleteTail(tail.key());
                  }
                }
              });
        },
        error -> handleFailure(tail, error, permit));
  }

  private void handleFailure(Tail tail, ApiException error, Permit permit) {
    LOGGER.debug("The tail of workflow {} was not fetched: {}", tail.key(), error.getMessage());
    permit.releaseBytes();
    fetchingTails.remove(tail);
  }
}
