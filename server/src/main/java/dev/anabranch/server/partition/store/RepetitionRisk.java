package dev.anabranch.server.partition.store;

import com.google.common.primitives.Bytes;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.protocol.reconciliation.RepeatedStep;
import dev.anabranch.protocol.reconciliation.StepExecution;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An index row for a workflow in which a step can have run twice. The key has the day, so that a
 * workflow has few rows, and so that a row which has expired is never written again.
 *
 * @param timeMillis when this site last stored the cause on that day
 * @param purgedStep null unless the cause is {@code PURGED_STEP}
 */
public record RepetitionRisk(
    WorkflowKey key, Cause cause, long timeMillis, @Nullable RepeatedStep purgedStep) {
  public RepetitionRisk(WorkflowKey key, Cause cause, long timeMillis) {
    this(key, cause, timeMillis, null);
  }

  /** Each code is part of the disk format. */
  public enum Cause {
    /** An attempt timed out, and another follows. */
    TIMEOUT(1),
    /** The start or the completion of an attempt rolled back. */
    ROLLBACK(2),
    /** A step has run twice, and its history is purged. Since format version 5. */
    PURGED_STEP(3);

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
    long timeMillis = parser.readLong();
    if (cause != Cause.PURGED_STEP) {
      return new RepetitionRisk(key, cause, timeMillis);
    }
    byte[] stepBytes = parser.readRemainingBytes();
    return forPurgedStep(key, timeMillis, StoredRows.parseRow(RepeatedStep.parser(), stepBytes));
  }

  public static RepetitionRisk forPurgedStep(WorkflowKey key, long timeMillis, RepeatedStep step) {
    return new RepetitionRisk(key, Cause.PURGED_STEP, timeMillis, step);
  }

  public void writeRow(KeyValueWriter writer) {
    byte[] header = new KeyBuilder().addByte(cause.code).addLong(timeMillis).build();
    writer.put(
        getRowKey(), purgedStep == null ? header : Bytes.concat(header, purgedStep.toByteArray()));
  }

  public byte[] getRowKey() {
    KeyBuilder rowKey =
        PartitionTable.REPETITION_RISK
            .startKey(key)
            .addByte(cause.code)
            .addLong(TimeUnit.MILLISECONDS.toDays(timeMillis));
    if (purgedStep != null) {
      StepExecution first = purgedStep.getExecutions(0);
      WorkflowRows.addId(rowKey, first.getStartId()).addLong(first.getScheduledEventId());
    }
    return rowKey.build();
  }
}
