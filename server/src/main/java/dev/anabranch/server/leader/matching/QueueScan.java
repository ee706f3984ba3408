package dev.anabranch.server.leader.matching;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyValueReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the queues of one namespace that have backlog rows, a page at a time. */
final class QueueScan {
  static final int PAGE_SIZE = 64;

  private final LeaderSession session;
  private final byte[] namespaceKey;

  /** Null between passes. */
  private byte @Nullable [] nextKey;

  private boolean isPassRequested = true;
  private boolean isReading;

  QueueScan(LeaderSession session, String namespaceId) {
    this.session = session;
    this.namespaceKey = BacklogRow.startNamespaceKey(namespaceId).build();
  }

  /** Schedules a whole pass, after the one in progress. */
  void requestPass() {
    isPassRequested = true;
  }

  boolean isFinished() {
    return nextKey == null && !isPassRequested && !isReading;
  }

  /**
   * Passes the first row of each of the next queues to {@code consumer}, unless a read is in
   * progress.
   */
  void readPage(Consumer<List<BacklogRow>> consumer) {
    if (isReading || isFinished()) {
      return;
    }
    if (nextKey == null) {
      nextKey = namespaceKey;
      isPassRequested = false;
    }
    byte[] startKey = nextKey;
    isReading = true;
    Futures.handleOutcome(
        session
            .awaitCommit()
            .thenCompose(committed -> session.read(reader -> readFirstRows(reader, startKey))),
        (rows, failure) -> {
          // After a failure the next call reads the same page.
          isReading = false;
          if (failure == null) {
            nextKey = rows.size() == PAGE_SIZE ? getQueueEnd(rows.getLast()) : null;
            consumer.accept(rows);
          }
        });
  }

  /** Seeks once per queue. */
  private List<BacklogRow> readFirstRows(KeyValueReader reader, byte[] startKey) {
    List<BacklogRow> rows = new ArrayList<>();
    byte[] endKey = KeyBuilder.getPrefixEnd(namespaceKey);
    for (int seekCount = 0; seekCount == rows.size() && seekCount < PAGE_SIZE; seekCount++) {
      reader.scan(
          rows.isEmpty() ? startKey : getQueueEnd(rows.getLast()),
          endKey,
          (key, value) -> {
            rows.add(BacklogRow.parseRow(key, value));
            return false;
          });
    }
    return rows;
  }

  private static byte[] getQueueEnd(BacklogRow row) {
    return BacklogRow.startQueueKey(row.queue()).buildPrefixEnd();
  }
}
