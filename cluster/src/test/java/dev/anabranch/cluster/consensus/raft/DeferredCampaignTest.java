package dev.anabranch.cluster.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class DeferredCampaignTest {
  @Test
  void replicaCampaignsAfterOneSecondIfNoOtherDoes() {
    ScriptedGroup group = new ScriptedGroup(3);
    group.deferCampaigns();
    group.reportDisconnect(0, 1, 2);

    for (int tick = 0; tick < 4; tick++) {
      group.deliverMessages(ScriptedGroup.matchAmong(1, 2));
      assertThat(group.getReplica(1).getLeader()).isNull();
      group.runTick(1);
    }
    group.deliverMessages(ScriptedGroup.matchAmong(1, 2));

    assertThat(group.getReplica(1).canPropose()).isTrue();
  }
}
