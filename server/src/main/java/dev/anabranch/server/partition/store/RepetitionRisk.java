package dev.anabranch.server.partition.store;

import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.cluster.storage.KeyValueWriter;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * An index row for a workflow in which a step can have run twice. The key has the day, so that a
 * workflow has few rows, and so that a row which has expired is never written again.
 *
 * @param timeMillis when this site last stored the cause on that day
 */
public record RepetitionRisk(WorkflowKey key, Cause cause, long timeMillis) {
  /** Each code is part of the disk format. */
  public enum Cause {
    /** An attempt timed out, and another follows. */
    TIMEOUT(1),
    /** The start or the completion of an attempt rolled back. */
    ROLLBACK(2);

    private final int code;

    Cause(int code) {
      this.code = code;
    }
  }

  public static RepetitionRisk parseRow(WorkflowKey key, byte[] value) {
    KeyParser parser = new KeyParser(value);
    int code = parser.readByte();
    Cause cause =
        Arrays.stream(Cause.values())
            .filter(candidate -> candidate.code == code)
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalStateException(
                        "unknown cause code " + code + " for workflow " + key));
    return new RepetitionRisk(key, cause, parser.readLong());
  }

  public void writeRow(KeyValueWriter writer) {
    writer.put(getRowKey(), new KeyBuilder().addByte(cause.code).addLong(timeMillis).build());
  }

  public byte[] getRowKey() {
    return PartitionTable.REPETITION_RISK
        .startKey(key)
        .addByte(cause.code)
        .addLong(TimeUnit.MILLISECONDS.toDays(timeMillis))
        .build();
  }
}
