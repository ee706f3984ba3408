package dev.anabranch.server.partition;

import dev.anabranch.engine.activity.StandaloneActivityHandler;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.WorkflowHead;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.ActivityHeartbeatRecorded;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.server.partition.packing.RemovableDetails;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the stored heartbeats whose details no later state contains. The head names the last large
 * heartbeat of each pending activity. That is a hint: a rebuild or a change of leader can lose it,
 * and the details then stay until their run is deleted.
 */
public final class HeartbeatDetails {
  static final int MIN_TRACKED_BYTES = RemovableDetails.MIN_BYTES;

  private HeartbeatDetails() {}

  /**
   * Returns the heartbeats that {@code transition} supersedes. {@code run} is the state after it.
   */
  static List<TransitionId> trackTransition(
      WorkflowHead.Builder head, Transition transition, RunState run) {
    List<TransitionId> supersededIds = new ArrayList<>(0);
    if (head.getLastHeartbeatIdsCount() > 0) {
      listActivityIdsOfEarlierRuns(head, run).forEach(head::removeLastHeartbeatIds);
    }
    for (TransitionRecord record : transition.getRecordsList()) {
      if (record.hasActivityHeartbeatRecorded()) {
        ActivityHeartbeatRecorded heartbeat = record.getActivityHeartbeatRecorded();
        removeHeartbeat(head, heartbeat.getScheduledEventId(), supersededIds);
        int byteCount = heartbeat.getDetails().getSerializedSize();
        if (byteCount >= MIN_TRACKED_BYTES) {
          head.putLastHeartbeatIds(heartbeat.getScheduledEventId(), transition.getId());
          // Checkpoints are kept, so only bytes that are kept may cause one.
          head.setBytesSinceCheckpoint(head.getBytesSinceCheckpoint() - byteCount);
        }
      }
    }
    // A standalone activity keeps its last details after its end.
    if (head.getLastHeartbeatIdsCount() > 0 && !StandaloneActivityHandler.isStandalone(run)) {
      listEndedActivityIds(head, run).forEach(id -> removeHeartbeat(head, id, supersededIds));
    }
    return supersededIds;
  }

  /**
   * Returns {@code transition} without the details of its one heartbeat or, if it has none, without
   * the {@link RejectedArguments} of its one admission.
   */
  public static Transition removeDetails(Transition transition) {
    Transition.Builder builder = transition.toBuilder().setHeartbeatDetailsRemoved(true);
    boolean hasHeartbeat = hasHeartbeat(transition);
    for (TransitionRecord.Builder record : builder.getRecordsBuilderList()) {
      if (record.hasActivityHeartbeatRecorded()) {
        record.getActivityHeartbeatRecordedBuilder().clearDetails();
      } else if (record.hasUpdateAdmitted() && !hasHeartbeat) {
        record
            .getUpdateAdmittedBuilder()
            .getRequestBuilder()
            .getInputBuilder()
            .clearHeader()
            .clearArgs();
      }
    }
    return builder.build();
  }

  static boolean hasHeartbeat(Transition transition) {
    return transition.getRecordsList().stream()
        .anyMatch(TransitionRecord::hasActivityHeartbeatRecorded);
  }

  private static void removeHeartbeat(
      WorkflowHead.Builder head, long scheduledEventId, List<TransitionId> supersededIds) {
    if (head.containsLastHeartbeatIds(scheduledEventId)) {
      supersededIds.add(head.getLastHeartbeatIdsOrThrow(scheduledEventId));
      head.removeLastHeartbeatIds(scheduledEventId);
    }
  }

  /** A closed run keeps the details of the activities that it abandoned. */
  private static List<Long> listEndedActivityIds(WorkflowHead.Builder head, RunState run) {
    Set<Long> pendingIds =
        Stream.concat(run.getActivitiesList().stream(), run.getAbandonedActivitiesList().stream())
            .map(PendingActivity::getScheduledEventId)
            .collect(Collectors.toSet());
    return head.getLastHeartbeatIdsMap().keySet().stream()
        .filter(id -> !pendingIds.contains(id))
        .toList();
  }

  /** The last state of an earlier run keeps the details of its pending activities. */
  private static List<Long> listActivityIdsOfEarlierRuns(WorkflowHead.Builder head, RunState run) {
    return head.getLastHeartbeatIdsMap().entrySet().stream()
        .filter(
            last ->
                !run.hasFirstTransitionId()
                    || TransitionIds.isAfter(run.getFirstTransitionId(), last.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }
}
