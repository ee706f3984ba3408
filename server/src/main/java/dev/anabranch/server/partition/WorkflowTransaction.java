package dev.anabranch.server.partition;

import dev.anabranch.engine.activity.ActivityTimeouts;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.history.TransitionRange;
import dev.anabranch.engine.reconciliation.PrecedingSteps;
import dev.anabranch.engine.reconciliation.SalvageHandler;
import dev.anabranch.engine.run.DeletionHandler;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.history.HistorySegment;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.partition.entry.InputLookup;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import dev.anabranch.server.partition.history.EncodedEvents;
import dev.anabranch.server.partition.history.RecentEvents;
import dev.anabranch.server.partition.metrics.CallTimer;
import dev.anabranch.server.partition.metrics.StepPhase;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One decision in progress. Valid only while its handler and the hooks run. */
public final class WorkflowTransaction {
  private final WorkflowEntry entry;
  private final Decision decision;
  private final InputLookup inputs;
  private final ReplicationServices replication;
  private final CompletableFuture<WorkflowSnapshot> commit = new CompletableFuture<>();
  private final ConfirmationWait confirmationWait = new ConfirmationWait();
  private List<RunState> deletedRuns = List.of();
  private boolean isRollbackOfStartPermitted;
  private @Nullable CallTimer callTimer;

  WorkflowTransaction(
      WorkflowEntry entry, Decision decision, InputLookup inputs, ReplicationServices replication) {
    this.entry = entry;
    this.decision = decision;
    this.inputs = inputs;
    this.replication = replication;
  }

  public WorkflowKey getKey() {
    return entry.getKey();
  }

  public Decision getDecision() {
    return decision;
  }

  /** Makes the pipeline report the ends of the decision and of its commit to {@code timer}. */
  public void setCallTimer(CallTimer timer) {
    callTimer = timer;
  }

  void endPhase(StepPhase phase) {
    if (callTimer != null) {
      callTimer.endPhase(phase);
    }
  }

  /** Returns whether the current run's events from {@code firstEventId} on need no store read. */
  public boolean hasEventsInMemory(long firstEventId) {
    RunState storedRun = entry.getState().getRun();
    RecentEvents events = entry.getRecentEvents();
    EncodedEvents earlier = events.earlier();
    int eventCount = events.unseen().count() + (earlier == null ? 0 : earlier.count());
    return storedRun.getNextEventId() - eventCount <= firstEventId
        || !storedRun.getRunId().equals(decision.getRun().getRunId());
  }

  /** Returns the time from the previous transition to this decision. */
  public long getIdleMillis() {
    return decision.getState().getTimestampMillis() - entry.getState().getTimestampMillis();
  }

  /**
   * Returns whether the winning branch had a record of {@code inputId} before this decision. The ID
   * must have been passed to {@link Partition#updateWorkflow}.
   */
  public boolean hasInput(String inputId) {
    return findInput(inputId) != null;
  }

  /** Returns whether {@link #findInput} knows {@code inputId} without another read. */
  public boolean canFindInput(String inputId) {
    return inputs.canFindOccurrence(inputId);
  }

  /**
   * Returns the last record of {@code inputId} on the winning branch, if any. A request that has
   * rolled back has none, and so is decided again.
   */
  public @Nullable InputOccurrence findInput(String inputId) {
    InputOccurrence occurrence = inputs.findOccurrence(inputId);
    return occurrence == null || InputLookup.isRolledBack(inputId, occurrence) ? null : occurrence;
  }

  /** Returns false if no input of a losing branch awaits its re-injection. */
  public boolean mayHavePendingInputs() {
    return entry.getHead().getReconciling() && PendingInputs.mayHaveRows(entry);
  }

  /** Returns whether the winning branch contains {@code id}, such as the tip of an earlier read. */
  public boolean isOnWinningBranch(TransitionId id) {
    return entry.getTree().getWinningBranch().contains(id);
  }

  /**
   * Returns the transition whose confirmation confirms {@code id}, which is on this decision's
   * branch. Only a descendant of the current version confirms an earlier one, so that can be this
   * decision, which must then claim the version. Returns null if {@code id} is confirmed, or if
   * control operations need no confirmation.
   */
  public @Nullable TransitionId findAwaitedId(TransitionId id) {
    Confirmations confirmations = replication.confirmations();
    String namespaceId = getKey().namespaceId();
    if (TransitionIds.isNone(id)
        || confirmations.isConfirmed(namespaceId, id)
        || !confirmations.confirmsControlOperations(namespaceId)) {
      return null;
    }
    if (id.getFailoverVersion() == decision.getFailoverVersion()) {
      return id;
    }
    return findAwaitedId(
        entry.getTree().getWinningBranch().ranges().stream()
            .filter(range -> range.failoverVersion() > id.getFailoverVersion())
            .map(TransitionRange::getFirstId)
            .findFirst()
            .orElse(decision.getContext().transitionId()));
  }

