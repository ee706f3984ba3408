package dev.anabranch.server.api.visibility;

import com.google.protobuf.ByteString;
import com.google.protobuf.Timestamp;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.visibility.Filter;
import dev.anabranch.protocol.visibility.SortOrder;
import dev.anabranch.server.namespace.attribute.RunField;
import dev.anabranch.server.namespace.attribute.Terms;
import io.temporal.api.filter.v1.StartTimeFilter;
import io.temporal.api.filter.v1.WorkflowExecutionFilter;
import io.temporal.api.filter.v1.WorkflowTypeFilter;
import io.temporal.api.workflowservice.v1.ListClosedWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.ListOpenWorkflowExecutionsRequest;
import java.util.ArrayList;
import java.util.List;

/** Translates the filters of Temporal's calls that list open or closed runs into queries. */
final class LegacyQueries {
  private LegacyQueries() {}

  static VisibilityQuery createOpenQuery(
      String namespaceId, ListOpenWorkflowExecutionsRequest request) {
    List<Filter> filters = listFilters(request.getExecutionFilter(), request.getTypeFilter());
    filters.add(Filters.matchOpenRuns());
    filters.add(matchTimes(RunField.START_TIME, request.getStartTimeFilter()));
    return new VisibilityQuery(
        namespaceId, "", Filters.matchAllOf(filters), SortOrder.getDefaultInstance(), false);
  }

  /** As in Temporal, the request's start time filter applies to the close time. */
  static VisibilityQuery createClosedQuery(
      String namespaceId, ListClosedWorkflowExecutionsRequest request) {
    List<Filter> filters = listFilters(request.getExecutionFilter(), request.getTypeFilter());
    if (request.hasStatusFilter()) {
      filters.add(Filters.matchStatus(request.getStatusFilter().getStatus()));
    }
    filters.add(matchTimes(RunField.CLOSE_TIME, request.getStartTimeFilter()));
    SortOrder order = SortOrder.newBuilder().setByCloseTime(true).build();
    return new VisibilityQuery(namespaceId, "", Filters.matchAllOf(filters), order, false);
  }

  private static List<Filter> listFilters(
      WorkflowExecutionFilter execution, WorkflowTypeFilter type) {
    List<Filter> filters = new ArrayList<>();
    if (!execution.getWorkflowId().isEmpty()) {
      filters.add(Filters.matchKeyword(RunField.WORKFLOW_ID, execution.getWorkflowId()));
    }
    if (!execution.getRunId().isEmpty()) {
      filters.add(Filters.matchKeyword(RunField.RUN_ID, execution.getRunId()));
    }
    if (!type.getName().isEmpty()) {
      filters.add(Filters.matchKeyword(RunField.WORKFLOW_TYPE, type.getName()));
    }
    return filters;
  }

  private static Filter matchTimes(RunField field, StartTimeFilter times) {
    Timestamp latest = times.hasLatestTime() ? times.getLatestTime() : Timestamps.MAX_VALUE;
    if (!Timestamps.isValid(times.getEarliestTime())
        || !Timestamps.isValid(latest)
        || Timestamps.compare(times.getEarliestTime(), latest) > 0) {
      throw Errors.createInvalidArgument(
          "EarliestTime must be a valid time that is not after LatestTime.");
    }
    ByteString end = Terms.getPrefixEnd(RunField.encodeTimestamp(latest));
    return Filters.matchRange(
        field.getAttributeName(), RunField.encodeTimestamp(times.getEarliestTime()), end);
  }
}
