package dev.anabranch.cluster.transport.tcp;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.transport.PeerHello;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The negotiation of format versions. */
final class HandshakeTest {
  private static final NodeId LOCAL_NODE = new NodeId("east", "first");

  private final Handshake handshake = createHandshake(LOCAL_NODE);

  @Test
  void acceptsVersion1AtAnotherSiteUntilTheDeploymentUsesVersion2() {
    PeerHello hello = createHello("west").clearFormats().build();
    assertThatCode(() -> checkHello(hello)).doesNotThrowAnyException();

    handshake.setDeploymentFormat(() -> FormatVersions.VERSION_2);

    assertThatThrownBy(() -> checkHello(hello))
        .hasMessageContainingAll("version 1", "versions 2 to 3", "upgrade the older node");
  }

  @Test
  void refusesVersion1InTheSameSite() {
    assertThatThrownBy(() -> checkHello(createHello("east").clearFormats().build()))
        .hasMessageContainingAll("version 1", "version 3", "stop all nodes of site east");
  }

  @Test
  void acceptsANewerPeerOnlyIfTheRangesOverlap() {
    PeerHello.Builder hello = createHello("west");
    hello.getFormatsBuilder().setMinVersion(FormatVersions.CURRENT).setMaxVersion(9);
    assertThatCode(() -> checkHello(hello.build())).doesNotThrowAnyException();

    hello.getFormatsBuilder().setMinVersion(8);

    assertThatThrownBy(() -> checkHello(hello.build())).hasMessageContaining("versions 8 to 9");
  }

  private void checkHello(PeerHello hello) throws RefusedPeerException {
    handshake.checkHello(hello, new EmbeddedChannel());
  }

  private static PeerHello.Builder createHello(String sourceSite) {
    return createHandshake(new NodeId(sourceSite, "second")).createHello(LOCAL_NODE, 0).toBuilder();
  }

  private static Handshake createHandshake(NodeId node) {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    return new Handshake(
        new TcpOptions(node, "example", List.of("east", "west"), 8, address, Map.of(), 4, null));
  }
}
