package dev.anabranch.server.partition.timer;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.engine.state.Deadlines;
import dev.anabranch.server.partition.context.PartitionContext;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Keeps one timer row per sealed workflow, at or before its next deadline, at every site.
 *
 * <p>The row is a hint. While the workflow has a task, it moves only if the deadline becomes
 * earlier; {@code TimerService} moves it forward when it falls due.
 */
public final class TimerIndex {
  private static final long NO_ROW = 0;

  private final LeaderSession session;
  private final PartitionContext context;
  private final Map<String, TimerQueue> queues = new LinkedHashMap<>();
  private Consumer<TimerQueue> changeHandler = _ -> {};

  public TimerIndex(LeaderSession session, PartitionContext context, Map<String, Long> watermarks) {
    this.session = session;
    this.context = context;
    watermarks.forEach(
        (namespaceId, watermarkMillis) ->
            queues.put(
                namespaceId, new TimerQueue(session, context, namespaceId, watermarkMillis)));
  }

  /** Returns the watermark of each namespace that has ever had a timer row. */
  public static Map<String, Long> readWatermarks(KeyValueReader reader) {
    Map<String, Long> watermarks = new LinkedHashMap<>();
    KeyBuilder prefix = PartitionTable.TIMER_WATERMARK.startKey();
    reader.scan(
        prefix.build(),
        prefix.buildPrefixEnd(),
        (key, value) -> {
          KeyParser parser = new KeyParser(key);
          parser.readByte();
          watermarks.put(parser.readString(), Longs.fromByteArray(value));
          return true;
        });
    return watermarks;
  }

  /** Calls {@code handler} now for each queue, and later whenever a queue's first row changes. */
  public void setChangeHandler(Consumer<TimerQueue> handler) {
    changeHandler = handler;
    queues.values().forEach(handler);
  }

  public TimerQueue getQueue(String namespaceId) {
    return queues.computeIfAbsent(
        namespaceId, _ -> new TimerQueue(session, context, namespaceId, Long.MAX_VALUE));
  }

  /** Returns the next deadline. A workflow that awaits its rebuild has none until that ends. */
  public static long getDeadlineMillis(WorkflowEntry entry) {
    return entry.isRebuilding() && entry.getHead().getReconciling()
        ? Deadlines.NONE
        : Deadlines.getNextDeadlineMillis(entry.getState());
  }

  /** Moves the row if the entry's new state requires it. Returns whether the head changed. */
  public boolean updateRow(WorkflowEntry entry) {
    long deadlineMillis = getDeadlineMillis(entry);
    long rowMillis = entry.getHead().getTimerMillis();
    if (rowMillis == NO_ROW || deadlineMillis < rowMillis) {
      return moveRow(entry, deadlineMillis);
    }
    long nowMillis = context.getWallClockMillis();
    // A standby site has parked a row that is overdue, and does not visit it again.
    boolean isNoLongerDue = rowMillis <= nowMillis && deadlineMillis > nowMillis;
    boolean isFinished =
        deadlineMillis == Deadlines.NONE && entry.getState().getRun().hasCloseEvent();
    return (isNoLongerDue || isFinished) && moveRow(entry, deadlineMillis);
  }

  /** Moves the row to the entry's deadline. Returns whether the head changed. */
  @CanIgnoreReturnValue
  public boolean resetRow(WorkflowEntry entry) {
    return moveRow(entry, getDeadlineMillis(entry));
  }

  /** Moves the row to {@code timeMillis}, or deletes it. Returns whether the head changed. */
  public boolean moveRow(WorkflowEntry entry, long timeMillis) {
    long oldMillis = entry.getHead().getTimerMillis();
    long newMillis = timeMillis == Deadlines.NONE ? NO_ROW : Math.max(1, timeMillis);
    if (newMillis == oldMillis) {
      return false;
    }
    WorkflowKey key = entry.getKey();
    TimerQueue queue = getQueue(key.namespaceId());
    if (oldMillis != NO_ROW) {
      queue.deleteRow(new TimerRow(oldMillis, key.workflowId()));
    }
    if (newMillis != NO_ROW) {
      queue.putRow(new TimerRow(newMillis, key.workflowId()));
    }
    entry.getHeadBuilder().setTimerMillis(newMillis);
    changeHandler.accept(queue);
    return true;
  }
}
