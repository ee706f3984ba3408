package dev.anabranch.cluster.transport;

import com.google.protobuf.ByteString;
import java.util.function.IntSupplier;

/**
 * Moves opaque frames between nodes: TCP in production, a virtual network in the simulator. A frame
 * can be lost or reordered, but is never altered. Thread-safe.
 */
public interface PeerNetwork extends AutoCloseable {
  /** The size limit of a frame. */
  int MAX_FRAME_BYTES = 128 << 20;

  /** A frame up to this size is still queued when larger frames have filled the queue. */
  int MAX_PRIORITY_FRAME_BYTES = 4 << 10;

  /** Starts delivering frames to {@code receiver}, on any thread. */
  void start(Receiver receiver);

  /**
   * Queues {@code frame} without blocking. Returns false if it was dropped without being sent.
   *
   * @param stripeIndex the data loop that is expected to handle a {@link TrafficClass#DATA} frame.
   *     It affects only the cost of delivery. A response uses the stripe of its request.
   */
  boolean send(NodeId target, TrafficClass trafficClass, int stripeIndex, ByteString frame);

  /**
   * Records where {@code peer} listens, as {@code HOST:PORT}. A configured address prevails, unless
   * the peer has moved away from it.
   */
  default void learnAddress(NodeId peer, String address) {}

  /** Refuses peers that do not support the version that {@code formatVersion} returns. */
  default void requireFormatVersion(IntSupplier formatVersion) {}

  /** Refuses the nodes of the local site that {@code admission} does not admit. */
  default void requireAdmission(PeerAdmission admission) {}

  @Override
  void close();

  /** Its methods must not block. */
  interface Receiver {
    void receiveFrame(NodeId source, TrafficClass trafficClass, int stripeIndex, ByteString frame);

    /** Returns a frame that {@link #send} had queued, and of which no byte has left this node. */
    default void handleUndeliveredFrame(NodeId target, ByteString frame) {}

    /** Reports a refused or broken connection. A silent cut causes no report. */
    void handleDisconnect(NodeId peer, TrafficClass trafficClass);
  }
}
