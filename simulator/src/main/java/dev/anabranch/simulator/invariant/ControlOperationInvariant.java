package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;
import static io.temporal.api.enums.v1.UpdateWorkflowExecutionLifecycleStage.UPDATE_WORKFLOW_EXECUTION_LIFECYCLE_STAGE_ACCEPTED;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.reconciliation.InputOutcome;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.RunStarted;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.simulator.client.CallRecord;
import dev.anabranch.simulator.environment.Scheduler;
import dev.anabranch.simulator.ledger.RunEvent;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.WorkflowTree;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.ResetWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionResponse;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An acknowledged control operation never rolls back and keeps its result. Each answer must be true
 * of a transition that is on the final winning branch, and that two sites stored by then. Without a
 * confirmation quorum, every site must instead list an operation that rolls back as dropped.
 */
final class ControlOperationInvariant implements Invariant {
  /** A version of 14 digits follows the wall clock, and skips those that lost disks can hold. */
  private static final long MIN_SKIPPING_VERSION = 10_000_000_000_000L;

  private final WriteLog writes;
  private final boolean hasQuorum;
  private boolean hasRevertedSite;

  ControlOperationInvariant(WriteLog writes, boolean hasQuorum) {
    this.writes = writes;
    this.hasQuorum = hasQuorum;
  }

  ControlOperationInvariant withoutQuorum() {
    return new ControlOperationInvariant(writes, /* hasQuorum= */ false);
  }

  /**
   * The global group can then assume a restore, and list an operation that was never acknowledged.
   * Every acknowledged one must still stand.
   */
  void observeRevertedSite() {
    hasRevertedSite = true;
  }

  @Override
  public void observeTransition(StoredTransition transition) {
    for (TransitionRecord record : transition.getRecords()) {
      InputReceipt input = record.getInput();
      boolean followsAssumedRestore =
          hasRevertedSite
              && input.getOriginId().getFailoverVersion() < MIN_SKIPPING_VERSION
              && transition.getId().getFailoverVersion() >= MIN_SKIPPING_VERSION;
      verify(
          !hasQuorum
              || followsAssumedRestore
              || !input.hasOriginId()
              || input.getDisposition() != InputDisposition.INPUT_DISPOSITION_REFUSED
              || InputIds.isBetweenWorkflows(input.getInputId()),
          "%s reports %s as acknowledged and dropped",
          transition,
          input.getInputId());
    }
  }

  @Override
  public void checkFinalState(FinalState state) {
    for (WorkflowTree tree : state.trees()) {
      for (ClientWrite write : writes.getWrites(tree)) {
        if (write.isControlOperation()) {
          writes.listAnswers(write).forEach(call -> checkAnswer(state, tree, write, call));
        }
      }
    }
  }

  private void checkAnswer(
      FinalState state, WorkflowTree tree, ClientWrite write, CallRecord call) {
    Predicate<StoredTransition> condition = findCondition(tree, write, call);
    if (condition == null) {
      return;
    }
    Optional<StoredTransition> effect =
        tree.getWinningTip().getBranch().stream()
            .filter(transition -> transition.getCommitNanos() <= call.endNanos())
            .filter(condition)
            .findFirst();
    String answer =
        "%s acknowledged the %s at %s"
            .formatted(call.site(), write, Scheduler.formatTime(call.endNanos()));
    if (!hasQuorum) {
      for (FinalState.SiteState site : state.sites()) {
        verify(
            effect.isPresent() || isListedAsDropped(site, tree, write),
            "%s, and %s does not list its rollback as dropped",
            answer,
            site.name());
      }
      return;
    }
    verify(effect.isPresent(), "%s, when the winning branch lacked that result", answer);
    verify(
        writes.wasReplicatedBefore(effect.orElseThrow(), call.endNanos()),
        "%s, when no second site stored %s",
        answer,
        effect.orElseThrow());
  }

  /** An operation without an effect of its own, such as a second cancellation, needs no entry. */
  private boolean isListedAsDropped(
      FinalState.SiteState site, WorkflowTree tree, ClientWrite write) {
    List<TransitionId> effectIds =
        Lists.transform(writes.listEffects(write), StoredTransition::getId);
    return effectIds.isEmpty()
        || site.rollbacks().stream()
            .filter(rollback -> rollback.getWorkflowId().equals(tree.getWorkflowId()))
            .flatMap(rollback -> rollback.getInputsList().stream())
            .filter(input -> input.getOutcome() == InputOutcome.INPUT_OUTCOME_DROPPED)
            .anyMatch(
                input ->
                    effectIds.contains(input.getOriginId())
                        || input.getInputId().endsWith("/" + write.id()));
  }

