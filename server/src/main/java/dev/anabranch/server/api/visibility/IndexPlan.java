package dev.anabranch.server.api.visibility;

import com.google.common.collect.Comparators;
import dev.anabranch.protocol.visibility.Filter;
import dev.anabranch.protocol.visibility.TermRange;
import dev.anabranch.server.namespace.attribute.RunField;
import dev.anabranch.server.namespace.attribute.Terms;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a filter on postings. Each slice has its own snapshot, so the postings of a run that
 * has changed since the scan began can disagree. Such a run is unknown, and is never skipped.
 */
final class IndexPlan implements RunKeyFilter {
  /** Every step of a scan visits each cursor, so further comparisons are tested on the runs. */
  private static final int MAX_CURSOR_COUNT = 24;

  private static final int MAX_MERGED_CURSOR_COUNT = 8;

  private final IndexLayout layout;
  private final Position start;
  private final Semaphore memoryPermits;
  private final List<RangeCollector> collectors = new ArrayList<>();
  private final NavigableSet<byte[]> changedRunKeys;
  private final RunKeyFilter root;
  private int cursorCount;
  private boolean hasStartTimeRange;

  IndexPlan(IndexLayout layout, Filter filter, Position start, Semaphore memoryPermits) {
    this.layout = layout;
    this.start = start;
    this.memoryPermits = memoryPermits;
    this.changedRunKeys = new ConcurrentSkipListSet<>(start::compareKeys);
    this.root = planFilter(filter);
  }

  /** Call it, from any thread, before the change can be in a snapshot. */
  void recordChange(byte[] runKey) {
    changedRunKeys.add(runKey);
  }

  boolean hasStartTimeRange() {
    return hasStartTimeRange;
  }

  NavigableSet<byte[]> getChangedRunKeys() {
    return changedRunKeys;
  }

  /** Divides the slice among the ranges that are not sorted yet. Returns false if there is none. */
  boolean collectRanges(Slice slice, Position position) {
    List<RangeCollector> pending =
        collectors.stream().filter(collector -> collector.isPending(position)).toList();
    for (int index = 0; index < pending.size(); index++) {
      RangeCollector collector = pending.get(index);
      slice.runWithShare(pending.size() - index, share -> collector.collectKeys(share, position));
    }
    return !pending.isEmpty();
  }

  void releaseMemory() {
    collectors.forEach(RangeCollector::releaseMemory);
  }

  @Override
  public @Nullable Position seekMatch(Slice slice, Position position) {
    Position next = root.seekMatch(slice, position);
    byte[] changedKey = changedRunKeys.higher(position.getKey());
    return changedKey != null && (next == null || position.moveTo(changedKey).isBefore(next))
        ? position.moveTo(changedKey)
        : next;
  }

  @Override
  public Match testRun(Slice slice, Position position) {
    return changedRunKeys.contains(position.getKey())
        ? Match.UNKNOWN
        : root.testRun(slice, position);
  }

  private RunKeyFilter planFilter(Filter filter) {
    if (cursorCount >= MAX_CURSOR_COUNT) {
      return new Unindexed();
    }
    if (Filters.dependsOnlyOn(filter, List.of(RunField.EXECUTION_STATUS))) {
      return planStatuses(filter);
    }
    return switch (filter.getKindCase()) {
      case ALL_OF ->
          new AllOf(
              Filters.listConjuncts(filter).stream()
                  .sorted(Comparator.comparingInt(IndexPlan::estimateFrequency))
                  .map(this::planFilter)
                  .toList());
      case ANY_OF -> planAlternatives(filter);
      case NEGATION -> new Negation(planFilter(filter.getNegation()));
      case RANGE -> planRange(filter.getRange());
      case TEXT, KIND_NOT_SET -> new Unindexed();
    };
  }

  private RunKeyFilter planStatuses(Filter filter) {
    List<WorkflowExecutionStatus> statuses =
        Filters.STATUSES.stream().filter(status -> Filters.matchesStatus(filter, status)).toList();
    return statuses.size() == Filters.STATUSES.size()
        ? new AllOf(List.of())
        : new AnyOf(
            statuses.stream()
                .map(status -> planRange(Filters.matchStatus(status).getRange()))
                .toList());
  }

  private RunKeyFilter planAlternatives(Filter filter) {
    List<Filter> alternatives = filter.getAnyOf().getFiltersList();
    if (alternatives.size() <= MAX_MERGED_CURSOR_COUNT) {
      return new AnyOf(alternatives.stream().map(this::planFilter).toList());
    }
    return Filters.findCoveringRanges(filter)
        .filter(ranges -> ranges.stream().noneMatch(IndexPlan::isStartTime))
        .map(ranges -> addCollector(ranges, alternatives.stream().allMatch(Filter::hasRange)))
        .orElseGet(Unindexed::new);
  }

  private RunKeyFilter planRange(TermRange range) {
    if (!RunField.hasIndex(range.getAttribute())) {
      return new Unindexed();
    }
    if (isStartTime(range)) {
      cursorCount++;
      hasStartTimeRange = true;
      return new StartTimeRange(range);
    }
    if (!Filters.isEquality(range)) {
      return addCollector(List.of(range), /* isExact= */ true);
    }
    cursorCount++;
    return new PostingCursor(layout.getTermPrefix(range));
  }

  private RunKeyFilter addCollector(List<TermRange> ranges, boolean isExact) {
    cursorCount++;
    List<TermRange> valueRanges = ranges.stream().map(IndexPlan::excludeOpenCloseTime).toList();
    collectors.add(new RangeCollector(layout, valueRanges, isExact, start, memoryPermits));
    return collectors.getLast();
  }

  /** An open run has a posting, but no value, for its close time. No other term is that high. */
  private static TermRange excludeOpenCloseTime(TermRange range) {
    return range.toBuilder()
        .setEnd(Comparators.min(range.getEnd(), Terms.OPEN_CLOSE_TIME, Terms.ORDER))
        .build();
  }

  private static boolean isStartTime(TermRange range) {
    return RunField.findByName(range.getAttribute()) == RunField.START_TIME;
  }

  /** Returns a lower rank if fewer runs are likely to match. It only orders the conjuncts. */
  private static int estimateFrequency(Filter filter) {
    if (isStartTime(filter.getRange())) {
      return 0;
    }
    RunField field = RunField.findByName(filter.getRange().getAttribute());
    if (field == RunField.EXECUTION_STATUS
        || field == RunField.WORKFLOW_TYPE
        || field == RunField.TASK_QUEUE) {
      return 3;
    }
    return filter.hasRange() && Filters.isEquality(filter.getRange()) ? 1 : 2;
  }
}
