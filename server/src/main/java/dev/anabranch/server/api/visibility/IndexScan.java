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
import dev.anabranch.server.namespace.attribute.RunField;
import dev.anabranch.server.namespace.attribute.Terms;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Visits the runs of one partition that match a request, in its order, in slices of bounded work.
 *
 * <p>There are no statistics. It reads in sort order: the postings of an equality if there is one,
 * and only within the query's time bounds. If a few rows do not end the scan, it probes the index
 * ranges of each conjunct, and if one has few postings, reads only those runs. Otherwise matches
 * are frequent, and it goes on in sort order.
 */
final class IndexScan {
  static final int MAX_CANDIDATE_COUNT = 256;
  private static final int MAX_PROBE_COUNT = 4;
  private static final int FIRST_SLICE_ROW_COUNT = 24;
  private static final int SLICE_ROW_COUNT = 1_000;

  /** No other index is in the order of workflow IDs, so a rare match can be far from the cursor. */
  private static final int MAX_SLICE_COUNT_BY_WORKFLOW_ID = 4;

  /** So many bytes of a run, or comparisons of the filter, count as one more row of a slice. */
  private static final int BYTES_PER_ROW = 2 << 10;

  private static final int COMPARISONS_PER_ROW = 64;

  private final IndexLayout layout;
  private final ByteString runPrefix;
  private final Filter filter;
  private final int filterCost;
  private final List<Filter> conjuncts;
  private final SortOrder order;
  private final RunField sortField;
  private final Predicate<ListedRun> visitor;
  private ByteString cursor;
  private int sliceCount;
  private int remainingRowCount;
  private boolean stopped;

  /** {@code visitor} returns whether the scan continues. */
  IndexScan(ScanRequest request, Predicate<ListedRun> visitor) {
    this.layout = new IndexLayout(request.getNamespaceId(), request.getDivision());
    this.runPrefix = layout.getRunPrefix();
    this.filter = request.getFilter();
    this.filterCost = Filters.countComparisons(filter) / COMPARISONS_PER_ROW;
    this.conjuncts = Filters.listConjuncts(filter);
    this.order = request.getOrder();
    RunField timeField = order.getByCloseTime() ? RunField.CLOSE_TIME : RunField.START_TIME;
    this.sortField = order.getByWorkflowId() ? RunField.WORKFLOW_ID : timeField;
    this.cursor = request.getCursor();
    this.visitor = visitor;
  }

  /** Returns the order of the sort keys of a list in {@code order}. */
  static Comparator<ByteString> getKeyOrder(SortOrder order) {
    return order.getAscending() ? Terms.ORDER : Terms.ORDER.reversed();
  }

  /** Runs the next slice, and returns whether the scan has ended. */
  boolean runSlice(KeyValueReader reader) {
    if (order.getByWorkflowId() && sliceCount > MAX_SLICE_COUNT_BY_WORKFLOW_ID) {
      var _ =
          visitor.test(ListedRun.newBuilder().setSortKey(cursor).setIsScanPosition(true).build());
      return true;
    }
    if (sliceCount++ > 0) {
      return scanInOrder(reader, SLICE_ROW_COUNT);
    }
    if (scanInOrder(reader, FIRST_SLICE_ROW_COUNT)) {
      return true;
    }
    Optional<NavigableSet<ByteString>> candidates = findCandidates(reader);
    candidates.ifPresent(runKeys -> visitCandidates(reader, runKeys));
    return candidates.isPresent();
  }

  private Optional<NavigableSet<ByteString>> findCandidates(KeyValueReader reader) {
    List<List<TermRange>> alternatives =
        conjuncts.stream()
            .flatMap(conjunct -> Filters.findCoveringRanges(conjunct).stream())
            .sorted(
                Comparator.comparing(ranges -> !ranges.stream().allMatch(IndexScan::isSelective)))
            .limit(MAX_PROBE_COUNT)
            .toList();
    for (List<TermRange> ranges : alternatives) {
      NavigableSet<ByteString> runKeys = new TreeSet<>(getKeyOrder(order));
      if (ranges.stream().allMatch(range -> collectRunKeys(reader, range, runKeys))) {
        return Optional.of(runKeys);
      }
    }
    return Optional.empty();
  }

  /** Adds the run keys in {@code range}. Returns false as soon as there are too many. */
  private boolean collectRunKeys(
      KeyValueReader reader, TermRange range, NavigableSet<ByteString> runKeys) {
    if (Terms.ORDER.compare(range.getStart(), range.getEnd()) >= 0) {
      return true;
    }
    ByteString prefix = layout.getPrefix(range.getAttribute());
    boolean isRunRow = prefix.equals(runPrefix);
    reader.scan(
        prefix.concat(range.getStart()).toByteArray(),
        prefix.concat(range.getEnd()).toByteArray(),
        (key, _) -> {
          ByteString suffix = getSuffix(key, prefix);
          runKeys.add(isRunRow ? suffix : removeTerm(suffix));
          return runKeys.size() <= MAX_CANDIDATE_COUNT;
        });
    return runKeys.size() <= MAX_CANDIDATE_COUNT;
  }

