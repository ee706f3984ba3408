package dev.anabranch.server.api.visibility;

import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.visibility.Filter;
import dev.anabranch.protocol.visibility.SortOrder;
import dev.anabranch.protocol.visibility.TermRange;
import dev.anabranch.server.namespace.attribute.RunField;
import dev.anabranch.server.namespace.attribute.Terms;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;

/** A query of archived runs. Immutable. */
public final class ArchiveQuery {
  private static final List<RunField> FIELDS =
      List.of(
          RunField.WORKFLOW_ID,
          RunField.RUN_ID,
          RunField.WORKFLOW_TYPE,
          RunField.TASK_QUEUE,
          RunField.EXECUTION_STATUS,
          RunField.START_TIME,
          RunField.CLOSE_TIME,
          RunField.HISTORY_LENGTH);
  private static final long MAX_TIME_MILLIS = Long.MAX_VALUE / 2;

  private final Filter filter;

  private ArchiveQuery(Filter filter) {
    this.filter = filter;
  }

  /** Returns the query, or throws {@code INVALID_ARGUMENT}. It can take tens of milliseconds. */
  public static ArchiveQuery parseQuery(NamespaceRecord namespace, String text) {
    VisibilityQuery query = QueryParser.parseQuery(namespace, text);
    if (!Filters.dependsOnlyOn(query.filter(), FIELDS) || !query.division().isEmpty()) {
      throw QueryParser.createQueryError(
          "the archive has only the attributes "
              + FIELDS.stream().map(RunField::getAttributeName).collect(Collectors.joining(", ")));
    }
    if (!query.order().equals(SortOrder.getDefaultInstance()) || query.groupsByStatus()) {
      throw QueryParser.createQueryError("the archive supports neither ORDER BY nor GROUP BY");
    }
    return new ArchiveQuery(query.filter());
  }

  public boolean matchesRun(WorkflowExecutionInfo info) {
    return Filters.matchesRun(filter, info);
  }

  /** Returns the value of the keyword {@code field} that every match has, or an empty string. */
  public String findRequiredValue(RunField field) {
    for (TermRange range : listRequiredRanges(field)) {
      if (Filters.isEquality(range)) {
        KeyParser term = new KeyParser(range.getStart().toByteArray());
        term.readByte();
        return term.readString();
      }
    }
    return "";
  }

  /** Returns a range that includes the close time of every match, in milliseconds. */
  public Range<Long> getCloseMillis() {
    long minMillis = 0;
    long maxMillis = MAX_TIME_MILLIS;
    for (TermRange range : listRequiredRanges(RunField.CLOSE_TIME)) {
      minMillis = Math.max(minMillis, findFirstMillis(range.getStart()));
      maxMillis = Math.min(maxMillis, findFirstMillis(range.getEnd()));
    }
    return Range.closed(minMillis, Math.max(minMillis, maxMillis));
  }

  private List<TermRange> listRequiredRanges(RunField field) {
    return Filters.listConjuncts(filter).stream()
        .filter(Filter::hasRange)
        .map(Filter::getRange)
        .filter(range -> range.getAttribute().equals(field.getAttributeName()))
        .toList();
  }

  /** Returns the first time whose term is at least {@code bound}, which need not be a term. */
  private static long findFirstMillis(ByteString bound) {
    long lowMillis = 0;
    long highMillis = MAX_TIME_MILLIS;
    while (lowMillis < highMillis) {
      long millis = (lowMillis + highMillis) / 2;
      if (Terms.ORDER.compare(Terms.encodeTime(Instant.ofEpochMilli(millis)), bound) >= 0) {
        highMillis = millis;
      } else {
        lowMillis = millis + 1;
      }
    }
    return lowMillis;
  }
}
