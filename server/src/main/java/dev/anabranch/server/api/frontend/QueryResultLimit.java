package dev.anabranch.server.api.frontend;

import com.google.common.collect.Maps;
import dev.anabranch.engine.state.WorkflowLimits;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.QueryResultType;
import io.temporal.api.query.v1.WorkflowQueryResult;
import io.temporal.api.workflowservice.v1.RespondQueryTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import java.util.Map;

/**
 * Replaces a query result above the payload limit by a failure, which the query's caller receives.
 */
final class QueryResultLimit {
  private QueryResultLimit() {}

  static RespondQueryTaskCompletedRequest limitResult(RespondQueryTaskCompletedRequest request) {
    if (!WorkflowLimits.DEFAULTS.isOversized(request.getQueryResult())) {
      return request;
    }
    return request.toBuilder()
        .clearQueryResult()
        .setCompletedType(QueryResultType.QUERY_RESULT_TYPE_FAILED)
        .setErrorMessage(describeOversized(request.getQueryResult()))
        .build();
  }

  /** Returns {@code request} itself if every result is within the limit. */
  static RespondWorkflowTaskCompletedRequest limitResults(
      RespondWorkflowTaskCompletedRequest request) {
    if (request.getQueryResultsCount() == 0) {
      return request;
    }
    Map<String, WorkflowQueryResult> oversizedResults =
        Maps.filterValues(
            request.getQueryResultsMap(),
            result -> WorkflowLimits.DEFAULTS.isOversized(result.getAnswer()));
    return oversizedResults.isEmpty()
        ? request
        : request.toBuilder()
            .putAllQueryResults(Maps.transformValues(oversizedResults, QueryResultLimit::toFailure))
            .build();
  }

  private static WorkflowQueryResult toFailure(WorkflowQueryResult result) {
    return WorkflowQueryResult.newBuilder()
        .setResultType(QueryResultType.QUERY_RESULT_TYPE_FAILED)
        .setErrorMessage(describeOversized(result.getAnswer()))
        .build();
  }

  private static String describeOversized(Payloads answer) {
    return WorkflowLimits.DEFAULTS.describeOversized("Query result", answer);
  }
}
