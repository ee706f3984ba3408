package dev.anabranch.cluster.transport.tcp;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.anabranch.cluster.transport.NodeId;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class HandshakeSitesTest {
  private static final NodeId EAST = new NodeId("east", "east-1");
  private static final NodeId WEST = new NodeId("west", "west-1");

  private final Handshake east = createHandshake(EAST, "east", "west", "north");

  @Test
  void acceptsAPeerWithMoreOrFewerSitesAtTheEnd() {
    assertThatCode(() -> checkPeer("east", "west")).doesNotThrowAnyException();
    assertThatCode(() -> checkPeer("east", "west", "north", "south")).doesNotThrowAnyException();
  }

  @Test
  void refusesAPeerWithAnotherSiteAtAnIndex() {
    assertThatThrownBy(() -> checkPeer("east", "west", "south")).hasMessageContaining("has sites");
    assertThatThrownBy(() -> checkPeer("west", "east")).hasMessageContaining("has sites");
  }

  private void checkPeer(String... sites) throws RefusedPeerException {
    east.checkHello(createHandshake(WEST, sites).createHello(EAST, 0), new EmbeddedChannel());
  }

  private static Handshake createHandshake(NodeId node, String... sites) {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    return new Handshake(
        new TcpOptions(node, "example", List.of(sites), 1, address, Map.of(), 1, null));
  }
}
