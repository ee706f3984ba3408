package dev.anabranch.server.multisite.replication;

import com.google.common.collect.Lists;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.replication.LogDescriptor;
import dev.anabranch.protocol.replication.SnapshotTransferPage;
import dev.anabranch.protocol.replication.SnapshotTransferProgress;
import dev.anabranch.protocol.replication.SnapshotTransferResponse;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.protocol.replication.WorkflowListing;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.multisite.replication.TransitionSink.NamespaceSnapshotPage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The contents of one snapshot transfer: the transitions after the receiver's watermarks, up to the
 * positions through which {@code logs} are trimmed. By R5, the receiver then has the parent of
 * each.
 */
record SnapshotPlan(
    SnapshotTransferResponse receiver,
    List<LogDescriptor> logs,
    TransitionId gcWatermarkId,
    Position start) {
  /**
   * The start of a page.
   *
   * @param previousWorkflowId the last workflow of the earlier pages, which this page can continue
   * @param completedWorkflowId a workflow up to which the earlier pages are complete
   */
  record Position(SnapshotCursor cursor, String previousWorkflowId, String completedWorkflowId) {
    /** Returns the position after {@code page}, or empty if it is the last. */
    Optional<Position> advancePast(NamespaceSnapshotPage page) {
      List<String> workflowIds = page.workflowIds();
      String previousId = workflowIds.isEmpty() ? previousWorkflowId : workflowIds.getLast();
      String completedId =
          workflowIds.size() < 2 ? completedWorkflowId : workflowIds.get(workflowIds.size() - 2);
      return Optional.ofNullable(page.nextCursor())
          .map(next -> new Position(next, previousId, completedId));
    }
  }

  /**
   * Resumes the receiver's interrupted transfer if possible. Otherwise it ends at the committed
   * positions.
   */
  static SnapshotPlan createPlan(
      OriginLogs logs, String namespaceId, SnapshotTransferResponse receiver) {
    List<OriginLog> localLogs = logs.listLogs(namespaceId);
    SnapshotTransferProgress progress = receiver.getProgress();
    boolean isResumed = canResume(localLogs, receiver);
    List<LogDescriptor> descriptors = new ArrayList<>();
    for (OriginLog log : localLogs) {
      LogDescriptor.Builder descriptor =
          log.getDescriptor().toBuilder().setTrimmedThrough(log.getCommitted());
      if (isResumed) {
        LogDescriptor saved = progress.getLogs(descriptors.size());
        descriptor
            .setTrimmedThrough(saved.getTrimmedThrough())
            .setGcWatermarkSequence(
                Math.max(saved.getGcWatermarkSequence(), descriptor.getGcWatermarkSequence()));
      }
      descriptors.add(descriptor.build());
    }
    String workflowId = isResumed ? progress.getCompletedWorkflowId() : "";
    return new SnapshotPlan(
        receiver,
        descriptors,
        new OriginLogGcWatermarks(logs).getGcWatermarkId(namespaceId),
        new Position(SnapshotCursor.startAfter(workflowId), workflowId, workflowId));
  }

  long getReceiverSequence(OriginLog log) {
    return Watermarks.getOrStart(receiver.getWatermarksList(), log.getVersion()).getSequence();
  }

  long getEndSequence(OriginLog log) {
    return Watermarks.getOrStart(listEnds(logs), log.getVersion()).getSequence();
  }

  /** Thread-safe. */
  SnapshotTransferPage buildPage(
      Position position, NamespaceSnapshotPage rows, boolean isIncremental) {
    SnapshotTransferPage.Builder page =
        SnapshotTransferPage.newBuilder().setSessionId(receiver.getSessionId());
    rows.transitions().stream().filter(this::includesTransition).forEach(page::addTransitions);
    Optional<Position> next = position.advancePast(rows);
    if (!TransitionIds.isNone(gcWatermarkId)) {
      WorkflowListing.Builder listing = page.getListingBuilder().setGcWatermarkId(gcWatermarkId);
      if (isIncremental) {
        listing.setIncremental(true).addAllReclaimedWorkflowIds(rows.reclaimedWorkflowIds());
      } else {
        listing
            .setPreviousWorkflowId(position.previousWorkflowId())
            .addAllWorkflowIds(rows.workflowIds())
            .setLast(next.isEmpty());
      }
    }
    if (next.isEmpty()) {
      page.addAllLogs(logs);
    } else {
      page.getProgressBuilder()
          .addAllLogs(logs)
          .setCompletedWorkflowId(next.orElseThrow().completedWorkflowId());
    }
    return page.build();
  }

  private boolean includesTransition(Transition transition) {
    // A purge boundary stands for all earlier transitions. The receiver can have it and lack a
    // losing branch, and it can have moved beyond the end since the transfer first started.
    return !transition.getPurgedHistory().isEmpty()
        || (Watermarks.contains(listEnds(logs), transition.getId())
            && !Watermarks.contains(receiver.getWatermarksList(), transition.getId()));
  }

  /**
   * This site must differ from the saved end only by later entries of the latest log, and must have
   * reclaimed none of those.
   */
  private static boolean canResume(List<OriginLog> localLogs, SnapshotTransferResponse receiver) {
    List<Watermark> ends = listEnds(receiver.getProgress().getLogsList());
    if (ends.size() != localLogs.size()
        || Watermarks.containsAll(receiver.getWatermarksList(), ends)) {
      return false;
    }
    for (int index = 0; index < ends.size(); index++) {
      OriginLog log = localLogs.get(index);
      Watermark end = ends.get(index);
      long laterEntryCount = log.getCommitted().getSequence() - end.getSequence();
      if (log.getVersion() != end.getFailoverVersion()
          || laterEntryCount < 0
          || (laterEntryCount > 0 && index < ends.size() - 1)
          || log.getDescriptor().getGcWatermarkSequence() > end.getSequence()) {
        return false;
      }
    }
    return true;
  }

  static List<Watermark> listEnds(List<LogDescriptor> descriptors) {
    return Lists.transform(descriptors, LogDescriptor::getTrimmedThrough);
  }
}
