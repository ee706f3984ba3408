package dev.anabranch.simulator.invariant;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.simulator.client.CallRecord;
import dev.anabranch.simulator.client.JobRequests;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.WorkflowTree;
import dev.anabranch.simulator.worker.Commands;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.ExecuteMultiOperationResponse;
import io.temporal.api.workflowservice.v1.PollWorkflowExecutionUpdateResponse;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Records the attempts of each client's write, and the transitions that hold its effect. */
final class WriteLog implements Invariant {
  private final List<String> sites;
  private final ListMultimap<ClientWrite, CallRecord> attemptsByWrite =
      MultimapBuilder.hashKeys().arrayListValues().build();
  private final SetMultimap<String, ClientWrite> writesByWorkflowId = LinkedHashMultimap.create();
  private final SetMultimap<EffectKey, StoredTransition> effects = LinkedHashMultimap.create();

  private final ListMultimap<String, CallRecord> pollsByUpdateId = ArrayListMultimap.create();

  private record EffectKey(String workflowId, String writeId) {}

  WriteLog(List<String> sites) {
    this.sites = sites;
  }

  /** Returns the update's part of a response, or the default instance. */
  static UpdateWorkflowExecutionResponse getUpdateResponse(CallRecord call) {
    return switch (call.response()) {
      case UpdateWorkflowExecutionResponse update -> update;
      case ExecuteMultiOperationResponse both -> both.getResponses(1).getUpdateWorkflow();
      case PollWorkflowExecutionUpdateResponse poll ->
          UpdateWorkflowExecutionResponse.newBuilder()
              .setUpdateRef(poll.getUpdateRef())
              .setStage(poll.getStage())
              .setOutcome(poll.getOutcome())
              .build();
      case null, default -> UpdateWorkflowExecutionResponse.getDefaultInstance();
    };
  }

  /** Returns whether the workflow's validator has rejected the update of {@code call}. */
  static boolean isRejection(CallRecord call) {
    return getUpdateResponse(call).getOutcome().getFailure().equals(Commands.REJECTION_FAILURE);
  }

  static Optional<StoredTransition> findOrigin(
      StoredTransition transition, TransitionRecord record) {
    return Optional.ofNullable(
        transition.getTree().findTransition(record.getInput().getOriginId()));
  }

  /** Returns whether {@code record} is a start or a reset, and not the continuation of a run. */
  static boolean opensRun(TransitionRecord record) {
    return record.hasRunStarted() && record.getRunStarted().getLineage().getRunIndex() == 0;
  }

  @Override
  public void observeCall(CallRecord call) {
    if (call.response() instanceof PollWorkflowExecutionUpdateResponse poll) {
      pollsByUpdateId.put(poll.getUpdateRef().getUpdateId(), call);
    }
    ClientWrite write = ClientWrite.findInCall(call);
    if (write != null) {
      attemptsByWrite.put(write, call);
      writesByWorkflowId.put(write.workflowId(), write);
    }
  }

  @Override
  public void observeTransition(StoredTransition transition) {
    String workflowId = transition.getTree().getWorkflowId();
    Stream<String> writeIds =
        workflowId.startsWith(ClientWrite.JOB_PREFIX)
            ? JobRequests.extractNotes(transition.getTransition()).stream()
            : transition.getRecords().stream().map(WriteLog::getWriteId);
    writeIds
        .filter(writeId -> !writeId.isEmpty())
        .forEach(writeId -> effects.put(new EffectKey(workflowId, writeId), transition));
  }

  Set<ClientWrite> getWrites(WorkflowTree tree) {
    return writesByWorkflowId.get(tree.getWorkflowId());
  }

  /** Returns the attempts in the order in which they ended. */
  List<CallRecord> getAttempts(ClientWrite write) {
    return attemptsByWrite.get(write);
  }

  List<CallRecord> listSuccessfulAttempts(ClientWrite write) {
    return getAttempts(write).stream().filter(attempt -> attempt.error() == null).toList();
  }

  /** Returns the successful attempts, and the polls for the outcome of an update. */
  List<CallRecord> listAnswers(ClientWrite write) {
    return Stream.concat(
            listSuccessfulAttempts(write).stream(), pollsByUpdateId.get(write.id()).stream())
        .toList();
  }

  /** Returns when the first attempt began. */
  long getStartNanos(ClientWrite write) {
    return getAttempts(write).stream().mapToLong(CallRecord::startNanos).min().orElseThrow();
  }

  boolean wasAcknowledgedBefore(ClientWrite write, long timeNanos) {
    return listSuccessfulAttempts(write).stream().anyMatch(call -> call.endNanos() < timeNanos);
  }

  /** Returns, for each branch on which {@code write} took effect, the first such transition. */
  List<StoredTransition> listEffects(ClientWrite write) {
    List<StoredTransition> firstEffects = new ArrayList<>();
    for (StoredTransition effect : effects.get(new EffectKey(write.workflowId(), write.id()))) {
      if (firstEffects.stream().noneMatch(effect::descendsFrom)) {
        firstEffects.add(effect);
      }
    }
    return firstEffects;
  }

  /** Returns whether a second site had stored {@code transition} before {@code timeNanos}. */
  boolean wasReplicatedBefore(StoredTransition transition, long timeNanos) {
    return sites.stream().filter(site -> transition.wasStoredBefore(site, timeNanos)).count() > 1;
  }

  /** Returns the {@link ClientWrite#id} of the write that {@code record} applies, if any. */
  static String getWriteId(TransitionRecord record) {
    HistoryEvent event = record.hasBufferedEvent() ? record.getBufferedEvent() : record.getEvent();
    return switch (event.getEventType()) {
      case EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED ->
          event.getWorkflowExecutionSignaledEventAttributes().getRequestId();
      case EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED ->
          event.getWorkflowExecutionUpdateAcceptedEventAttributes().getProtocolInstanceId();
      case EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED ->
          event.getWorkflowExecutionCancelRequestedEventAttributes().getCause();
      case EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED ->
          event.getWorkflowExecutionTerminatedEventAttributes().getReason();
      default ->
          record.hasActivityModified()
              ? ClientWrite.getOptionsId(record.getActivityModified().getOptions())
              : record.getRunStarted().getRequestId();
    };
  }
}
