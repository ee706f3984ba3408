package dev.anabranch.server.leader.matching;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyValueReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the lanes under one key prefix that have backlog rows, a page at a time. */
final class QueueScan {
  static final int PAGE_SIZE = 64;

  private final LeaderSession session;
  private final byte[] prefix;

  /** Null between passes. */
  private byte @Nullable [] nextKey;

  private boolean isPassRequested = true;
  private boolean isReading;
  private int passCount;

  QueueScan(LeaderSession session, byte[] prefix) {
    this.session = session;
    this.prefix = prefix;
  }

  /** Schedules a whole pass, after the one in progress. */
  void requestPass() {
    isPassRequested = true;
  }

  boolean isInFirstPass() {
    return passCount == 1 && nextKey != null;
  }

  boolean isFinished() {
    return nextKey == null && !isPassRequested && !isReading;
  }

  /**
   * Passes the first row of each of the next lanes to {@code consumer}, unless a read is in
   * progress.
   */
  void readPage(Consumer<List<BacklogRow>> consumer) {
    if (isReading || isFinished()) {
      return;
    }
    if (nextKey == null) {
      nextKey = prefix;
      isPassRequested = false;
      passCount++;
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
            nextKey = rows.size() == PAGE_SIZE ? getLaneEnd(rows.getLast()) : null;
            consumer.accept(rows);
          }
        });
  }

  /** Seeks once per lane. */
  private List<BacklogRow> readFirstRows(KeyValueReader reader, byte[] startKey) {
    List<BacklogRow> rows = new ArrayList<>();
    byte[] endKey = KeyBuilder.getPrefixEnd(prefix);
    for (int seekCount = 0; seekCount == rows.size() && seekCount < PAGE_SIZE; seekCount++) {
      reader.scan(
          rows.isEmpty() ? startKey : getLaneEnd(rows.getLast()),
          endKey,
          (key, value) -> {
            rows.add(BacklogRow.parseRow(key, value));
            return false;
          });
    }
    return rows;
  }

  private static byte[] getLaneEnd(BacklogRow row) {
    return BacklogRow.startLaneKey(row.queue(), row.hint().getFairnessKey()).buildPrefixEnd();
  }
}
