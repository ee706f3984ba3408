package dev.anabranch.server.partition;

import dev.anabranch.engine.history.Branch;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.RunRecord;
import dev.anabranch.protocol.partition.WorkflowHeadOrBuilder;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import java.util.List;
import java.util.Map;

/** What determines the runs of a workflow ID that have index rows. */
public record IndexView(Branch branch, TransitionId boundaryId, String currentRunId) {
  /** A search attribute of a few bytes can have a posting whose key is this many times as long. */
  private static final int POSTING_BYTES_PER_ATTRIBUTE_BYTE = 32;

  public static IndexView createView(
      WorkflowEntry entry, WorkflowState state, TransitionId boundaryId) {
    return new IndexView(
        entry.getTree().getBranch(state.getTipId()), boundaryId, state.getRun().getRunId());
  }

  /** Returns the view that the indexes reflect, once any {@link IndexUpdater} has finished. */
  public static IndexView createIndexedView(WorkflowEntry entry) {
    WorkflowHeadOrBuilder head = entry.getHead();
    return createView(
        entry,
        entry.getState(),
        head.hasIndexedBoundaryId() ? head.getIndexedBoundaryId() : head.getPurgeBoundaryId());
  }

  /** Estimates the size of the index rows of {@code run}, which has no payloads but its memo. */
  public static long estimateIndexBytes(RunState run) {
    return run.getSerializedSize()
        + (long) POSTING_BYTES_PER_ATTRIBUTE_BYTE * run.getSearchAttributes().getSerializedSize();
  }

  public Map<String, RunState> selectSupersededRuns(List<RunRecord> records) {
    return RunRecords.selectSupersededRuns(records, branch, boundaryId);
  }
}
