package dev.anabranch.engine.update;

import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.CompletedUpdate;
import dev.anabranch.protocol.state.PendingUpdate;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.RunStateOrBuilder;
import dev.anabranch.protocol.transition.UpdateAdmitted;
import dev.anabranch.protocol.transition.UpdateRejected;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.update.v1.Request;
import java.util.function.UnaryOperator;

/** Applies the records and events of updates. */
public final class UpdateApplier {
  private UpdateApplier() {}

  public static void applyAdmitted(
      RunState.Builder run, UpdateAdmitted admitted, long failoverVersion) {
    String updateId = admitted.getRequest().getMeta().getUpdateId();
    int rejectionIndex =
        Runs.findIndex(
            run.getRejectedUpdatesList(), rejected -> rejected.getUpdateId().equals(updateId));
    if (rejectionIndex >= 0) {
      run.removeRejectedUpdates(rejectionIndex);
    }
    putUpdate(
        run,
        updateId,
        update -> {
          update
              .setRequest(admitted.getRequest())
              .setAdmissionVersion(failoverVersion)
              .setNamesRun(admitted.getNamesRun());
          return admitted.hasReinjection()
              ? update.setReinjection(admitted.getReinjection())
              : update;
        });
  }

  public static void applyAdmittedEvent(RunState.Builder run, HistoryEvent event) {
    Request request = event.getWorkflowExecutionUpdateAdmittedEventAttributes().getRequest();
    putUpdate(
        run,
        request.getMeta().getUpdateId(),
        update -> update.setRequest(request).setInHistory(true));
  }

  public static void applyAccepted(RunState.Builder run, HistoryEvent event) {
    putUpdate(
        run,
        event.getWorkflowExecutionUpdateAcceptedEventAttributes().getProtocolInstanceId(),
        update ->
            update
                .clearRequest()
                .clearDelivered()
                .clearAdmissionVersion()
                .clearNamesRun()
                .clearReinjection()
                .setAcceptedEventId(event.getEventId()));
  }

  public static void applyCompleted(
      RunState.Builder run, HistoryEvent event, TransitionId transitionId) {
    String updateId =
        event.getWorkflowExecutionUpdateCompletedEventAttributes().getMeta().getUpdateId();
    run.removeUpdates(findIndex(run, updateId))
        .addCompletedUpdates(
            CompletedUpdate.newBuilder()
                .setUpdateId(updateId)
                .setEventId(event.getEventId())
                .setTransitionId(transitionId));
  }

  /** A record without a failure withdraws the update, and leaves no outcome. */
  public static void applyRejected(RunState.Builder run, UpdateRejected rejected) {
    run.removeUpdates(findIndex(run, rejected.getUpdateId()));
    if (rejected.hasFailure()) {
      run.addRejectedUpdates(rejected);
    }
  }

  /** A workflow task that starts carries every update that awaits the worker. */
  public static void markDelivered(RunState.Builder run) {
    for (int index = 0; index < run.getUpdatesCount(); index++) {
      PendingUpdate update = run.getUpdates(index);
      if (!Updates.isAccepted(update)) {
        run.setUpdates(index, update.toBuilder().setDelivered(true));
      }
    }
  }

  private static void putUpdate(
      RunState.Builder run, String updateId, UnaryOperator<PendingUpdate.Builder> change) {
    int index = findIndex(run, updateId);
    if (index < 0) {
      run.addUpdates(change.apply(PendingUpdate.newBuilder().setUpdateId(updateId)));
    } else {
      run.setUpdates(index, change.apply(run.getUpdates(index).toBuilder()));
    }
  }

  private static int findIndex(RunStateOrBuilder run, String updateId) {
    return Runs.findIndex(run.getUpdatesList(), update -> update.getUpdateId().equals(updateId));
  }
}
