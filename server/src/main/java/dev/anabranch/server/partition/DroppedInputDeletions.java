package dev.anabranch.server.partition;

import com.google.common.primitives.Longs;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.protocol.reconciliation.ReportGap;
import dev.anabranch.protocol.reconciliation.ReportGapKind;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.time.Duration;
import java.util.Optional;

/** Records that a dropped input was freed with its run, so that the report can say so. */
public final class DroppedInputDeletions {
  /** The least time for which the rollback record of the input is kept. */
  private static final Duration REPORT_PERIOD = Duration.ofDays(30);

  private DroppedInputDeletions() {}

  public static void recordDeletion(KeyValueWriter writer, String namespaceId, long nowMillis) {
    writer.put(getRowKey(namespaceId), Longs.toByteArray(nowMillis));
  }

  /** Returns whether the report lists {@code row} as dropped. Blocking. */
  public static boolean isDropped(WorkflowRows rows, WorkflowInput row) {
    return LateSignals.readDisposition(rows, row) == InputDisposition.INPUT_DISPOSITION_REFUSED;
  }

  /** Blocking. */
  public static Optional<ReportGap> findGap(
      KeyValueReader reader, String namespaceId, long nowMillis) {
    return Optional.ofNullable(reader.get(getRowKey(namespaceId)))
        .map(Longs::fromByteArray)
        .filter(timeMillis -> nowMillis - timeMillis < REPORT_PERIOD.toMillis())
        .map(
            timeMillis ->
                ReportGap.newBuilder()
                    .setKind(ReportGapKind.REPORT_GAP_KIND_DROPPED_INPUTS_DELETED)
                    .setEndTime(Timestamps.fromMillis(timeMillis))
                    .build());
  }

  private static byte[] getRowKey(String namespaceId) {
    return PartitionTable.DROPPED_INPUT_DELETION.startKey().addString(namespaceId).build();
  }
}
