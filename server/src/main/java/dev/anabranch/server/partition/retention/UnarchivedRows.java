package dev.anabranch.server.partition.retention;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.server.partition.store.PartitionTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Finds the rows of one table and namespace that lack the archive's mark. Confined to the loop.
 *
 * <p>Every such row is deferred, or is at or after the cursor. A session starts at the first row,
 * so no stored position can be wrong.
 */
final class UnarchivedRows {
  static final int MAX_PAGE_SIZE = 1000;
  private static final int MAX_VISITED_ROW_COUNT = 20_000;
  private static final int MAX_DEFERRED_ROW_COUNT = 2000;

  private final LeaderSession session;
  private final PartitionTable table;
  private final byte[] endKey;
  private final long archiveHash;
  private final Set<RunRow> deferredRows = new LinkedHashSet<>();
  private final Set<RunRow> dueRows = new LinkedHashSet<>();
  private byte[] cursor;
  // The least key that has been added since the read of the last page began.
  private byte[] minAddedKey;

  /** {@code nextKey} follows {@code rows}, which are the due ones if {@code isRetry}. */
  record Page(List<RunRow> rows, boolean isRetry, byte[] nextKey, boolean isLast) {}

  UnarchivedRows(
      LeaderSession session, PartitionTable table, String namespaceId, long archiveHash) {
    this.session = session;
    this.table = table;
    this.archiveHash = archiveHash;
    KeyBuilder prefix = table.startKey().addString(namespaceId);
    cursor = prefix.build();
    endKey = prefix.buildPrefixEnd();
    minAddedKey = endKey;
  }

  void handleNewRow(RunRow row) {
    minAddedKey = selectLesserKey(minAddedKey, row.buildKey());
    cursor = selectLesserKey(cursor, minAddedKey);
  }

  boolean hasPassedRow(RunRow row) {
    return Arrays.compareUnsigned(row.buildKey(), cursor) < 0;
  }

  /** Makes the deferred rows due. */
  void beginRound() {
    dueRows.addAll(deferredRows);
  }

  /** Returns the least time of a deferred row, or {@code maxMillis} if that is less. */
  long findMinDeferredMillis(long maxMillis) {
    return deferredRows.stream().mapToLong(RunRow::timeMillis).reduce(maxMillis, Math::min);
  }

  /** Returns whether so many rows are deferred that the cursor waits for them. */
  boolean isBlocked() {
    return dueRows.isEmpty() && deferredRows.size() >= MAX_DEFERRED_ROW_COUNT;
  }

  /** Returns the same rows again unless {@link #finishPage} follows. */
  CompletableFuture<Page> readPage() {
    if (!dueRows.isEmpty()) {
      List<RunRow> rows = dueRows.stream().limit(MAX_PAGE_SIZE).toList();
      return session
          .awaitCommit()
          .thenCompose(_ -> session.readBulk(reader -> selectUnmarkedRows(reader, rows)))
          .thenApply(
              unmarkedRows -> {
                rows.stream().filter(row -> !unmarkedRows.contains(row)).forEach(this::removeRow);
                return new Page(List.copyOf(unmarkedRows), true, endKey, false);
              });
    }
    byte[] startKey = cursor;
    minAddedKey = endKey;
    return session
        .awaitCommit()
        .thenCompose(_ -> session.readBulk(reader -> scanRows(reader, startKey)));
  }

  /**
   * The first {@code rowCount} rows of {@code page} need no upload, except {@code newDeferrals}.
   */
  void finishPage(Page page, int rowCount, List<RunRow> newDeferrals) {
    page.rows().subList(0, rowCount).forEach(this::removeRow);
    deferredRows.addAll(newDeferrals);
    if (!page.isRetry()) {
      byte[] nextKey =
          rowCount < page.rows().size() ? page.rows().get(rowCount).buildKey() : page.nextKey();
      cursor = selectLesserKey(nextKey, minAddedKey);
    }
  }

  private boolean isMarked(byte[] value) {
    return ArchiveMark.parseMark(value, archiveHash) != null;
  }

  private void removeRow(RunRow row) {
    deferredRows.remove(row);
    dueRows.remove(row);
  }

  private Set<RunRow> selectUnmarkedRows(KeyValueReader reader, List<RunRow> rows) {
    Set<RunRow> unmarkedRows = new LinkedHashSet<>();
    for (RunRow row : rows) {
      byte[] value = reader.get(row.buildKey());
      if (value != null && !isMarked(value)) {
        unmarkedRows.add(row);
      }
    }
    return unmarkedRows;
  }

  private Page scanRows(KeyValueReader reader, byte[] startKey) {
    List<RunRow> rows = new ArrayList<>();
    List<byte[]> keys = new ArrayList<>();
    BooleanSupplier hasCapacity =
        () -> rows.size() < MAX_PAGE_SIZE && keys.size() < MAX_VISITED_ROW_COUNT;
    reader.scan(
        startKey,
        endKey,
        (key, value) -> {
          keys.add(key);
          RunRow row = isMarked(value) ? null : RunRow.parseKey(table, key);
          if (row != null && row.isArchivable()) {
            rows.add(row);
          }
          return hasCapacity.getAsBoolean();
        });
    byte[] nextKey = keys.isEmpty() ? startKey : KeyBuilder.getSuccessor(keys.getLast());
    return new Page(rows, false, nextKey, hasCapacity.getAsBoolean());
  }

  private static byte[] selectLesserKey(byte[] first, byte[] second) {
    return Arrays.compareUnsigned(first, second) <= 0 ? first : second;
  }
}
