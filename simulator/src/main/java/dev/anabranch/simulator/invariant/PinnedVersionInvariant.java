package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;
import static io.temporal.api.enums.v1.VersioningBehavior.VERSIONING_BEHAVIOR_PINNED;

import com.google.protobuf.Message;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.simulator.client.CallRecord;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.TransitionLedger;
import io.temporal.api.deployment.v1.WorkerDeploymentOptions;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflow.v1.VersioningOverride;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import java.util.ArrayList;
import java.util.List;

/** A task of a pinned run reaches only the workers of the version that the run's history names. */
final class PinnedVersionInvariant implements Invariant {
  private final TransitionLedger ledger;
  private boolean hasVersionedWorkers;

  PinnedVersionInvariant(TransitionLedger ledger) {
    this.ledger = ledger;
  }

  @Override
  public void observeCall(CallRecord call) {
    String workerBuildId = getDeploymentOptions(call.request()).getBuildId();
    hasVersionedWorkers |= !workerBuildId.isEmpty();
    if (!hasVersionedWorkers) {
      return;
    }
    for (DispatchedTask task : DispatchedTask.extractTasks(call, ledger)) {
      String pinnedBuildId = getPinnedBuildId(listEvents(task));
      verify(
          pinnedBuildId.isEmpty() || pinnedBuildId.equals(workerBuildId),
          "%s starts a task on build '%s', but its run is pinned to '%s'",
          task.startTransition(),
          workerBuildId,
          pinnedBuildId);
    }
  }

  /** Returns the run's history, followed by the events that are still buffered. */
  private static List<HistoryEvent> listEvents(DispatchedTask task) {
    List<HistoryEvent> events = new ArrayList<>();
    for (StoredTransition transition : task.startTransition().getBranch()) {
      for (TransitionRecord record : transition.getRecords()) {
        if (record.hasBufferedEvent()) {
          events.add(record.getBufferedEvent());
        } else if (record.hasBufferFlushed() || record.hasRunStarted()) {
          events.clear();
        }
      }
    }
    events.addAll(0, task.getLastEvent().getHistory());
    return events;
  }

  private static String getPinnedBuildId(List<HistoryEvent> events) {
    var start = events.getFirst().getWorkflowExecutionStartedEventAttributes();
    String buildId = start.getInheritedPinnedVersion().getBuildId();
    VersioningOverride override = start.getVersioningOverride();
    for (HistoryEvent event : events) {
      var completed = event.getWorkflowTaskCompletedEventAttributes();
      var updated = event.getWorkflowExecutionOptionsUpdatedEventAttributes();
      if (event.hasWorkflowTaskCompletedEventAttributes()) {
        boolean isPinned = completed.getVersioningBehavior() == VERSIONING_BEHAVIOR_PINNED;
        buildId = isPinned ? completed.getDeploymentVersion().getBuildId() : "";
      } else if (updated.hasVersioningOverride() || updated.getUnsetVersioningOverride()) {
        override = updated.getVersioningOverride();
      }
    }
    return override.getSerializedSize() > 0
        ? override.getPinned().getVersion().getBuildId()
        : buildId;
  }

  private static WorkerDeploymentOptions getDeploymentOptions(Message request) {
    return switch (request) {
      case PollWorkflowTaskQueueRequest poll -> poll.getDeploymentOptions();
      case PollActivityTaskQueueRequest poll -> poll.getDeploymentOptions();
      case RespondWorkflowTaskCompletedRequest completion -> completion.getDeploymentOptions();
      case StartWorkflowExecutionRequest start -> start.getEagerWorkerDeploymentOptions();
      default -> WorkerDeploymentOptions.getDefaultInstance();
    };
  }
}
