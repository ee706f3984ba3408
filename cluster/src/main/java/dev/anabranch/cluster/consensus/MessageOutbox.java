package dev.anabranch.cluster.consensus;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerMessageType;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.protocol.consensus.RaftMessage;
import dev.anabranch.protocol.consensus.RaftMessageBatch;
import java.util.LinkedHashMap;
import java.util.Map;

/** Combines the Raft messages of one loop's cycle into one frame per peer. */
final class MessageOutbox {
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private static final class PeerBatch {
    private final RaftMessageBatch.Builder messages = RaftMessageBatch.newBuilder();
    private long encodedBytes;
  }

  private final Transport transport;
  private final FoundingFilter foundingFilter;
  private final PeerMessageType<RaftMessageBatch> messageType;
  private final Map<NodeId, PeerBatch> batches = new LinkedHashMap<>();

  MessageOutbox(
      Transport transport,
      FoundingFilter foundingFilter,
      PeerMessageType<RaftMessageBatch> messageType) {
    this.transport = transport;
    this.foundingFilter = foundingFilter;
    this.messageType = messageType;
  }

  void addMessage(NodeId target, RaftMessage message) {
    PeerBatch batch = batches.computeIfAbsent(target, _ -> new PeerBatch());
    batch.messages.addMessages(message);
    batch.encodedBytes += message.getSerializedSize();
    if (batch.encodedBytes >= MAX_BATCH_BYTES) {
      sendBatch(target, batch);
      batches.remove(target);
    }
  }

  void sendMessages() {
    batches.forEach(this::sendBatch);
    batches.clear();
  }

  private void sendBatch(NodeId target, PeerBatch batch) {
    batch.messages.setFoundingId(foundingFilter.getFoundingId());

    transport.send(target, messageType, batch.messages.build());
  }
}
