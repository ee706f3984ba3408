package dev.anabranch.cluster.membership;

import com.google.common.collect.Multimaps;
import com.google.protobuf.Empty;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Measures for how long the other sites have not answered this node. It pings one global voter of
 * each site, and all of them while that one is silent. Runs on the control loop.
 */
final class RemoteSiteProbe {
  private static final Duration PING_INTERVAL = Duration.ofMillis(500);
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration MAX_SITE_SILENCE = Duration.ofSeconds(5);

  /** After a site fails, all nodes exceed this before the first takes it for silent. */
  private static final Duration MAX_RESPONSE_GAP = Duration.ofSeconds(2);

  /** After a site returns, the nodes reconnect to it at different times. */
  private static final Duration MIN_CONNECTED_TIME = Duration.ofSeconds(10);

  private final NodeRuntime runtime;
  private final Transport transport;
  private final Topology topology;
  private final Map<String, SiteContact> contactsBySite = new TreeMap<>();
  private long lastResponseNanos;

  private static final class SiteContact {
    private @Nullable NodeId lastResponder;
    private long lastResponseNanos;
    private long connectedSinceNanos;

    SiteContact(long nowNanos) {
      lastResponseNanos = nowNanos;
      connectedSinceNanos = nowNanos;
    }
  }

  RemoteSiteProbe(NodeRuntime runtime, Transport transport, Topology topology) {
    this.runtime = runtime;
    this.transport = transport;
    this.topology = topology;
  }

  /** Pings until the node stops. */
  void start() {
    lastResponseNanos = runtime.getClock().getMonotonicNanos();
    pingVoters();
  }

  /** Returns zero if the deployment has no other site. */
  Duration getSilence() {
    return listRemoteVoters().isEmpty()
        ? Duration.ZERO
        : Duration.ofNanos(runtime.getClock().getMonotonicNanos() - lastResponseNanos);
  }

  List<String> listSilentSites() {
    return listSites(contact -> hasElapsed(contact.lastResponseNanos, MAX_SITE_SILENCE));
  }

  List<String> listConnectedSites() {
    return listSites(
        contact ->
            !hasElapsed(contact.lastResponseNanos, MAX_RESPONSE_GAP)
                && hasElapsed(contact.connectedSinceNanos, MIN_CONNECTED_TIME));
  }

  private List<String> listSites(Predicate<SiteContact> condition) {
    return contactsBySite.entrySet().stream()
        .filter(entry -> condition.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private boolean hasElapsed(long startNanos, Duration duration) {
    return runtime.getClock().getMonotonicNanos() - startNanos > duration.toNanos();
  }

  private void pingVoters() {
    var votersBySite = Multimaps.index(listRemoteVoters(), NodeId::site);
    contactsBySite.keySet().retainAll(votersBySite.keySet());
    votersBySite.keySet().forEach(site -> pingSite(site, votersBySite.get(site)));
    runtime.getControlLoop().scheduleTick(PING_INTERVAL, this::pingVoters);
  }

  private void pingSite(String site, List<NodeId> voters) {
    SiteContact contact =
        contactsBySite.computeIfAbsent(
            site, _ -> new SiteContact(runtime.getClock().getMonotonicNanos()));
    List<NodeId> targets = contact.lastResponder == null ? voters : List.of(contact.lastResponder);
    contact.lastResponder = null;
    for (NodeId voter : targets) {
      Futures.handleOnLoop(
          runtime.getControlLoop(),
          transport.call(voter, MembershipMethods.PING, Empty.getDefaultInstance(), PING_TIMEOUT),
          _ -> recordResponse(contact, voter),
          _ -> {});
    }
  }

  private void recordResponse(SiteContact contact, NodeId voter) {
    lastResponseNanos = runtime.getClock().getMonotonicNanos();
    if (hasElapsed(contact.lastResponseNanos, MAX_RESPONSE_GAP)) {
      contact.connectedSinceNanos = lastResponseNanos;
    }
    contact.lastResponder = voter;
    contact.lastResponseNanos = lastResponseNanos;
  }

  private List<NodeId> listRemoteVoters() {
    String localSite = topology.getLocalNode().site();
    return topology.getGlobalVoters().stream()
        .filter(voter -> !voter.site().equals(localSite))
        .toList();
  }
}
