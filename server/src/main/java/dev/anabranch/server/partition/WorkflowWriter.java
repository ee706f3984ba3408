package dev.anabranch.server.partition;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.index.RequestRows;
import dev.anabranch.engine.reconciliation.LegacyStepDetector;
import dev.anabranch.engine.reconciliation.RolledBackInputs;
import dev.anabranch.engine.reconciliation.SalvageHandler;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.partition.RunFate;
import dev.anabranch.protocol.partition.RunRecord;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.partition.cache.HeadWriter;
import dev.anabranch.server.partition.cache.WorkflowCache;
import dev.anabranch.server.partition.context.PartitionContext;
import dev.anabranch.server.partition.context.StateChange;
import dev.anabranch.server.partition.context.StateChange.Cause;
import dev.anabranch.server.partition.context.StateChange.RunChange;
import dev.anabranch.server.partition.entry.InputFilter;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.history.RecentEvents;
import dev.anabranch.server.partition.history.SerializedTransition;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import dev.anabranch.server.partition.timer.TimerIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Stages the rows of a workflow and keeps its cache entry equal to them.
 *
 * <p>A transition that extends the winning segment writes one row. {@link HeadWriter} adds the head
 * row when the workflow becomes idle. A busy workflow gets one when the transitions since the last
 * one outweigh the state, so that the bytes written stay linear in the history and a load folds a
 * bounded amount. Checkpoint rows follow the same rule at a longer interval, and are kept for
 * rebuilds.
 */
public final class WorkflowWriter {

  private static final int MIN_HEAD_INTERVAL_BYTES = 32 << 10;
  private static final int HEAD_INTERVAL_IN_STATES = 8;
  private static final int CHECKPOINT_INTERVAL_IN_STATES = 32;

  private final LeaderSession session;
  private final PartitionContext context;
  private final WorkflowCache cache;
  private final WorkflowWaiters waiters;
  private final TimerIndex timers;
  private final List<StateListener> listeners = new ArrayList<>();
  private final HeadWriter heads;
  private BiConsumer<WorkflowKey, TransitionId> purgeRequestHandler = (_, _) -> {};
  private BiConsumer<WorkflowKey, Transition> transitionListener = (_, _) -> {};
  private SupersededHeartbeatHandler heartbeatHandler = (_, _, _) -> {};
  private boolean notifying;

  /** Receives each heartbeat whose details the state no longer has after {@code supersedingId}. */
  public interface SupersededHeartbeatHandler {
    void handleHeartbeat(WorkflowKey key, TransitionId supersedingId, TransitionId heartbeatId);
  }

  WorkflowWriter(
      LeaderSession session,
      PartitionContext context,
      WorkflowCache cache,
      WorkflowWaiters waiters,
      TimerIndex timers,
      HeadWriter heads) {
    this.heads = heads;
    this.session = session;
    this.context = context;
    this.cache = cache;
    this.waiters = waiters;
    this.timers = timers;
  }

  void addListener(StateListener listener) {
    listeners.add(listener);
  }

  public void setPurgeRequestHandler(BiConsumer<WorkflowKey, TransitionId> handler) {
    purgeRequestHandler = handler;
  }

  public void setSupersededHeartbeatHandler(SupersededHeartbeatHandler handler) {
    heartbeatHandler = handler;
  }

  /** {@code listener} receives each transition of any branch when it is staged. */
  public void setTransitionListener(BiConsumer<WorkflowKey, Transition> listener) {
    transitionListener = listener;
  }

  /** Notes that rows of the workflow can be freed once no fork before {@code id} can arrive. */
  public void requestPurge(WorkflowKey key, TransitionId id) {
    purgeRequestHandler.accept(key, id);
  }

  boolean isNotifying() {
    return notifying;
  }

