package dev.anabranch.engine.reconciliation;

import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_DELIVERED;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_DISCARDED;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_LATE;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_REFUSED;

import com.google.rpc.Code;
import dev.anabranch.engine.child.ChainOrigins;
import dev.anabranch.engine.child.ChildResults;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.message.RolledBackMessages;
import dev.anabranch.engine.request.RequestTable;
import dev.anabranch.engine.run.ResetBase;
import dev.anabranch.engine.run.ResetHandler;
import dev.anabranch.engine.run.StartHandler;
import dev.anabranch.engine.run.StopMarkers;
import dev.anabranch.engine.signal.RefusedSignals;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.RollbackTermination;
import dev.anabranch.engine.state.Times;
import dev.anabranch.engine.task.EventBuffer;
import dev.anabranch.engine.task.WorkflowTaskCompletionHandler;
import dev.anabranch.engine.task.WorkflowTaskFailures;
import dev.anabranch.engine.task.WorkflowTaskScheduler;
import dev.anabranch.engine.timer.TimerHandler;
import dev.anabranch.engine.update.Updates;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowInput;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Accounts on the winning branch for an input that only losing branches have (R7).
 *
 * <p>Every call appends exactly one record with the input's ID, and no limit applies. A signal goes
 * to the open run of the workflow ID. A control operation is only recorded.
 */
public final class ReinjectionHandler {
  private static final String REOPEN_REASON = "A signal accepted before a failover has arrived.";

  private ReinjectionHandler() {}

  /** Returns whether {@link #reinjectInput} reopens the run, for which it needs its history. */
  public static boolean reopensRun(Decision decision, WorkflowInput input) {
    RunState run = decision.getRun();
    return isSignal(input)
        && !decision.getContext().settings().getKeepRunsClosed()
        && canReopen(run)
        && ResetHandler.isResettable(run)
        && !StopMarkers.isStoppedAfter(decision.getState(), input.getReceipt().getOriginId())
        && !startsChain(decision, input);
  }

  /** Like a parent, a schedule has acted on the close of its workflow, which is therefore final. */
  private static boolean canReopen(RunState run) {
    return run.getReopenable()
        && !Updates.canReopeningChangeOutcome(run)
        && !ChainOrigins.isScheduledChain(run)
        && run.getInputsAfterCloseList().stream()
            .map(WorkflowInput::getEvent)
            .noneMatch(StopMarkers::isStop);
  }

  /**
   * Returns whether {@code occurrence}, the last on the winning branch, accounts for {@code input}.
   * A discarded attempt does not cover another one that can have been acknowledged, and a late
   * signal does not cover a later delivery.
   */
  public static boolean isAccountedFor(WorkflowInput input, @Nullable InputOccurrence occurrence) {
    if (occurrence == null) {
      return false;
    }
    InputReceipt receipt = input.getReceipt();
    if (occurrence.getDisposition() == INPUT_DISPOSITION_LATE) {
      return !TransitionIds.isAfter(
          receipt.getOriginId(),
          occurrence.hasRefusedOriginId()
              ? occurrence.getRefusedOriginId()
              : occurrence.getTransitionId());
    }
    return occurrence.getDisposition() != INPUT_DISPOSITION_DISCARDED
        || (receipt.getAwaitedConfirmation()
            && !TransitionIds.isAfter(receipt.getOriginId(), occurrence.getRefusedOriginId()));
  }

  /**
   * Returns the other key under which the request table can have the answer to a retry of {@code
   * input}: the refusal of a signal, or the result of a start, a reset or a termination.
   */
  public static Optional<String> findAnswerId(WorkflowInput input) {
    String inputId = input.getReceipt().getInputId();
    if (InputIds.isTermination(inputId)) {
      return Optional.of(InputIds.forChainTermination(input.getReceipt()));
    }
    return isClientSignal(input)
        ? Optional.of(RefusedSignals.getRefusalId(inputId))
        : InputIds.findStartRequestId(inputId).map(InputIds::forStart);
  }