  private void visitCandidates(KeyValueReader reader, NavigableSet<ByteString> runKeys) {
    Comparator<ByteString> keyOrder = getKeyOrder(order);
    Stream<WorkflowExecutionInfo> runs =
        runKeys.stream().map(runKey -> findRun(reader, runKey)).filter(Objects::nonNull);
    if (sortField != RunField.START_TIME) {
      // The sort holds all runs, so a large memo is read again afterwards.
      runs =
          runs.map(
                  info ->
                      info.getMemo().getSerializedSize() > BYTES_PER_ROW
                          ? info.toBuilder().clearMemo().build()
                          : info)
              .sorted(Comparator.comparing(this::getSortKey, keyOrder))
              .map(info -> info.hasMemo() ? info : findRun(reader, IndexLayout.getRunKey(info)))
              .filter(Objects::nonNull);
    }
    stopped =
        !runs.filter(info -> cursor.isEmpty() || keyOrder.compare(getSortKey(info), cursor) > 0)
            .allMatch(this::visitRun);
  }

  /** Reads up to {@code rowCount} rows after the cursor. Returns whether the scan has ended. */
  private boolean scanInOrder(KeyValueReader reader, int rowCount) {

    ByteString prefix =
        findOrderedEquality()
            .map(equality -> layout.getPrefix(equality.getAttribute()).concat(equality.getStart()))
            .orElse(layout.getPrefix(sortField.getAttributeName()));
    TermRange bounds = getRemainingBounds();
    remainingRowCount = rowCount;
    if (Terms.ORDER.compare(bounds.getStart(), bounds.getEnd()) >= 0) {
      return true;
    }
    boolean isRunRow = prefix.equals(runPrefix);
    KeyValueReader.RowVisitor rowVisitor =
        (key, value) -> {
          cursor = getSuffix(key, prefix);
          WorkflowExecutionInfo info =
              isRunRow
                  ? StoredRows.parseRow(WorkflowExecutionInfo.parser(), value)
                  : findRun(reader, sortField == RunField.START_TIME ? cursor : removeTerm(cursor));
          stopped = info != null && !visitRun(info);
          remainingRowCount -=
              1 + filterCost + (info == null ? 0 : info.getSerializedSize() / BYTES_PER_ROW);
          return !stopped && remainingRowCount > 0;
        };
    byte[] startKey = prefix.concat(bounds.getStart()).toByteArray();
    byte[] endKey = prefix.concat(bounds.getEnd()).toByteArray();
    if (order.getAscending()) {
      reader.scan(startKey, endKey, rowVisitor);
    } else {
      reader.scanReverse(startKey, endKey, rowVisitor);
    }
    return stopped || remainingRowCount > 0;
  }

  /** Returns the sort keys that are after the cursor and within the bounds on {@code sortField}. */
  private TermRange getRemainingBounds() {
    ByteString start = ByteString.EMPTY;
    ByteString end = Filters.END_OF_TERMS;
    if (!cursor.isEmpty() && order.getAscending()) {
      start = cursor.concat(ByteString.copyFrom(new byte[1]));
    } else if (!cursor.isEmpty()) {
      end = cursor;
    }
    for (Filter conjunct : conjuncts) {
      if (order.getByCloseTime() && Filters.excludesOpenRuns(conjunct)) {
        end = Comparators.min(end, Terms.OPEN_CLOSE_TIME, Terms.ORDER);
      }
      if (conjunct.getRange().getAttribute().equals(sortField.getAttributeName())) {
        start = Comparators.max(start, conjunct.getRange().getStart(), Terms.ORDER);
        end = Comparators.min(end, conjunct.getRange().getEnd(), Terms.ORDER);
      }
    }
    return TermRange.newBuilder().setStart(start).setEnd(end).build();
  }

  /** Returns an equality whose postings are in the requested order. */
  private Optional<TermRange> findOrderedEquality() {
    return conjuncts.stream()
        .filter(conjunct -> conjunct.hasRange() && sortField == RunField.START_TIME)
        .map(Filter::getRange)
        .filter(range -> Filters.isEquality(range) && RunField.hasIndex(range.getAttribute()))
        .filter(range -> RunField.findByName(range.getAttribute()) != RunField.START_TIME)
        .min(Comparator.comparing(range -> !isSelective(range)));
  }

  /** Guesses whether few runs are in {@code range}. The guess only orders the alternatives. */
  private static boolean isSelective(TermRange range) {
    RunField field = RunField.findByName(range.getAttribute());
    return Filters.isEquality(range)
        && field != RunField.EXECUTION_STATUS
        && field != RunField.WORKFLOW_TYPE
        && field != RunField.TASK_QUEUE;
  }

  private boolean visitRun(WorkflowExecutionInfo info) {
    return !isInOrder(info)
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

  private @Nullable WorkflowExecutionInfo findRun(KeyValueReader reader, ByteString runKey) {
    byte[] row = reader.get(runPrefix.concat(runKey).toByteArray());
    return row == null ? null : StoredRows.parseRow(WorkflowExecutionInfo.parser(), row);
  }

  private static ByteString getSuffix(byte[] key, ByteString prefix) {
    return ByteString.copyFrom(key, prefix.size(), key.length - prefix.size());
  }

  private static ByteString removeTerm(ByteString termAndRunKey) {
    return termAndRunKey.substring(Terms.getTermLength(termAndRunKey));
  }
}