  /** Stages a transition whose parent is the winning tip, and makes its fold the state. */
  public void appendTransition(WorkflowEntry entry, FoldedTransition folded, Cause cause) {
    Transition transition = folded.transition().message();
    WorkflowState before = entry.getState();
    WorkflowState after = folded.state();
    writeTransition(entry, folded.transition());
    List<String> deletedRunIds = Transitions.getDeletedRunIds(transition);
    writeRunRecords(
        entry,
        RunRecords.createRecords(transition.getId(), folded.supersededRuns(), deletedRunIds));
    removeCompletedSteps(entry, transition);
    entry.setState(
        after,
        cause == Cause.DECISION
            ? entry.getRecentEvents().addTransition(folded.transition(), after.getRun())
            : RecentEvents.EMPTY);
    entry.addFoldedRow(folded.transition().bytes());
    HeartbeatDetails.trackTransition(entry.getHeadBuilder(), transition, after.getRun())
        .forEach(id -> heartbeatHandler.handleHeartbeat(entry.getKey(), transition.getId(), id));
    RejectedArguments.trackTransition(entry.getHeadBuilder(), transition, after.getRun())
        .forEach(id -> heartbeatHandler.handleHeartbeat(entry.getKey(), transition.getId(), id));
    writeCheckpointIfDue(entry);
    if (cause != Cause.DECISION) {
      detectLegacySteps(entry, transition);
    }
    boolean startsSegment =
        transition.getId().getFailoverVersion() != transition.getParentId().getFailoverVersion();
    long headIntervalBytes = (long) HEAD_INTERVAL_IN_STATES * after.getSerializedSize();
    heads.trackTransition(entry);
    if (startsSegment
        || entry.getBytesSinceHead() >= Math.max(MIN_HEAD_INTERVAL_BYTES, headIntervalBytes)) {
      heads.writeHead(entry);
    }
    publishChange(
        entry,
        new StateChange(entry.getKey(), before, after, getRunChanges(before, folded), cause));
  }

  /** Stages a transition of any branch without applying it. */
  public void storeTransition(WorkflowEntry entry, SerializedTransition transition) {
    writeTransition(entry, transition);
    detectLegacySteps(entry, transition.message());
    heads.writeHead(entry);
  }

  private void detectLegacySteps(WorkflowEntry entry, Transition transition) {
    if (!entry.getHead().getLegacySteps()
        && new LegacyStepDetector(transition).mayHaveLegacySteps(entry.getState().getRun())) {
      setLegacySteps(entry, /* hasLegacySteps= */ true);
    }
  }

  /** Unless the entry is rebuilding, {@code state} must be the fold of the winning branch. */
  void replaceState(WorkflowEntry entry, WorkflowState state, List<RunChange> runChanges) {
    WorkflowState before = entry.getState();
    entry.setState(state, RecentEvents.EMPTY);
    entry.getHeadBuilder().clearLastHeartbeatIds().clearAdmissionIds();
    timers.resetRow(entry);
    heads.writeHead(entry);
    publishChange(entry, new StateChange(entry.getKey(), before, state, runChanges, Cause.REBUILD));
  }

  /** Changes the index rows of runs that are not current. */
  void publishRunChanges(WorkflowEntry entry, List<RunChange> runChanges) {
    WorkflowState state = entry.getState();
    publishChange(entry, new StateChange(entry.getKey(), state, state, runChanges, Cause.REBUILD));
  }

  public void writeRunRecords(WorkflowEntry entry, List<RunRecord> records) {
    for (RunRecord record : records) {
      session.put(WorkflowRows.getRunKey(entry.getKey(), record), record.toByteArray());
      entry.setLastCommit(session.awaitCommit());
      if (record.getFate() == RunFate.RUN_FATE_DELETED) {
        requestPurge(entry.getKey(), record.getTransitionId());
      }
    }
  }

  public void writeCheckpoint(WorkflowEntry entry, WorkflowState state) {
    session.put(
        WorkflowRows.getCheckpointKey(entry.getKey(), state.getTipId()), state.toByteArray());
    entry.setLastCommit(session.awaitCommit());
  }

  /** Returns whether {@code byteCount} bytes of transitions justify a checkpoint of a state. */
  public boolean isCheckpointDue(long byteCount, WorkflowState state) {
    return byteCount >= context.getOptions().checkpointIntervalBytes()
        && byteCount >= (long) CHECKPOINT_INTERVAL_IN_STATES * state.getSerializedSize();
  }

