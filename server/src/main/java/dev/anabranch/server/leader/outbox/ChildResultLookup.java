package dev.anabranch.server.leader.outbox;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.engine.child.ChildResults;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.outbox.DeliverMessageResponse;
import dev.anabranch.protocol.transition.MessageReply;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowMessage;
import dev.anabranch.server.partition.BranchScan;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the results of deleted children in the history of their parent's workflow ID, which records
 * a result even if no run waits for it. Confined to the partition's loop.
 */
final class ChildResultLookup {
  private final Partition partition;
  private final WorkflowKey parentKey;

  /** The children for the next scan. A scan that has begun can miss their results. */
  private final Set<String> waitingStartIds = new HashSet<>();

  private CompletableFuture<Map<String, RecordPosition>> lastScan = completedFuture(Map.of());

  private record RecordPosition(TransitionId transitionId, int recordIndex) {}

  ChildResultLookup(Partition partition, WorkflowKey parentKey) {
    this.partition = partition;
    this.parentKey = parentKey;
  }

  /** Adds the child's last result to {@code response} if that child has been deleted. */
  CompletableFuture<DeliverMessageResponse> addMissingResult(
      WorkflowMessage message, DeliverMessageResponse response) {
    if (message.getChildStart().hasRecordedResultEvent()
        || response.getReply().getOutcome() != MessageReply.Outcome.OUTCOME_CHILD_DELETED) {
      return completedFuture(response);
    }
    return requestScan(message.getId())
        .thenCompose(
            positions -> {
              RecordPosition position = positions.get(message.getId());
              return position == null ? completedFuture(response) : addResult(response, position);
            });
  }

  private CompletableFuture<Map<String, RecordPosition>> requestScan(String startId) {
    boolean isScanRequested = !waitingStartIds.isEmpty();
    waitingStartIds.add(startId);
    if (!isScanRequested) {
      lastScan = lastScan.thenCompose(_ -> locateResults());
    }
    return lastScan;
  }

  private CompletableFuture<Map<String, RecordPosition>> locateResults() {
    Set<String> startIds = Set.copyOf(waitingStartIds);
    waitingStartIds.clear();
    Map<String, RecordPosition> positions = new HashMap<>();
    return BranchScan.scanBranch(
            partition,
            parentKey,
            page -> {
              page.forEach(transition -> addPositions(transition, startIds, positions));
              return completedFuture(null);
            })
        .thenApply(_ -> positions);
  }

  private static void addPositions(
      Transition transition, Set<String> startIds, Map<String, RecordPosition> positions) {
    for (int index = 0; index < transition.getRecordsCount(); index++) {
      TransitionRecord record = transition.getRecords(index);
      String startId = record.getInput().getChildMessageId();
      if (startIds.contains(startId) && ChildResults.isResultRecord(record)) {
        positions.put(startId, new RecordPosition(transition.getId(), index));
      }
    }
  }

  private CompletableFuture<DeliverMessageResponse> addResult(
      DeliverMessageResponse response, RecordPosition position) {
    return partition
        .getHistoryReader()
        .readTransition(parentKey, position.transitionId())
        .thenApply(
            transition -> {
              TransitionRecord record = transition.getRecords(position.recordIndex());
              DeliverMessageResponse.Builder completed = response.toBuilder();
              completed.getReplyBuilder().setChildResultEvent(Transitions.getEvent(record));
              return completed.build();
            });
  }
}
