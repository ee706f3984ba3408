package dev.anabranch.systemtest.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.runtime.ThreadedRuntime;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerNetwork;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.cluster.transport.tcp.TcpOptions;
import dev.anabranch.cluster.transport.tcp.TcpPeerNetwork;
import dev.anabranch.testkit.certificate.TestAuthority;
import dev.anabranch.testkit.cluster.Polling;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Dials a real peer listener with each kind of certificate. */
final class PeerAccessIT {
  private static final NodeId PEER = new NodeId("east", "east-2");
  private static final String PEER_NAME = "east-2.east.example";

  /** A request with call ID 0 for a method that does not exist, which any node answers. */
  private static final ByteString REQUEST_FRAME = ByteString.fromHex("01" + "00".repeat(16));

  @TempDir private Path directory;
  private SecureSite site;

  @BeforeEach
  void startSite() throws Exception {
    site = new SecureSite(directory);
  }

  @AfterEach
  void stopSite() throws IOException {
    site.close();
  }

  @Test
  void admitsOnlyAPeerWithItsOwnCertificateFromTheAuthority() throws Exception {
    TcpOptions.MutualTls valid = createTls(site.authority, PEER_NAME, site.getCaFile());
    SslContext withoutCertificate =
        SslContextBuilder.forClient()
            .trustManager(site.getCaFile().toFile())
            .endpointIdentificationAlgorithm(null)
            .build();

    assertThat(isAnswered(valid)).isTrue();
    assertThat(isAnswered(createTls(site.authority, "*.east.example", site.getCaFile()))).isTrue();
    assertThat(isAnswered(createTls(site.authority, "EAST-2.East.example", site.getCaFile())))
        .isTrue();
    assertThat(isAnswered(null)).isFalse();
    assertThat(isAnswered(new TcpOptions.MutualTls(valid.serverContext(), withoutCertificate)))
        .isFalse();
    assertThat(isAnswered(createTls(new TestAuthority(), PEER_NAME, site.getCaFile()))).isFalse();
    assertThat(isAnswered(createTls(site.authority, "east-3.east.example", site.getCaFile())))
        .isFalse();
    assertThat(isAnswered(createTls(site.authority, "*.west.example", site.getCaFile()))).isFalse();
  }

  @Test
  void movesToANewAuthorityWithoutARestart() throws Exception {
    TestAuthority newAuthority = new TestAuthority();
    Path newCaFile = directory.resolve("new-ca.pem");
    newAuthority.writeAuthorityCertificate(newCaFile);
    TcpOptions.MutualTls oldPeer = createTls(site.authority, PEER_NAME, newCaFile);
    TcpOptions.MutualTls newPeer = createTls(newAuthority, PEER_NAME, newCaFile);
    assertThat(isAnswered(newPeer)).isFalse();

    newAuthority.writeAuthorityCertificate(site.getCaFile());
    site.issueNodeCertificate(newAuthority);

    Polling.waitUntil(
        "the certificates are reloaded", Duration.ofMinutes(1), () -> isAnswered(newPeer));
    assertThat(isAnswered(oldPeer)).isFalse();
  }

  private TcpOptions.MutualTls createTls(TestAuthority issuer, String name, Path caFile)
      throws IOException, GeneralSecurityException {
    Path certificateFile = directory.resolve("peer.pem");
    Path keyFile = directory.resolve("peer-key.pem");
    issuer.issueCertificate(List.of(name), certificateFile, keyFile);
    // A node refuses to load a certificate that its peers would refuse.
    return new TcpOptions.MutualTls(
        SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile()).build(),
        SslContextBuilder.forClient()
            .keyManager(certificateFile.toFile(), keyFile.toFile())
            .trustManager(caFile.toFile())
            .endpointIdentificationAlgorithm(null)
            .build());
  }

  private boolean isAnswered(TcpOptions.MutualTls tls) throws IOException {
    TcpOptions options =
        new TcpOptions(
            PEER,
            "example",
            List.of("east"),
            1,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            Map.of(SecureSite.NODE, "127.0.0.1:" + site.peerPort),
            1,
            tls);
    CompletableFuture<Boolean> answered = new CompletableFuture<>();
    try (ThreadedRuntime runtime =
            ThreadedRuntime.start(
                ThreadedRuntime.Settings.forDataLoops(1),
                new SimpleMeterRegistry(),
                (_, cause) -> answered.completeExceptionally(cause));
        TcpPeerNetwork network = new TcpPeerNetwork(options, runtime, 1)) {
      network.start(
          new PeerNetwork.Receiver() {
            @Override
            public void receiveFrame(
                NodeId source, TrafficClass trafficClass, int stripeIndex, ByteString frame) {
              answered.complete(true);
            }

            @Override
            public void handleDisconnect(NodeId peer, TrafficClass trafficClass) {
              answered.complete(false);
            }
          });
      network.send(SecureSite.NODE, TrafficClass.BULK, 0, REQUEST_FRAME);
      return answered.orTimeout(1, TimeUnit.MINUTES).join();
    }
  }
}
