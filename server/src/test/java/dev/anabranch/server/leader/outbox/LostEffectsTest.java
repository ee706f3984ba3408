package dev.anabranch.server.leader.outbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.replication.PartitionStatus;
import dev.anabranch.protocol.transition.MessageConfirmed;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** After a restore of all sites, the target's partition has nothing of version 10. */
class LostEffectsTest {
  private static final WorkflowKey TARGET = new WorkflowKey("namespace", "receiver");

  private final LostEffects effects =
      new LostEffects(
          NamespaceRecord.newBuilder().setFailoverVersionFloor(1_000_010).build(),
          List.of(PartitionStatus.newBuilder().setWritable(true).build()));
  private final MessageConfirmed.Builder confirmed =
      MessageConfirmed.newBuilder().setMessageId("signal");

  @Test
  void messageIsLostIfItsTargetLacksItsEffect() {
    confirmed.getEffectIdBuilder().setFailoverVersion(10).setOriginSequence(5);

    assertThat(effects.isLost(TARGET, confirmed.build())).isTrue();
  }

  @Test
  @ExpectedToFail(
      value =
          "Releases 0.1.0 and 0.2.0 recorded no effect ID, so their lost messages are not found",
      withExceptions = AssertionError.class)
  void messageOfAnEarlierReleaseIsLostToo() {
    assertThat(effects.isLost(TARGET, confirmed.build())).isTrue();
  }
}
