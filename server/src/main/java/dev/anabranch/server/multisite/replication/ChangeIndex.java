package dev.anabranch.server.multisite.replication;

import com.google.common.collect.Lists;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.protocol.replication.ChangeIndexRange;
import dev.anabranch.protocol.replication.LogDescriptor;
import dev.anabranch.protocol.replication.LogEntry;
import dev.anabranch.protocol.replication.LogSegment;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Records the workflow IDs of log entries before they are trimmed past a site. A snapshot transfer
 * to that site then reads only those workflows, instead of the whole namespace.
 */
record ChangeIndex(ReplicationSession session, OriginLogs logs, TransitionSink sink) {
  /** About 1 GiB of keys. The index of a site that never returns must not grow without limit. */
  private static final long MAX_ROW_COUNT = 1 << 24;

  private static final int BATCH_BYTES = 256 << 10;

  /** Returns the sequence after which every entry is in the index or still in the log. */
  static long getCoverageStart(OriginLog log) {
    return getContiguousRange(log).getAfterSequence();
  }

  /** Stages the index rows of the stored entries up to {@code sequence}, as paced work. */
  CompletableFuture<Void> indexEntries(OriginLog log, long sequence) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    indexNextBatch(log, sequence, result);
    return result;
  }

  /** Deletes an index that is too large or that no site needs. It must not be in use. */
  void deleteIfUnneeded(String namespaceId) {
    List<LogDescriptor> descriptors =
        Lists.transform(logs.listLogs(namespaceId), OriginLog::getDescriptor);
    long rowCount = descriptors.stream().mapToLong(log -> log.getChangeIndex().getRowCount()).sum();
    boolean isNeeded = descriptors.stream().anyMatch(log -> log.getOverflowedSitesCount() > 0);
    if (rowCount > (isNeeded ? MAX_ROW_COUNT : 0)) {
      KeyBuilder prefix = PartitionTable.CHANGED_WORKFLOW.startKey().addString(namespaceId);
      session.leader().deleteRange(prefix.build(), prefix.buildPrefixEnd());
      for (OriginLog log : logs.listLogs(namespaceId)) {
        log.setChangeIndexRange(ChangeIndexRange.getDefaultInstance());
      }
    }
  }

  /** The range starts again after an entry that was trimmed or skipped without being indexed. */
  private static ChangeIndexRange getContiguousRange(OriginLog log) {
    ChangeIndexRange range = log.getDescriptor().getChangeIndex();
    long trimmedSequence = log.getDescriptor().getTrimmedThrough().getSequence();
    return range.getThroughSequence() >= trimmedSequence
        ? range
        : range.toBuilder()
            .setAfterSequence(trimmedSequence)
            .setThroughSequence(trimmedSequence)
            .build();
  }

  private void indexNextBatch(OriginLog log, long sequence, CompletableFuture<Void> result) {
    long indexedSequence = getContiguousRange(log).getThroughSequence();
    if (indexedSequence >= sequence) {
      result.complete(null);
      return;
    }
    byte[] startKey = log.buildKey(indexedSequence + 1);
    byte[] endKey = log.buildKey(log.getCommitted().getSequence() + 1);
    session.continueWith(
        session
            .leader()
            .readBulk(
                reader -> {
                  Batch batch = new Batch(indexedSequence);
                  reader.scan(startKey, endKey, (_, row) -> batch.addSegment(row));
                  return batch;
                }),
        batch -> {
          // A trim or a concurrent call can have moved the range during the read.
          if (getContiguousRange(log).getThroughSequence() == indexedSequence) {
            if (batch.lastSequence == indexedSequence) {
              result.completeExceptionally(
                  MessageCodec.createMalformedError(
                      "the log has no entry after sequence " + indexedSequence));
              return;
            }
            storeBatch(log, batch);
          }
          Duration pause = sink.chargeRead((int) (batch.lastSequence - indexedSequence));
          session.schedule(pause, () -> indexNextBatch(log, sequence, result));
        },
        result::completeExceptionally);
  }

  private void storeBatch(OriginLog log, Batch batch) {
    for (String workflowId : batch.workflowIds) {
      WorkflowKey workflow = new WorkflowKey(log.getNamespaceId(), workflowId);
      session.leader().put(PartitionTable.CHANGED_WORKFLOW.startKey(workflow).build(), new byte[0]);
    }
    ChangeIndexRange range = getContiguousRange(log);
    log.setChangeIndexRange(
        range.toBuilder()
            .setThroughSequence(batch.lastSequence)
            .setRowCount(range.getRowCount() + batch.workflowIds.size())
            .build());
  }

  /** The workflows of consecutive stored segments. */
  private static final class Batch {
    private final Set<String> workflowIds = new TreeSet<>();
    private long lastSequence;
    private long byteCount;

    Batch(long previousSequence) {
      lastSequence = previousSequence;
    }

    /** Returns whether to continue. */
    boolean addSegment(byte[] row) {
      LogSegment segment = MessageCodec.parseMessage(LogSegment.parser(), row);
      if (OriginLog.getFirstSequence(segment) > lastSequence + 1) {
        return false;
      }
      for (LogEntry entry : segment.getEntriesList()) {
        if (entry.hasTransition()) {
          workflowIds.add(
              MessageCodec.parseMessage(Transition.parser(), entry.getTransition())
                  .getWorkflowId());
        } else if (entry.hasWorkflowId()) {
          workflowIds.add(entry.getWorkflowId());
        }
      }
      lastSequence = segment.getEnd().getSequence();
      byteCount += row.length;
      return byteCount < BATCH_BYTES;
    }
  }
}
