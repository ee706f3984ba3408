package dev.anabranch.server.multisite.reconciliation;

import com.google.common.primitives.Longs;
import com.google.protobuf.Timestamp;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.reconciliation.RollbackKind;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.RollbackRecordOrBuilder;
import dev.anabranch.protocol.reconciliation.RolledBackInput;
import dev.anabranch.protocol.reconciliation.RolledBackStep;
import dev.anabranch.protocol.reconciliation.RunEventRange;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.RepetitionRisk;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Appends rollback records, each in the commit that stores the transitions that cause it (R8). The
 * transitions of one stranded tail that share a commit share a record, up to the size of a part.
 *
 * <p>The first parts of a long tail commit before its switch, in another table. They are reported
 * only through the record that the switch stores, and expire like records if no switch follows.
 */
public final class RollbackLog {

  private static final long SEQUENCES_PER_MILLI = 1_000;

  private final WorkflowStore store;
  private final LeaderSession session;
  private final Map<WorkflowKey, OpenTail> openTails = new LinkedHashMap<>();
  private long lastSequence;

  private static final class OpenTail {
    final RollbackParts parts = new RollbackParts();
    HistoryTree tree = HistoryTree.EMPTY;
    TransitionId tipId = TransitionIds.NONE;
  }

  RollbackLog(WorkflowStore store, long lastSequence) {
    this.store = store;
    this.session = store.getSession();
    // A client's cursor can name a record that the site has lost with its disks.
    this.lastSequence =
        Math.max(lastSequence, store.getContext().getWallClockMillis() * SEQUENCES_PER_MILLI);
  }

  static long readLastSequence(KeyValueReader reader) {
    byte[] value = reader.get(getLastSequenceKey());
    return value == null ? 0 : Longs.fromByteArray(value);
  }

  static byte[] getRecordKey(String namespaceId, long sequence) {
    return PartitionTable.ROLLBACK.startKey().addString(namespaceId).addLong(sequence).build();
  }

  static byte[] getPartKey(String namespaceId, long partsId, int index) {
    return PartitionTable.ROLLBACK_PART
        .startKey()
        .addString(namespaceId)
        .addLong(partsId)
        .addInt(index)
        .build();
  }

  /** Moves the closed parts of a tail whose switch is being prepared from the heap to rows. */
  void stageParts(WorkflowKey key, RollbackParts parts) {
    if (parts.getClosedParts().isEmpty()) {
      return;
    }
    int index = parts.getStagedParts().getCount();
    long partsId = index == 0 ? allocateSequences(1) : parts.getStagedParts().getId();
    Timestamp time = Timestamps.fromMillis(store.getContext().getWallClockMillis());
    for (RollbackRecord part : parts.getClosedParts()) {
      session.put(
          getPartKey(key.namespaceId(), partsId, index++),
          part.toBuilder().setRecordTime(time).build().toByteArray());
    }
    parts.clearClosedParts(partsId);
  }

  /** Records that the entry's tree has just abandoned the branch that ends at {@code oldTipId}. */
  void recordSwitch(
      WorkflowEntry entry,
      TransitionId oldTipId,
      RollbackParts parts,
      List<RunEventRange> revivedRuns) {
    closeTail(entry.getKey());
    writeRecord(
        entry.getKey(),
        RollbackKind.ROLLBACK_KIND_BRANCH_SWITCH,
        entry.getTree(),
        oldTipId,
        parts,
        revivedRuns);
  }

  /** Records that the entry's tree has just stored {@code transition} on a losing branch. */
  void recordStrandedTransition(WorkflowEntry entry, Transition transition) {
    OpenTail tail = openTails.get(entry.getKey());
    if (tail == null || !tail.tipId.equals(transition.getParentId())) {
      closeTail(entry.getKey());
      tail = new OpenTail();
      openTails.put(entry.getKey(), tail);
      session.beforeProposal(() -> closeTail(entry.getKey()));
    }
    tail.parts.addTransition(transition);
    tail.tree = entry.getTree();
    tail.tipId = transition.getId();
  }

