package dev.anabranch.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.consensus.AppendRequest;
import dev.anabranch.protocol.consensus.AppendResponse;
import dev.anabranch.protocol.consensus.LogEntry;
import dev.anabranch.protocol.consensus.RaftMessage;
import dev.anabranch.protocol.consensus.VoteRequest;
import dev.anabranch.simulator.environment.VirtualEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

final class MessageOutboxTest {
  private static final List<NodeId> NODES = ReplicaCluster.createNodeIds("east", 3);
  private static final NodeId PEER = NODES.get(1);
  private static final GroupId PARTITION = GroupId.forPartition(0);
  private static final RaftMessage ENTRIES = createEntries(PARTITION, 100);

  private record Frame(NodeId target, List<RaftMessage> messages) {}

  private final VirtualEnvironment environment = new VirtualEnvironment(1);
  private final List<Frame> frames = new ArrayList<>();
  private final MessageOutbox outbox =
      new MessageOutbox(
          environment.getMachine(NODES.getFirst()).startProcess().getControlLoop(),
          (target, batch) -> frames.add(new Frame(target, batch.build().getMessagesList())));

  @Test
  void combinesEntriesUntilThePeerHasAnsweredTheEarlierOnes() {
    Stream.of(ENTRIES, ENTRIES, ENTRIES).forEach(message -> runCycle(PEER, message));
    runCycle(NODES.get(2), ENTRIES);
    assertThat(frames).extracting(Frame::target).containsExactly(PEER, NODES.get(2));

    outbox.recordResponse(PEER);
    outbox.sendMessages();

    assertThat(frames).hasSize(3).endsWith(new Frame(PEER, List.of(ENTRIES, ENTRIES)));
  }

  @Test
  void delaysNoEntriesOfSequentialCommits() {
    for (int commitCount = 1; commitCount <= 3; commitCount++) {
      runCycle(PEER, ENTRIES);
      assertThat(frames).hasSize(commitCount);
      outbox.recordResponse(PEER);
    }
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("streamUrgentMessages")
  void sendsOtherMessagesAtOnceAndAfterTheDelayedOnes(RaftMessage urgentMessage) {
    Stream.of(ENTRIES, ENTRIES, urgentMessage).forEach(message -> runCycle(PEER, message));

    assertThat(frames).hasSize(2).endsWith(new Frame(PEER, List.of(ENTRIES, urgentMessage)));
  }

  /** Only the frames and the delay differ from an outbox that sends each message at once. */
  @ParameterizedTest(name = "{index}")
  @ValueSource(longs = {1, 2, 3})
  void sendsEachMessageOnceInOrderAndWithinTheMaxDelay(long seed) {
    var random = new Random(seed);
    List<RaftMessage> urgentMessages = streamUrgentMessages().toList();
    List<Frame> plainFrames = new ArrayList<>();
    for (int index = 0; index < 1000; index++) {
      NodeId target = NODES.get(1 + random.nextInt(2));
      RaftMessage template =
          random.nextInt(8) == 0
              ? urgentMessages.get(random.nextInt(urgentMessages.size()))
              : ENTRIES;
      RaftMessage message = template.toBuilder().setTerm(index).build();
      plainFrames.add(new Frame(target, List.of(message)));
      outbox.addMessage(target, message);
      switch (random.nextInt(8)) {
        case 0 -> outbox.recordResponse(target);
        case 1 -> environment.getScheduler().runFor(Duration.ofMillis(random.nextInt(8)));
        default -> outbox.sendMessages();
      }
      if (index % 20 == 19) {
        outbox.sendMessages();
        environment.getScheduler().runFor(MessageOutbox.MAX_DELAY.plusMillis(1));
        for (NodeId node : NODES) {
          assertThat(listMessages(frames, node)).isEqualTo(listMessages(plainFrames, node));
        }
      }
    }
    assertThat(frames).hasSizeLessThan(plainFrames.size() / 2);
  }

  static Stream<RaftMessage> streamUrgentMessages() {
    RaftMessage header = RaftMessage.newBuilder().setGroup(PARTITION.getNumber()).build();
    return Stream.of(
        header.toBuilder().setAppendRequest(AppendRequest.getDefaultInstance()).build(),
        header.toBuilder().setAppendResponse(AppendResponse.getDefaultInstance()).build(),
        header.toBuilder().setVoteRequest(VoteRequest.getDefaultInstance()).build(),
        createEntries(GroupId.GLOBAL_METADATA, 100),
        createEntries(PARTITION, MessageOutbox.MAX_DELAYED_BYTES),
        createEntries(PARTITION, 1 << 20));
  }

  private void runCycle(NodeId target, RaftMessage message) {
    outbox.addMessage(target, message);
    outbox.sendMessages();
  }

  private static List<RaftMessage> listMessages(List<Frame> sentFrames, NodeId target) {
    return sentFrames.stream()
        .filter(frame -> frame.target().equals(target))
        .flatMap(frame -> frame.messages().stream())
        .toList();
  }

  private static RaftMessage createEntries(GroupId group, int byteCount) {
    LogEntry entry =
        LogEntry.newBuilder().setWrites(ByteString.copyFrom(new byte[byteCount])).build();
    return RaftMessage.newBuilder()
        .setGroup(group.getNumber())
        .setAppendRequest(AppendRequest.newBuilder().addEntries(entry))
        .build();
  }
}
