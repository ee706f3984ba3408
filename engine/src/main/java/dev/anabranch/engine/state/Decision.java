package dev.anabranch.engine.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.Timestamp;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.Confirmation;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.VersionClaimed;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * Collects the records of one transition.
 *
 * <p>Handlers change the state only by appending records, and each record passes through the {@link
 * TransitionApplier} at once. The state of a decision therefore equals the fold of its transition
 * over the parent state (R3). If a handler throws, the caller discards the decision.
 */
public final class Decision {
  /** Each upsert copies and measures all keys, on the partition's loop. */
  private static final int MAX_UPSERTED_KEY_COUNT = 1_000_000;

  private final WorkflowState parentState;
  private final DecisionContext context;
  private final long timeMillis;
  private final Timestamp timestamp;
  private final List<TransitionRecord> records = new ArrayList<>();
  private final List<RunState> supersededRuns = new ArrayList<>();
  private TransitionApplier applier;
  private boolean isControlOperation;
  private long recordBytes;
  private long upsertedKeyCount;

  public Decision(WorkflowState parentState, DecisionContext context) {
    this.parentState = parentState;
    this.context = context;
    this.timeMillis = Math.max(context.nowMillis(), parentState.getTimestampMillis());
    this.timestamp = Times.toTimestamp(timeMillis);
    this.applier = createApplier();
  }

  public DecisionContext getContext() {
    return context;
  }

  public WorkflowLimits getLimits() {
    return context.limits();
  }

  public String getWorkflowId() {
    return context.workflowId();
  }

  public long getFailoverVersion() {
    return context.transitionId().getFailoverVersion();
  }

  /** Returns the workflow time, which never runs backwards along a branch. */
  public long getTimeMillis() {
    return timeMillis;
  }

  /** Returns the state before this decision. */
  public WorkflowState getParentState() {
    return parentState;
  }

  /** Returns the state after the records so far. */
  public WorkflowState getState() {
    return records.isEmpty() ? parentState : applier.getState();
  }

  /** Returns the current run, or the default instance if there is none. */
  public RunState getRun() {
    return applier.getRun();
  }

  public boolean hasRun() {
    return !getRun().getRunId().isEmpty();
  }

  /** Unlike {@link #getRun}, it does not build the run, so it is cheap between many records. */
  public boolean hasStartedTask() {
    return applier.hasStartedTask();
  }

  public boolean hasOpenRun() {
    return Runs.isOpen(getRun());
  }

  /** Returns the current run if {@code runId} is empty or names it. Throws {@code NOT_FOUND}. */
  public RunState requireRun(String runId) {
    if (!hasRun()) {
      throw Errors.createWorkflowNotFound(getWorkflowId());
    }
    if (!runId.isEmpty() && !runId.equals(getRun().getRunId())) {
      throw Errors.createNotFound(
          "workflow execution already completed or not found: run %s is not the current run"
              .formatted(runId));
    }
    return getRun();
  }

  /** As {@link #requireRun}, and also throws {@code NOT_FOUND} if the run is closed. */
  public RunState requireOpenRun(String runId) {
    RunState run = requireRun(runId);
    if (!Runs.isOpen(run)) {
      throw Errors.createRunClosed();
    }
    return run;
  }

  /** As {@link #requireRun}. A {@code firstRunId} that is set names the chain instead of a run. */
  public RunState requireRunOfChain(String runId, String firstRunId) {
    RunState run = requireRun(firstRunId.isEmpty() ? runId : "");
    if (!firstRunId.isEmpty() && !firstRunId.equals(Runs.getFirstRunId(run))) {
      throw Errors.createNotFound(
          "workflow execution not found: the current run does not continue run " + firstRunId);
    }
    return run;
  }

  /** Returns the workflow ID and the ID of the current run. */
  public WorkflowExecution getExecution() {
    return Runs.toExecution(getWorkflowId(), getRun().getRunId());
  }

  /** Returns a random version 4 UUID. */
  public String generateUuid() {
    long highBits = (context.random().nextLong() & ~0xF000L) | 0x4000L;
    long lowBits = (context.random().nextLong() >>> 2) | Long.MIN_VALUE;
    return new UUID(highBits, lowBits).toString();
  }

  /** Returns an event that has a type, a time and a version, but no ID yet. */
  public HistoryEvent.Builder createEvent(EventType type) {
    return stampEvent(HistoryEvent.newBuilder().setEventType(type));
  }