  /** Returns what the answer of {@code call} states about a transition, or null if nothing. */
  private @Nullable Predicate<StoredTransition> findCondition(
      WorkflowTree tree, ClientWrite write, CallRecord call) {
    Predicate<StoredTransition> isEffect = writes.listEffects(write)::contains;
    Predicate<StoredTransition> wasTip = matchTipsSince(tree, writes.getStartNanos(write));
    String runId = write.runId();
    return switch (write.kind()) {
      case SIGNAL, ACTIVITY_OPTIONS, JOB_CHANGE -> isEffect;
      case START, RESET ->
          tip ->
              startsRun(tip, getNewRunId(call), write) || reopensRun(tip, getNewRunId(call), write);
      case UPDATE -> findUpdateCondition(WriteLog.getUpdateResponse(call), isEffect);
      case TERMINATION -> wasTip.and(tip -> !isOpen(tip, runId));
      case CANCELLATION ->
          wasTip
              .and(tip -> !isOpen(tip, runId) || isCancelRequested(tip))
              .or(tip -> closesRun(tip, runId));
      case DELETION -> wasTip.and(tip -> isDeleted(tip, runId, wasTip));
      case SCHEDULE_CREATION -> wasTip.and(StoredTransition::isOpen);
      case SCHEDULE_DELETION -> wasTip.and(tip -> !tip.isOpen());
    };
  }

  private static @Nullable Predicate<StoredTransition> findUpdateCondition(
      UpdateWorkflowExecutionResponse response, Predicate<StoredTransition> isAcceptance) {
    if (response.getOutcome().hasSuccess()) {
      return transition ->
          transition.getEvents().stream()
              .map(event -> event.getEvent().getWorkflowExecutionUpdateCompletedEventAttributes())
              .anyMatch(completion -> completion.getOutcome().equals(response.getOutcome()));
    }
    return response.getStage() == UPDATE_WORKFLOW_EXECUTION_LIFECYCLE_STAGE_ACCEPTED
        ? isAcceptance
        : null;
  }

  /** A closed run stays closed, whichever later runs of its workflow ID are stranded. */
  private static boolean closesRun(StoredTransition transition, String runId) {
    return transition.getEvents().stream()
        .anyMatch(event -> event.closesRun() && event.getRunId().equals(runId));
  }

  /** Matches the last winning transition before {@code startNanos}, and all later ones. */
  private static Predicate<StoredTransition> matchTipsSince(WorkflowTree tree, long startNanos) {
    Optional<StoredTransition> firstTip =
        tree.getWinningTip().getBranch().reversed().stream()
            .filter(transition -> transition.getCommitNanos() < startNanos)
            .findFirst();
    return transition -> firstTip.filter(tip -> tip.outranks(transition)).isEmpty();
  }

  /** A retry starts a second run if the first one and a later one have been deleted. */
  private static boolean startsRun(StoredTransition transition, String runId, ClientWrite write) {
    Optional<String> firstRunId =
        transition.getBranch().stream()
            .flatMap(ancestor -> ancestor.getRecords().stream())
            .map(TransitionRecord::getRunStarted)
            .filter(
                run -> run.getRequestId().equals(write.id()) && run.getLineage().getRunIndex() == 0)
            .map(RunStarted::getRunId)
            .filter(Predicate.not(transition.getDeletedRunIds()::contains))
            .findFirst();
    return firstRunId.filter(runId::equals).isPresent();
  }

  /** A run that a re-injected signal reopens takes the request ID of the run that it replaces. */
  private static boolean reopensRun(StoredTransition transition, String runId, ClientWrite write) {
    List<TransitionRecord> records = transition.getRecords();
    return records.stream().anyMatch(record -> record.getInput().hasOriginId())
        && records.stream()
            .map(TransitionRecord::getRunStarted)
            .anyMatch(
                run ->
                    run.getRunId().equals(runId)
                        && run.getRequestId().equals(write.id())
                        && run.getBaseRunId().equals(transition.getTransition().getRunId()));
  }

  private static String getNewRunId(CallRecord call) {
    return call.response() instanceof ResetWorkflowExecutionResponse reset
        ? reset.getRunId()
        : ((StartWorkflowExecutionResponse) requireNonNull(call.response())).getRunId();
  }

  private static @Nullable RunEvent findLastEvent(StoredTransition tip, String runId) {
    return runId.isEmpty() ? tip.findLastEvent() : tip.getRuns().get(runId);
  }

  private static boolean isOpen(StoredTransition tip, String runId) {
    RunEvent lastEvent = findLastEvent(tip, runId);
    return lastEvent != null && !lastEvent.closesRun();
  }

  /** A deletion first terminates its run, so another run can be current when it ends. */
  private static boolean isDeleted(
      StoredTransition tip, String runId, Predicate<StoredTransition> wasTip) {
    Set<String> deletedRunIds = tip.getDeletedRunIds();
    return tip.getBranch().stream()
        .filter(wasTip)
        .map(earlierTip -> findLastEvent(earlierTip, runId))
        .anyMatch(lastEvent -> lastEvent == null || deletedRunIds.contains(lastEvent.getRunId()));
  }

  /** Returns whether the current run has a cancellation request, which can be buffered. */
  private static boolean isCancelRequested(StoredTransition tip) {
    return tip.getBranch().reversed().stream()
        .flatMap(transition -> transition.getRecords().reversed().stream())
        .takeWhile(record -> !record.hasRunStarted())
        .filter(record -> !record.hasUndeliveredEvent())
        .map(StoredTransition::getRecordedEvent)
        .anyMatch(HistoryEvent::hasWorkflowExecutionCancelRequestedEventAttributes);
  }
}
