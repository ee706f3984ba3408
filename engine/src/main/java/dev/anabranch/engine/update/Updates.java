package dev.anabranch.engine.update;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ADMITTED;
import static io.temporal.api.enums.v1.UpdateAdmittedEventOrigin.UPDATE_ADMITTED_EVENT_ORIGIN_REAPPLY;

import com.google.protobuf.Any;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.state.CompletedUpdate;
import dev.anabranch.protocol.state.PendingUpdate;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.RunStateOrBuilder;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.WorkflowExecutionUpdateAdmittedEventAttributes;
import io.temporal.api.protocol.v1.Message;
import io.temporal.api.update.v1.Request;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Views of the updates of a run. */
public final class Updates {
  static final int MAX_IN_FLIGHT_COUNT = 10;
  static final int MAX_TOTAL_COUNT = 2_000;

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

  /**
   * Returns whether a copy of the closed {@code run} would resume an update whose failure a client
   * can have received: one that the close interrupted, or a reapplied one that the last task
   * rejected.
   */
  public static boolean canReopeningChangeOutcome(RunState run) {
    return run.getUpdatesList().stream()
            .anyMatch(update -> isAccepted(update) || update.getInHistory())
        || (run.getRejectedUpdatesCount() > 0 && !run.getOrigin().getBaseRunId().isEmpty());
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

  /** Returns whether {@code run} itself has accepted the update. */
  public static boolean hasAccepted(RunState run, String updateId) {
    PendingUpdate pending = findPendingUpdate(run, updateId);
    return pending == null ? findCompletedUpdate(run, updateId) != null : isAccepted(pending);
  }
}
