package dev.anabranch.server.leader.migration;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.RolledBackInput;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.multisite.reconciliation.RollbackLog;
import dev.anabranch.server.partition.store.RepetitionRisk;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import io.temporal.api.enums.v1.EventType;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The report rows that release 0.1.0 did not write for one page of rollback records: their risk
 * rows and lost children.
 */
final class ReportBackfill {
  private final Map<ByteString, RollbackRecord> recordsByKey = new LinkedHashMap<>();

  void addRecord(WorkflowRows rows, byte[] rowKey, RollbackRecord record) {
    if (!record.hasAttemptCount()) {
      recordsByKey.put(ByteString.copyFrom(rowKey), addLostChildren(rows, record));
    }
  }

  void writeRows(LeaderSession session) {
    recordsByKey.forEach((key, record) -> writeRecord(session, key.toByteArray(), record));
  }

  private static RollbackRecord addLostChildren(WorkflowRows rows, RollbackRecord record) {
    RollbackRecord.Builder completed = record.toBuilder();
    for (RolledBackInput.Builder input : completed.getInputsBuilderList()) {
      if (input.getEventType() == EventType.EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_INITIATED) {
        WorkflowInput initiation = rows.findInput(input.getOriginId(), input.getInputId());
        if (initiation != null) {
          input.setChild(RollbackLog.describeInput(initiation).getChild());
        }
      }
    }
    return completed.build();
  }

  private static void writeRecord(LeaderSession session, byte[] rowKey, RollbackRecord record) {
    session.put(rowKey, record.toByteArray());
    long timeMillis = Timestamps.toMillis(record.getRecordTime());
    new RepetitionRisk(getWorkflowKey(rowKey, record), RepetitionRisk.Cause.ROLLBACK, timeMillis)
        .writeRow(session);
  }

  static WorkflowKey getWorkflowKey(byte[] rowKey, RollbackRecord record) {
    KeyParser parser = new KeyParser(rowKey);
    parser.readByte();
    return new WorkflowKey(parser.readString(), record.getWorkflowId());
  }
}
