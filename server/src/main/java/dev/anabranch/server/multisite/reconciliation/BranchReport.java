package dev.anabranch.server.multisite.reconciliation;

import com.google.rpc.Code;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.history.TransitionRange;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.history.HistorySegment;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.WorkflowHead;
import dev.anabranch.protocol.reconciliation.BranchEvent;
import dev.anabranch.protocol.reconciliation.BranchSection;
import dev.anabranch.protocol.reconciliation.DescribeBranchesResponse;
import dev.anabranch.protocol.reconciliation.ReadBranchRequest;
import dev.anabranch.protocol.reconciliation.ReadBranchResponse;
import dev.anabranch.protocol.reconciliation.RunEventRange;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.WorkflowRows;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** Describes one workflow's tree, and reads the events of any of its branches. Blocking. */
final class BranchReport {
  private static final int MAX_RUNS_PER_SECTION = 100;
  private static final int MAX_PAGE_EVENTS = 1024;
  private static final int MAX_PAGE_BYTES = 1 << 20;

  private final WorkflowRows rows;
  private final HistoryTree tree;
  private int pageByteCount;

  BranchReport(WorkflowRows rows) {
    this.rows = rows;
    this.tree = rows.readTree();
    if (tree.isEmpty()) {
      throw Failures.createNotFoundError(rows.getKey(), "");
    }
  }

  DescribeBranchesResponse describeTree() {
    WorkflowHead head = rows.findHead();
    DescribeBranchesResponse.Builder response =
        DescribeBranchesResponse.newBuilder()
            .setWinningTipId(tree.getWinningTipId())
            .setQuarantineReason(head == null ? "" : head.getQuarantineReason());
    for (HistorySegment segment : tree.getSegments()) {
      TransitionId parentId = segment.getParentId();
      long firstSequence = segment.getFirstSequence();
      for (long lastSequence : getSectionEnds(segment)) {
        TransitionRange range =
            new TransitionRange(segment.getFailoverVersion(), firstSequence, lastSequence);
        response.addSections(describeSection(range, parentId));
        parentId = range.getLastId();
        firstSequence = lastSequence + 1;
      }
    }
    return response.build();
  }

  ReadBranchResponse readBranch(ReadBranchRequest request) {
    TransitionId tipId = request.hasTipId() ? request.getTipId() : tree.getWinningTipId();
    if (!tree.contains(tipId) || !tree.contains(request.getAfterId())) {
      TransitionId unknownId = tree.contains(tipId) ? request.getAfterId() : tipId;
      throw new ApiException(
          Code.NOT_FOUND,
          "Workflow ID \"%s\" has no transition %s."
              .formatted(request.getWorkflowId(), TransitionIds.formatId(unknownId)));
    }
    ReadBranchResponse.Builder response = ReadBranchResponse.newBuilder().setTipId(tipId);
    rows.scanTransitions(
        tree.getBranch(tipId).getRangesAfter(request.getAfterId()),
        transition -> addEvents(transition, response));
    return response.build();
  }

  private boolean addEvents(Transition transition, ReadBranchResponse.Builder response) {
    if (response.getEventsCount() >= MAX_PAGE_EVENTS || pageByteCount >= MAX_PAGE_BYTES) {
      response.setNextAfterId(transition.getParentId());
      return false;
    }
    Transitions.visitRecords(
        transition,
        (runId, record) -> {
          if (record.hasEvent() || record.hasInheritedEvent()) {
            HistoryEvent event = record.hasEvent() ? record.getEvent() : record.getInheritedEvent();
            pageByteCount += event.getSerializedSize();
            BranchEvent.Builder added =
                response
                    .addEventsBuilder()
                    .setTransitionId(transition.getId())
                    .setRunId(runId)
                    .setEvent(event);
            if (record.hasInput()) {
              added.setInput(record.getInput().toBuilder().clearStart());
            }
          }
        });
    return true;
  }

  private SortedSet<Long> getSectionEnds(HistorySegment segment) {
    SortedSet<Long> ends = new TreeSet<>();
    ends.add(segment.getLastSequence());
    for (HistorySegment child : tree.getSegments()) {
      if (child.getParentId().getFailoverVersion() == segment.getFailoverVersion()) {
        ends.add(child.getParentId().getOriginSequence());
      }
    }
    return ends;
  }

  private BranchSection describeSection(TransitionRange range, TransitionId parentId) {
    ChainSummary summary = new ChainSummary();
    rows.scanTransitions(
        List.of(range),
        transition -> {
          summary.addTransition(transition);
          return true;
        });
    List<RunEventRange> runs = summary.getRuns();
    long firstSequence =
        summary.getTransitionCount() == 0
            ? range.firstSequence()
            : summary.getRanges().getFirst().getFirstSequence();
    BranchSection.Builder section =
        BranchSection.newBuilder()
            .setFirstId(TransitionIds.createId(range.failoverVersion(), firstSequence))
            .setLastId(range.getLastId())
            .setWinning(tree.getWinningBranch().contains(range.getLastId()))
            .setTransitionCount(summary.getTransitionCount())
            .setEventCount(summary.getEventCount())
            .addAllRuns(runs.subList(Math.max(0, runs.size() - MAX_RUNS_PER_SECTION), runs.size()));
    return (TransitionIds.isNone(parentId) ? section : section.setParentId(parentId)).build();
  }
}
