package dev.anabranch.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableListMultimap;
import dev.anabranch.server.config.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RemoteClusterTest {
  private static final byte[] REPLICATION_PREAMBLE = {'A', 'N', 'B', 'R', 0, 1, 2, 0};
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  /** The port on which site 1, central, reaches node 2, which is in west. */
  private static final int CENTRAL_TO_WEST_OFFSET = 102;

  private static final int RELAY_PORT_COUNT = 203;

  @Test
  void holdsTheReplicationOfASiteOnItsDocumentedPortUntilHealed() throws IOException {
    try (ServerSocket westNode = new ServerSocket(0, 1, LOOPBACK);
        ServerSocket otherNode = new ServerSocket(0, 1, LOOPBACK)) {
      Address other = createAddress(otherNode.getLocalPort());
      Address west = createAddress(westNode.getLocalPort());
      var nodes = ImmutableListMultimap.of("east", other, "central", other, "west", west);
      Address relay = createAddress(Ports.findFreeRange(RELAY_PORT_COUNT));
      var addresses = new RemoteCluster.Addresses(nodes, nodes, relay);
      ClusterOptions options = ClusterOptions.newBuilder().build();
      try (RemoteCluster cluster = RemoteCluster.startRelay(addresses, options, _ -> {});
          Socket sender = new Socket(LOOPBACK, relay.port() + CENTRAL_TO_WEST_OFFSET)) {
        cluster.holdReplication("central");
        sender.getOutputStream().write(REPLICATION_PREAMBLE);
        westNode.setSoTimeout(200);
        assertThatThrownBy(westNode::accept).isInstanceOf(SocketTimeoutException.class);

        cluster.heal();

        westNode.setSoTimeout(0);
        try (Socket receiver = westNode.accept()) {
          assertThat(receiver.getInputStream().readNBytes(REPLICATION_PREAMBLE.length))
              .isEqualTo(REPLICATION_PREAMBLE);
        }
      }
    }
  }

  @Test
  void refusesAddressesThatOmitASite() {
    Address address = createAddress(1);
    var nodes = ImmutableListMultimap.of("east", address, "west", address);

    assertThatThrownBy(() -> new RemoteCluster.Addresses(nodes, nodes, address))
        .hasMessageContaining("expected [east, central, west]");
  }

  private static Address createAddress(int port) {
    return new Address(LOOPBACK.getHostAddress(), port);
  }
}
