package dev.anabranch.engine.run;

import static com.google.common.base.Preconditions.checkState;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_UPSERT_WORKFLOW_SEARCH_ATTRIBUTES;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_OPTIONS_UPDATED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_STARTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_PROPERTIES_MODIFIED;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_RUNNING;

import com.google.protobuf.ByteString;
import dev.anabranch.engine.activity.CompletedInputs;
import dev.anabranch.engine.activity.StandaloneActivityHandler;
import dev.anabranch.engine.child.ChainOrigins;
import dev.anabranch.engine.state.Fingerprints;
import dev.anabranch.engine.state.RollbackTermination;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Times;
import dev.anabranch.engine.versioning.VersioningApplier;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.RunStateOrBuilder;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.RunDeleted;
import dev.anabranch.protocol.transition.RunStarted;
import io.temporal.api.common.v1.Memo;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.SearchAttributes;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Applies the records that start, annotate, close and delete a run. */
public final class RunApplier {
  private static final int MAX_ATTACHED_REQUEST_COUNT = 100;
  private static final List<ByteString> REMOVAL_VALUES =
      List.of(ByteString.EMPTY, ByteString.copyFromUtf8("null"), ByteString.copyFromUtf8("[]"));

  private RunApplier() {}

  public static void applyRunStarted(WorkflowState.Builder state, RunStarted started) {
    checkState(
        !Runs.isOpen(state.getRunOrBuilder()),
        "Workflow %s starts run %s while another run is open",
        state.getWorkflowId(),
        started.getRunId());
    RunState.Builder run =
        RunState.newBuilder()
            .setRunId(started.getRunId())
            .setStatus(WORKFLOW_EXECUTION_STATUS_RUNNING)
            .setOrigin(started)
            .setStartTimeMillis(state.getTimestampMillis())
            .setNextEventId(1)
            .setFirstTransitionId(state.getTipId())
            .setTransitionCount(1)
            .setLastStepKey(Fingerprints.getInitialStepKey(started.getRunId()));
    if (!started.getBaseRunId().isEmpty()) {
      // The reset copies or reapplies the signals of the run that it replaces.
      run.setResetTimeMillis(state.getTimestampMillis())
          .setReinjectedEventCount(state.getRunOrBuilder().getReinjectedEventCount())
          .setReinjectedBytes(state.getRunOrBuilder().getReinjectedBytes());
    }
    if (started.getLineage().getRunIndex() > 0 || !started.getBaseRunId().isEmpty()) {
      Runs.findChainStart(state.getRunOrBuilder()).ifPresent(run::setChainStart);
    }
    if (started.getLineage().getRunIndex() > 0) {
      run.addAllTerminatedOrphanIds(state.getRunOrBuilder().getTerminatedOrphanIdsList());
      run.setContinuesScheduledRun(ChainOrigins.isScheduledChain(state.getRun()));
    }
    state.setRun(run).clearDeletedRunId();
  }

  public static void applyRunDeleted(WorkflowState.Builder state, RunDeleted deleted) {
    if (deleted.getRunId().equals(state.getRunOrBuilder().getRunId())) {
      state
          .setDeletedParentMessageId(state.getRunOrBuilder().getOrigin().getParentMessageId())
          .setDeletedRun(summarizeRun(state))
          .clearRun()
          .clearOrphanedStartId()
          .clearCompletedInputs()
          .clearSalvagedInputs()
          .clearEvictedResultBound()
          .setDeletedRunId(deleted.getRunId());
    }
  }

  private static RunState summarizeRun(WorkflowState.Builder state) {
    RunState run = state.getRun();
    RunState.Builder summary =
        RunState.newBuilder()
            .setRunId(run.getRunId())
            .setStatus(run.getStatus())
            .setOrigin(run.getOrigin())
            .setMinResultVersion(CompletedInputs.computeMinResultVersion(state))
            .addAllAttachedRequestIds(run.getAttachedRequestIdsList());
    summary.getStartBuilder().setFirstExecutionRunId(Runs.getFirstRunId(run));
    if (RollbackTermination.ORPHAN.matchesEvent(run.getCloseEvent())) {
      summary.setCloseEvent(run.getCloseEvent());
    }
    return summary.build();
  }

  /** Applies an event that concerns the run as a whole. */
  public static void applyEvent(RunState.Builder run, HistoryEvent event) {
    switch (event.getEventType()) {
      case EVENT_TYPE_WORKFLOW_EXECUTION_STARTED -> applyStarted(run, event);
      case EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED -> {
        // A buffered signal is counted when it enters the history.
        if (event.getEventId() != 0) {
          run.setSignalCount(run.getSignalCount() + 1);
        }
      }
      case EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED -> applyCancelRequested(run, event);
      case EVENT_TYPE_WORKFLOW_EXECUTION_OPTIONS_UPDATED -> applyOptionsUpdated(run, event);
      case EVENT_TYPE_WORKFLOW_EXECUTION_PAUSED ->
          run.getPauseBuilder()
              .setIdentity(event.getWorkflowExecutionPausedEventAttributes().getIdentity())
              .setReason(event.getWorkflowExecutionPausedEventAttributes().getReason())
              .setPausedTime(event.getEventTime());
      case EVENT_TYPE_WORKFLOW_EXECUTION_UNPAUSED -> run.clearPause();
      case EVENT_TYPE_UPSERT_WORKFLOW_SEARCH_ATTRIBUTES -> {
        var upserted =
            event.getUpsertWorkflowSearchAttributesEventAttributes().getSearchAttributes();
        run.setSearchAttributes(
            SearchAttributes.newBuilder()
                .putAllIndexedFields(
                    mergeFields(
                        run.getSearchAttributes().getIndexedFieldsMap(),
                        upserted.getIndexedFieldsMap())));
      }
      case EVENT_TYPE_WORKFLOW_PROPERTIES_MODIFIED -> {
        Memo upserted = event.getWorkflowPropertiesModifiedEventAttributes().getUpsertedMemo();
        // In place, because a reset or a fold applies thousands of these to one builder.
        Memo.Builder memo = run.getMemoBuilder();
        upserted
            .getFieldsMap()
            .forEach(
                (name, value) -> {
                  if (REMOVAL_VALUES.contains(value.getData())) {
                    memo.removeFields(name);
                  } else {
                    memo.putFields(name, value);
                  }
                });
      }
      default -> applyClosed(run, event);
    }
  }

