package dev.anabranch.server.api.visibility;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.state.Times;
import dev.anabranch.protocol.visibility.Filter;
import dev.anabranch.protocol.visibility.ListedRun;
import dev.anabranch.protocol.visibility.ScanRequest;
import dev.anabranch.protocol.visibility.SortOrder;
import dev.anabranch.protocol.visibility.TermRange;
import dev.anabranch.server.api.visibility.RunKeyFilter.Match;
import dev.anabranch.server.namespace.attribute.RunField;
import dev.anabranch.server.namespace.attribute.Terms;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Visits the runs of one partition that match a request, in its order, in slices of bounded work.
 *
 * <p>There are no statistics. It reads in sort order, and skips the runs that the indexes exclude.
 * An index that is in another order is prepared meanwhile, with a fixed share of each slice. A scan
 * therefore costs a few times as much as the better of those two plans, at most.
 */
final class IndexScan {
  private static final int FIRST_SLICE_COST = 1_000;
  private static final int SLICE_COST = 4_000;
  private static final int RUN_COST = 8;

  /** No other index is in the order of workflow IDs, so a rare match can be far from the cursor. */
  private static final int MAX_SLICE_COUNT_BY_WORKFLOW_ID = 16;

  private static final int MAX_SORTED_MEMO_BYTES = 2 << 10;

  private final IndexLayout layout;
  private final ByteString runPrefix;
  private final Filter filter;
  private final int comparisonCount;
  private final SortOrder order;
  private final RunField sortField;
  private final TermRange bounds;
  private final IndexPlan plan;
  private final Predicate<ListedRun> visitor;

  /** Null in the order of start times, which the plan has itself. */
  private final @Nullable CandidateSet candidates;

  private @Nullable BiConsumer<Slice, Position> keyVisitor;
  private Position position;
  private int sliceCount;
  private boolean hasEnded;

  /** {@code visitor} returns whether the scan continues. */
  IndexScan(ScanRequest request, Semaphore memoryPermits, Predicate<ListedRun> visitor) {
    this.layout = new IndexLayout(request.getNamespaceId(), request.getDivision());
    this.runPrefix = layout.getRunPrefix();
    this.filter = request.getFilter();
    this.comparisonCount = Filters.countComparisons(filter);
    this.order = request.getOrder();
    RunField timeField = order.getByCloseTime() ? RunField.CLOSE_TIME : RunField.START_TIME;
    this.sortField = order.getByWorkflowId() ? RunField.WORKFLOW_ID : timeField;
    this.bounds = findBounds(filter, sortField);
    this.position = Position.fromCursor(request.getCursor(), order.getAscending());
    this.visitor = visitor;
    boolean isByStartTime = sortField == RunField.START_TIME;
    Position planStart = isByStartTime ? position : Position.fromCursor(ByteString.EMPTY, true);
    this.plan = new IndexPlan(layout, filter, planStart, memoryPermits);
    this.candidates = isByStartTime ? null : new CandidateSet(plan, runPrefix, planStart);
  }

  /** Returns the order of the sort keys of a list in {@code order}. */
  static Comparator<ByteString> getKeyOrder(SortOrder order) {
    return order.getAscending() ? Terms.ORDER : Terms.ORDER.reversed();
  }

  IndexPlan getPlan() {
    return plan;
  }

  /** Passes the matches that the indexes prove to {@code keyVisitor}, without reading the runs. */
  void setKeyVisitor(BiConsumer<Slice, Position> keyVisitor) {
    this.keyVisitor = keyVisitor;
  }

  /** Runs the next slice, and returns whether the scan has ended. */
  boolean runSlice(KeyValueReader reader) {
    if (order.getByWorkflowId() && sliceCount > MAX_SLICE_COUNT_BY_WORKFLOW_ID) {
      ByteString cursor = ByteString.copyFrom(position.getKey());
      var _ =
          visitor.test(ListedRun.newBuilder().setSortKey(cursor).setIsScanPosition(true).build());
      return true;
    }
    int quarterCost = (sliceCount++ == 0 ? FIRST_SLICE_COST : SLICE_COST) / 4;
    // Most lists end with their first few rows, and most narrow ranges soon afterwards.
    if (sliceCount == 1) {
      scanInOrder(new Slice(reader, quarterCost));
    }
    if (!hasEnded) {
      boolean hasPrepared = prepareIndexes(new Slice(reader, 3 * quarterCost));
      scanInOrder(new Slice(reader, hasPrepared ? quarterCost : 4 * quarterCost));
    }
    return hasEnded;
  }

  /** Returns false if there was nothing to do. */
  private boolean prepareIndexes(Slice slice) {
    return candidates == null ? plan.collectRanges(slice, position) : candidates.findRuns(slice);
  }

  private void scanInOrder(Slice slice) {
    if (candidates == null) {
      scanByStartTime(slice);
      return;
    }
    Collection<byte[]> runKeys = candidates.listIfFew();
    if (runKeys != null) {
      visitCandidates(slice, runKeys);
      return;
    }
    scanRows(
        slice,
        layout.getPrefix(sortField.getAttributeName()),
        (posting, _) -> {
          byte[] runKey = IndexLayout.removeTerm(posting);
          return !candidates.mayContain(runKey) || visitRun(slice, findRun(slice, runKey));
        });
  }

