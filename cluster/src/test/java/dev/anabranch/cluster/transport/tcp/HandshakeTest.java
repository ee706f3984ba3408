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
  void acceptsVersion3AtAnotherSiteUntilTheDeploymentUsesVersion4() {
    PeerHello hello = createHello("west", FormatVersions.VERSION_3);
    assertThatCode(() -> checkHello(hello)).doesNotThrowAnyException();

    handshake.setDeploymentFormat(() -> FormatVersions.VERSION_4);

    assertThatThrownBy(() -> checkHello(hello))
        .hasMessageContainingAll("versions 1 to 3", "versions 4 to 5", "upgrade the older node");
  }

  @Test
  void refusesReleasesBeforeVersion3AndNamesBothUpgradePaths() {
    for (PeerHello hello :
        List.of(createHello("west").clearFormats().build(), createHello("west", 2))) {
      assertThatThrownBy(() -> checkHello(hello))
          .hasMessageContainingAll("release before 0.3.0", "to 0.3.0 first", "stop all sites");
    }
  }

  @Test
  void refusesVersion3InTheSameSite() {
    assertThatThrownBy(() -> checkHello(createHello("east", FormatVersions.VERSION_3)))
        .hasMessageContainingAll("versions 1 to 3", "version 5", "stop all nodes of site east");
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

  private static PeerHello createHello(String sourceSite, int maxVersion) {
    PeerHello.Builder hello = createHello(sourceSite);
    hello.getFormatsBuilder().setMinVersion(1).setMaxVersion(maxVersion);
    return hello.build();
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
