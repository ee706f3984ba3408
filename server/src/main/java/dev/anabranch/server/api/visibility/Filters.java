package dev.anabranch.server.api.visibility;

import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_RUNNING;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.protobuf.ByteString;
import dev.anabranch.protocol.UnknownKinds;
import dev.anabranch.protocol.visibility.Filter;
import dev.anabranch.protocol.visibility.FilterList;
import dev.anabranch.protocol.visibility.TermRange;
import dev.anabranch.server.namespace.attribute.RunField;
import dev.anabranch.server.namespace.attribute.Terms;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Builds, evaluates and analyzes filters. */
final class Filters {
  /** Above every term. */
  static final ByteString END_OF_TERMS = ByteString.copyFrom(new byte[] {Byte.MAX_VALUE});

  static final ImmutableSet<WorkflowExecutionStatus> STATUSES =
      ImmutableSet.copyOf(EnumSet.complementOf(EnumSet.of(WorkflowExecutionStatus.UNRECOGNIZED)));

  private static final ImmutableList<WorkflowExecutionStatus> OPEN_STATUSES =
      ImmutableList.of(
          WORKFLOW_EXECUTION_STATUS_RUNNING,
          WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_PAUSED);

  private Filters() {}

  static Filter matchAllOf(List<Filter> filters) {
    return Filter.newBuilder().setAllOf(FilterList.newBuilder().addAllFilters(filters)).build();
  }

  static Filter matchAnyOf(List<Filter> filters) {
    return Filter.newBuilder().setAnyOf(FilterList.newBuilder().addAllFilters(filters)).build();
  }

  static Filter negateFilter(Filter filter) {
    return Filter.newBuilder().setNegation(filter).build();
  }

  static Filter matchRange(String attribute, ByteString start, ByteString end) {
    return Filter.newBuilder()
        .setRange(TermRange.newBuilder().setAttribute(attribute).setStart(start).setEnd(end))
        .build();
  }

  /** Matches the terms that start with {@code prefix}, which can be a whole term. */
  static Filter matchPrefix(String attribute, ByteString prefix) {
    return matchRange(attribute, prefix, Terms.getPrefixEnd(prefix));
  }

  static Filter matchKeyword(RunField field, String value) {
    return matchPrefix(field.getAttributeName(), Terms.encodeString(value));
  }

  static Filter matchStatus(WorkflowExecutionStatus status) {
    return matchKeyword(RunField.EXECUTION_STATUS, RunField.formatStatus(status));
  }

  static Filter matchOpenRuns() {
    return matchAnyOf(OPEN_STATUSES.stream().map(Filters::matchStatus).toList());
  }

  static Filter matchPresence(String attribute) {
    return matchRange(attribute, ByteString.EMPTY, END_OF_TERMS);
  }

  static boolean matchesRun(Filter filter, WorkflowExecutionInfo info) {
    return new RunMatcher(info).matchesFilter(filter);
  }

  static boolean matchesStatus(Filter filter, WorkflowExecutionStatus status) {
    return matchesRun(filter, WorkflowExecutionInfo.newBuilder().setStatus(status).build());
  }

  /** Returns the number of comparisons in {@code filter}. Each character of a phrase is one. */
  static int countComparisons(Filter filter) {
    return switch (filter.getKindCase()) {
      case ALL_OF ->
          filter.getAllOf().getFiltersList().stream().mapToInt(Filters::countComparisons).sum();
      case ANY_OF ->
          filter.getAnyOf().getFiltersList().stream().mapToInt(Filters::countComparisons).sum();
      case NEGATION -> countComparisons(filter.getNegation());
      case TEXT -> filter.getText().getPhrasesList().stream().mapToInt(String::length).sum();
      case RANGE, KIND_NOT_SET -> 1;
    };
  }

