package dev.anabranch.cluster.transport.tcp;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.runtime.Backoff;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.transport.PeerHello;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The route to one peer for one traffic class and stripe. Thread-safe.
 *
 * <p>Frames go over the newest connection, whichever side dialed it. A node can therefore answer a
 * peer whose address it does not know, and a peer that comes back is reachable as soon as it dials.
 */
final class PeerLink {
  private static final Backoff DIAL_BACKOFF =
      new Backoff(Duration.ofMillis(50), Duration.ofMillis(500));

  private final NodeId peer;
  private final TrafficClass trafficClass;
  private final int stripeIndex;
  private final TcpPeerNetwork network;
  private volatile @Nullable PeerConnection connection;
  private Duration dialDelay = Duration.ZERO;
  private long lastFailureNanos;

  PeerLink(NodeId peer, TrafficClass trafficClass, int stripeIndex, TcpPeerNetwork network) {
    this.peer = peer;
    this.trafficClass = trafficClass;
    this.stripeIndex = stripeIndex;
    this.network = network;
  }

  NodeId getPeer() {
    return peer;
  }

  TrafficClass getTrafficClass() {
    return trafficClass;
  }

  int getStripeIndex() {
    return stripeIndex;
  }

  PeerHello createHello() {
    return network.getHandshake().createHello(peer, stripeIndex);
  }

  boolean sendFrame(ByteString frame) {
    PeerConnection current = connection;
    if (current == null) {
      current = openConnection();
    }
    return current != null && current.offerFrame(frame);
  }

  synchronized void addAcceptedConnection(PeerConnection accepted) {
    connection = accepted;
    dialDelay = Duration.ZERO;
  }

  /** Returns whether frames were going over {@code closed}. */
  @SuppressWarnings("ReferenceEquality") // Connections have identity.
  synchronized boolean removeConnection(PeerConnection closed, boolean wasEstablished) {
    if (connection != closed) {
      return false;
    }
    connection = null;
    lastFailureNanos = System.nanoTime();
    dialDelay = wasEstablished ? Duration.ZERO : DIAL_BACKOFF.getNextDelay(dialDelay);
    return true;
  }

  private synchronized @Nullable PeerConnection openConnection() {
    if (connection == null
        && (dialDelay.isZero() || System.nanoTime() - lastFailureNanos >= dialDelay.toNanos())) {
      connection = network.dialPeer(this);
    }
    return connection;
  }
}
