package dev.anabranch.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import dev.anabranch.protocol.consensus.LogRecord;
import org.junit.jupiter.api.Test;

final class LogReplayTest {
  @Test
  void refusesARecordOfAnUnknownKind() {
    UnknownFieldSet kind = UnknownFieldSet.newBuilder().mergeVarintField(99, 1).build();
    LogRecord record = LogRecord.newBuilder().setUnknownFields(kind).build();

    assertThatThrownBy(() -> new LogReplay(GroupId.forPartition(0)).replayRecord(0, record))
        .hasMessageContaining("LogRecord has an unknown kind (field numbers [99])");
  }
}
