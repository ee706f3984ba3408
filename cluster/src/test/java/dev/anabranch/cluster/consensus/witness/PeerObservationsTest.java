package dev.anabranch.cluster.consensus.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.consensus.DiskClassification.Result;
import dev.anabranch.protocol.consensus.DiskHeartbeat;
import dev.anabranch.protocol.consensus.DiskQuery;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PeerObservationsTest {
  private static final NodeId PEER = new NodeId("east", "east-1");

  @ParameterizedTest
  @CsvSource({"-1, OLD", "0, UNKNOWN", "2000, UNKNOWN"})
  void objectsOnlyToADiskFromBeforeTheLastObservation(long offsetMillis, Result expectedResult) {
    Duration observationTime = Duration.ofSeconds(10);
    var beforePowerCut = new PeerObservations(List.of());
    beforePowerCut.recordHeartbeat(PEER, createHeartbeat(observationTime));
    var afterPowerCut = new PeerObservations(beforePowerCut.encodeObservations());
    DiskQuery query =
        DiskQuery.newBuilder()
            .setCurrentIncarnationId(3)
            .setRecoveredHeartbeat(createHeartbeat(observationTime.plusMillis(offsetMillis)))
            .build();

    assertThat(afterPowerCut.classifyDisk(PEER, query).getResult()).isEqualTo(expectedResult);
  }

  private static DiskHeartbeat createHeartbeat(Duration uptime) {
    return DiskHeartbeat.newBuilder()
        .setIncarnationId(1)
        .setIncarnationNumber(1)
        .setSequence(uptime.dividedBy(DiskWitness.HEARTBEAT_INTERVAL))
        .build();
  }
}
