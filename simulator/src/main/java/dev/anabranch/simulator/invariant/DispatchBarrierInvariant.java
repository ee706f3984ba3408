package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.anabranch.simulator.client.CallRecord;
import dev.anabranch.simulator.environment.Scheduler;
import dev.anabranch.simulator.ledger.RunEvent;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.TransitionLedger;
import dev.anabranch.simulator.ledger.WorkflowTree;

/**
 * No activity follows a control operation that loses. When a worker receives an activity, two sites
 * store each control operation up to the transition that scheduled it, and each unpause before its
 * start.
 */
final class DispatchBarrierInvariant implements Invariant {
  private final TransitionLedger ledger;
  private final WriteLog writes;
  private final ListMultimap<String, Delivery> deliveriesByWorkflowId = ArrayListMultimap.create();

  private record Delivery(RunEvent scheduledEvent, long timeNanos) {}

  DispatchBarrierInvariant(TransitionLedger ledger, WriteLog writes) {
    this.ledger = ledger;
    this.writes = writes;
  }

  @Override
  public void observeCall(CallRecord call) {
    for (DispatchedTask task : DispatchedTask.extractActivities(call, ledger)) {
      RunEvent scheduledEvent =
          task.getLastEvent().getEventById(task.token().getScheduledEventId());
      checkUnpauses(task.startTransition(), call.endNanos());
      deliveriesByWorkflowId.put(
          task.token().getWorkflowId(), new Delivery(scheduledEvent, call.endNanos()));
    }
  }

  @Override
  public void checkFinalState(FinalState state) {
    for (WorkflowTree tree : state.trees()) {
      for (ClientWrite write : writes.getWrites(tree)) {
        if (write.isControlOperation()) {
          writes.listEffects(write).forEach(effect -> checkLaterActivities(write, effect));
        }
      }
    }
  }

  private void checkUnpauses(StoredTransition start, long timeNanos) {
    for (StoredTransition transition : start.getBranch()) {
      verify(
          transition.getRecords().stream()
                  .noneMatch(record -> record.getCall().getCallId().startsWith("/unpause/"))
              || writes.wasReplicatedBefore(transition, timeNanos),
          "at %s, a worker received the activity of %s, which follows the unpause in the unreplicated %s",
          Scheduler.formatTime(timeNanos),
          start,
          transition);
    }
  }

  private void checkLaterActivities(ClientWrite write, StoredTransition effect) {
    boolean hasLost = !effect.getTree().getWinningTip().descendsFrom(effect);
    for (Delivery delivery : deliveriesByWorkflowId.get(write.workflowId())) {
      if (hasLost || !writes.wasReplicatedBefore(effect, delivery.timeNanos())) {
        verify(
            !delivery.scheduledEvent().getTransition().descendsFrom(effect),
            "at %s, a worker received the activity of %s, which follows the %s in the %s %s",
            Scheduler.formatTime(delivery.timeNanos()),
            delivery.scheduledEvent(),
            write,
            hasLost ? "losing" : "unreplicated",
            effect);
      }
    }
  }
}
