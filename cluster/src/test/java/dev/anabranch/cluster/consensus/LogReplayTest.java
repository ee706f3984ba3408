package dev.anabranch.cluster.consensus;

import com.google.protobuf.UnknownFieldSet;
import org.junit.jupiter.api.Test;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import dev.anabranch.protocol.consensus.LogRecord;

final class LogReplayTest {
  @Test
  void refusesARecordOfAnUnknownKind() {
    UnknownFieldSet kind = UnknownFieldSet.newBuilder().mergeVarintField(99, 1).build();
    LogRecord record = LogRecord.newBuilder().setUnknownFields(kind).build();

    assertThatThrownBy(() -> new LogReplay(GroupId.forPartition(0)).replayRecord(0, record))
        .hasMessageContaining("LogRecord has an unknown kind (field numbers [99])");
  }
}