  private static void applyStarted(RunState.Builder run, HistoryEvent event) {
    var attributes = event.getWorkflowExecutionStartedEventAttributes();
    var retained = attributes.toBuilder().clearPrevAutoResetPoints();
    if (!attributes.hasRetryPolicy() && attributes.getCronSchedule().isEmpty()) {
      retained.clearInput().clearHeader().clearMemo().clearSearchAttributes();
    }
    if (run.getResetTimeMillis() != 0) {
      // The timeouts of a reset run count from the reset.
      retained.clearFirstWorkflowTaskBackoff();
      RunTimeouts.setExpirationTime(retained, run.getResetTimeMillis());
      run.setOriginalStartTimeMillis(Times.toMillis(event.getEventTime()));
    }
    run.setStart(retained);
    VersioningApplier.applyRunStarted(run, attributes);
    if (Runs.getExecutionTimeMillis(run) > run.getStartTimeMillis()) {
      run.setFirstTaskTimeMillis(Runs.getExecutionTimeMillis(run));
    }
    if (attributes.hasMemo()) {
      run.setMemo(attributes.getMemo());
    }
    if (attributes.hasSearchAttributes()) {
      run.setSearchAttributes(attributes.getSearchAttributes());
    }
    if (event.hasUserMetadata()) {
      run.setUserMetadata(event.getUserMetadata());
    }
  }

  private static void applyCancelRequested(RunState.Builder run, HistoryEvent event) {
    run.setCancelRequested(true);
    if (StandaloneActivityHandler.isStandalone(run)) {
      String reason = event.getWorkflowExecutionCancelRequestedEventAttributes().getCause();
      run.setStandaloneActivity(run.getStandaloneActivity().toBuilder().setCancelReason(reason));
    }
  }

  private static void applyOptionsUpdated(RunState.Builder run, HistoryEvent event) {
    var attributes = event.getWorkflowExecutionOptionsUpdatedEventAttributes();
    VersioningApplier.applyOptionsUpdated(run, attributes);
    String requestId = attributes.getAttachedRequestId();
    if (requestId.isEmpty() || run.getAttachedRequestIdsList().contains(requestId)) {
      return;
    }
    List<String> requestIds = new ArrayList<>(run.getAttachedRequestIdsList());
    requestIds.add(requestId);
    int firstIndex = Math.max(0, requestIds.size() - MAX_ATTACHED_REQUEST_COUNT);
    run.clearAttachedRequestIds()
        .addAllAttachedRequestIds(requestIds.subList(firstIndex, requestIds.size()));
  }

  private static void applyClosed(RunState.Builder run, HistoryEvent event) {
    if (StandaloneActivityHandler.isStandalone(run) && run.getActivitiesCount() > 0) {
      run.setStandaloneActivity(
          run.getStandaloneActivity().toBuilder().setLastState(run.getActivities(0)));
    }
    for (PendingActivity activity : run.getActivitiesList()) {
      run.addAbandonedActivities(
          activity.toBuilder()
              .setAttributes(activity.getAttributes().toBuilder().clearInput().clearHeader()));
    }
    run.setStatus(CloseEvents.getStatus(event))
        .setCloseEvent(event)
        .setReopenable(isReopenable(run, event))
        .clearWorkflowTask()
        .clearPause()
        .clearFirstTaskTimeMillis()
        .clearBufferedEvents()
        .clearActivities()
        .clearTimers()
        .addAllUnstartedChildren(
            run.getChildrenList().stream().filter(child -> child.getRunId().isEmpty()).toList())
        .clearChildren()
        .clearExternalRequests()
        .clearMessageFingerprints();
  }

  private static boolean isReopenable(RunStateOrBuilder run, HistoryEvent closeEvent) {
    boolean closedItself =
        closeEvent.hasWorkflowExecutionCompletedEventAttributes()
            || closeEvent.hasWorkflowExecutionFailedEventAttributes()
            || closeEvent.hasWorkflowExecutionCanceledEventAttributes();
    boolean wasOnlyCommand = closeEvent.getEventId() == run.getPreviousStartedEventId() + 2;
    return closedItself
        && wasOnlyCommand
        && CloseEvents.getNextRunId(closeEvent).isEmpty()
        && !run.getStart().hasParentWorkflowExecution()
        && run.getActivitiesCount() == 0
        && run.getChildrenCount() == 0
        && run.getExternalRequestsCount() == 0;
  }

  /** A null or an empty list removes a field. */
  private static Map<String, Payload> mergeFields(
      Map<String, Payload> fields, Map<String, Payload> upsertedFields) {
    Map<String, Payload> merged = new TreeMap<>(fields);
    upsertedFields.forEach(
        (name, value) -> {
          if (REMOVAL_VALUES.contains(value.getData())) {
            merged.remove(name);
          } else {
            merged.put(name, value);
          }
        });
    return merged;
  }
}