  private void closeTail(WorkflowKey key) {
    OpenTail tail = openTails.remove(key);
    if (tail != null) {
      writeRecord(
          key,
          RollbackKind.ROLLBACK_KIND_STRANDED_TAIL,
          tail.tree,
          tail.tipId,
          tail.parts,
          List.of());
      store.getContext().getRollbackCounters(key).strandedTails().increment();
    }
  }

  private void writeRecord(
      WorkflowKey key,
      RollbackKind kind,
      HistoryTree tree,
      TransitionId tipId,
      RollbackParts parts,
      List<RunEventRange> revivedRuns) {
    Branch winner = tree.getWinningBranch();
    TransitionId forkId = winner.findForkPoint(tree.getBranch(tipId));
    long nowMillis = store.getContext().getWallClockMillis();
    List<RollbackRecord> unstagedParts = parts.listUnstagedParts();
    for (int index = 0; index < unstagedParts.size(); index++) {
      RollbackRecord.Builder record =
          unstagedParts.get(index).toBuilder()
              .setPartitionIndex(session.getGroupId().index())
              .setWorkflowId(key.workflowId())
              .setRecordTime(Timestamps.fromMillis(nowMillis))
              .setKind(kind)
              .setLosingTipId(tipId)
              .setWinningTipId(winner.getTipId())
              .setFailoverVersion(winner.getRangesAfter(tipId).getFirst().failoverVersion());
      if (!TransitionIds.isNone(forkId)) {
        record.setForkId(forkId);
      }
      if (index == 0 && parts.getStagedParts().getCount() > 0) {
        record.setStagedParts(parts.getStagedParts());
      }
      if (index == unstagedParts.size() - 1) {
        record.addAllRuns(revivedRuns);
      }
      record.setSequence(allocateSequences(record.getStagedParts().getCount() + 1));
      session.put(
          getRecordKey(key.namespaceId(), record.getSequence()), record.build().toByteArray());
    }
    if (parts.hasExecutions()) {
      new RepetitionRisk(key, RepetitionRisk.Cause.ROLLBACK, nowMillis).writeRow(session);
    }
  }

  /** Returns the last of {@code count} new sequences. */
  private long allocateSequences(int count) {
    lastSequence += count;
    session.put(getLastSequenceKey(), Longs.toByteArray(lastSequence));
    return lastSequence;
  }

  /** Returns false if the lost transitions are known to have started and completed no step. */
  static boolean canHaveExecutions(RollbackRecordOrBuilder record) {
    return record.getStepsCount() > 0 || record.getAttemptCount() > 0 || !record.hasAttemptCount();
  }

  static RolledBackStep describeStep(CompletedStep step) {
    return RolledBackStep.newBuilder()
        .setRunId(step.getRunId())
        .setScheduledEventId(step.getCompletion().getScheduledEventId())
        .setActivityId(step.getReceipt().getActivityId())
        .setActivityType(step.getReceipt().getActivityType())
        .setStepKey(step.getReceipt().getStepKey())
        .build();
  }

  public static RolledBackInput describeInput(WorkflowInput input) {
    RolledBackInput.Builder description = RolledBackInput.newBuilder();
    if (input.getEvent().hasStartChildWorkflowExecutionInitiatedEventAttributes()) {
      var initiation = input.getEvent().getStartChildWorkflowExecutionInitiatedEventAttributes();
      description
          .getChildBuilder()
          .setWorkflowId(initiation.getWorkflowId())
          .setStartId(input.getReceipt().getChildMessageId());
    }
    return description
        .setInputId(input.getReceipt().getInputId())
        .setOriginId(input.getReceipt().getOriginId())
        .setEventType(input.getEvent().getEventType())
        .setSignalName(
            input.getEvent().getWorkflowExecutionSignaledEventAttributes().getSignalName())
        .build();
  }

  private static byte[] getLastSequenceKey() {
    return PartitionTable.ROLLBACK.startKey().build();
  }
}
