package dev.anabranch.engine.reconciliation;

import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_DELIVERED;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_LATE;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_REFUSED;

import com.google.rpc.Code;
import dev.anabranch.engine.child.ChainOrigins;
import dev.anabranch.engine.child.ChildResults;
import dev.anabranch.engine.child.Orphans;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.run.CancelHandler;
import dev.anabranch.engine.run.ResetHandler;
import dev.anabranch.engine.run.StartHandler;
import dev.anabranch.engine.run.StopMarkers;
import dev.anabranch.engine.run.TerminateHandler;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.InputIndex;
import dev.anabranch.engine.state.RollbackTermination;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.task.EventBuffer;
import dev.anabranch.engine.task.WorkflowTaskFailures;
import dev.anabranch.engine.task.WorkflowTaskScheduler;
import dev.anabranch.engine.update.UpdateHandler;
import dev.anabranch.engine.update.Updates;
import dev.anabranch.engine.versioning.OverrideHandler;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowInput;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.update.v1.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Accounts on the winning branch for an input that only losing branches have (R7).
 *
 * <p>Every call appends exactly one record with the input's ID, and no limit applies. A signal goes
 * to the open run of the workflow ID. Any other input goes only to the chain of runs that first
 * accepted it.
 */
public final class ReinjectionHandler {
  private static final String REOPEN_REASON = "A signal accepted before a failover has arrived.";

  private ReinjectionHandler() {}

  /**
   * Returns whether {@link #reinjectInput} may reopen the run, for which it needs the run's
   * history.
   */
  public static boolean requiresHistory(Decision decision, WorkflowInput input) {
    WorkflowState state = decision.getState();
    RunState run = state.getRun();
    return input.getEvent().hasWorkflowExecutionSignaledEventAttributes()
        && !StopMarkers.isStoppedAfter(state, input.getReceipt().getOriginId())
        && !decision.getContext().settings().getKeepRunsClosed()
        && canReopen(run)
        && ResetHandler.isResettable(run);
  }

  /** Like a parent, a schedule has acted on the close of its workflow, which is therefore final. */
  public static boolean canReopen(RunState run) {
    return run.getReopenable() && !ChainOrigins.isScheduledChain(run);
  }

  /**
   * Returns whether {@code occurrence}, the last on the winning branch, accounts for {@code input}.
   * The retry of a cancel that found its run closed does not replace an attempt that had an effect.
   * Nor does a dropped attempt replace its retry, which can have reached another chain.
   */
  public static boolean isAccountedFor(WorkflowInput input, @Nullable InputOccurrence occurrence) {
    if (occurrence == null) {
      return false;
    }
    if (occurrence.hasRefusedOriginId()
        && TransitionIds.isAfter(
            input.getReceipt().getOriginId(), occurrence.getRefusedOriginId())) {
      return false;
    }
    boolean foundClosedRun =
        InputIds.isCancel(input.getReceipt().getInputId())
            && occurrence.getDisposition() == INPUT_DISPOSITION_REFUSED
            && !occurrence.getReinjected();
    return !foundClosedRun || input.getReceipt().getFoundClosedRun();
  }

  /** Returns the other IDs under which the chain of {@code run} can have {@code input}. */
  public static List<String> listAliases(RunState run, WorkflowInput input) {
    Request update = Updates.findRequest(input.getEvent());
    return update == null || !InputIds.isForRun(input.getReceipt(), run)
        ? List.of()
        : Updates.listInputIds(run, update.getMeta().getUpdateId());
  }

  /**
   * Accounts for an update that a client has repeated after a reset or a second start, which gave
   * it another input ID. Returns false and appends nothing for any other input.
   *
   * @param inputs has the {@link #listAliases} of the run before {@code decision}
   */
  public static boolean tryRecordAsAccepted(
      Decision decision, WorkflowInput input, InputIndex inputs) {
    Request update = Updates.findRequest(input.getEvent());
    RunState run = decision.getParentState().getRun();
    if (update == null || !InputIds.isForRun(input.getReceipt(), run)) {
      return false;
    }
    String updateId = update.getMeta().getUpdateId();
    if (!Updates.hasAccepted(run, updateId)
        && Updates.findDelivery(run, updateId, inputs) == null) {
      return false;
    }
    decision.appendRecord(
        TransitionRecord.newBuilder()
            .setUndeliveredEvent(input.getEvent())
            .setInput(copyReceipt(input).toBuilder().clearOriginId()));
    return true;
  }

  /**
   * Reopens the run ahead of the signal {@code input} if updates have found it closed, so that the
   * signal can wait for them. Appends nothing otherwise.
   *
   * @param history as for {@link #reinjectInput}
   */
  public static void reopenForEarlierUpdates(
      Decision decision, WorkflowInput input, List<HistoryEvent> history) {
    if (requiresHistory(decision, input)
        && !startsChain(decision, input)
        && hasUpdate(decision.getRun().getInputsAfterCloseList())) {
      reopenRun(decision, input, history);
    }
  }