  /**
   * Returns whether {@code request} is valid and leaves no open run to take the pending inputs.
   * Appends nothing.
   */
  public static boolean closesChain(
      Decision decision, TaskToken token, RespondWorkflowTaskCompletedRequest request) {
    int recordCount = decision.getRecordCount();
    boolean closesChain =
        WorkflowTaskCompletionHandler.handleCompletion(decision, token, request).rejection() == null
            && !decision.hasOpenRun();
    decision.truncateRecords(recordCount);
    return closesChain;
  }

  /**
   * Restores what preceded {@code signal} on its branch and needs no workflow code: fires the
   * timers that were due then, and replaces a task whose worker can have died with the old site.
   */
  public static void prepareSignal(Decision decision, WorkflowInput signal) {
    if (!decision.hasOpenRun()) {
      return;
    }
    WorkflowTaskFailures.replaceTaskOfEarlierVersion(
        decision, signal.getReceipt().getOriginId().getFailoverVersion());
    if (TimerHandler.fireTimersDueBy(decision, Times.toMillis(signal.getEvent().getEventTime()))) {
      WorkflowTaskScheduler.notifyWorkflow(decision);
    }
  }

  /**
   * Delivers {@code input} if it is a signal that a run can receive, and records what has become of
   * it otherwise.
   *
   * @param inputs has the {@link #findAnswerId} of {@code input}
   * @param history all events of the current run if {@link #reopensRun}, otherwise ignored
   * @param lossVersion confirmed transitions of earlier failover versions can have been lost
   */
  public static InputDisposition reinjectInput(
      Decision decision,
      WorkflowInput input,
      RequestTable inputs,
      ResetBase history,
      long lossVersion) {
    InputReceipt receipt = input.getReceipt();
    long originVersion = receipt.getOriginId().getFailoverVersion();
    if (receipt.getDisposition() == INPUT_DISPOSITION_DISCARDED
        || (receipt.getAwaitedConfirmation()
            && originVersion >= lossVersion
            && !isClientSignal(input))) {
      return RolledBackOperations.recordUnacknowledged(decision, input);
    }
    if (!isSignal(input) && !InputIds.isBetweenWorkflows(receipt.getInputId())) {
      return RolledBackOperations.recordAcknowledged(decision, input, inputs);
    }
    if (isClientSignal(input)
        && RefusedSignals.isRefusedAfter(
            findAnswerId(input).map(inputs::findInput).orElse(null), receipt.getOriginId())) {
      return recordUndelivered(decision, input, INPUT_DISPOSITION_LATE);
    }
    WorkflowTaskFailures.replaceTaskOfEarlierVersion(decision, originVersion);
    if (isSignal(input)) {
      return deliverSignal(decision, input, history)
          ? INPUT_DISPOSITION_DELIVERED
          : recordUndelivered(decision, input, INPUT_DISPOSITION_LATE);
    }
    return RolledBackMessages.reinjectMessage(
            decision, input, copyReceipt(input), originVersion < lossVersion)
        ? INPUT_DISPOSITION_DELIVERED
        : recordUndelivered(decision, input, INPUT_DISPOSITION_REFUSED);
  }

  /**
   * Returns whether {@code input} is an awaited result whose child can have rolled back. {@link
   * #reinjectInput} replaces it by a request to the child, which later inputs overtake.
   */
  public static boolean requiresResultCheck(
      Decision decision, WorkflowInput input, long lossVersion) {
    InputReceipt receipt = input.getReceipt();
    return receipt.getOriginId().getFailoverVersion() < lossVersion
        && receipt.getDisposition() != INPUT_DISPOSITION_DISCARDED
        && ChildResults.isAwaitedResult(decision, input);
  }

  /** Delivers a result that {@link #requiresResultCheck}, and that is on the child's winner. */
  public static InputDisposition reinjectCheckedResult(Decision decision, WorkflowInput result) {
    WorkflowTaskFailures.replaceTaskOfEarlierVersion(
        decision, result.getReceipt().getOriginId().getFailoverVersion());
    return ChildResults.deliverResult(decision, result.getEvent(), copyReceipt(result))
        ? INPUT_DISPOSITION_DELIVERED
        : recordUndelivered(decision, result, INPUT_DISPOSITION_REFUSED);
  }

