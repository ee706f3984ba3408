package dev.anabranch.server.api.standalone;

import static io.temporal.api.enums.v1.IndexedValueType.INDEXED_VALUE_TYPE_KEYWORD;

import dev.anabranch.engine.activity.StandaloneActivityDescriptions;
import dev.anabranch.engine.activity.StandaloneActivityHandler;
import dev.anabranch.engine.state.Fields;
import dev.anabranch.server.api.job.ServerCalls;
import dev.anabranch.server.namespace.attribute.SearchAttributeTypes;
import io.temporal.api.activity.v1.ActivityExecutionListInfo;
import io.temporal.api.common.v1.ActivityType;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.SearchAttributes;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.CountActivityExecutionsRequest;
import io.temporal.api.workflowservice.v1.CountActivityExecutionsResponse;
import io.temporal.api.workflowservice.v1.CountWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.CountWorkflowExecutionsResponse;
import io.temporal.api.workflowservice.v1.ListActivityExecutionsRequest;
import io.temporal.api.workflowservice.v1.ListActivityExecutionsResponse;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.StartActivityExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Lists and counts standalone activities, whose runs form a division of the visibility index. */
final class ActivityIndex {
  private static final String DIVISION = "TemporalActivity";

  /** A quote follows these words if they are inside a string. */
  private static final Pattern FINAL_CLAUSE =
      Pattern.compile("\\b(?:ORDER|GROUP)\\s+BY\\b[^'\"]{0,100}+$", Pattern.CASE_INSENSITIVE);

  private final ServerCalls calls;

  ActivityIndex(ServerCalls calls) {
    this.calls = calls;
  }

  static SearchAttributes createIndexFields(StartActivityExecutionRequest request) {
    return SearchAttributes.newBuilder()
        .putIndexedFields(SearchAttributeTypes.DIVISION, createKeyword(DIVISION))
        .putIndexedFields(SearchAttributeTypes.ACTIVITY_ID, createKeyword(request.getActivityId()))
        .putIndexedFields(
            SearchAttributeTypes.ACTIVITY_TYPE, createKeyword(request.getActivityType().getName()))
        .build();
  }

  static SearchAttributes removeIndexFields(SearchAttributes attributes) {
    return attributes.toBuilder()
        .removeIndexedFields(SearchAttributeTypes.DIVISION)
        .removeIndexedFields(SearchAttributeTypes.ACTIVITY_ID)
        .removeIndexedFields(SearchAttributeTypes.ACTIVITY_TYPE)
        .build();
  }

  CompletableFuture<ListActivityExecutionsResponse> listActivities(
      ListActivityExecutionsRequest request) {
    var list =
        ListWorkflowExecutionsRequest.newBuilder()
            .setNamespace(request.getNamespace())
            .setQuery(restrictQuery(request.getQuery()))
            .setPageSize(request.getPageSize())
            .setNextPageToken(request.getNextPageToken());
    return calls
        .callMethod(WorkflowServiceGrpc.getListWorkflowExecutionsMethod(), list.build())
        .thenApply(
            page ->
                ListActivityExecutionsResponse.newBuilder()
                    .addAllExecutions(
                        page.getExecutionsList().stream()
                            .filter(
                                run ->
                                    StandaloneActivityHandler.isReservedId(
                                        run.getExecution().getWorkflowId()))
                            .map(ActivityIndex::summarizeRun)
                            .toList())
                    .setNextPageToken(page.getNextPageToken())
                    .build());
  }

  CompletableFuture<CountActivityExecutionsResponse> countActivities(
      CountActivityExecutionsRequest request) {
    var count =
        CountWorkflowExecutionsRequest.newBuilder()
            .setNamespace(request.getNamespace())
            .setQuery(restrictQuery(request.getQuery()));
    return calls
        .callMethod(WorkflowServiceGrpc.getCountWorkflowExecutionsMethod(), count.build())
        .thenApply(ActivityIndex::convertCounts);
  }

  private static String restrictQuery(String query) {
    Matcher clause = FINAL_CLAUSE.matcher(query);
    int clauseIndex = clause.find() ? clause.start() : query.length();
    String condition = query.substring(0, clauseIndex);
    return "%s = '%s'%s %s"
        .formatted(
            SearchAttributeTypes.DIVISION,
            DIVISION,
            condition.isBlank() ? "" : " AND (" + condition + ")",
            query.substring(clauseIndex));
  }

  private static CountActivityExecutionsResponse convertCounts(
      CountWorkflowExecutionsResponse counts) {
    var response = CountActivityExecutionsResponse.newBuilder().setCount(counts.getCount());
    for (var group : counts.getGroupsList()) {
      response
          .addGroupsBuilder()
          .setCount(group.getCount())
          .addAllGroupValues(group.getGroupValuesList());
    }
    return response.build();
  }

  private static ActivityExecutionListInfo summarizeRun(WorkflowExecutionInfo run) {
    var summary =
        ActivityExecutionListInfo.newBuilder()
            .setActivityId(
                StandaloneActivityHandler.toActivityId(run.getExecution().getWorkflowId()))
            .setRunId(run.getExecution().getRunId())
            .setActivityType(ActivityType.newBuilder().setName(run.getType().getName()))
            .setStatus(StandaloneActivityDescriptions.toActivityStatus(run.getStatus()))
            .setTaskQueue(run.getTaskQueue())
            .setScheduleTime(run.getStartTime())
            .setStateTransitionCount(run.getStateTransitionCount());
    Fields.copyIfSet(run.getCloseTime(), summary::setCloseTime);
    Fields.copyIfSet(run.getExecutionDuration(), summary::setExecutionDuration);
    return summary.setSearchAttributes(removeIndexFields(run.getSearchAttributes())).build();
  }

  private static Payload createKeyword(String value) {
    return SearchAttributeTypes.createPayload(INDEXED_VALUE_TYPE_KEYWORD, value);
  }
}
