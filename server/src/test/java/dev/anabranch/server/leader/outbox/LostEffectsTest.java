package dev.anabranch.server.leader.outbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.replication.PartitionStatus;
import dev.anabranch.protocol.transition.MessageConfirmed;
import dev.anabranch.protocol.transition.Transition;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.List;
import org.junit.jupiter.api.Test;

/** After a restore of all sites, the target's partition has nothing of version 10. */
class LostEffectsTest {
  private static final long LOSS_VERSION = 1_000_010;
  private static final long INITIATED_EVENT_ID = 5;

  private final LostMessageFinder finder =
      new LostMessageFinder(
          "namespace",
          new LostEffects(
              NamespaceRecord.newBuilder().setFailoverVersionFloor(LOSS_VERSION).build(),
              List.of(PartitionStatus.newBuilder().setWritable(true).build())));
  private final MessageConfirmed.Builder confirmed =
      MessageConfirmed.newBuilder().setMessageId("signal");

  @Test
  void messageIsLostIfItsTargetLacksItsEffect() {
    confirmed.getEffectIdBuilder().setFailoverVersion(10).setOriginSequence(5);

    visitSignal(10, /* isAccepted= */ true);

    assertThat(finder.listLostMessages()).hasSize(1);
  }

  @Test
  void messageOfAnEarlierReleaseIsLostToo() {
    visitSignal(10, /* isAccepted= */ true);

    assertThat(finder.listLostMessages()).hasSize(1);
  }

  @Test
  void messageWhoseSenderSawAFailureIsNotRepeated() {
    visitSignal(10, /* isAccepted= */ false);

    assertThat(finder.listLostMessages()).isEmpty();
  }

  @Test
  void messageThatWasRepeatedAfterTheLossIsNotRepeatedAgain() {
    visitSignal(10, /* isAccepted= */ true);
    visitSignal(LOSS_VERSION, /* isAccepted= */ true);

    assertThat(finder.listLostMessages()).isEmpty();
  }

  private void visitSignal(long failoverVersion, boolean isAccepted) {
    Transition.Builder transition = Transition.newBuilder().setTimestampMillis(Long.MAX_VALUE);
    transition.getIdBuilder().setFailoverVersion(failoverVersion).setOriginSequence(1);
    transition
        .addRecordsBuilder()
        .getMessageEnqueuedBuilder()
        .setId("signal")
        .setInitiatedEventId(INITIATED_EVENT_ID)
        .getTargetBuilder()
        .setWorkflowId("receiver");
    HistoryEvent.Builder reply = transition.addRecordsBuilder().getBufferedEventBuilder();
    if (isAccepted) {
      reply
          .getExternalWorkflowExecutionSignaledEventAttributesBuilder()
          .setInitiatedEventId(INITIATED_EVENT_ID);
    } else {
      reply
          .getSignalExternalWorkflowExecutionFailedEventAttributesBuilder()
          .setInitiatedEventId(INITIATED_EVENT_ID);
    }
    transition.addRecordsBuilder().setMessageConfirmed(confirmed);
    finder.visitTransition(transition.build());
  }
}
