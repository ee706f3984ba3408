package dev.anabranch.cluster.transport.tcp;

/** A peer that is incompatible, unauthenticated or violates the protocol. */
final class RefusedPeerException extends Exception {
  private static final long serialVersionUID = 1L;

  RefusedPeerException(String reason) {
    super(reason, null, false, false);
  }
}
