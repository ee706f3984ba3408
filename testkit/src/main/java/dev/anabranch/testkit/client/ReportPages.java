package dev.anabranch.testkit.client;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.anabranch.protocol.admin.ListRepeatedStepsRequest;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.reconciliation.ListRepeatedStepsResponse;
import dev.anabranch.protocol.reconciliation.RepeatedStep;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Joins the pages of a report. */
public final class ReportPages {
  private record ExecutionKey(String workflowId, TransitionId startId, long scheduledEventId) {}

  private ReportPages() {}

  /** Calls {@code pageReader} until the last page, and returns all pages as one. */
  public static ListRepeatedStepsResponse readRepeatedSteps(
      ListRepeatedStepsRequest firstRequest,
      Function<ListRepeatedStepsRequest, ListRepeatedStepsResponse> pageReader) {
    ListRepeatedStepsRequest.Builder request = firstRequest.toBuilder();
    ListRepeatedStepsResponse.Builder total = ListRepeatedStepsResponse.newBuilder();
    do {
      ListRepeatedStepsResponse page = pageReader.apply(request.build());
      total
          .addAllSteps(page.getStepsList())
          .addAllGaps(page.getGapsList())
          .setDeletedWorkflowCount(total.getDeletedWorkflowCount() + page.getDeletedWorkflowCount())
          .setUnreadWorkflowCount(total.getUnreadWorkflowCount() + page.getUnreadWorkflowCount())
          .setLostLocalActivityCount(
              total.getLostLocalActivityCount() + page.getLostLocalActivityCount());
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());
    List<RepeatedStep> steps = removeSupersededSteps(total.getStepsList());
    return total.clearSteps().addAllSteps(steps).build();
  }

  /** The row of a child's step is superseded if its parent adds the executions of another child. */
  private static List<RepeatedStep> removeSupersededSteps(List<RepeatedStep> steps) {
    Map<Set<ExecutionKey>, RepeatedStep> stepsByKeys = new LinkedHashMap<>();
    steps.forEach(step -> stepsByKeys.put(getExecutionKeys(step), step));
    ListMultimap<ExecutionKey, Set<ExecutionKey>> keySetsByKey = ArrayListMultimap.create();
    stepsByKeys.keySet().forEach(keys -> keys.forEach(key -> keySetsByKey.put(key, keys)));
    stepsByKeys
        .keySet()
        .removeIf(
            keys ->
                keySetsByKey.get(keys.iterator().next()).stream()
                    .anyMatch(other -> other.size() > keys.size() && other.containsAll(keys)));
    return List.copyOf(stepsByKeys.values());
  }

  private static Set<ExecutionKey> getExecutionKeys(RepeatedStep step) {
    return step.getExecutionsList().stream()
        .map(
            each ->
                new ExecutionKey(
                    each.getWorkflowId(), each.getStartId(), each.getScheduledEventId()))
        .collect(Collectors.toSet());
  }
}
