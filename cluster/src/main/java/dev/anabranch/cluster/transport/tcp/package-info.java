/**
 * The {@link dev.anabranch.cluster.transport.PeerNetwork} over TCP, on Netty.
 *
 * <p>A connection starts with an 8-byte plaintext preamble from the dialing node, then an optional
 * TLS handshake. Frames follow in both directions, each behind a 4-byte length. The first frame in
 * each direction is a {@code PeerHello}, and an empty frame is a keepalive.
 */
@NullMarked
package dev.anabranch.cluster.transport.tcp;

import org.jspecify.annotations.NullMarked;
