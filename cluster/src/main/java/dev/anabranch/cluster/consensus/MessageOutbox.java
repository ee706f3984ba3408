package dev.anabranch.cluster.consensus;

import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.ScheduledTask;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.consensus.RaftMessage;
import dev.anabranch.protocol.consensus.RaftMessageBatch;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Combines the Raft messages of one loop into few frames. Each peer gets its messages in order.
 *
 * <p>The messages of one cycle share a frame. As in Nagle's algorithm, a small frame that has only
 * entries of partitions also waits while the peer has not answered the previous entries. It leaves
 * with that answer, with any other message to the peer, or after {@link #MAX_DELAY}. A busy loop
 * thus sends about one such frame per round trip, and an idle one delays nothing. See
 * journal/packets-per-step.md.
 */
final class MessageOutbox {
  static final Duration MAX_DELAY = Duration.ofMillis(10);

  /** A larger frame gains little from further messages, and a catch-up needs its pipeline. */
  static final int MAX_DELAYED_BYTES = 32 << 10;

  private static final int MAX_BATCH_BYTES = 1 << 20;

  private static final class PeerBatch {
    private final RaftMessageBatch.Builder messages = RaftMessageBatch.newBuilder();
    private long encodedBytes;
    private int delayableMessageCount;
    private @Nullable ScheduledTask timer;

    boolean canWait() {
      return delayableMessageCount == messages.getMessagesCount()
          && encodedBytes <= MAX_DELAYED_BYTES;
    }
  }

  private final EventLoop loop;
  private final BiConsumer<NodeId, RaftMessageBatch.Builder> frameSender;
  private final Map<NodeId, PeerBatch> batches = new LinkedHashMap<>();
  private final Set<NodeId> awaitedPeers = new HashSet<>();

  MessageOutbox(EventLoop loop, BiConsumer<NodeId, RaftMessageBatch.Builder> frameSender) {
    this.loop = loop;
    this.frameSender = frameSender;
  }

  void addMessage(NodeId target, RaftMessage message) {
    PeerBatch batch = batches.computeIfAbsent(target, _ -> new PeerBatch());
    batch.messages.addMessages(message);
    batch.encodedBytes += message.getSerializedSize();
    if (message.getAppendRequest().getEntriesCount() > 0
        && GroupId.fromNumber(message.getGroup()).kind() == GroupKind.PARTITION) {
      batch.delayableMessageCount++;
    }
    if (batch.encodedBytes >= MAX_BATCH_BYTES) {
      flushBatch(target, batch);
    }
  }

  /** Lets the next {@link #sendMessages} send the entries that wait for {@code source}. */
  void recordResponse(NodeId source) {
    awaitedPeers.remove(source);
  }

  void sendMessages() {
    batches.entrySet().removeIf(entry -> sendUnlessDelayed(entry.getKey(), entry.getValue()));
  }

  private boolean sendUnlessDelayed(NodeId target, PeerBatch batch) {
    if (!batch.canWait() || !awaitedPeers.contains(target)) {
      sendBatch(target, batch);
      return true;
    }
    if (batch.timer == null) {
      batch.timer = loop.schedule(MAX_DELAY, () -> flushBatch(target, batch));
    }
    return false;
  }

  private void flushBatch(NodeId target, PeerBatch batch) {
    batches.remove(target);
    sendBatch(target, batch);
  }

  private void sendBatch(NodeId target, PeerBatch batch) {
    if (batch.timer != null) {
      batch.timer.cancel();
    }
    if (batch.delayableMessageCount > 0) {
      awaitedPeers.add(target);
    }
    frameSender.accept(target, batch.messages);
  }
}
