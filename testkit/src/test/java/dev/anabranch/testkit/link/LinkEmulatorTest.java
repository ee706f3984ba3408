package dev.anabranch.testkit.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.testkit.cluster.Ports;
import dev.anabranch.testkit.link.NetworkConfig.Balancer;
import dev.anabranch.testkit.link.NetworkConfig.Route;
import dev.anabranch.testkit.link.NetworkConfig.SiteLink;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LinkEmulatorTest {
  private static final byte[] CONTROL_PREAMBLE = {'A', 'N', 'B', 'R', 0, 1, 0, 0};
  private static final byte[] REPLICATION_PREAMBLE = {'A', 'N', 'B', 'R', 0, 1, 2, 0};
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  /** One loop, so that a round trip on one connection orders the events of the others. */
  private final LinkEmulator emulator = new LinkEmulator(1);

  private ServerSocket target;
  private int routePort;
  private int balancerPort;
  private int closedPort;

  @BeforeEach
  void startEmulator() throws IOException {
    target = new ServerSocket(0, 10, LOOPBACK);
    routePort = Ports.findFreeRange(3);
    balancerPort = routePort + 1;
    closedPort = routePort + 2;
    applyFaults();
  }

  @AfterEach
  void stopEmulator() throws IOException {
    emulator.close();
    target.close();
  }

  @Test
  void relaysMoreThanItsBufferInOrder() throws IOException {
    byte[] content = new byte[10 << 20];
    new SplittableRandom(1).nextBytes(content);
    try (Connection connection = connectPeer(CONTROL_PREAMBLE);
        var writer = Executors.newSingleThreadExecutor()) {
      var write =
          writer.submit(
              () -> {
                connection.client.getOutputStream().write(content);
                connection.client.close();
                return null;
              });
      assertThat(connection.server.getInputStream().readAllBytes()).isEqualTo(content);
      assertThat(write).succeedsWithin(Duration.ofSeconds(30));
    }
  }

  @Test
  void holdsReplicationWhileOtherTrafficFlows() throws IOException {
    try (Connection replication = connectPeer(REPLICATION_PREAMBLE);
        Connection control = connectPeer(CONTROL_PREAMBLE)) {
      applyFaults(new LinkFault(LinkFault.Kind.HELD_REPLICATION, "east", LinkFault.OTHERS));
      replication.client.getOutputStream().write(42);
      assertDelivered(control.client, control.server);
      assertDelivered(replication.server, replication.client);
      assertThat(replication.server.getInputStream().available()).isZero();

      applyFaults();
      assertThat(replication.server.getInputStream().read()).isEqualTo(42);
    }
  }

  @Test
  void discardsWhatClosedSenderWroteDuringCut() throws IOException {
    try (Connection cut = connectPeer(CONTROL_PREAMBLE);
        Connection other = connectPeer(CONTROL_PREAMBLE)) {
      applyFaults(new LinkFault(LinkFault.Kind.CUT, "east-1", "west"));
      cut.client.getOutputStream().write(42);
      cut.client.close();
      assertDelivered(other.server, other.client);

      applyFaults();
      assertThat(cut.server.getInputStream().readAllBytes()).isEmpty();
    }
  }

  @Test
  void balancerSkipsNodeThatRefusesConnections() throws IOException {
    for (int attempt = 0; attempt < 2; attempt++) {
      try (Socket client = new Socket(LOOPBACK, balancerPort);
          Socket server = target.accept()) {
        assertDelivered(client, server);
      }
    }
  }

  private void applyFaults(LinkFault... faults) throws IOException {
    Endpoint source = new Endpoint("east", "east-1");
    Endpoint destination = new Endpoint("west", "west-1");
    emulator.applyConfig(
        new NetworkConfig(
            List.of(new Route(routePort, target.getLocalPort(), source, destination)),
            List.of(new Balancer(balancerPort, List.of(closedPort, target.getLocalPort()))),
            List.of(new SiteLink("east", "west", new LinkProfile(20_000, 5_000, 0, 0))),
            List.of(faults),
            List.of(),
            List.of()));
  }

  private Connection connectPeer(byte[] preamble) throws IOException {
    Socket client = new Socket(LOOPBACK, routePort);
    client.getOutputStream().write(preamble);
    Socket server = target.accept();
    assertThat(server.getInputStream().readNBytes(preamble.length)).isEqualTo(preamble);
    return new Connection(client, server);
  }

  private static void assertDelivered(Socket sender, Socket receiver) throws IOException {
    sender.getOutputStream().write(7);
    assertThat(receiver.getInputStream().read()).isEqualTo(7);
  }

  private record Connection(Socket client, Socket server) implements AutoCloseable {
    @Override
    public void close() throws IOException {
      client.close();
      server.close();
    }
  }
}
