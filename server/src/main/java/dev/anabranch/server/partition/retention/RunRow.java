package dev.anabranch.server.partition.retention;

import com.google.protobuf.util.Timestamps;
import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.engine.state.ReservedIds;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import org.jspecify.annotations.Nullable;

/**
 * The key of a row of {@link PartitionTable#RETENTION} or {@link PartitionTable#RESET_RUN}. The
 * row's value is empty, or an {@link ArchiveMark}.
 */
record RunRow(PartitionTable table, WorkflowKey workflow, long timeMillis, String runId) {
  static @Nullable RunRow findClosedRow(WorkflowKey key, @Nullable RunState run) {
    return run == null || !run.hasCloseEvent()
        ? null
        : new RunRow(
            PartitionTable.RETENTION,
            key,
            Timestamps.toMillis(run.getCloseEvent().getEventTime()),
            run.getRunId());
  }

  static @Nullable RunRow findResetRow(WorkflowKey key, @Nullable RunState run) {
    return run == null || run.hasCloseEvent() || run.getOrigin().getBaseRunId().isEmpty()
        ? null
        : new RunRow(PartitionTable.RESET_RUN, key, run.getResetTimeMillis(), run.getRunId());
  }

  /** {@code fields} are those after the namespace ID. */
  static RunRow parseFields(PartitionTable table, String namespaceId, KeyParser fields) {
    long timeMillis = fields.readLong();
    WorkflowKey workflow = new WorkflowKey(namespaceId, fields.readString());
    return new RunRow(table, workflow, timeMillis, fields.readString());
  }

  static RunRow parseKey(PartitionTable table, byte[] key) {
    KeyParser fields = new KeyParser(key);
    fields.readByte();
    return parseFields(table, fields.readString(), fields);
  }

  /** The runs that hold schedules, batch operations and standalone activities are not archived. */
  boolean isArchivable() {
    return !workflow.workflowId().startsWith(ReservedIds.PREFIX);
  }

  /** Returns whether {@code run} has this row. */
  boolean matchesRun(RunState run) {
    return equals(findClosedRow(workflow, run)) || equals(findResetRow(workflow, run));
  }

  byte[] buildKey() {
    return table
        .startKey()
        .addString(workflow.namespaceId())
        .addLong(timeMillis)
        .addString(workflow.workflowId())
        .addString(runId)
        .build();
  }
}
