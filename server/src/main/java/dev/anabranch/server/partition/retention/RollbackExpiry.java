package dev.anabranch.server.partition.retention;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.server.namespace.RetentionPeriods;
import dev.anabranch.server.partition.NamespaceScan;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.RepetitionRisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Deletes the rollback records and repetition risks that are older than both 30 days and their
 * namespace's retention.
 */
final class RollbackExpiry {
  private static final long MIN_AGE_MILLIS = Duration.ofDays(30).toMillis();
  private static final int PAGE_SIZE = 1024;
  private static final long SWEEP_INTERVAL_MILLIS = Duration.ofHours(1).toMillis();

  private final WorkflowStore store;
  private final Map<String, Long> nextSweepMillisByNamespace = new HashMap<>();

  RollbackExpiry(WorkflowStore store) {
    this.store = store;
  }

  void sweepNamespace(NamespaceRecord namespace) {
    long nowMillis = store.getContext().getWitnessedTimeMillis();
    if (nowMillis < nextSweepMillisByNamespace.getOrDefault(namespace.getId(), 0L)) {
      return;
    }
    nextSweepMillisByNamespace.put(namespace.getId(), nowMillis + SWEEP_INTERVAL_MILLIS);
    long retentionMillis = RetentionPeriods.getEffectiveMillis(namespace.getSettings(), nowMillis);
    long limitMillis = nowMillis - Math.max(MIN_AGE_MILLIS, retentionMillis);
    deleteRecords(PartitionTable.ROLLBACK, namespace.getId(), limitMillis);
    deleteRecords(PartitionTable.ROLLBACK_PART, namespace.getId(), limitMillis);
    deleteRisks(namespace.getId(), limitMillis, ByteString.EMPTY);
  }

  private void deleteRecords(PartitionTable table, String namespaceId, long limitMillis) {
    KeyBuilder prefix = table.startKey().addString(namespaceId);
    Futures.handleOrHalt(
        store.getContext().getRuntime(),
        store.getSession().read(reader -> findLastExpiredKey(reader, prefix, limitMillis)),
        lastKey -> {
          if (lastKey.length > 0) {
            store.getSession().deleteRange(prefix.build(), KeyBuilder.getSuccessor(lastKey));
          }
        },
        failure -> Failures.reportFailure(table, failure));
  }

  private void deleteRisks(String namespaceId, long limitMillis, ByteString pageToken) {
    List<RepetitionRisk> risks = new ArrayList<>();
    Function<KeyValueReader, ByteString> pageReader =
        reader ->
            new NamespaceScan(reader, PartitionTable.REPETITION_RISK, namespaceId)
                .scanPage(
                    pageToken,
                    PAGE_SIZE,
                    (key, value) -> risks.add(RepetitionRisk.parseRow(key, value)));
    Futures.handleOrHalt(
        store.getContext().getRuntime(),
        store.getSession().readBulk(pageReader),
        nextPageToken -> {
          risks.stream()
              .filter(risk -> risk.timeMillis() < limitMillis)
              .forEach(risk -> store.getSession().delete(risk.getRowKey()));
          if (!nextPageToken.isEmpty()) {
            deleteRisks(namespaceId, limitMillis, nextPageToken);
          }
        },
        failure -> Failures.reportFailure(PartitionTable.REPETITION_RISK, failure));
  }

  /** Returns an empty key if the first record has not expired. */
  private static byte[] findLastExpiredKey(
      KeyValueReader reader, KeyBuilder prefix, long limitMillis) {
    byte[][] lastKey = {{}};
    reader.scan(
        prefix.build(),
        prefix.buildPrefixEnd(),
        (key, value) -> {
          RollbackRecord record = StoredRows.parseRow(RollbackRecord.parser(), value);
          boolean isExpired = Timestamps.toMillis(record.getRecordTime()) < limitMillis;
          lastKey[0] = isExpired ? key : lastKey[0];
          return isExpired;
        });
    return lastKey[0];
  }
}
