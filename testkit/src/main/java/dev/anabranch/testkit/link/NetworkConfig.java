package dev.anabranch.testkit.link;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Predicate;

/**
 * The complete desired state of a {@link LinkEmulator}. A port without a host is on the loopback
 * address.
 *
 * @param readyPorts the target ports that balancers prefer for new connections
 */
public record NetworkConfig(
    List<Route> routes,
    List<Balancer> balancers,
    List<SiteLink> links,
    List<LinkFault> faults,
    List<SendDelay> sendDelays,
    List<Integer> readyPorts) {

  /** Relays the peer connections that {@code source} opens to {@code destination}. */
  public record Route(
      InetSocketAddress listenAddress,
      InetSocketAddress targetAddress,
      Endpoint source,
      Endpoint destination) {
    public Route(int listenPort, int targetPort, Endpoint source, Endpoint destination) {
      this(getLoopbackAddress(listenPort), getLoopbackAddress(targetPort), source, destination);
    }
  }

  /** Distributes client connections over {@code targetPorts}, skipping those that refuse. */
  public record Balancer(int listenPort, List<Integer> targetPorts) {}

  /** The link between two sites, in either order. */
  public record SiteLink(String firstSite, String secondSite, LinkProfile profile) {}

  /**
   * Delays what {@code node} sends to its peers, and to balanced clients from {@code clientPort}.
   */
  public record SendDelay(String node, int clientPort, long millis) {}

  static InetSocketAddress getLoopbackAddress(int port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }

  LinkProfile getProfile(Endpoint sender, Endpoint receiver) {
    return addSendDelays(getSiteProfile(sender, receiver), delay -> sender.isNamed(delay.node()));
  }

  LinkProfile getResponseProfile(int clientPort) {
    return addSendDelays(LinkProfile.IDEAL, delay -> delay.clientPort() == clientPort);
  }

  /** A pipe delays its direction by half of the round trip. */
  private LinkProfile addSendDelays(LinkProfile profile, Predicate<SendDelay> filter) {
    long delayMicros = 1000 * sendDelays.stream().filter(filter).mapToLong(SendDelay::millis).sum();
    return profile.withRoundTripMicros(profile.roundTripMicros() + 2 * delayMicros);
  }

  private LinkProfile getSiteProfile(Endpoint sender, Endpoint receiver) {
    for (SiteLink link : links) {
      if ((sender.isNamed(link.firstSite()) && receiver.isNamed(link.secondSite()))
          || (sender.isNamed(link.secondSite()) && receiver.isNamed(link.firstSite()))) {
        return link.profile();
      }
    }
    return LinkProfile.IDEAL;
  }

  boolean isBlocked(Endpoint sender, Endpoint receiver, boolean isReplication) {
    return faults.stream().anyMatch(fault -> fault.blocks(sender, receiver, isReplication));
  }
}