  /**
   * Delivers {@code input} if a run can receive it, and records it as late or refused otherwise.
   *
   * @param history all events of the current run if {@link #requiresHistory}, otherwise ignored
   */
  public static InputDisposition reinjectInput(
      Decision decision, WorkflowInput input, List<HistoryEvent> history) {
    WorkflowTaskFailures.replaceTaskOfEarlierVersion(
        decision, input.getReceipt().getOriginId().getFailoverVersion());
    boolean isSignal = input.getEvent().hasWorkflowExecutionSignaledEventAttributes();
    if (isSignal ? deliverSignal(decision, input, history) : deliverOtherInput(decision, input)) {
      return INPUT_DISPOSITION_DELIVERED;
    }
    return recordUndelivered(decision, input);
  }

  /** Records {@code input} as late if it is a signal, and as refused otherwise. */
  public static InputDisposition recordUndelivered(Decision decision, WorkflowInput input) {
    InputDisposition disposition =
        input.getEvent().hasWorkflowExecutionSignaledEventAttributes()
            ? INPUT_DISPOSITION_LATE
            : INPUT_DISPOSITION_REFUSED;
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
  public static void deliverLateSignal(
      Decision decision, WorkflowInput input, List<HistoryEvent> history) {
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

  private static boolean deliverSignal(
      Decision decision, WorkflowInput input, List<HistoryEvent> history) {
    boolean wasRunOpen = decision.hasOpenRun();
    if (!wasRunOpen) {
      if (startsChain(decision, input)) {
        StartHandler.beginChain(decision, input.getReceipt().getStart());
      } else if (requiresHistory(decision, input)) {
        reopenRun(decision, input, history);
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

  private static void reopenRun(
      Decision decision, WorkflowInput signal, List<HistoryEvent> history) {
    List<WorkflowInput> earlierInputs = decision.getRun().getInputsAfterCloseList();
    ResetHandler.reopenRun(decision, history, REOPEN_REASON);
    if (hasUpdate(earlierInputs)) {
      // The task that repeats the last one must not be speculative.
      WorkflowTaskScheduler.notifyWorkflow(decision);
    }
    earlierInputs.stream()
        .filter(earlier -> !isObsoleteExternalCancel(earlier.getReceipt(), signal))
        .forEach(earlier -> deliverOtherInput(decision, earlier));
  }

  /**
   * Returns whether {@code receipt} is of a workflow's cancellation that found the run closed
   * before an open run accepted {@code signal}. A reset or a start lies between the two.
   */
  private static boolean isObsoleteExternalCancel(InputReceipt receipt, WorkflowInput signal) {
    return receipt.getFoundClosedRun()
        && !InputIds.isChainRequest(receipt.getInputId())
        && TransitionIds.isAfter(signal.getReceipt().getOriginId(), receipt.getOriginId());
  }

  private static boolean hasUpdate(List<WorkflowInput> inputs) {
    return inputs.stream().anyMatch(input -> Updates.findRequest(input.getEvent()) != null);
  }

  private static boolean deliverOtherInput(Decision decision, WorkflowInput input) {
    HistoryEvent event = input.getEvent();
    InputReceipt receipt = copyReceipt(input);
    if (event.hasStartChildWorkflowExecutionInitiatedEventAttributes()) {
      Orphans.recordOrphan(decision, input);
      return false;
    }
    if (event.hasWorkflowExecutionStartedEventAttributes()) {
      ChildResults.reportLostChild(decision, event.getWorkflowExecutionStartedEventAttributes());
      return false;
    }
    if (!receipt.getChildMessageId().isEmpty()) {
      return ChildResults.deliverResult(decision, event, receipt);
    }
    RunState run = decision.getRun();
    if (!Runs.isOpen(run) || !InputIds.isForRun(input.getReceipt(), run)) {
      return false;
    }
    Request updateRequest = Updates.findRequest(event);
    if (updateRequest != null) {
      return UpdateHandler.reinjectUpdate(decision, updateRequest, receipt);
    }
    if (event.hasWorkflowExecutionTerminatedEventAttributes()) {
      TerminateHandler.deliverTermination(decision, copyEvent(decision, input), receipt);
      return true;
    }
    if (OverrideHandler.isOverrideChange(event)) {
      return OverrideHandler.reinjectChange(decision, copyEvent(decision, input), receipt);
    }
    if (!CancelHandler.isCancelable(run)) {
      return false;
    }
    CancelHandler.deliverCancel(decision, copyEvent(decision, input), receipt);
    return true;
  }

  private static HistoryEvent.Builder copyEvent(Decision decision, WorkflowInput input) {
    return decision.stampEvent(input.getEvent().toBuilder().clearEventId());
  }

  private static InputReceipt copyReceipt(WorkflowInput input) {
    return input.getReceipt().toBuilder()
        .clearDisposition()
        .clearOrphanStartId()
        .clearFoundClosedRun()
        .clearRunId()
        .build();
  }
}
