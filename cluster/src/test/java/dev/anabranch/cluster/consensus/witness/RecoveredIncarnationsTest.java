package dev.anabranch.cluster.consensus.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.consensus.DiskHeartbeat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A disk with incarnations 1 and 2, and witnesses that have restarted since they observed it. */
class RecoveredIncarnationsTest {
  private static final NodeId NODE = new NodeId("east", "east-1");
  private static final NodeId FIRST_WITNESS = new NodeId("east", "east-2");
  private static final NodeId SECOND_WITNESS = new NodeId("east", "east-3");
  private static final long CURRENT_INCARNATION_ID = 9;
  private static final DiskHeartbeat FIRST_HEARTBEAT = createHeartbeat(1, 10);
  private static final DiskHeartbeat SECOND_HEARTBEAT = createHeartbeat(2, 5);

  private final RecoveredIncarnations incarnations =
      new RecoveredIncarnations(List.of(FIRST_HEARTBEAT, SECOND_HEARTBEAT));

  @Test
  void attestsEachCurrentIncarnationOnce() {
    queryWitness(
        FIRST_WITNESS,
        FIRST_HEARTBEAT,
        SECOND_HEARTBEAT,
        createHeartbeat(CURRENT_INCARNATION_ID, 1));

    assertThat(pollAttestedIncarnationIds()).containsExactly(2L, 1L);
    assertThat(pollAttestedIncarnationIds()).isEmpty();
  }

  @Test
  void excludesEarlierIncarnationThatContinuedBeyondItsHeartbeat() {
    queryWitness(FIRST_WITNESS, FIRST_HEARTBEAT, SECOND_HEARTBEAT);
    queryWitness(SECOND_WITNESS, createHeartbeat(1, 11), SECOND_HEARTBEAT);

    assertThat(pollAttestedIncarnationIds()).containsExactly(2L);
    assertThat(incarnations.getHeartbeatsBefore(CURRENT_INCARNATION_ID))
        .containsExactly(SECOND_HEARTBEAT);
  }

  @Test
  void excludesEarlierIncarnationThatAnotherCopyOfTheDiskContinued() {
    queryWitness(
        FIRST_WITNESS,
        FIRST_HEARTBEAT,
        SECOND_HEARTBEAT.toBuilder().setIncarnationId(7).build(),
        SECOND_HEARTBEAT);

    assertThat(pollAttestedIncarnationIds()).containsExactly(2L);
  }

  @Test
  void attestsNoIncarnationBeforeAWitnessAnswers() {

    assertThat(pollAttestedIncarnationIds()).isEmpty();
  }

  @Test
  void excludesAllIncarnationsIfTheLastIncarnationIsOld() {
    queryWitness(FIRST_WITNESS, FIRST_HEARTBEAT, SECOND_HEARTBEAT);
    queryWitness(SECOND_WITNESS, FIRST_HEARTBEAT, createHeartbeat(2, 6));

    assertThat(pollAttestedIncarnationIds()).isEmpty();
    assertThat(incarnations.getHeartbeatsBefore(CURRENT_INCARNATION_ID)).isEmpty();
  }

  private void queryWitness(NodeId witness, DiskHeartbeat... observedHeartbeats) {
    var observations = new PeerObservations(List.of());
    for (DiskHeartbeat heartbeat : observedHeartbeats) {
      observations.recordHeartbeat(NODE, heartbeat);
    }
    var recoveredObservations = new PeerObservations(observations.encodeObservations());
    incarnations.recordClassification(
        witness,
        recoveredObservations.classifyDisk(NODE, incarnations.createQuery(CURRENT_INCARNATION_ID)));
  }

  private List<Long> pollAttestedIncarnationIds() {
    return incarnations.pollAttestedIncarnationIds(witnessCount -> witnessCount > 0);
  }

  private static DiskHeartbeat createHeartbeat(long incarnationId, long sequence) {
    return DiskHeartbeat.newBuilder()
        .setIncarnationNumber(incarnationId)
        .setIncarnationId(incarnationId)
        .setSequence(sequence)
        .build();
  }
}