  /** The signal of a request that terminates the open run is part of a control operation. */
  private static boolean isSignal(WorkflowInput input) {
    return input.getEvent().hasWorkflowExecutionSignaledEventAttributes()
        && !StartHandler.terminatesOpenRun(input.getReceipt().getStart());
  }

  public static boolean isClientSignal(WorkflowInput input) {
    return isSignal(input) && !InputIds.isBetweenWorkflows(input.getReceipt().getInputId());
  }

  /** Appends a record of {@code input} that changes no run, and returns {@code disposition}. */
  static InputDisposition recordUndelivered(
      Decision decision, WorkflowInput input, InputDisposition disposition) {
    decision.appendRecord(
        TransitionRecord.newBuilder()
            .setUndeliveredEvent(input.getEvent())
            .setInput(input.getReceipt().toBuilder().setDisposition(disposition)));
    return disposition;
  }

  /**
   * Delivers a late signal on an operator's command. If no run is open, the last run is reset to
   * its last workflow task, whatever that repeats. If there is no run, or only a terminated orphan,
   * only a signal-with-start can start one.
   *
   * @param history all events of the current run, if it is closed
   */
  public static void deliverLateSignal(Decision decision, WorkflowInput input, ResetBase history) {
    boolean wasRunOpen = decision.hasOpenRun();
    if (!decision.hasRun()
        || RollbackTermination.ORPHAN.matchesEvent(decision.getRun().getCloseEvent())) {
      if (!input.getReceipt().hasStart()) {
        throw new ApiException(
            Code.FAILED_PRECONDITION,
            "Workflow ID \"%s\" has no run that could receive the signal. Start a workflow with that ID, and repeat the request."
                .formatted(decision.getWorkflowId()));
      }
      StartHandler.beginChain(decision, input.getReceipt().getStart());
    } else if (!decision.hasOpenRun()) {
      ResetHandler.reopenRun(decision, history, REOPEN_REASON);
    }
    appendSignal(decision, input, wasRunOpen);
  }

  private static boolean deliverSignal(Decision decision, WorkflowInput input, ResetBase history) {
    boolean wasRunOpen = decision.hasOpenRun();
    if (!wasRunOpen) {
      if (startsChain(decision, input)) {
        StartHandler.beginChain(decision, input.getReceipt().getStart());
      } else if (reopensRun(decision, input)) {
        ResetHandler.reopenRun(decision, history, REOPEN_REASON);
      } else {
        return false;
      }
    }
    appendSignal(decision, input, wasRunOpen);
    return true;
  }

  /** A signal-with-start ends the start delay of an open run, unless it is that run's own start. */
  private static void appendSignal(Decision decision, WorkflowInput signal, boolean wasRunOpen) {
    EventBuffer.deliverInput(decision, copyEvent(decision, signal), copyReceipt(signal));
    InputReceipt receipt = signal.getReceipt();
    if (wasRunOpen
        && receipt.hasStart()
        && !StartHandler.isStartedBy(decision.getRun(), receipt.getStart().getRequestId())) {
      WorkflowTaskScheduler.skipFirstTaskBackoff(decision);
    }
  }

  private static boolean startsChain(Decision decision, WorkflowInput signal) {
    InputReceipt receipt = signal.getReceipt();
    return receipt.hasStart()
        && !StopMarkers.isStoppedAfter(decision.getState(), receipt.getOriginId())
        && StartHandler.findConflict(decision, receipt.getStart()) == null;
  }

  private static HistoryEvent.Builder copyEvent(Decision decision, WorkflowInput input) {
    return decision.stampEvent(input.getEvent().toBuilder().clearEventId());
  }

  private static InputReceipt copyReceipt(WorkflowInput input) {
    return input.getReceipt().toBuilder()
        .clearDisposition()
        .clearOrphanStartId()
        .clearFoundClosedRun()
        .clearAwaitedConfirmation()
        .clearRunId()
        .build();
  }
}
