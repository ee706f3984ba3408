package dev.anabranch.server.partition.timer;

import com.google.common.primitives.Longs;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.server.partition.context.PartitionContext;
import dev.anabranch.server.partition.store.PartitionTable;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The earliest timer rows of one namespace.
 *
 * <p>Every row before the horizon is in memory: waiting, taken by the timer service, or parked
 * because the site cannot write. Memory can also hold rows that no longer exist. Scans start at the
 * horizon, and the first scan of a session at a stored watermark, so none crosses the tombstones of
 * timers that have fired.
 */
public final class TimerQueue {
  private static final long WATERMARK_STEP_MILLIS = 10_000;
  private static final byte[] EMPTY_VALUE = {};

  private final LeaderSession session;
  private final String namespaceId;
  private final int batchSize;
  private final NavigableSet<TimerRow> waitingRows = new TreeSet<>();
  private final NavigableSet<TimerRow> takenRows = new TreeSet<>();
  private final NavigableSet<TimerRow> parkedRows = new TreeSet<>();
  private TimerRow horizon;
  private long watermarkMillis;
  private @Nullable TimerRow scanStart;

  /** {@code watermarkMillis} is {@code Long.MAX_VALUE} if the namespace never had a row. */
  TimerQueue(
      LeaderSession session, PartitionContext context, String namespaceId, long watermarkMillis) {
    this.session = session;
    this.namespaceId = namespaceId;
    this.batchSize = context.getOptions().timerBatchSize();
    this.watermarkMillis = watermarkMillis;
    this.horizon = new TimerRow(watermarkMillis, "");
  }

  public String getNamespaceId() {
    return namespaceId;
  }

  void putRow(TimerRow row) {
    session.put(row.getKey(namespaceId), EMPTY_VALUE);
    if (row.timeMillis() < watermarkMillis) {
      writeWatermark(Math.max(0, row.timeMillis() - WATERMARK_STEP_MILLIS));
    }
    addWaitingRow(row);
  }

  void deleteRow(TimerRow row) {
    session.delete(row.getKey(namespaceId));
    waitingRows.remove(row);
    parkedRows.remove(row);
  }

  /** Returns the time of the next row to take, or {@code Long.MAX_VALUE} if there is none. */
  public long getNextTimeMillis() {
    boolean isFull = parkedRows.size() >= 2 * batchSize;
    return waitingRows.isEmpty() || isFull ? Long.MAX_VALUE : waitingRows.first().timeMillis();
  }

  public int getTakenCount() {
    return takenRows.size();
  }

  /** Takes the next row. The caller must pass it to {@link #releaseRow}. */
  public TimerRow takeRow() {
    TimerRow row = waitingRows.removeFirst();
    takenRows.add(row);
    return row;
  }

  public void releaseRow(TimerRow row) {
    takenRows.remove(row);
  }

  public void parkRow(TimerRow row) {
    parkedRows.add(row);
  }

  public void unparkRows() {
    parkedRows.forEach(this::addWaitingRow);
    parkedRows.clear();
  }

  public void addWaitingRow(TimerRow row) {
    if (row.compareTo(horizon) < 0) {
      waitingRows.add(row);
      if (waitingRows.size() > 2 * batchSize) {
        horizon = waitingRows.removeLast();
      }
    }
  }

  public boolean needsScan() {
    return scanStart == null && waitingRows.isEmpty() && !horizon.equals(TimerRow.END);
  }

  /** Loads the next rows. The future completes with them, for {@link #finishScan}. */
  public CompletableFuture<List<TimerRow>> startScan() {
    TimerRow start = horizon;
    scanStart = start;
    // Rows that are staged from now on go to memory. The scan sees all earlier ones.
    horizon = TimerRow.END;
    return session.awaitCommit().thenCompose(_ -> session.read(reader -> readRows(reader, start)));
  }

  public void finishScan(List<TimerRow> rows) {
    scanStart = null;
    if (rows.size() > batchSize) {
      lowerHorizon(rows.getLast());
    }
    rows.forEach(this::addWaitingRow);
  }

  public void abortScan() {
    if (scanStart != null) {
      lowerHorizon(scanStart);
      scanStart = null;
    }
  }

  /** Raises the stored watermark towards the first row, in steps. */
  public void advanceWatermark(long nowMillis) {
    long firstMillis = Math.min(nowMillis, horizon.timeMillis());
    if (scanStart != null) {
      firstMillis = Math.min(firstMillis, scanStart.timeMillis());
    }
    for (NavigableSet<TimerRow> rows : List.of(waitingRows, takenRows, parkedRows)) {
      firstMillis = rows.isEmpty() ? firstMillis : Math.min(firstMillis, rows.first().timeMillis());
    }
    if (firstMillis - watermarkMillis >= 2 * WATERMARK_STEP_MILLIS) {
      writeWatermark(firstMillis - WATERMARK_STEP_MILLIS);
    }
  }

  private void lowerHorizon(TimerRow limit) {
    if (limit.compareTo(horizon) < 0) {
      horizon = limit;
      waitingRows.tailSet(limit, true).clear();
    }
  }

  private void writeWatermark(long timeMillis) {
    watermarkMillis = timeMillis;
    session.put(
        PartitionTable.TIMER_WATERMARK.startKey().addString(namespaceId).build(),
        Longs.toByteArray(timeMillis));
  }

  private List<TimerRow> readRows(KeyValueReader reader, TimerRow start) {
    List<TimerRow> rows = new ArrayList<>();
    reader.scan(
        start.getKey(namespaceId),
        PartitionTable.TIMER.startKey().addString(namespaceId).buildPrefixEnd(),
        (key, _) -> {
          KeyParser parser = new KeyParser(key);
          parser.readByte();
          parser.readString();
          rows.add(new TimerRow(parser.readLong(), parser.readString()));
          return rows.size() <= batchSize;
        });
    return rows;
  }
}