  /**
   * Completes each pending activity whose result a losing branch holds, unless it can wait for a
   * pending input or for the rest of its tail. The partition does this before and after the
   * handler. A handler that both schedules and starts activities must call it in between.
   */
  public void salvageSteps() {
    if (entry.hasSalvageableSteps()) {
      SalvageHandler.salvageSteps(decision, entry.getLostSteps(), findSalvageBound());
    }
    if ((awaitsResultScan() || hasPartialTail()) && !awaitsOwnTail()) {
      SalvageHandler.postponeSteps(decision, this::canOutcomeArrive);
    }
  }

  private @Nullable TransitionId findSalvageBound() {
    if (withholdsOutcomes()) {
      return PrecedingSteps.MIN_ID;
    }
    return entry.getHead().hasMinPendingOriginId() ? entry.getHead().getMinPendingOriginId() : null;
  }

  /** Returns whether a lost outcome waits for the rest of its tail, which can have a signal. */
  private boolean withholdsOutcomes() {
    return entry.hasSalvageableSteps()
        && hasPartialTail()
        && SalvageHandler.hasSalvageableActivity(decision.getState(), entry.getLostSteps())
        && replication.lagWindows().awaitsLosingTail(entry);
  }

  private boolean canOutcomeArrive(PendingActivity activity, long followedVersion) {
    return (followedVersion > 0 && awaitsResultScan())
        || replication
            .lagWindows()
            .awaitsOutcome(getKey(), entry.getTree(), activity, followedVersion);
  }

  /**
   * Returns whether no deadline may fire, because an arriving tail can have an outcome or a signal
   * that preceded it. That is then fetched, and a signal is re-injected first.
   */
  public boolean holdsDeadlines() {
    return awaitsOwnTail()
        || (hasPartialTail()
            && (mayHavePendingInputs()
                || replication.lagWindows().awaitsLosingTail(entry)
                || awaitsOutcomeOfAttempt()));
  }

  private boolean awaitsOutcomeOfAttempt() {
    return decision.getRun().getActivitiesList().stream()
        .filter(
            activity ->
                hasEarlierAttempt(activity) || ActivityTimeouts.isTimeoutDue(decision, activity))
        .anyMatch(activity -> canOutcomeArrive(activity, /* followedVersion= */ 0));
  }

  private boolean hasEarlierAttempt(PendingActivity activity) {
    return activity.hasStartTransitionId()
        && activity.getStartTransitionId().getFailoverVersion() < decision.getFailoverVersion();
  }

