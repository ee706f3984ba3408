package dev.anabranch.server.partition.timer;

import dev.anabranch.server.partition.store.PartitionTable;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The key of a timer row within its namespace. It sorts as the stored key does. */
public record TimerRow(long timeMillis, String workflowId) implements Comparable<TimerRow> {
  static final TimerRow END = new TimerRow(Long.MAX_VALUE, "");

  byte[] getKey(String namespaceId) {
    return PartitionTable.TIMER
        .startKey()
        .addString(namespaceId)
        .addLong(timeMillis)
        .addString(workflowId)
        .build();
  }

  @Override
  public int compareTo(TimerRow other) {
    if (timeMillis != other.timeMillis) {
      return Long.compare(timeMillis, other.timeMillis);
    }
    return Arrays.compareUnsigned(
        workflowId.getBytes(StandardCharsets.UTF_8),
        other.workflowId.getBytes(StandardCharsets.UTF_8));
  }
}
