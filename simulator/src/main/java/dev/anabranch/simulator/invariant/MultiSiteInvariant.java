package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;

import dev.anabranch.protocol.namespace.Durability;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.simulator.client.CallRecord;
import dev.anabranch.simulator.ledger.PartitionRows;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.TransitionLedger;
import dev.anabranch.simulator.ledger.WorkflowTree;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedByIdRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.SignalWithStartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionResponse;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The dispatch of a multi-site step, the acknowledgement of its result, and that of a write to a
 * multi-site namespace each rest on a transition that two sites store and that never loses.
 */
final class MultiSiteInvariant implements Invariant {
  private final TransitionLedger ledger;
  private final List<String> sites;
  private final Map<String, SettingsUpdate> settingsByNamespace = new HashMap<>();

  /** By description: the transitions of which one must be on the winning branch. */
  private final Map<String, List<StoredTransition>> requiredWinners = new LinkedHashMap<>();

  MultiSiteInvariant(TransitionLedger ledger, List<String> sites) {
    this.ledger = ledger;
    this.sites = sites;
  }

  void observeSettings(String namespace, SettingsUpdate settings) {
    settingsByNamespace.put(namespace, settings);
  }

  @Override
  public void observeCall(CallRecord call) {
    if (call.error() != null) {
      return;
    }
    for (DispatchedTask dispatch : DispatchedTask.extractTasks(call, ledger)) {
      if (dispatch.task() instanceof PollActivityTaskQueueResponse task
          && isMultiSite(task.getWorkflowNamespace(), task.getActivityType().getName())) {
        requireConfirmed(
            "the dispatch in " + dispatch.startTransition(), List.of(dispatch.startTransition()));
      }
    }
    switch (call.request()) {
      case RespondActivityTaskCompletedRequest request -> {
        TaskToken token = PartitionRows.parseRow(TaskToken.parser(), request.getTaskToken());
        checkResult(request.getNamespace(), token.getWorkflowId(), request.getResult());
      }
      case RespondActivityTaskCompletedByIdRequest request ->
          checkResult(request.getNamespace(), request.getWorkflowId(), request.getResult());
      case SignalWorkflowExecutionRequest request ->
          checkWrite(
              request.getNamespace(),
              request.getWorkflowExecution().getWorkflowId(),
              request.getRequestId());
      case SignalWithStartWorkflowExecutionRequest request ->
          checkWrite(request.getNamespace(), request.getWorkflowId(), request.getRequestId());
      case StartWorkflowExecutionRequest request
          when call.response() instanceof StartWorkflowExecutionResponse response ->
          checkWrite(request.getNamespace(), request.getWorkflowId(), response.getRunId());
      case UpdateWorkflowExecutionRequest request
          when call.response() instanceof UpdateWorkflowExecutionResponse response
              && response.getOutcome().hasSuccess() ->
          checkWrite(
              request.getNamespace(),
              request.getWorkflowExecution().getWorkflowId(),
              response.getUpdateRef().getUpdateId());
      default -> {}
    }
  }

  @Override
  public void checkFinalState(FinalState state) {
    requiredWinners.forEach(
        (description, transitions) ->
            verify(
                transitions.stream()
                    .anyMatch(
                        transition ->
                            transition.getTree().getWinningTip().descendsFrom(transition)),
                "%s has rolled back",
                description));
  }

  private void checkResult(String namespace, String workflowId, Payloads result) {
    List<StoredTransition> completions =
        listTransitions(
            workflowId,
            record ->
                record.hasStep()
                    && isMultiSite(namespace, record.getStep().getActivityType())
                    && StoredTransition.getRecordedEvent(record)
                        .getActivityTaskCompletedEventAttributes()
                        .getResult()
                        .equals(result));
    if (!completions.isEmpty()) {
      requireConfirmed("the acknowledged result in " + completions.getFirst(), completions);
    }
  }

  /**
   * {@code id} is the ID of a run, of an update or of a signal's request. A late signal reached no
   * run.
   */
  private void checkWrite(String namespace, String workflowId, String id) {
    if (coversEveryWrite(namespace)) {
      requireConfirmed(
          "the acknowledged write %s of %s".formatted(id, workflowId),
          listTransitions(
              workflowId,
              record ->
                  record.getRunStarted().getRunId().equals(id)
                      || (record.getInput().getInputId().endsWith("/" + id)
                          && record.getInput().getDisposition()
                              != InputDisposition.INPUT_DISPOSITION_LATE)));
    }
  }

  private void requireConfirmed(String description, List<StoredTransition> transitions) {
    List<StoredTransition> replicated =
        transitions.stream()
            .filter(transition -> sites.stream().filter(transition::isStoredAt).count() > 1)
            .toList();
    verify(!replicated.isEmpty(), "no second site stores %s", description);
    requiredWinners.putIfAbsent(description, replicated);
  }

  private List<StoredTransition> listTransitions(
      String workflowId, Predicate<TransitionRecord> filter) {
    WorkflowTree tree = ledger.findTree(workflowId);
    if (tree == null) {
      return List.of();
    }
    return tree.getTransitions().stream()
        .filter(transition -> transition.getRecords().stream().anyMatch(filter))
        .toList();
  }

  private boolean isMultiSite(String namespace, String activityType) {
    return coversEveryWrite(namespace)
        || getSettings(namespace).getMultiSiteActivityTypes().getNamesList().contains(activityType);
  }

  private boolean coversEveryWrite(String namespace) {
    return getSettings(namespace).getDurability() == Durability.DURABILITY_MULTI_SITE;
  }

  private SettingsUpdate getSettings(String namespace) {
    return settingsByNamespace.getOrDefault(namespace, SettingsUpdate.getDefaultInstance());
  }
}
