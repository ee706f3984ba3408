package dev.anabranch.server.multisite.replication;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.rpc.Code;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.replication.LogEntry;
import dev.anabranch.protocol.replication.LogSegment;
import dev.anabranch.protocol.replication.OutcomeIndexPage;
import dev.anabranch.protocol.replication.OutcomeIndexRequest;
import dev.anabranch.protocol.replication.WorkflowTailPage;
import dev.anabranch.protocol.replication.WorkflowTailRequest;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.protocol.transition.StepReceipt;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.namespace.Authority;
import java.util.concurrent.CompletableFuture;

/** Tells the active site what this site's stranded tail contains, ahead of its log shipping. */
record TailSource(ReplicationSession session, OriginLogs logs, TransitionSink sink) {
  private static final int READ_BYTES = 256 << 10;
  private static final int READS_PER_PAGE = 16;

  /** Fails with {@code NOT_FOUND} if the entries have been trimmed. */
  CompletableFuture<OutcomeIndexPage> readIndexPage(OutcomeIndexRequest request) {
    return awaitFinalLog(request.getNamespaceId(), request.getFailoverVersion())
        .thenCompose(
            log ->
                extendPage(
                    log,
                    OutcomeIndexPage.newBuilder()
                        .setLastSequence(request.getFirstSequence() - 1)
                        .setEndSequence(log.getStaged().getSequence()),
                    READS_PER_PAGE));
  }

  CompletableFuture<WorkflowTailPage> readWorkflowTail(WorkflowTailRequest request) {
    return awaitFinalLog(request.getNamespaceId(), request.getAfterId().getFailoverVersion())
        .thenCompose(_ -> sink.readWorkflowTail(request));
  }

  /** Completes once this site has committed everything that it will write in {@code version}. */
  private CompletableFuture<OriginLog> awaitFinalLog(String namespaceId, long version) {
    NamespaceRecord namespace = session.findLiveNamespace(namespaceId);
    OriginLog log = logs.findLog(namespaceId, version);
    if (namespace == null
        || log == null
        || !session.isLocalVersion(version)
        || !session.isStoredAt(namespaceId, session.getLocalSite())
        || namespace.getFailoverVersion() <= version
        || (session.getAuthority(namespaceId) instanceof Authority.Active(long activeVersion)
            && activeVersion <= version)) {
      throw new ApiException(
          Code.UNAVAILABLE,
          "Site %s does not have the final log of version %d."
              .formatted(session.getLocalSite(), version));
    }
    return session
        .leader()
        .awaitCommit()
        .thenCompose(_ -> session.leader().confirmLeadership())
        .thenApplyAsync(_ -> log, session.leader().getLoop());
  }

  private CompletableFuture<OutcomeIndexPage> extendPage(
      OriginLog log, OutcomeIndexPage.Builder page, int remainingReadCount) {
    long firstSequence = page.getLastSequence() + 1;
    if (firstSequence > page.getEndSequence() || remainingReadCount == 0) {
      return completedFuture(page.build());
    }
    return log.readSegment(firstSequence, READ_BYTES)
        .thenCompose(
            segment -> session.computeInBackground(() -> addSegment(page, firstSequence, segment)))
        .thenComposeAsync(
            extended -> extendPage(log, extended, remainingReadCount - 1),
            session.leader().getLoop());
  }

  private static OutcomeIndexPage.Builder addSegment(
      OutcomeIndexPage.Builder page, long firstSequence, LogSegment segment) {
    if (segment.getEntriesCount() == 0 || OriginLog.getFirstSequence(segment) > firstSequence) {
      throw Errors.createNotFound("The log has no entry %d.".formatted(firstSequence));
    }
    for (LogEntry entry : segment.getEntriesList()) {
      Transition transition = MessageCodec.parseMessage(Transition.parser(), entry.getTransition());
      for (CompletedStep step : Transitions.getCompletedSteps(transition)) {
        StepReceipt receipt = step.getReceipt();
        String workflowId = transition.getWorkflowId();
        page.addOutcomeHashes(OutcomeIndex.hashOutcome(workflowId, receipt.getStepKey()));
        if (receipt.hasInputKey()) {
          page.addOutcomeHashes(OutcomeIndex.hashOutcome(workflowId, receipt.getInputKey()));
        }
      }
    }
    return page.setLastSequence(segment.getEnd().getSequence());
  }
}
