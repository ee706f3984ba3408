package dev.anabranch.server.leader.workflow;

import com.google.protobuf.Message;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.activity.Activities;
import dev.anabranch.engine.activity.AttemptOutcomeSearch;
import dev.anabranch.engine.activity.CompletedInputs;
import dev.anabranch.engine.activity.ReportedOutcomes;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.history.TransitionRange;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import dev.anabranch.server.partition.store.WorkflowRows;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Determines what has become of a worker's report that matches no running attempt. An earlier call
 * with the same report can have been stored on the winning branch, on a losing branch, or in a
 * stranded tail. Blocking.
 *
 * @param tails as they were before {@code snapshot} was read
 * @param salvagesByInput whether the namespace salvages any activity type by input
 */
record ReportSearch(
    WorkflowRows rows,
    WorkflowSnapshot snapshot,
    AwaitedTails tails,
    boolean salvagesByInput,
    TaskToken token,
    Message report) {

  sealed interface Verdict {}

  /** The transition {@code outcomeId} of the winning branch has the reported outcome. */
  record Saved(TransitionId outcomeId) implements Verdict {}

  /** The winning branch lacks the outcome, and can still get it. */
  record Undecided() implements Verdict {}

  /**
   * The winning branch will never have the outcome.
   *
   * @param isContested whether another branch can have it, so that the winner must be confirmed
   */
  record Refused(boolean isContested) implements Verdict {}

  Verdict findVerdict() {
    return token.getActivityId().isEmpty() ? findByAttempt() : findByActivityId();
  }

  private Verdict findByAttempt() {
    TransitionId startId = token.getStartTransitionId();
    AwaitedTails possibleHolders = tails.selectFromVersion(startId.getFailoverVersion());
    boolean hasStart = getWinner().contains(startId);
    if (hasStart) {
      PendingActivity activity = Activities.findActivity(getRun(), token.getScheduledEventId());
      if (isRunOpen() && activity != null && activity.getStartTransitionId().equals(startId)) {
        return new Undecided();
      }
      AttemptOutcomeSearch search = searchAttempt(getWinner());
      if (search.isReportStored()) {
        return new Saved(search.getLastId());
      }
      possibleHolders = possibleHolders.selectWithout(search.getLastId(), snapshot.tree());
    }
    Verdict verdict = new Refused(/* isContested= */ false);
    boolean hasStoredCopy = false;
    for (Branch loser : snapshot.tree().getLosingBranches()) {
      if (loser.contains(startId)) {
        CompletedStep step = searchAttempt(loser).findReportedStep();
        if (step != null) {
          hasStoredCopy = true;
          verdict = combineVerdicts(verdict, findUse(loser, step));
        }
      }
    }
    if (possibleHolders.isEmpty() || verdict instanceof Saved) {
      return verdict;
    }
    // The winner can use a tail's copy of the outcome only if it can use a stored one.
    return possibleHolders.canWinOver(getWinner().getTipId())
            || (!hasStoredCopy && canSalvageFromTail(hasStart))
        ? new Undecided()
        : combineVerdicts(verdict, new Refused(/* isContested= */ true));
  }

  /** Returns whether the winner can use, or has used, an outcome that only a tail has. */
  private boolean canSalvageFromTail(boolean hasStart) {
    if (!ReportedOutcomes.canBeSalvaged(report)) {
      return false;
    }
    CompletedStep outcome =
        findLastStep(
            getWinner(),
            token.getStartTransitionId(),
            step -> step.getReceipt().getStepKey() == token.getStepKey());
    if (outcome != null) {
      return (outcome.hasFailureEvent() && canSalvageByInput())
          || (ReportedOutcomes.matchesStep(report, outcome)
              && !snapshot.tree().contains(CompletedInputs.getResultOriginId(outcome)));
    }
    return canSalvageByInput()
        || (isRunOpen()
            && (!hasStart
                || Activities.findActivity(getRun(), token.getScheduledEventId()) != null));
  }

  /**
   * An activity ID can be used again, so an equal outcome proves a repeat only if the report names
   * a run that has closed, and that outcome is of its last activity with the ID.
   */
  private Verdict findByActivityId() {
    Verdict verdict = new Refused(/* isContested= */ false);
    for (Branch loser : snapshot.tree().getLosingBranches()) {
      CompletedStep step =
          findLastStep(loser, loser.findForkPoint(getWinner()), this::hasReportedId);
      if (step != null && ReportedOutcomes.matchesStep(report, step)) {
        Verdict use = findUse(loser, step);
        verdict = use instanceof Saved ? verdict : combineVerdicts(verdict, use);
      }
    }
    boolean namesCurrentRun = token.getRunId().equals(getRun().getRunId());
    AwaitedTails possibleHolders =
        namesCurrentRun ? tails.selectFromVersion(getMinRunVersion(getRun())) : tails;
    boolean namesClosedRun = namesCurrentRun && snapshot.state().hasRun() && !isRunOpen();
    if (possibleHolders.isEmpty() && !namesClosedRun) {
      return verdict;
    }
    CompletedStep outcome = null;
    if (namesClosedRun
        || (isRunOpen() && Activities.findActivityById(getRun(), token.getActivityId()) == null)) {
      outcome = findLastStep(getWinner(), getRun().getFirstTransitionId(), this::hasReportedId);
    }
    if (namesClosedRun
        && outcome != null
        && ReportedOutcomes.matchesStep(report, outcome)
        && !isIdReusedAfter(outcome)) {
      return new Saved(getSavingId(outcome));
    }
    if (outcome != null || namesClosedRun) {
      TransitionId endId =
          outcome == null ? getRun().getLastEventTransitionId() : getSavingId(outcome);
      possibleHolders = possibleHolders.selectWithout(endId, snapshot.tree());
    }
    if (possibleHolders.isEmpty()) {
      return verdict;
    }
    boolean canSalvage =
        outcome == null
            && ReportedOutcomes.canBeSalvaged(report)
            && (canSalvageByInput()
                || (isRunOpen()
                    && !possibleHolders.selectFromVersion(getMinRunVersion(getRun())).isEmpty()));
    return possibleHolders.canWinOver(getWinner().getTipId()) || canSalvage
        ? new Undecided()
        : combineVerdicts(verdict, new Refused(/* isContested= */ true));
  }

  private boolean isIdReusedAfter(CompletedStep outcome) {
    long eventId = ReportedOutcomes.getScheduledEventId(outcome);
    return countScheduledSteps(
            getWinner().getRangesFrom(getSavingId(outcome)),
            outcome.getRunId(),
            event ->
                event.getEventId() > eventId
                    && event
                        .getActivityTaskScheduledEventAttributes()
                        .getActivityId()
                        .equals(token.getActivityId()))
        > 0;
  }

  /** Returns a lower bound on the failover version of every start of a run with this ID. */
  static long getMinRunVersion(RunState run) {
    return WorkerCachePolicy.hasDerivedId(run)
        ? run.getOrigin().getRootVersion()
        : run.getFirstTransitionId().getFailoverVersion();
  }

  /** Returns what the winner does with {@code lostStep}, which {@code loser} has saved. */
  private Verdict findUse(Branch loser, CompletedStep lostStep) {
    TransitionId forkId = loser.findForkPoint(getWinner());
    CompletedStep copy =
        findLastStep(getWinner(), forkId, step -> ReportedOutcomes.isSalvageOf(step, lostStep));
    if (copy != null) {
      return new Saved(getSavingId(copy));
    }
    boolean isUsableByInput =
        lostStep.getReceipt().hasInputKey()
            && !CompletedInputs.hasRecentInput(snapshot.state(), lostStep)
            && !CompletedInputs.precedesDeletion(snapshot.state(), lostStep);
    return isUsableByInput || canReachStep(loser, forkId, lostStep)
        ? new Undecided()
        : new Refused(/* isContested= */ true);
  }

  /** A step key depends on the step's index in its run, so the winner passes each key once. */
  private boolean canReachStep(Branch loser, TransitionId forkId, CompletedStep lostStep) {
    String runId = lostStep.getRunId();
    if (!Runs.isOpen(getRun()) || !getRun().getRunId().equals(runId)) {
      return false;
    }
    long stepKey = lostStep.getReceipt().getStepKey();
    if (getRun().getActivitiesList().stream().anyMatch(step -> step.getStepKey() == stepKey)) {
      return true;
    }
    long eventId = ReportedOutcomes.getScheduledEventId(lostStep);
    return countScheduledSteps(getWinner().getRangesAfter(forkId), runId, _ -> true)
        < countScheduledSteps(
            loser.getRangesAfter(forkId), runId, event -> event.getEventId() <= eventId);
  }

  private long countScheduledSteps(
      List<TransitionRange> ranges, String runId, Predicate<HistoryEvent> filter) {
    long[] stepCount = {0};
    rows.scanTransitions(
        ranges,
        transition -> {
          stepCount[0] +=
              Transitions.getEvents(transition, runId).stream()
                  .filter(HistoryEvent::hasActivityTaskScheduledEventAttributes)
                  .filter(filter)
                  .count();
          return true;
        });
    return stepCount[0];
  }

  /** Searches the transitions of {@code branch} whose IDs are greater than {@code minId}. */
  private @Nullable CompletedStep findLastStep(
      Branch branch, TransitionId minId, Predicate<CompletedStep> filter) {
    List<CompletedStep> steps = new ArrayList<>();
    rows.scanTransitionRows(
        branch.getRangesAfter(minId),
        /* reverse= */ true,
        row -> {
          Transition transition = StoredRows.parseRow(Transition.parser(), row);
          Transitions.getCompletedSteps(transition).stream().filter(filter).forEach(steps::add);
          return steps.isEmpty();
        });
    return steps.isEmpty() ? null : steps.getLast();
  }

  private AttemptOutcomeSearch searchAttempt(Branch branch) {
    var search = new AttemptOutcomeSearch(token, report);
    rows.scanTransitions(
        branch.getRangesFrom(token.getStartTransitionId()), search::visitTransition);
    return search;
  }

  private boolean hasReportedId(CompletedStep step) {
    return step.getReceipt().getActivityId().equals(token.getActivityId())
        && (token.getRunId().isEmpty() || token.getRunId().equals(step.getRunId()));
  }

  private boolean canSalvageByInput() {
    return salvagesByInput && report instanceof RespondActivityTaskCompletedRequest;
  }

  /** Returns whether the winner's open run is one that the token can name. */
  private boolean isRunOpen() {
    return Runs.isOpen(getRun())
        && (token.getRunId().isEmpty() || token.getRunId().equals(getRun().getRunId()));
  }

  private RunState getRun() {
    return snapshot.state().getRun();
  }

  private Branch getWinner() {
    return snapshot.getBranch();
  }

  private static TransitionId getSavingId(CompletedStep step) {
    return TransitionIds.createId(step.getFailoverVersion(), step.getOriginSequence());
  }

  /** One copy that the winner uses, or can use, decides. */
  private static Verdict combineVerdicts(Verdict first, Verdict second) {
    return first instanceof Refused || second instanceof Saved ? second : first;
  }
}
