package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;
import static dev.anabranch.protocol.transition.ChildMode.CHILD_MODE_RUNNING;

import dev.anabranch.protocol.transition.RunStarted;
import dev.anabranch.protocol.transition.SuspensionChanged;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowMessage;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.WorkflowTree;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A workflow whose start is known to have lost dispatches nothing until it is adopted. Neither do
 * its descendants. The only delay allowed is that of one message from its parent.
 */
final class OrphanDispatchInvariant implements Invariant {
  private final Map<String, WorkflowTree> parentsByStartId = new HashMap<>();

  @Override
  public void observeTransition(StoredTransition transition) {
    for (TransitionRecord record : transition.getRecords()) {
      String startId = getStoppedStartId(record);
      if (!startId.isEmpty()) {
        parentsByStartId.put(startId, transition.getTree());
      }
    }
    if (!parentsByStartId.isEmpty() && startsTask(transition)) {
      checkDispatch(transition);
    }
  }

  private void checkDispatch(StoredTransition dispatch) {
    String startId = "";
    boolean isSuspendable = true;
    Map<String, Boolean> suspensionsByStartId = new HashMap<>();
    for (TransitionRecord record : listRecords(dispatch)) {
      if (record.hasRunStarted()) {
        RunStarted origin = record.getRunStarted();
        isSuspendable =
            origin.getIsSuspendable()
                || !origin.getParentMessageId().equals(origin.getLineage().getOriginRunId());
        startId =
            origin.getParentMessageId().isEmpty()
                ? origin.getRequestId()
                : origin.getParentMessageId();
      } else if (record.hasSuspensionChanged()) {
        SuspensionChanged change = record.getSuspensionChanged();
        suspensionsByStartId.put(change.getStartId(), change.getSuspended());
      }
    }
    verify(
        !suspensionsByStartId.getOrDefault(startId, false),
        "%s starts a task of a suspended run",
        dispatch);
    WorkflowTree parent = parentsByStartId.get(startId);
    StoredTransition parentTip = parent == null ? null : parent.findTip(dispatch.getOriginSite());
    verify(
        parentTip == null || !hasStoppedChild(parentTip, startId, isSuspendable),
        "%s starts a task, although its start has lost as of %s",
        dispatch,
        parentTip);
  }

  /**
   * Returns whether the branch has the loss of the start, no adoption and no unconfirmed command.
   */
  private static boolean hasStoppedChild(
      StoredTransition parentTip, String startId, boolean isSuspendable) {
    boolean isStopped = false;
    Set<String> unconfirmedIds = new HashSet<>();
    for (TransitionRecord record : listRecords(parentTip)) {
      WorkflowMessage message = record.getMessageEnqueued();
      if (message.hasChildModeCommand() && message.getChildMessageId().equals(startId)) {
        unconfirmedIds.add(message.getId());
        isStopped = false;
      } else if (!isSuspendable && message.getId().equals(startId)) {
        // Under format version 1, the repeated start alone adopts the child.
        isStopped = false;
      }
      isStopped |= getStoppedStartId(record).equals(startId);
      unconfirmedIds.remove(record.getMessageConfirmed().getMessageId());
    }
    return isStopped && unconfirmedIds.isEmpty();
  }

  /** Returns the start ID of the child that {@code record} orphans or stops, or an empty string. */
  private static String getStoppedStartId(TransitionRecord record) {
    if (record.getInput().hasOriginId()
        && record.getUndeliveredEvent().hasStartChildWorkflowExecutionInitiatedEventAttributes()) {
      return record.getInput().getChildMessageId();
    }
    WorkflowMessage message = record.getMessageEnqueued();
    return message.getChildModeCommand().getMode() == CHILD_MODE_RUNNING
        ? ""
        : message.getChildMessageId();
  }

  private static boolean startsTask(StoredTransition transition) {
    boolean startsWorkflowTask = false;
    for (TransitionRecord record : transition.getRecords()) {
      HistoryEvent event = StoredTransition.getRecordedEvent(record);
      startsWorkflowTask |= event.hasWorkflowTaskStartedEventAttributes();
      // The Started event of a transient task is recorded again when the task fails.
      startsWorkflowTask &= !event.hasWorkflowTaskFailedEventAttributes();
    }
    return startsWorkflowTask
        || transition.getRecords().stream().anyMatch(TransitionRecord::hasActivityAttemptStarted);
  }

  private static List<TransitionRecord> listRecords(StoredTransition tip) {
    return tip.getBranch().stream().flatMap(ancestor -> ancestor.getRecords().stream()).toList();
  }
}