  /** Returns whether {@code filter} reads no attribute but {@code fields}. */
  static boolean dependsOnlyOn(Filter filter, List<RunField> fields) {
    return switch (filter.getKindCase()) {
      case ALL_OF ->
          filter.getAllOf().getFiltersList().stream().allMatch(part -> dependsOnlyOn(part, fields));
      case ANY_OF ->
          filter.getAnyOf().getFiltersList().stream().allMatch(part -> dependsOnlyOn(part, fields));
      case NEGATION -> dependsOnlyOn(filter.getNegation(), fields);
      case RANGE ->
          fields.stream()
              .anyMatch(field -> field.getAttributeName().equals(filter.getRange().getAttribute()));
      case TEXT -> false;
      case KIND_NOT_SET -> {
        UnknownKinds.checkKindAbsent(filter);
        yield true;
      }
    };
  }

  /** Returns whether the status alone rules out that an open run matches {@code filter}. */
  static boolean excludesOpenRuns(Filter filter) {
    return dependsOnlyOn(filter, List.of(RunField.EXECUTION_STATUS))
        && OPEN_STATUSES.stream().noneMatch(status -> matchesStatus(filter, status));
  }

  /**
   * Replaces the ranges on one attribute by their intersection, so that two bounds select as few
   * postings as {@code BETWEEN}. Equalities stay, because a list can satisfy several.
   */
  static List<Filter> intersectRanges(List<Filter> conjuncts) {
    List<Filter> result = new ArrayList<>();
    Map<String, Filter> rangesByAttribute = new LinkedHashMap<>();
    for (Filter conjunct : conjuncts) {
      if (conjunct.hasRange() && !isEquality(conjunct.getRange())) {
        rangesByAttribute.merge(
            conjunct.getRange().getAttribute(), conjunct, Filters::intersectPair);
      } else {
        result.add(conjunct);
      }
    }
    result.addAll(rangesByAttribute.values());
    return result;
  }

  /** Returns the parts of {@code filter} that a run must all match. */
  static List<Filter> listConjuncts(Filter filter) {
    return filter.hasAllOf()
        ? filter.getAllOf().getFiltersList().stream()
            .flatMap(part -> listConjuncts(part).stream())
            .toList()
        : List.of(filter);
  }

  /** Returns index ranges that together contain every match of {@code filter}, if there are any. */
  static Optional<List<TermRange>> findCoveringRanges(Filter filter) {
    return switch (filter.getKindCase()) {
      case RANGE ->
          Optional.of(List.of(filter.getRange()))
              .filter(_ -> RunField.hasIndex(filter.getRange().getAttribute()));
      case ALL_OF ->
          filter.getAllOf().getFiltersList().stream()
              .flatMap(part -> findCoveringRanges(part).stream())
              .findFirst();
      case ANY_OF -> findCoveringUnion(filter.getAnyOf().getFiltersList());
      case NEGATION, TEXT -> Optional.empty();
      case KIND_NOT_SET -> {
        UnknownKinds.checkKindAbsent(filter);
        yield Optional.empty();
      }
    };
  }

  /** Returns whether {@code range} contains exactly one term. */
  static boolean isEquality(TermRange range) {
    ByteString start = range.getStart();
    return !start.isEmpty()
        && Terms.getTermLength(start) == start.size()
        && range.getEnd().equals(Terms.getPrefixEnd(start));
  }

  private static Optional<List<TermRange>> findCoveringUnion(List<Filter> alternatives) {
    List<TermRange> union = new ArrayList<>();
    for (Filter alternative : alternatives) {
      Optional<List<TermRange>> ranges = findCoveringRanges(alternative);
      if (ranges.isEmpty()) {
        return ranges;
      }
      union.addAll(ranges.get());
    }
    return Optional.of(union);
  }

  private static Filter intersectPair(Filter first, Filter second) {
    return matchRange(
        first.getRange().getAttribute(),
        Comparators.max(first.getRange().getStart(), second.getRange().getStart(), Terms.ORDER),
        Comparators.min(first.getRange().getEnd(), second.getRange().getEnd(), Terms.ORDER));
  }
}
