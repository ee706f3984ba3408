package dev.anabranch.server.api.visibility;

import dev.anabranch.protocol.visibility.RunCounts;
import dev.anabranch.protocol.visibility.ScanRequest;
import dev.anabranch.protocol.visibility.SortOrder;
import dev.anabranch.protocol.visibility.TermRange;
import dev.anabranch.server.api.visibility.RunKeyFilter.Match;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;

/** Counts the matches of one partition. It reads only the runs that the indexes cannot decide. */
final class CountScan {
  private final IndexScan scan;
  private final Map<Integer, Long> countsByStatus = new TreeMap<>();
  private final Map<WorkflowExecutionStatus, PostingCursor> statusCursors =
      new EnumMap<>(WorkflowExecutionStatus.class);

  CountScan(ScanRequest request, Semaphore memoryPermits) {
    // The store iterates faster in ascending order.
    this.scan =
        new IndexScan(
            request.toBuilder().setOrder(SortOrder.newBuilder().setAscending(true)).build(),
            memoryPermits,
            run -> {
              countsByStatus.merge(run.getInfo().getStatusValue(), 1L, Long::sum);
              return true;
            });
    scan.setKeyVisitor((slice, run) -> countsByStatus.merge(findStatus(slice, run), 1L, Long::sum));
    if (request.getGroupsByStatus()) {
      IndexLayout layout = new IndexLayout(request.getNamespaceId(), request.getDivision());
      for (WorkflowExecutionStatus status : Filters.STATUSES) {
        TermRange term = Filters.matchStatus(status).getRange();
        statusCursors.put(status, new PostingCursor(layout.getTermPrefix(term)));
      }
    }
  }

  IndexScan getScan() {
    return scan;
  }

  /** Unless the request groups by status, only the sum of the counts is meaningful. */
  RunCounts getCounts() {
    return RunCounts.newBuilder().putAllCountsByStatus(countsByStatus).build();
  }

  private int findStatus(Slice slice, Position run) {
    for (Map.Entry<WorkflowExecutionStatus, PostingCursor> status : statusCursors.entrySet()) {
      if (status.getValue().testRun(slice, run) == Match.YES) {
        return status.getKey().getNumber();
      }
    }
    return 0;
  }
}
