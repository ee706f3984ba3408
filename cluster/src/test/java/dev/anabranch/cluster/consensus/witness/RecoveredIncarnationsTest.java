package dev.anabranch.cluster.consensus.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.consensus.DiskClassification.Result;
import dev.anabranch.protocol.consensus.DiskHeartbeat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A disk with runs 1 and 2, and witnesses that have restarted since they observed it. */
class RecoveredIncarnationsTest {
  private static final NodeId NODE = new NodeId("east", "east-1");
  private static final NodeId FIRST_WITNESS = new NodeId("east", "east-2");
  private static final NodeId SECOND_WITNESS = new NodeId("east", "east-3");
  private static final long CURRENT_RUN_ID = 9;
  private static final DiskHeartbeat FIRST_MARK = createMark(1, 10);
  private static final DiskHeartbeat SECOND_MARK = createMark(2, 5);

  private final RecoveredIncarnations runs =
      new RecoveredIncarnations(List.of(FIRST_MARK, SECOND_MARK));

  @Test
  void attestsEachCurrentRunOnce() {
    queryWitness(FIRST_WITNESS, FIRST_MARK, SECOND_MARK, createMark(CURRENT_RUN_ID, 1));

    assertThat(pollAttestedRunIds()).containsExactly(2L, 1L);
    assertThat(pollAttestedRunIds()).isEmpty();
  }

  @Test
  void excludesEarlierRunThatContinuedBeyondItsMark() {
    queryWitness(FIRST_WITNESS, FIRST_MARK, SECOND_MARK);
    queryWitness(SECOND_WITNESS, createMark(1, 11), SECOND_MARK);

    assertThat(pollAttestedRunIds()).containsExactly(2L);
    assertThat(runs.getMarksBefore(CURRENT_RUN_ID)).containsExactly(SECOND_MARK);
  }

  @Test
  void excludesEarlierRunThatAnotherCopyOfTheDiskContinued() {
    queryWitness(
        FIRST_WITNESS, FIRST_MARK, SECOND_MARK.toBuilder().setRunId(7).build(), SECOND_MARK);

    assertThat(pollAttestedRunIds()).containsExactly(2L);
  }

  @Test
  void attestsNoEarlierRunWhileTheLastRunIsUnknown() {
    queryWitness(FIRST_WITNESS, FIRST_MARK);

    assertThat(pollAttestedRunIds()).isEmpty();
  }

  @Test
  void excludesAllRunsIfTheLastRunIsOld() {
    queryWitness(FIRST_WITNESS, FIRST_MARK, SECOND_MARK);
    queryWitness(SECOND_WITNESS, FIRST_MARK, createMark(2, 6));

    assertThat(pollAttestedRunIds()).isEmpty();
    assertThat(runs.getMarksBefore(CURRENT_RUN_ID)).isEmpty();
  }

  private void queryWitness(NodeId witness, DiskHeartbeat... observedMarks) {
    var observations = new PeerObservations(List.of());
    for (DiskHeartbeat mark : observedMarks) {
      observations.recordMark(NODE, mark);
      observations.recordDisconnect(NODE);
    }
    var recoveredObservations = new PeerObservations(observations.encodeObservations());
    runs.recordClassification(
        witness, recoveredObservations.classifyDisk(NODE, runs.createQuery(CURRENT_RUN_ID)));
  }

  private List<Long> pollAttestedRunIds() {
    return runs.pollAttestedRunIds(witnesses -> witnesses.containsKey(Result.CURRENT));
  }

  private static DiskHeartbeat createMark(long runId, long sequence) {
    return DiskHeartbeat.newBuilder()
        .setRunNumber(runId)
        .setRunId(runId)
        .setSequence(sequence)
        .build();
  }
}
