package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.anabranch.protocol.admin.DeliverLateSignalRequest;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.simulator.client.CallRecord;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.TransitionLedger;
import java.util.List;

/**
 * After an acknowledged termination or deletion, no activity of an earlier run is dispatched. After
 * those or a cancellation by workflow ID, no earlier signal opens a run.
 */
final class StoppedWorkflowInvariant implements Invariant {
  private final TransitionLedger ledger;
  private final WriteLog writes;
  private final ListMultimap<String, CallRecord> deliveriesByInputId = ArrayListMultimap.create();

  StoppedWorkflowInvariant(TransitionLedger ledger, WriteLog writes) {
    this.ledger = ledger;
    this.writes = writes;
  }

  @Override
  public void observeCall(CallRecord call) {
    DispatchedTask.extractActivities(call, ledger).forEach(this::checkDispatch);
    if (call.request() instanceof DeliverLateSignalRequest delivery) {
      deliveriesByInputId.put(delivery.getInputId(), call);
    }
  }

  /** The signal that opens a run is the first input after the run's start. */
  @Override
  public void observeTransition(StoredTransition transition) {
    transition.getRecords().stream()
        .dropWhile(record -> !WriteLog.opensRun(record))
        .filter(TransitionRecord::hasInput)
        .findFirst()
        .filter(record -> record.getInput().hasOriginId())
        .ifPresent(record -> checkOpeningSignal(transition, record));
  }

  private void checkDispatch(DispatchedTask task) {
    StoredTransition dispatch = task.startTransition();
    for (ClientWrite stop : listStopsBefore(dispatch)) {
      boolean isStopped =
          stop.runId().isEmpty()
              ? getOpeningNanos(dispatch) < writes.getStartNanos(stop)
              : stop.runId().equals(task.token().getRunId());
      verify(
          !isStopped || stop.kind() == ClientWrite.Kind.CANCELLATION,
          "%s dispatches an activity after the acknowledged %s",
          dispatch,
          stop);
    }
  }

  private void checkOpeningSignal(StoredTransition opening, TransitionRecord record) {
    String requestId =
        record.getEvent().getWorkflowExecutionSignaledEventAttributes().getRequestId();
    // An operator's delivery to an open run is a new acceptance, whose rollback can reopen that
    // run.
    long deliveryNanos =
        WriteLog.findOrigin(opening, record)
            .filter(
                origin ->
                    !origin.equals(opening)
                        && origin.getRecords().stream()
                            .anyMatch(
                                each ->
                                    each.getInput()
                                            .getInputId()
                                            .equals(record.getInput().getInputId())
                                        && each.getInput().getOriginId().equals(origin.getId())))
            .filter(origin -> origin.getRecords().stream().noneMatch(WriteLog::opensRun))
            .filter(
                origin ->
                    deliveriesByInputId.get(record.getInput().getInputId()).stream()
                        .anyMatch(
                            delivery -> FinalRefusalInvariant.canHaveCaused(delivery, origin)))
            .map(StoredTransition::getCommitNanos)
            .orElse(Long.MIN_VALUE);
    for (ClientWrite stop : listStopsBefore(opening)) {
      long stopNanos = writes.getStartNanos(stop);
      verify(
          !stop.runId().isEmpty()
              || writes.wasAcknowledgedBefore(stop, deliveryNanos)
              || writes.getWrites(opening.getTree()).stream()
                  .filter(write -> write.id().equals(requestId))
                  .noneMatch(signal -> writes.wasAcknowledgedBefore(signal, stopNanos)),
          "%s opens a run for the signal %s, which preceded the acknowledged %s",
          opening,
          requestId,
          stop);
    }
  }

  private List<ClientWrite> listStopsBefore(StoredTransition transition) {
    return writes.getWrites(transition.getTree()).stream()
        .filter(
            write ->
                switch (write.kind()) {
                  case CANCELLATION, TERMINATION, DELETION -> true;
                  default -> false;
                })
        .filter(stop -> writes.wasAcknowledgedBefore(stop, transition.getCommitNanos()))
        .toList();
  }

  /** Returns the commit time of the last start or reset up to {@code tip}. */
  private static long getOpeningNanos(StoredTransition tip) {
    return tip.getBranch().reversed().stream()
        .filter(transition -> transition.getRecords().stream().anyMatch(WriteLog::opensRun))
        .findFirst()
        .orElseThrow()
        .getCommitNanos();
  }
}
