package dev.anabranch.cluster.transport.tcp;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.runtime.ThreadedRuntime;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerAdmission;
import dev.anabranch.cluster.transport.PeerNetwork;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.transport.NodeIdentity;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class TcpPeerNetworkTest {
  private static final NodeId FIRST = new NodeId("east", "first");
  private static final NodeId SECOND = new NodeId("west", "second");
  private static final List<String> SITES = List.of("east", "west");
  private static final ByteString FRAME = ByteString.copyFromUtf8("frame");

  private final List<TcpPeerNetwork> networks = new ArrayList<>();

  @AutoClose
  private final ThreadedRuntime runtime =
      ThreadedRuntime.start(
          ThreadedRuntime.Settings.forDataLoops(2), new SimpleMeterRegistry(), (_, _) -> {});

  @AfterEach
  void closeNetworks() {
    networks.forEach(TcpPeerNetwork::close);
  }

  @Test
  void deliversFramesOfEverySizeInOrder() throws Exception {
    Endpoint first = startEndpoint(FIRST, "example", 8, 0);
    Endpoint second = startEndpoint(SECOND, "example", 8, 0);
    first.learnAddressOf(SECOND, second);
    Random random = new Random(1);
    List<ByteString> frames = new ArrayList<>();
    for (int index = 0; index < 2_000; index++) {
      byte[] bytes = new byte[index == 1_000 ? 20 << 20 : 1 + random.nextInt(3_000)];
      random.nextBytes(bytes);
      frames.add(ByteString.copyFrom(bytes));
      assertThat(first.network.send(SECOND, TrafficClass.DATA, 0, frames.getLast())).isTrue();
    }

    for (ByteString frame : frames) {
      assertThat(takeEvent(second.receivedFrames)).isEqualTo(frame);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dialsAConfiguredAddressUntilThePeerMovesAwayFromIt(boolean isProxy) throws Exception {
    Endpoint configured = startEndpoint(SECOND, "example", 8, 0);
    Endpoint moved = startEndpoint(SECOND, "example", 8, 0);
    String configuredAddress = "localhost:" + configured.network.getListenAddress().getPort();
    var options =
        new TcpOptions(
            FIRST,
            "example",
            SITES,
            8,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            Map.of(SECOND, configuredAddress),
            4,
            null);
    Endpoint first = new Endpoint(new TcpPeerNetwork(options, runtime, 1));
    networks.add(first.network);
    first.network.start(first);
    first.learnAddressOf(SECOND, isProxy ? startEndpoint(SECOND, "example", 8, 0) : configured);
    first.learnAddressOf(SECOND, moved);
    ByteString frame = ByteString.copyFromUtf8("frame");

    first.network.send(SECOND, TrafficClass.CONTROL, 0, frame);

    assertThat(takeEvent((isProxy ? configured : moved).receivedFrames)).isEqualTo(frame);
  }

  @Test
  void refusesAPeerOnceItsIdIsRemoved() throws Exception {
    NodeId removedNode = new NodeId(FIRST.site(), "removed");
    Endpoint first = startEndpoint(FIRST, "example", 8, 0);
    Endpoint removed = startEndpoint(removedNode, "example", 8, 0);
    removed.learnAddressOf(FIRST, first);
    ByteString frame = ByteString.copyFromUtf8("frame");
    removed.network.send(FIRST, TrafficClass.CONTROL, 0, frame);
    assertThat(takeEvent(first.receivedFrames)).isEqualTo(frame);

    first.network.requireAdmission(
        new PeerAdmission() {
          @Override
          public NodeIdentity getLocalIdentity() {
            return NodeIdentity.newBuilder().setFoundingId(1).build();
          }

          @Override
          public String checkIdentity(NodeId peer, NodeIdentity identity) {
            return "the ID is removed";
          }
        });

    // The first frame uses the open connection, and the second a new one.
    for (TrafficClass trafficClass : List.of(TrafficClass.CONTROL, TrafficClass.DATA)) {
      removed.network.send(FIRST, trafficClass, 0, frame);
      assertThat(takeEvent(removed.disconnectedPeers)).isEqualTo(FIRST);
    }
    assertThat(first.receivedFrames).isEmpty();
  }

  @Test
  void closesAConnectionOnceTheDeploymentFormatExceedsThatOfThePeer() throws Exception {
    Endpoint first = startEndpoint(FIRST, "example", 8, 0);
    Endpoint second = startEndpoint(SECOND, "example", 8, 0);
    first.learnAddressOf(SECOND, second);
    first.network.send(SECOND, TrafficClass.CONTROL, 0, FRAME);
    takeEvent(second.receivedFrames);

    second.network.requireFormatVersion(() -> FormatVersions.CURRENT + 1);
    first.network.send(SECOND, TrafficClass.CONTROL, 0, FRAME);

    assertThat(takeEvent(first.disconnectedPeers)).isEqualTo(SECOND);
    assertThat(second.receivedFrames).isEmpty();
  }

  @Test
  void answersAPeerWhoseAddressIsUnknownOnEveryStripe() throws Exception {
    Endpoint first = startEndpoint(FIRST, "example", 8, 0);
    Endpoint second = startEndpoint(SECOND, "example", 8, 0);
    first.learnAddressOf(SECOND, second);
    assertThat(second.network.send(FIRST, TrafficClass.REPLICATION, 0, FRAME)).isFalse();

    for (int index = 0; index < 4; index++) {
      first.network.send(SECOND, TrafficClass.REPLICATION, 0, FRAME);
      takeEvent(second.receivedFrames);
    }
    for (int index = 0; index < 4; index++) {
      assertThat(second.network.send(FIRST, TrafficClass.REPLICATION, 0, FRAME)).isTrue();
      assertThat(takeEvent(first.receivedFrames)).isEqualTo(FRAME);
    }
  }

  @Test
  void deliversFramesOnTheLoopOfTheirClassAndStripe() throws Exception {
    Endpoint first = startEndpoint(FIRST, "example", 8, 0);
    Endpoint second = startEndpoint(SECOND, "example", 8, 0);
    first.learnAddressOf(SECOND, second);

    first.network.send(SECOND, TrafficClass.CONTROL, 1, FRAME);
    assertThat(takeEvent(second.deliveries)).isEqualTo("stripe 0 on control");
    first.network.send(SECOND, TrafficClass.BULK, 1, FRAME);
    assertThat(takeEvent(second.deliveries)).isEqualTo("stripe 0 on peer-network-0");
    first.network.send(SECOND, TrafficClass.DATA, 0, FRAME);
    assertThat(takeEvent(second.deliveries)).isEqualTo("stripe 0 on data-0");
    // The sender has more loops than the receiver, and the receiver does not know its address.
    first.network.send(SECOND, TrafficClass.DATA, 5, FRAME);
    assertThat(takeEvent(second.deliveries)).isEqualTo("stripe 5 on data-1");
    second.network.send(FIRST, TrafficClass.DATA, 5, FRAME);
    assertThat(takeEvent(first.deliveries)).isEqualTo("stripe 5 on data-1");
  }

  @ParameterizedTest
  @CsvSource({"second, other, 8", "second, example, 16", "third, example, 8"})
  void refusesAnIncompatiblePeer(String name, String deployment, int partitionCount)
      throws Exception {
    Endpoint first = startEndpoint(FIRST, "example", 8, 0);
    Endpoint other = startEndpoint(new NodeId("west", name), deployment, partitionCount, 0);
    first.learnAddressOf(SECOND, other);

    first.network.send(SECOND, TrafficClass.CONTROL, 0, FRAME);

    assertThat(takeEvent(first.undeliveredFrames)).isEqualTo(FRAME);
    assertThat(takeEvent(first.disconnectedPeers)).isEqualTo(SECOND);
    assertThat(other.receivedFrames).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "414e425200020000",
        "414e425200010900",
        "474554202f204854",
        "414e4252000100007fffffff",
        "414e42520001000000000002ffff"
      })
  void closesAConnectionWithABadOpening(String hexBytes) throws Exception {
    Endpoint endpoint = startEndpoint(FIRST, "example", 8, 0);
    try (Socket socket = new Socket()) {
      socket.connect(endpoint.network.getListenAddress());
      socket.getOutputStream().write(HexFormat.of().parseHex(hexBytes));

      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void reportsAClosedPeerAndReconnectsAfterItsRestart() throws Exception {
    Endpoint first = startEndpoint(FIRST, "example", 8, 0);
    Endpoint second = startEndpoint(SECOND, "example", 8, 0);
    int port = second.network.getListenAddress().getPort();
    first.learnAddressOf(SECOND, second);
    first.network.send(SECOND, TrafficClass.DATA, 0, FRAME);
    takeEvent(second.receivedFrames);

    second.network.close();
    assertThat(takeEvent(first.disconnectedPeers)).isEqualTo(SECOND);
    Endpoint restarted = startEndpoint(SECOND, "example", 8, port);
    first.network.send(SECOND, TrafficClass.DATA, 0, FRAME);

    assertThat(takeEvent(restarted.receivedFrames)).isEqualTo(FRAME);
  }

  @Test
  void closesAConnectionWhosePeerStopsAnsweringAndBoundsItsQueue() throws Exception {
    Endpoint first = startEndpoint(FIRST, "example", 8, 0);
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      first.network.learnAddress(SECOND, "127.0.0.1:" + server.getLocalPort());
      first.network.send(SECOND, TrafficClass.BULK, 0, FRAME);
      try (Socket socket = server.accept()) {
        byte[] hello =
            new Handshake(createOptions(SECOND, "example", 8, 0))
                .createHello(FIRST, 0)
                .toByteArray();
        socket
            .getOutputStream()
            .write(ByteBuffer.allocate(4 + hello.length).putInt(hello.length).put(hello).array());
        ByteString megabyte = ByteString.copyFrom(new byte[1 << 20]);

        assertThat(
                IntStream.range(0, 200)
                    .filter(_ -> first.network.send(SECOND, TrafficClass.BULK, 0, megabyte))
                    .count())
            .isLessThan(100);
        assertThat(takeEvent(first.disconnectedPeers)).isEqualTo(SECOND);
      }
    }
  }

  private static <T> T takeEvent(BlockingQueue<T> events) throws InterruptedException {
    return requireNonNull(events.poll(60, TimeUnit.SECONDS), "no event within 60 s");
  }

  private static TcpOptions createOptions(
      NodeId node, String deployment, int partitionCount, int port) {
    return new TcpOptions(
        node,
        deployment,
        SITES,
        partitionCount,
        new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
        Map.of(),
        4,
        null);
  }

  private Endpoint startEndpoint(NodeId node, String deployment, int partitionCount, int port)
      throws IOException {
    Endpoint endpoint =
        new Endpoint(
            new TcpPeerNetwork(createOptions(node, deployment, partitionCount, port), runtime, 1));
    networks.add(endpoint.network);
    endpoint.network.start(endpoint);
    return endpoint;
  }

  private static final class Endpoint implements PeerNetwork.Receiver {
    private final TcpPeerNetwork network;
    private final BlockingQueue<ByteString> receivedFrames = new LinkedBlockingQueue<>();
    private final BlockingQueue<ByteString> undeliveredFrames = new LinkedBlockingQueue<>();
    private final BlockingQueue<String> deliveries = new LinkedBlockingQueue<>();
    private final BlockingQueue<NodeId> disconnectedPeers = new LinkedBlockingQueue<>();

    Endpoint(TcpPeerNetwork network) {
      this.network = network;
    }

    void learnAddressOf(NodeId peer, Endpoint endpoint) {
      network.learnAddress(peer, "localhost:" + endpoint.network.getListenAddress().getPort());
    }

    @Override
    public void receiveFrame(
        NodeId source, TrafficClass trafficClass, int stripeIndex, ByteString frame) {
      receivedFrames.add(frame);
      deliveries.add("stripe " + stripeIndex + " on " + Thread.currentThread().getName());
    }

    @Override
    public void handleUndeliveredFrame(NodeId target, ByteString frame) {
      undeliveredFrames.add(frame);
    }

    @Override
    public void handleDisconnect(NodeId peer, TrafficClass trafficClass) {
      disconnectedPeers.add(peer);
    }
  }
}