  /** Keeps the result of a step of a losing branch, until the winner completes that step. */
  public void addSalvageableStep(WorkflowEntry entry, CompletedStep lostStep) {
    boolean isInTree =
        lostStep.getOriginSequence()
            <= entry.getTree().getLastSequence(lostStep.getFailoverVersion());
    CompletedStep step =
        isInTree
            ? OmittedResults.forDeployment(context).limitStep(lostStep, entry.getSalvageableBytes())
            : lostStep;
    if (!entry.hasCapacityFor(step)) {
      discardSalvageableSteps(entry, step.getFailoverVersion());
    }
    if (step.getFailoverVersion() < entry.getHead().getMinSalvageableVersion()) {
      return;
    }
    long stepKey = step.getReceipt().getStepKey();
    CompletedStep known = entry.getSalvageableStepsByKey().get(stepKey);
    if (known != null) {
      if (!SalvageHandler.supersedesStep(step, known)) {
        return;
      }
      removeSalvageableStep(entry, known);
    }
    session.put(WorkflowRows.getSalvageableStepKey(entry.getKey(), stepKey), step.toByteArray());
    entry.addSalvageableStep(step);
    heads.writeHead(entry);
    cache.updateSize(entry);
  }

  /**
   * Drops all steps, and refuses further ones up to {@code failoverVersion}. A part of a tail must
   * not be salvaged, because an omitted step can have undone an earlier one.
   */
  public void discardSalvageableSteps(WorkflowEntry entry, long failoverVersion) {
    long maxVersion = Math.max(failoverVersion, entry.getHead().getMinSalvageableVersion() - 1);
    for (CompletedStep step : List.copyOf(entry.getSalvageableSteps())) {
      maxVersion = Math.max(maxVersion, step.getFailoverVersion());
      removeSalvageableStep(entry, step);
    }
    entry.getHeadBuilder().setMinSalvageableVersion(maxVersion + 1);
    heads.writeHead(entry);
    cache.updateSize(entry);
  }

  /** Removes {@code usedSteps}: all salvageable steps whose results the winning branch has used. */
  public void removeUsedResults(WorkflowEntry entry, List<CompletedStep> usedSteps) {
    usedSteps.forEach(step -> removeSalvageableStep(entry, step));
    entry.getHeadBuilder().setHasOnlyUnusedResults(true);
    heads.writeHead(entry);
  }

  /** Drops the steps of all runs but the current one. No switch may be able to bring them back. */
  public void removeStepsOfOtherRuns(WorkflowEntry entry) {
    for (CompletedStep step : List.copyOf(entry.getSalvageableSteps())) {
      if (!step.getRunId().equals(entry.getState().getRun().getRunId())) {
        removeSalvageableStep(entry, step);
      }
    }
    entry.setLastCommit(session.awaitCommit());
  }

  private void writeTransition(WorkflowEntry entry, SerializedTransition serialized) {
    Transition transition = serialized.message();
    if (entry.getTree().isEmpty() && !entry.mayHaveLegacySteps()) {
      entry.getHeadBuilder().setLegacySteps(false);
    }
    entry.setTree(entry.getTree().addTransition(transition.getId(), transition.getParentId()));
    writeRows(entry, serialized);
  }

  /** Stages the rows of a transition, and leaves the tree as it is. */
  public void writeTransitionRows(WorkflowEntry entry, SerializedTransition serialized) {
    writeRows(entry, serialized);
    heads.writeHead(entry);
  }

  private void writeRows(WorkflowEntry entry, SerializedTransition serialized) {
    Transition transition = serialized.message();
    session.put(
        WorkflowRows.getTransitionKey(entry.getKey(), transition.getId()), serialized.bytes());
    if (TransitionIds.isAfter(transition.getGcWatermarkId(), entry.getHead().getGcWatermarkId())) {
      entry.getHeadBuilder().setGcWatermarkId(transition.getGcWatermarkId());
    }
    if (!entry.isPinned()) {
      entry.getStagedInputs().removeCommittedRows();
    }
    RequestRows.visitRows(transition, (inputId, row) -> writeInputOccurrence(entry, inputId, row));
    for (WorkflowInput input : Transitions.getInputs(transition)) {
      if (input.getReceipt().getDisposition() == InputDisposition.INPUT_DISPOSITION_LATE) {
        writeLateSignal(entry, input);
      }
    }
    RolledBackInputs.findOperationId(transition)
        .ifPresent(id -> writeOperation(entry, transition, id));
    transitionListener.accept(entry.getKey(), transition);
  }

