package dev.anabranch.engine.update;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ADMITTED;
import static io.temporal.api.enums.v1.UpdateAdmittedEventOrigin.UPDATE_ADMITTED_EVENT_ORIGIN_REAPPLY;

import com.google.protobuf.Any;
import dev.anabranch.engine.state.Fingerprints;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.InputIndex;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.state.CompletedUpdate;
import dev.anabranch.protocol.state.PendingUpdate;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.RunStateOrBuilder;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.RunStarted;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.WorkflowExecutionUpdateAdmittedEventAttributes;
import io.temporal.api.protocol.v1.Message;
import io.temporal.api.update.v1.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Views of the updates of a run. */
public final class Updates {
  static final int MAX_IN_FLIGHT_COUNT = 10;
  static final int MAX_TOTAL_COUNT = 2_000;
  private static final int MAX_ORIGIN_COUNT = 32;

  private Updates() {}

  public static @Nullable PendingUpdate findPendingUpdate(RunStateOrBuilder run, String updateId) {
    return Runs.findFirst(run.getUpdatesList(), update -> update.getUpdateId().equals(updateId));
  }

  public static @Nullable CompletedUpdate findCompletedUpdate(RunState run, String updateId) {
    return Runs.findFirst(
        run.getCompletedUpdatesList(), update -> update.getUpdateId().equals(updateId));
  }

  /** Returns whether {@code run} has admitted the update and has not rejected it. */
  public static boolean hasUpdate(RunState run, String updateId) {
    return findPendingUpdate(run, updateId) != null || findCompletedUpdate(run, updateId) != null;
  }

  public static boolean isAccepted(PendingUpdate update) {
    return update.getAcceptedEventId() != 0;
  }

  public static boolean hasUnacceptedUpdate(RunState run) {
    return Runs.findIndex(run.getUpdatesList(), update -> !isAccepted(update)) >= 0;
  }

  /** Returns whether an update that a losing branch accepted still awaits the worker. */
  public static boolean hasReinjectedUpdate(RunState run) {
    return run.getUpdatesList().stream().anyMatch(PendingUpdate::hasReinjection);
  }

  /** Returns whether the run has used nine tenths of its updates. */
  public static boolean isNearLimit(RunState run) {
    return run.getUpdatesCount() + run.getCompletedUpdatesCount() >= MAX_TOTAL_COUNT * 9 / 10;
  }

  /** Returns the updates whose requests the started workflow task carries. */
  public static List<String> getDeliveredUpdateIds(RunState run) {
    List<String> updateIds = new ArrayList<>();
    for (PendingUpdate update : run.getUpdatesList()) {
      if (update.getDelivered()) {
        updateIds.add(update.getUpdateId());
      }
    }
    return updateIds;
  }

  /** Returns the protocol messages of the started workflow task. */
  public static List<Message> createRequestMessages(RunState run) {
    List<Message> messages = new ArrayList<>();
    for (PendingUpdate update : run.getUpdatesList()) {
      if (update.getDelivered() && !update.getInHistory()) {
        messages.add(
            Message.newBuilder()
                .setId(update.getUpdateId() + "/request")
                .setProtocolInstanceId(update.getUpdateId())
                .setEventId(run.getWorkflowTask().getStartedEventId() - 1)
                .setBody(Any.pack(update.getRequest()))
                .build());
      }
    }
    return messages;
  }

  public static HistoryEvent toAdmittedEvent(Request request) {
    return HistoryEvent.newBuilder()
        .setEventType(EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ADMITTED)
        .setWorkflowExecutionUpdateAdmittedEventAttributes(
            WorkflowExecutionUpdateAdmittedEventAttributes.newBuilder()
                .setRequest(request)
                .setOrigin(UPDATE_ADMITTED_EVENT_ORIGIN_REAPPLY))
        .build();
  }

  /** Returns the request in an Admitted or an Accepted event, or null. */
  public static @Nullable Request findRequest(HistoryEvent event) {
    if (event.hasWorkflowExecutionUpdateAdmittedEventAttributes()) {
      return event.getWorkflowExecutionUpdateAdmittedEventAttributes().getRequest();
    }
    var accepted = event.getWorkflowExecutionUpdateAcceptedEventAttributes();
    return accepted.hasAcceptedRequest() ? accepted.getAcceptedRequest() : null;
  }

  /** Returns the permanent ID of an update to the chain of {@code run}. */
  public static String getInputId(RunState run, String updateId) {
    return InputIds.forUpdate(run.getOrigin().getLineage().getOriginRunId(), updateId);
  }

  /**
   * Returns the IDs under which the chain of {@code run} can have an update, newest first. A reset
   * that excluded the update hides the ID of that time and all older ones.
   */
  public static List<String> listInputIds(RunState run, String updateId) {
    return listOriginRunIds(run).stream()
        .map(originRunId -> InputIds.forUpdate(originRunId, updateId))
        .takeWhile(id -> !run.getOrigin().getExcludedUpdateHashesList().contains(hashInputId(id)))
        .toList();
  }

  private static long hashInputId(String inputId) {
    return Fingerprints.putString(Fingerprints.createHasher(), inputId).hash().asLong();
  }

  /**
   * Returns the runs from which the input IDs of the updates of {@code run} and its predecessors
   * derive.
   */
  private static List<String> listOriginRunIds(RunState run) {
    RunStarted origin = run.getOrigin();
    return Stream.concat(
            Stream.of(origin.getLineage().getOriginRunId()),
            origin.getEarlierOriginRunIdsList().stream())
        .limit(MAX_ORIGIN_COUNT)
        .toList();
  }

  /** Returns the ID of the call receipt with which the chain of {@code run} rejects an update. */
  public static String getRejectionCallId(RunState run, String updateId) {
    return "rejection/" + Runs.getFirstRunId(run) + "/" + updateId;
  }

  /** Returns the record with which the chain of {@code run} took an update, if it has one. */
  public static @Nullable InputOccurrence findDelivery(
      RunState run, String updateId, InputIndex inputs) {
    String inputId = findDeliveredInputId(run, updateId, inputs);
    return inputId == null ? null : inputs.findInput(inputId);
  }

  /** Returns the input ID of the record that {@link #findDelivery} returns. */
  public static @Nullable String findDeliveredInputId(
      RunState run, String updateId, InputIndex inputs) {
    for (String inputId : listInputIds(run, updateId)) {
      InputOccurrence occurrence = inputs.findInput(inputId);
      if (occurrence != null
          && occurrence.getDisposition() == InputDisposition.INPUT_DISPOSITION_DELIVERED) {
        return inputId;
      }
    }
    return null;
  }

  /** Returns whether {@code run} itself has accepted the update. */
  public static boolean hasAccepted(RunState run, String updateId) {
    PendingUpdate pending = findPendingUpdate(run, updateId);
    return pending == null ? findCompletedUpdate(run, updateId) != null : isAccepted(pending);
  }
}
