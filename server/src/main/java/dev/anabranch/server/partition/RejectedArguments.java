package dev.anabranch.server.partition;

import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.update.Updates;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.WorkflowHead;
import dev.anabranch.protocol.state.PendingUpdate;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.UpdateAdmitted;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the stored admissions whose update was rejected, so that no later state and no event has
 * their arguments. They are freed like {@link HeartbeatDetails}, and the head's list is as much a
 * hint.
 */
final class RejectedArguments {
  private RejectedArguments() {}

  /** Returns the admissions that {@code transition} rejects. {@code run} is the state after it. */
  static List<TransitionId> trackTransition(
      WorkflowHead.Builder head, Transition transition, RunState run) {
    if (head.getAdmissionIdsCount() == 0 && run.getUpdatesCount() == 0) {
      return List.of();
    }
    List<TransitionId> rejectedIds = new ArrayList<>(0);
    for (String updateId : List.copyOf(head.getAdmissionIdsMap().keySet())) {
      TransitionId admissionId = head.getAdmissionIdsOrThrow(updateId);
      // The last state of an earlier run keeps its pending updates.
      boolean isOfRun =
          run.hasFirstTransitionId()
              && !TransitionIds.isAfter(run.getFirstTransitionId(), admissionId);
      boolean isRejected = isOfRun && rejectsUpdate(transition, updateId);
      if (isRejected) {
        rejectedIds.add(admissionId);
      }
      if (isRejected || !isOfRun || !awaitsVerdict(run, updateId)) {
        head.removeAdmissionIds(updateId);
      }
    }
    if (run.getUpdatesCount() > 0) {
      trackAdmission(head, transition);
    }
    return rejectedIds;
  }

  private static void trackAdmission(WorkflowHead.Builder head, Transition transition) {
    List<TransitionRecord> admissions =
        transition.getRecordsList().stream().filter(TransitionRecord::hasUpdateAdmitted).toList();
    if (admissions.size() != 1 || HeartbeatDetails.hasHeartbeat(transition)) {
      return;
    }
    UpdateAdmitted admitted = admissions.getFirst().getUpdateAdmitted();
    int byteCount = admitted.getRequest().getInput().getSerializedSize();
    // A re-injected update is an input, whose copy a report or a further rollback can need.
    if (byteCount >= HeartbeatDetails.MIN_TRACKED_BYTES && !admitted.hasReinjection()) {
      head.putAdmissionIds(admitted.getRequest().getMeta().getUpdateId(), transition.getId());
      // A checkpoint would keep the arguments. Those of an accepted update count in its event.
      head.setBytesSinceCheckpoint(head.getBytesSinceCheckpoint() - byteCount);
    }
  }

  private static boolean rejectsUpdate(Transition transition, String updateId) {
    return transition.getRecordsList().stream()
        .anyMatch(record -> record.getUpdateRejected().getUpdateId().equals(updateId));
  }

  private static boolean awaitsVerdict(RunState run, String updateId) {
    PendingUpdate update = Updates.findPendingUpdate(run, updateId);
    return update != null && !Updates.isAccepted(update);
  }
}