  private boolean hasPartialTail() {
    for (HistorySegment segment : entry.getTree().getSegments()) {
      if (segment.getFailoverVersion() < decision.getFailoverVersion()
          && replication.lagWindows().isInArrivingTail(getKey().namespaceId(), segment)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the state cannot tell which results are unused, and the reconciler will. */
  private boolean awaitsResultScan() {
    return entry.getHead().getReconciling()
        && !entry.getHead().getHasOnlyUnusedResults()
        && entry.getState().hasEvictedResultBound();
  }

  /** Returns whether a pending activity has a lost result that is not in memory. */
  public boolean awaitsOmittedResult() {
    return entry.hasSalvageableSteps()
        && !SalvageHandler.listAwaitedResults(decision.getState(), entry.getLostSteps()).isEmpty();
  }

  /** Returns whether a losing branch had an unused outcome of that step before this decision. */
  public boolean hasLostOutcome(long stepKey) {
    return entry.getSalvageableStepsByKey().containsKey(stepKey);
  }

  /** Salvages the outcomes that preceded {@code originId}, that of the first pending input. */
  public void salvageStepsBefore(TransitionId originId) {
    if (entry.hasSalvageableSteps()) {
      SalvageHandler.salvageSteps(decision, entry.getLostSteps(), originId);
    }
  }

  /** Salvages also the results that wait for an input. For a handler that can end activities. */
  public void salvageWaitingSteps() {
    if (entry.hasSalvageableSteps()) {
      SalvageHandler.salvageSteps(decision, entry.getLostSteps());
    }
  }

  /**
   * Returns whether a stranded tail that can still arrive would win over this decision's branch.
   */
  public boolean canTailWin() {
    return replication
        .lagWindows()
        .canTailWin(getKey().namespaceId(), decision.getState().getTipId());
  }

  /** Returns whether no run is open, but a stranded start can still open one. */
  public boolean isWorkflowUnknown() {
    return UnknownWorkflows.isUnknown(decision, decision.getState(), replication.lagWindows());
  }

  /** Returns whether a stranded start can still replace the current run, open or not. */
  public boolean canStartArrive() {
    return UnknownWorkflows.canStartArrive(decision, decision.getState(), replication.lagWindows());
  }

  /** Returns whether the pipeline refuses the records so far, because the workflow was unknown. */
  public boolean canRollBackStart() {
    return !isRollbackOfStartPermitted
        && UnknownWorkflows.canRollBackStart(decision, replication.lagWindows());
  }

  /** Discards all records if {@link #canRollBackStart}, and returns whether it did. */
  public boolean discardRollbackOfStart() {
    boolean isRefused = canRollBackStart();
    if (isRefused) {
      decision.truncateRecords(0);
    }
    return isRefused;
  }

  /** Lets this decision write to an unknown workflow, which makes any stranded start lose. */
  public void permitRollbackOfStart() {
    isRollbackOfStartPermitted = true;
  }

  /**
   * Returns whether a tail is awaited, and this decision's parent had no open run before any such
   * tail began. No stranded signal can then reopen its last run.
   */
  public boolean isClosedBeforeTails() {
    WorkflowState parent = decision.getParentState();
    List<Long> awaitedVersions =
        replication.lagWindows().listAwaitedVersions(getKey().namespaceId());
    return !Runs.isOpen(parent.getRun())
        && !mayHavePendingInputs()
        && !awaitedVersions.isEmpty()
        && parent.getTipId().getFailoverVersion() <= Collections.min(awaitedVersions);
  }

  /** Returns whether this decision's parent is confirmed. */
  public boolean isTipConfirmed() {
    return replication
        .confirmations()
        .isConfirmed(getKey().namespaceId(), decision.getParentState().getTipId());
  }

  /** Returns whether this decision's parent is confirmed, or {@link Confirmations#isSettled}. */
  boolean isTipFinal() {
    return isTipConfirmed()
        || replication
            .confirmations()
            .isSettled(getKey().namespaceId(), decision.getParentState().getTipId());
  }

  /**
   * Returns the highest version of which the winning branch has a stranded transition, while the
   * partition's tail of that version is arriving, or else 0.
   */
  public long findArrivingVersion() {
    HistoryTree tree = entry.getTree();
    return tree.getSegments().stream()
        .filter(
            segment -> replication.lagWindows().isInArrivingTail(getKey().namespaceId(), segment))
        .mapToLong(HistorySegment::getFailoverVersion)
        .filter(
            version ->
                tree.getWinningBranch()
                    .contains(TransitionIds.createId(version, tree.getLastSequence(version))))
        .max()
        .orElse(0);
  }

  /**
   * Returns whether the state is an intermediate one of a stranded tail that is arriving. The
   * server then writes nothing of its own accord, such as a task's start or a timeout, because that
   * would roll back the rest. A client's write ends the wait.
   */
  public boolean awaitsOwnTail() {
    return decision.getState().getTipId().getFailoverVersion() < decision.getFailoverVersion()
        && awaitsWinningTail(findArrivingVersion());
  }

  /**
   * Returns whether a write would roll back a transition of this workflow that is yet to arrive in
   * the tail of {@code version}. Returns false for the version 0.
   */
  public boolean awaitsWinningTail(long version) {
    return version > 0
        && decision.getState().getTipId().getFailoverVersion() <= version
        && replication.lagWindows().awaitsTransition(getKey(), entry.getTree(), version);
  }

  /**
   * Completes with the resulting snapshot once the decision has committed and the lease has been
   * checked again, so that its tasks can be dispatched (R1, R4). Fails if the update fails.
   */
  public CompletableFuture<WorkflowSnapshot> getCommit() {
    return commit;
  }

  /** Returns the wait that follows {@link #getCommit} and precedes the update's outcome. */
  public ConfirmationWait getConfirmationWait() {
    return confirmationWait;
  }

  /** Deletes {@code run}, which is current, superseded or lost. A lost run is in no index. */
  void deleteRun(RunState run, boolean isSuperseded) {
    if (isSuperseded) {
      deletedRuns = List.of(run);
    }
    DeletionHandler.deleteRun(decision, run.getRunId());
  }

  List<RunState> getDeletedRuns() {
    return deletedRuns;
  }
}
