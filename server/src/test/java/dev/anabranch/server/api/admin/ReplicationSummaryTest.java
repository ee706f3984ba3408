package dev.anabranch.server.api.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Timestamp;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.protocol.admin.LagWindow;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.FailoverState;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.replication.Activation;
import dev.anabranch.protocol.replication.LogStatus;
import dev.anabranch.protocol.replication.PartitionStatus;
import dev.anabranch.protocol.replication.Watermark;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicationSummaryTest {
  private static final NamespaceRecord NAMESPACE =
      NamespaceRecord.newBuilder()
          .addFailovers(createFailover(10, 11))
          .addFailovers(createFailover(11, 12))
          .build();

  @Test
  void windowCoversAnEarlierVersionThatTheTargetSiteLacked() {
    LagWindow window =
        getLastWindow(
            createLog(createWatermark(10, 90)),
            createLog(createWatermark(11, 5), createWatermark(10, 90)),
            createLog(createWatermark(12, 1), createWatermark(10, 60), createWatermark(11, 3)));

    assertThat(window.getStartTime()).isEqualTo(getTime(createWatermark(10, 60)));
    assertThat(window.getStrandedEventCount()).isEqualTo(32);
    assertThat(window.getFirstVersion()).isEqualTo(10);
  }

  @Test
  void windowCoversAnEarlierVersionWhoseEndIsUnknown() {
    LagWindow window =
        getLastWindow(
            createLog(createWatermark(10, 60)),
            createLog(createWatermark(12, 1), createWatermark(10, 60)));

    assertThat(window.getStartTime()).isEqualTo(getTime(createWatermark(10, 60)));
    assertThat(window.getFirstVersion()).isEqualTo(10);
  }

  @Test
  void windowHasNoStartIfNothingOfItsFirstVersionHadArrived() {
    LagWindow window =
        getLastWindow(
            createLog(createWatermark(11, 3), createWatermark(10, 90)),
            createLog(createWatermark(12, 1), createWatermark(11, 3)));

    assertThat(window.hasStartTime()).isFalse();
    assertThat(window.getFirstVersion()).isEqualTo(10);
  }

  @Test
  void windowOmitsTheTailThatAnEarlierWindowCovers() {
    LagWindow window =
        getLastWindow(
            createLog(createWatermark(10, 90)),
            createLog(createWatermark(11, 5), createWatermark(10, 60)),
            createLog(createWatermark(12, 1), createWatermark(10, 60), createWatermark(11, 5)));

    assertThat(window.getStartTime()).isEqualTo(getTime(createWatermark(11, 5)));
    assertThat(window.getStrandedEventCount()).isZero();
  }

  private static LagWindow getLastWindow(LogStatus... logs) {
    PartitionStatus partition = PartitionStatus.newBuilder().addAllLogs(List.of(logs)).build();
    return new ReplicationSummary(NAMESPACE, List.of(partition), 1).listWindows().getLast();
  }

  private static FailoverRecord createFailover(long sourceVersion, long targetVersion) {
    return FailoverRecord.newBuilder()
        .setState(FailoverState.FAILOVER_STATE_COMPLETED)
        .setSourceVersion(sourceVersion)
        .setTargetVersion(targetVersion)
        .build();
  }

  private static LogStatus createLog(Watermark end, Watermark... activationWatermarks) {
    return LogStatus.newBuilder()
        .setWatermark(end)
        .setActivation(Activation.newBuilder().addAllWatermarks(List.of(activationWatermarks)))
        .build();
  }

  private static Watermark createWatermark(long version, long sequence) {
    return Watermark.newBuilder()
        .setFailoverVersion(version)
        .setSequence(sequence)
        .setEventCount(sequence)
        .setCompleteThroughMillis(1_000 * version + sequence)
        .build();
  }

  private static Timestamp getTime(Watermark watermark) {
    return Timestamps.fromMillis(watermark.getCompleteThroughMillis());
  }
}