  /**
   * Lets the retry of an operation without a receipt supersede its dropped attempt. The row depends
   * on the transition alone, because all sites must agree on whether that attempt is pending.
   */
  private void writeOperation(WorkflowEntry entry, Transition transition, String inputId) {
    writeInputOccurrence(
        entry, inputId, InputOccurrence.newBuilder().setTransitionId(transition.getId()).build());
    heads.writeHead(entry);
  }

  /** The row counts only together with an occurrence of the signal. */
  public void writeLateSignal(WorkflowEntry entry, WorkflowInput signal) {
    session.put(
        WorkflowRows.getLateSignalKey(entry.getKey(), signal.getReceipt().getInputId()),
        signal.toByteArray());
  }

  /** The caller must store the transition of {@code occurrence} or change the head. */
  public void writeInputOccurrence(
      WorkflowEntry entry, String inputId, InputOccurrence occurrence) {
    session.put(
        WorkflowRows.getInputKey(entry.getKey(), inputId, occurrence), occurrence.toByteArray());
    if (!occurrence.getUniqueInVersion() && !entry.getHead().getHasRepeatableInputs()) {
      entry.getHeadBuilder().setHasRepeatableInputs(true);
      heads.writeHead(entry);
    }
    InputFilter.addInput(entry.getHeadBuilder(), inputId);
    entry.getStagedInputs().addOccurrence(inputId, occurrence, session.awaitCommit());
  }

  private void removeCompletedSteps(WorkflowEntry entry, Transition transition) {
    if (!entry.hasSalvageableSteps()) {
      return;
    }
    for (CompletedStep step : Transitions.getCompletedSteps(transition)) {
      if (step.getReceipt().getSalvaged()) {
        context.getMetrics().salvagedSteps().increment();
      }
      SalvageHandler.listReplacedSteps(entry.getSalvageableStepsByKey(), step)
          .forEach(replaced -> removeSalvageableStep(entry, replaced));
    }
  }

  /** Records whether each rebuild must derive the salvageable steps from the tree. */
  public void setLegacySteps(WorkflowEntry entry, boolean hasLegacySteps) {
    entry.getHeadBuilder().setLegacySteps(hasLegacySteps);
    heads.writeHead(entry);
    cache.updateSize(entry);
  }

  public void removeSalvageableStep(WorkflowEntry entry, CompletedStep step) {
    long stepKey = step.getReceipt().getStepKey();
    if (entry.removeSalvageableStep(stepKey)) {
      session.delete(WorkflowRows.getSalvageableStepKey(entry.getKey(), stepKey));
    }
  }

  private void writeCheckpointIfDue(WorkflowEntry entry) {
    if (isCheckpointDue(entry.getHead().getBytesSinceCheckpoint(), entry.getState())) {
      writeCheckpoint(entry, entry.getState());
      entry.getHeadBuilder().clearBytesSinceCheckpoint();
      heads.writeHead(entry);
    }
  }

  private void publishChange(WorkflowEntry entry, StateChange change) {
    notifying = true;
    try {
      for (StateListener listener : listeners) {
        listener.handleStateChange(change, session);
      }
    } finally {
      notifying = false;
    }
    waiters.notifyAfterCommit(entry);
    cache.updateSize(entry);
  }

  private static List<RunChange> getRunChanges(WorkflowState before, FoldedTransition folded) {
    List<RunChange> changes = new ArrayList<>(1);
    RunState previous = before.hasRun() ? before.getRun() : null;
    for (RunState run : folded.supersededRuns()) {
      changes.add(new RunChange(previous, run));
      previous = null;
    }
    RunState current = folded.state().hasRun() ? folded.state().getRun() : null;
    if (previous != null && current != null && !previous.getRunId().equals(current.getRunId())) {
      changes.add(new RunChange(previous, null));
      previous = null;
    }
    if (previous != null || current != null) {
      changes.add(new RunChange(previous, current));
    }
    folded.deletedRuns().forEach(run -> changes.add(new RunChange(run, null)));
    return changes;
  }
}
