package dev.anabranch.cluster.transport;

import dev.anabranch.protocol.transport.NodeIdentity;
import org.jspecify.annotations.Nullable;

/** Decides in the handshake which nodes of the local site are peers. Thread-safe. */
public interface PeerAdmission {
  /** Has no identity, and admits every node. */
  PeerAdmission OPEN =
      new PeerAdmission() {
        @Override
        public NodeIdentity getLocalIdentity() {
          return NodeIdentity.getDefaultInstance();
        }

        @Override
        public @Nullable String checkIdentity(NodeId peer, NodeIdentity identity) {
          return null;
        }
      };

  /** Returns the same object for as long as the results of {@link #checkIdentity} stay valid. */
  NodeIdentity getLocalIdentity();

  /** Returns why {@code peer} is refused, or null if it is admitted. */
  @Nullable String checkIdentity(NodeId peer, NodeIdentity identity);
}
