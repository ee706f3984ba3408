package dev.anabranch.server.multisite.reconciliation;

import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_DELIVERED;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_DISCARDED;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_LATE;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_REFUSED;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.reconciliation.ReinjectionHandler;
import dev.anabranch.engine.run.ResetBase;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.task.EventBuffer;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.namespace.LossVersions;
import dev.anabranch.server.partition.RunHistory;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.partition.context.PartitionContext;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Accounts for consecutive pending inputs of one workflow in one transition (R7). */
final class ReinjectionDecision {
  /** Why the decision has ended. */
  enum Outcome {
    COMPLETED,
    /** The next input reopens the current run, and needs its events. */
    REQUIRES_HISTORY,
    /** The next input is the result of a child, which {@link ChildResultChecks} must ask. */
    REQUIRES_RESULT_CHECK,
    /** The next input would fail the workflow task that is closing the chain. */
    BUFFER_FULL,
    /** The next input is a signal that {@link SignalHolds} keeps pending. */
    HELD
  }

  private ReinjectionDecision() {}

  /**
   * @param history the current run's events, if an earlier decision has required them
   * @param precedesClose whether the started workflow task awaits this decision
   * @param holdCheck returns whether a signal must stay pending
   */
  static Outcome reinjectInputs(
      PartitionContext context,
      WorkflowTransaction update,
      List<WorkflowInput> inputs,
      @Nullable RunHistory history,
      boolean precedesClose,
      ChildResultChecks resultChecks,
      Predicate<WorkflowInput> holdCheck) {
    Decision decision = update.getDecision();
    WorkflowKey key = update.getKey();
    long lossVersion =
        LossVersions.getLatest(requireNonNull(context.getDirectory().findById(key.namespaceId())));
    Set<String> reinjectedIds = new HashSet<>();
    for (WorkflowInput input : inputs) {
      // A client's retry at another site gives one input two origins, and so two rows.
      if (!reinjectedIds.add(input.getReceipt().getInputId())) {
        continue;
      }
      ResetBase closedRun = ResetBase.NONE;
      if (ReinjectionHandler.reopensRun(decision, input)) {
        if (update.isWorkflowUnknown()) {
          throw new ApiException(
              Code.UNAVAILABLE,
              "Reopening the run of workflow %s can roll back a stranded start."
                  .formatted(key.workflowId()));
        }
        if (history == null || !history.isCurrent(update)) {
          return Outcome.REQUIRES_HISTORY;
        }
        closedRun = history.toResetBase();
      }
      boolean requiresCheck = ReinjectionHandler.requiresResultCheck(decision, input, lossVersion);
      if (requiresCheck && !resultChecks.isChecked(input)) {
        return Outcome.REQUIRES_RESULT_CHECK;
      }
      boolean isOrdered = !precedesClose && ReinjectionHandler.isClientSignal(input);
      if (isOrdered && holdCheck.test(input)) {
        return Outcome.HELD;
      }
      update.salvageStepsBefore(input.getReceipt().getOriginId());
      if (isOrdered) {
        ReinjectionHandler.prepareSignal(decision, input);
      }
      if (precedesClose && overflowsBuffer(decision.getRun(), input)) {
        return Outcome.BUFFER_FULL;
      }
      if (input.getEvent().hasStartChildWorkflowExecutionInitiatedEventAttributes()
          && input.getReceipt().getOriginId().getFailoverVersion() < lossVersion) {
        // The child can be running, and the lost sites may never return.
        update.permitRollbackOfStart();
      }
      InputDisposition disposition =
          requiresCheck && resultChecks.isPresent(input)
              ? ReinjectionHandler.reinjectCheckedResult(decision, input)
              : ReinjectionHandler.reinjectInput(
                  decision, input, update::findInput, closedRun, lossVersion);
      boolean hasReadHistory = !closedRun.events().isEmpty();
      Futures.runOnSuccess(
          update.getCommit(), () -> countDisposition(context, key, disposition, hasReadHistory));
    }
    return Outcome.COMPLETED;
  }

  /** Returns false for an empty buffer, because only a buffered event refuses the close. */
  private static boolean overflowsBuffer(RunState run, WorkflowInput input) {
    return run.getBufferedEventsCount() > 0
        && EventBuffer.exceedsLimits(
            Iterables.concat(run.getBufferedEventsList(), List.of(input.getEvent())));
  }

  private static void countDisposition(
      PartitionContext context,
      WorkflowKey key,
      InputDisposition disposition,
      boolean hasReadHistory) {
    switch (disposition) {
      case INPUT_DISPOSITION_DELIVERED -> {
        context.getMetrics().reinjectedInputs().increment();
        if (hasReadHistory) {
          context.getRollbackCounters(key).reopenedRuns().increment();
        }
      }
      case INPUT_DISPOSITION_LATE -> context.getRollbackCounters(key).lateSignals().increment();
      case INPUT_DISPOSITION_REFUSED, INPUT_DISPOSITION_DISCARDED, UNRECOGNIZED ->
          context.getMetrics().refusedInputs().increment();
    }
  }
}
