package dev.anabranch.cluster.consensus.raft;

import static dev.anabranch.cluster.consensus.raft.ScriptedGroup.matchAmong;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.consensus.raft.ScriptedGroup.Envelope;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** The interleavings that random faults reach too rarely. */
class RaftReplicaTest {

  @Test
  void commitsOnlyWhatIsDurableOnMajority() {
    var group = new ScriptedGroup(3);
    group.getStorage(0).setSyncHeld(true);
    group.getStorage(1).setSyncHeld(true);
    long index = group.proposeEntry(0);
    group.runTick(0);
    group.deliverAllMessages();
    assertThat(group.getReplica(0).getCommitIndex()).isLessThan(index);

    group.getStorage(1).setSyncHeld(false);
    group.deliverAllMessages();
    assertThat(group.getReplica(0).getCommitIndex()).isEqualTo(index);
  }

  @Test
  void commitsEntryOfEarlierTermOnlyWithEntryOfCurrentTerm() {
    var group = new ScriptedGroup(3);
    long earlierIndex = group.proposeEntry(0);
    group.deliverMessages(envelope -> envelope.target() == 1);
    group.dropMessages();
    group.reportDisconnect(0, 1, 2);
    group.deliverMessages(matchAmong(1, 2));
    assertThat(group.getStorage(2).getDurableIndex()).isEqualTo(earlierIndex);
    assertThat(group.getReplica(1).getCommitIndex()).isLessThan(earlierIndex);

    long currentIndex = group.proposeEntry(1);
    group.deliverMessages(matchAmong(1, 2));
    assertThat(group.getReplica(1).getCommitIndex()).isEqualTo(currentIndex);
  }

  @Test
  void takesOverWithoutTheLeaderOnlyInTheRequestedTerm() {
    var group = new ScriptedGroup(3);
    long term = group.getStorage(0).getCurrentTerm();
    group.getReplica(1).takeOverLeadership(term);
    group.deliverMessages(matchAmong(1, 2));
    assertThat(group.getReplica(1).canPropose()).isTrue();

    group.getReplica(2).takeOverLeadership(term);
    group.deliverAllMessages();

    assertThat(group.getReplica(1).canPropose()).isTrue();
    assertThat(group.getReplica(0).canPropose()).isFalse();
  }

  @Test
  void followerWithLongerLogWinsTakeoverWithoutTimeout() {
    var group = new ScriptedGroup(3);
    long index = group.proposeEntry(0);
    group.deliverMessages(matchAmong(0, 2));
    group.dropMessages();

    group.getReplica(1).takeOverLeadership(group.getStorage(0).getCurrentTerm());
    group.deliverMessages(matchAmong(1, 2));

    assertThat(group.getReplica(2).canPropose()).isTrue();
    assertThat(group.getStorage(1).getDurableIndex()).isEqualTo(index);
  }

  @Test
  void winsElectionOnlyWithDurableVotes() {
    for (int slowIndex = 1; slowIndex <= 2; slowIndex++) {
      var group = new ScriptedGroup(3);
      group.getStorage(slowIndex).setSyncHeld(true);
      group.reportDisconnect(0, 1, 2);
      group.deliverMessages(matchAmong(1, 2));
      assertThat(group.getReplica(1).canPropose()).isFalse();

      group.getStorage(slowIndex).setSyncHeld(false);
      group.deliverMessages(matchAmong(1, 2));
      assertThat(group.getReplica(1).canPropose()).isTrue();
    }
  }

  @Test
  void givesDeposedLeaderNoQuorumThroughReplicaThatForgotItsVote() {
    var group = new ScriptedGroup(3);
    MemoryStorage oldDisk = group.getStorage(2).copyStorage();
    group.reportDisconnect(0, 1, 2);
    group.deliverMessages(matchAmong(1, 2));
    assertThat(group.getReplica(1).canPropose()).isTrue();
    group.dropMessages();
    group.restartReplica(2, oldDisk);

    RaftReplica deposed = group.getReplica(0);
    long index = group.proposeEntry(0);
    long round = deposed.startConfirmationRound();
    group.deliverMessages(matchAmong(0, 2));

    assertThat(oldDisk.getDurableIndex()).isEqualTo(index);
    assertThat(group.getReplica(2).isRecovering()).isTrue();
    assertThat(deposed.getCommitIndex()).isLessThan(index);
    assertThat(deposed.getConfirmedRound()).isLessThan(round);
  }

  @Test
  void admitsReplicaOnlyOnceItStoresLeadersLog() {
    var group = new ScriptedGroup(3);
    MemoryStorage oldDisk = group.getStorage(2).copyStorage();
    group.proposeEntry(0);
    group.deliverAllMessages();
    oldDisk.setSyncHeld(true);
    group.restartReplica(2, oldDisk);
    group.runTick(0);
    group.deliverAllMessages();
    assertThat(group.getReplica(2).isRecovering()).isTrue();

    oldDisk.setSyncHeld(false);
    group.deliverAllMessages();
    assertThat(group.getReplica(2).isRecovering()).isFalse();
  }

  @Test
  void outwaitsCandidateThatHoldsForgottenVoteAmongFiveVoters() {
    var group = new ScriptedGroup(5);
    MemoryStorage oldDisk = group.getStorage(2).copyStorage();
    Predicate<Envelope> notRealVoteOfThird =
        envelope -> envelope.target() != 3 || envelope.message().getVoteRequest().getPreVote();
    group.reportDisconnect(0, 1, 2, 3);
    group.deliverMessages(matchAmong(1, 2, 3).and(notRealVoteOfThird));
    assertThat(group.getStorage(2).getCurrentTerm()).isEqualTo(2);
    group.restartReplica(2, oldDisk);

    while (group.getReplica(2).isRecovering()) {
      group.runTick(0);
      group.deliverMessages(matchAmong(0, 2, 3, 4));
    }
    group.reportDisconnect(0, 3);
    group.deliverMessages(matchAmong(1, 3));

    assertThat(group.getStorage(3).getCurrentTerm()).isEqualTo(2);
    assertThat(group.getReplica(1).canPropose()).isFalse();
  }
}
