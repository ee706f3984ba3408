package dev.anabranch.cluster.transport.tcp;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.TrafficClass;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link TcpPeerNetwork}. A peer must have the same {@code deployment}, {@code
 * sites} and {@code partitionCount}.
 *
 * @param peerAddresses the configured {@code HOST:PORT} of each peer
 * @param replicationConnections the connections per peer for {@link TrafficClass#REPLICATION}
 */
public record TcpOptions(
    NodeId localNode,
    String deployment,
    List<String> sites,
    int partitionCount,
    InetSocketAddress listenAddress,
    Map<NodeId, String> peerAddresses,
    int replicationConnections,
    @Nullable MutualTls tls) {

  /** The contexts for accepted and for dialed connections. Both require a certificate. */
  public record MutualTls(SslContext serverContext, SslContext clientContext) {}
}
