package dev.anabranch.simulator.environment;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.TrafficClass;
import java.util.function.Predicate;

/** One direction of a connection. Network faults select routes with predicates. */
public record Route(NodeId source, NodeId target, TrafficClass trafficClass) {
  /** Matches both directions between {@code node} and all other nodes. */
  public static Predicate<Route> matchNode(NodeId node) {
    return route -> route.source.equals(node) != route.target.equals(node);
  }

  /** Matches both directions between {@code site} and all other sites. */
  public static Predicate<Route> matchSite(String site) {
    return route -> route.source.site().equals(site) != route.target.site().equals(site);
  }

  public static Predicate<Route> matchOneWay(NodeId source, NodeId target) {
    return route -> route.source.equals(source) && route.target.equals(target);
  }

  public static Predicate<Route> matchOneWay(String sourceSite, String targetSite) {
    return route ->
        route.source.site().equals(sourceSite) && route.target.site().equals(targetSite);
  }

  public static Predicate<Route> matchBothWays(String firstSite, String secondSite) {
    return matchOneWay(firstSite, secondSite).or(matchOneWay(secondSite, firstSite));
  }

  public static Predicate<Route> matchClass(TrafficClass trafficClass) {
    return route -> route.trafficClass == trafficClass;
  }

  /** Matches log shipping and state transfer between sites. Leases are not affected. */
  public static Predicate<Route> matchReplication() {
    return matchClass(TrafficClass.REPLICATION)
        .or(matchClass(TrafficClass.BULK))
        .and(Route::isBetweenSites);
  }

  public boolean isBetweenSites() {
    return !source.site().equals(target.site());
  }
}
