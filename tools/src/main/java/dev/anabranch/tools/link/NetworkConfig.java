package dev.anabranch.tools.link;

import java.util.List;

/** The complete desired state of a {@link LinkEmulator}. All ports are on the loopback address. */
public record NetworkConfig(
    List<Route> routes, List<Balancer> balancers, List<SiteLink> links, List<LinkFault> faults) {

  /** Relays the peer connections that {@code source} opens to {@code destination}. */
  public record Route(int listenPort, int targetPort, Endpoint source, Endpoint destination) {}

  /** Distributes client connections over {@code targetPorts}, skipping those that refuse. */
  public record Balancer(int listenPort, List<Integer> targetPorts) {}

  /** The link between two sites, in either order. */
  public record SiteLink(String firstSite, String secondSite, LinkProfile profile) {}

  LinkProfile getProfile(Endpoint sender, Endpoint receiver) {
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