  /** Gives {@code event} the time and the failover version of this decision. */
  public HistoryEvent.Builder stampEvent(HistoryEvent.Builder event) {
    return event.setEventTime(timestamp).setVersion(getFailoverVersion());
  }

  /** Appends {@code event} to the history of the current run and returns its ID. */
  public long appendEvent(HistoryEvent.Builder event) {
    return appendEvent(event, TransitionRecord.newBuilder());
  }

  /** As {@link #appendEvent(HistoryEvent.Builder)}, with the receipts in {@code record}. */
  public long appendEvent(HistoryEvent.Builder event, TransitionRecord.Builder record) {
    long eventId = getNextEventId();
    appendRecord(record.setEvent(event.setEventId(eventId)));
    return eventId;
  }

  public long getNextEventId() {
    return applier.getNextEventId();
  }

  public void appendRecord(TransitionRecord.Builder builder) {
    TransitionRecord record = builder.build();
    StateSizeLimit.checkTransitionSize(getWorkflowId(), recordBytes + record.getSerializedSize());
    if (record.hasInput()
        && !record.getInput().hasOriginId()
        && InputIds.isChainRequest(record.getInput().getInputId())) {
      // A worker, not the client's call, records the acceptance of an update.
      setControlOperation(true);
    }
    applier.applyRecord(record);
    records.add(record);
    recordBytes += record.getSerializedSize();
  }

  /** Counts an upsert that leaves {@code keyCount} keys. Throws {@code INVALID_ARGUMENT}. */
  public void chargeUpsert(int keyCount) {
    upsertedKeyCount += keyCount;
    if (upsertedKeyCount > MAX_UPSERTED_KEY_COUNT) {
      throw Errors.createInvalidArgument(
          "The upserts of one workflow task, times the keys of the memo or search attributes after each, exceed %d. Upsert several keys at once.",
          MAX_UPSERTED_KEY_COUNT);
    }
  }

  /** Makes the branch end in the current failover version, which permits dispatch (R4). */
  public void claimVersion() {
    if (records.isEmpty()
        && parentState.hasTipId()
        && parentState.getTipId().getFailoverVersion() != getFailoverVersion()) {
      appendRecord(
          TransitionRecord.newBuilder().setVersionClaimed(VersionClaimed.getDefaultInstance()));
    }
  }

  /** Returns whether the first record is that of {@link #claimVersion}. */
  public boolean beginsWithClaim() {
    return !records.isEmpty() && records.getFirst().hasVersionClaimed();
  }

  /** Sets whether the transition is a control operation, and so a barrier for later activities. */
  public void setControlOperation(boolean newValue) {
    if (newValue != isControlOperation && context.formatVersion() >= FormatVersions.VERSION_4) {
      isControlOperation = newValue;
      truncateRecords(records.size());
    }
  }

  public boolean hasRecords() {
    return !records.isEmpty();
  }

  public int getRecordCount() {
    return records.size();
  }

  /** Discards every record after the first {@code recordCount}. */
  public void truncateRecords(int recordCount) {
    records.subList(recordCount, records.size()).clear();
    recordBytes = records.stream().mapToLong(TransitionRecord::getSerializedSize).sum();
    supersededRuns.clear();
    applier = createApplier();
    records.forEach(applier::applyRecord);
  }

  /** Returns the final state of each run that stopped being current, oldest first. */
  public List<RunState> getSupersededRuns() {
    return List.copyOf(supersededRuns);
  }

  public Transition toTransition() {
    checkState(hasRecords(), "The decision for workflow %s has no records", getWorkflowId());
    Transition.Builder transition =
        Transition.newBuilder()
            .setWorkflowId(getWorkflowId())
            .setId(context.transitionId())
            .setTimestampMillis(timeMillis)
            .setRunId(parentState.getRun().getRunId())
            .addAllRecords(records);
    if (parentState.hasTipId()) {
      transition.setParentId(parentState.getTipId());
    }
    if (isControlOperation) {
      transition.setConfirmation(Confirmation.CONFIRMATION_AWAITED);
    }
    return transition.build();
  }

  private TransitionApplier createApplier() {
    TransitionApplier created = new TransitionApplier(parentState, supersededRuns::add);
    created.beginTransition(
        getWorkflowId(), context.transitionId(), timeMillis, isControlOperation);
    return created;
  }
}
