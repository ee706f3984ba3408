package dev.anabranch.cluster.consensus;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerMessageType;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.protocol.consensus.RaftMessage;
import dev.anabranch.protocol.consensus.RaftMessageBatch;
import dev.anabranch.cluster.runtime.*;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/** Combines the Raft messages of one loop's cycle into one frame per peer. */
final class MessageOutbox {
  private static final int MAX_BATCH_BYTES = 1 << 20;


  private static final class PeerBatch {
    private RaftMessageBatch.Builder requests = RaftMessageBatch.newBuilder();
    private RaftMessageBatch.Builder responses = RaftMessageBatch.newBuilder();
    private long encodedBytes;
    private boolean isUrgent;
    private int unanswered;
    private ScheduledTask timer;
  }

  private final Transport transport;
  private final FoundingFilter foundingFilter;
  private final PeerMessageType<RaftMessageBatch> messageType;
  private final Map<NodeId, PeerBatch> batches = new LinkedHashMap<>();
  private final EventLoop loop;
  private final Runnable onTimeout;

  MessageOutbox(
      Transport transport,
      FoundingFilter foundingFilter,
      PeerMessageType<RaftMessageBatch> messageType, EventLoop loop, Runnable onTimeout) {
    this.transport = transport;
    this.foundingFilter = foundingFilter;
    this.messageType = messageType;
    this.loop = loop;
    this.onTimeout = onTimeout;
  }

  void handleResponse(NodeId source) {
    PeerBatch batch = batches.get(source);
    if (batch != null) {
      batch.unanswered = 0;
    }
  }

  void addMessage(NodeId target, RaftMessage message) {
    PeerBatch batch = batches.computeIfAbsent(target, _ -> new PeerBatch());
    if (message.hasAppendResponse()) {
      batch.responses.addMessages(message);
      return;
    }
    batch.requests.addMessages(message);
    batch.isUrgent |= message.getAppendRequest().getEntriesCount() == 0;
    batch.encodedBytes += message.getSerializedSize();
    if (batch.encodedBytes >= MAX_BATCH_BYTES) {
      sendBatch(target, batch, true);
    }
  }

  boolean sendMessages() {
    boolean hasSent = false;
    boolean hasHeld = false;
    int window = messageType.trafficClass() == dev.anabranch.cluster.transport.TrafficClass.DATA ? Tuning.window : 0;
    for (var entry : batches.entrySet()) {
      PeerBatch batch = entry.getValue();
      boolean hasResponses = batch.responses.getMessagesCount() > 0;
      boolean hasRequests = batch.requests.getMessagesCount() > 0;
      boolean sendsRequests = hasRequests && (window == 0 || batch.isUrgent || batch.unanswered < window || (hasResponses && Tuning.piggyback == 1));
      if (sendsRequests || hasResponses) {
        sendBatch(entry.getKey(), batch, sendsRequests);
      }
      hasSent |= sendsRequests;
      if (hasRequests && !sendsRequests) {
        hasHeld = true;
        if (batch.timer == null) {
          batch.timer = loop.schedule(Duration.ofMillis(Tuning.holdMillis), () -> { sendBatch(entry.getKey(), batch, true); onTimeout.run(); });
        }
      }
    }
    return hasSent || !hasHeld;
  }

  private void sendBatch(NodeId target, PeerBatch batch, boolean sendsRequests) {
    RaftMessageBatch.Builder messages = batch.responses;
    batch.responses = RaftMessageBatch.newBuilder();
    if (sendsRequests) {
      messages.addAllMessages(batch.requests.getMessagesList());
      batch.requests = RaftMessageBatch.newBuilder();
      batch.encodedBytes = 0;
      batch.isUrgent = false;
      batch.unanswered++;
      if (batch.timer != null) {
        batch.timer.cancel();
        batch.timer = null;
      }
    }
    messages.setFoundingId(foundingFilter.getFoundingId());
    transport.send(target, messageType, messages.build());
  }
}