  private void scanByStartTime(Slice slice) {
    while (!hasEnded && slice.hasBudget()) {
      Position next = plan.seekMatch(slice, position);
      if (next == null) {
        hasEnded = true;
      } else if (next.isInclusive()) {
        slice.chargeCost(1);
        hasEnded = !visitKey(slice, next, null);
        position = next.moveAfter(next.getKey());
      } else {
        position = next;
        scanRows(slice, runPrefix, (key, row) -> visitKey(slice, next.moveTo(key), row));
      }
    }
  }

  /** Advances the position over the rows within the bounds, for the rest of the slice. */
  private void scanRows(Slice slice, ByteString prefix, KeyValueReader.RowVisitor rowVisitor) {
    hasEnded = true;
    slice.scanRows(
        prefix,
        Comparators.max(position.getStart(), bounds.getStart(), Terms.ORDER),
        Comparators.min(position.getEnd(), bounds.getEnd(), Terms.ORDER),
        order.getAscending(),
        (key, value) -> {
          position = position.moveAfter(key);
          if (!rowVisitor.visit(key, value)) {
            return false;
          }
          hasEnded = slice.hasBudget();
          return hasEnded;
        });
  }

  private boolean visitKey(Slice slice, Position run, byte @Nullable [] row) {
    Match match = plan.testRun(slice, run);
    if (match == Match.YES && keyVisitor != null) {
      keyVisitor.accept(slice, run);
    } else if (match != Match.NO) {
      return visitRun(slice, row == null ? findRun(slice, run.getKey()) : parseRun(row));
    }
    return true;
  }

  private void visitCandidates(Slice slice, Collection<byte[]> runKeys) {
    // The sort holds all runs, so a large memo is read again afterwards.
    var _ =
        runKeys.stream()
            .map(runKey -> findRun(slice, runKey))
            .filter(Objects::nonNull)
            .filter(info -> position.containsKey(getSortKey(info).toByteArray()))
            .map(
                info ->
                    info.getMemo().getSerializedSize() > MAX_SORTED_MEMO_BYTES
                        ? info.toBuilder().clearMemo().build()
                        : info)
            .map(info -> Map.entry(getSortKey(info), info))
            .sorted(Map.Entry.comparingByKey(getKeyOrder(order)))
            .map(Map.Entry::getValue)
            .allMatch(
                info ->
                    visitRun(
                        slice,
                        info.hasMemo()
                            ? info
                            : findRun(slice, IndexLayout.getRunKey(info).toByteArray())));
    hasEnded = true;
  }

  /** Returns the sort keys that the conjuncts on {@code sortField} allow. */
  private static TermRange findBounds(Filter filter, RunField sortField) {
    ByteString start = ByteString.EMPTY;
    ByteString end = Filters.END_OF_TERMS;
    for (Filter conjunct : Filters.listConjuncts(filter)) {
      if (sortField == RunField.CLOSE_TIME && Filters.excludesOpenRuns(conjunct)) {
        end = Comparators.min(end, Terms.OPEN_CLOSE_TIME, Terms.ORDER);
      }
      if (conjunct.getRange().getAttribute().equals(sortField.getAttributeName())) {
        start = Comparators.max(start, conjunct.getRange().getStart(), Terms.ORDER);
        end = Comparators.min(end, conjunct.getRange().getEnd(), Terms.ORDER);
      }
    }
    return TermRange.newBuilder().setStart(start).setEnd(end).build();
  }

  private boolean visitRun(Slice slice, @Nullable WorkflowExecutionInfo info) {
    slice.chargeCost(RUN_COST);
    slice.chargeComparisons(comparisonCount);
    return info == null
        || !isInOrder(info)
        || !Filters.matchesRun(filter, info)
        || visitor.test(ListedRun.newBuilder().setSortKey(getSortKey(info)).setInfo(info).build());
  }

  private boolean isInOrder(WorkflowExecutionInfo info) {
    return order.getCutoffMillis() == 0
        || Times.toMillis(info.getStartTime()) <= order.getCutoffMillis()
        || (!info.hasCloseTime() && !info.getFirstRunId().equals(info.getExecution().getRunId()));
  }

  private ByteString getSortKey(WorkflowExecutionInfo info) {
    return IndexLayout.getSortKey(info, order);
  }

  private @Nullable WorkflowExecutionInfo findRun(Slice slice, byte[] runKey) {
    byte[] row = slice.getReader().get(runPrefix.concat(ByteString.copyFrom(runKey)).toByteArray());
    slice.chargeCost(Slice.SEEK_COST);
    slice.chargeBytes(row == null ? 0 : row.length);
    return row == null ? null : parseRun(row);
  }

  private static WorkflowExecutionInfo parseRun(byte[] row) {
    return StoredRows.parseRow(WorkflowExecutionInfo.parser(), row);
  }
}
