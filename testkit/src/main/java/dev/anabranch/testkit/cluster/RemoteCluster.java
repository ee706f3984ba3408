package dev.anabranch.testkit.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.anabranch.server.config.Address;
import dev.anabranch.testkit.link.Endpoint;
import dev.anabranch.testkit.link.LinkEmulator;
import dev.anabranch.testkit.link.LinkFault;
import dev.anabranch.testkit.link.NetworkConfig;
import dev.anabranch.testkit.link.NetworkConfig.Route;
import dev.anabranch.testkit.link.NetworkConfig.SiteLink;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/**
 * Three sites on other machines, whose connections to each other pass through a {@link
 * LinkEmulator} in this process. An operator kills and starts their nodes when prompted.
 */
public final class RemoteCluster implements SiteControl, AutoCloseable {
  private static final int PORTS_PER_SITE = 100;
  private static final int RELAY_THREAD_COUNT = 2;
  private static final Duration OPERATOR_TIMEOUT = Duration.ofMinutes(10);

  private final List<Route> routes;
  private final List<SiteLink> links;
  private final Consumer<String> prompt;
  private final ListMultimap<String, HealthProbe> probesBySite;
  private final List<LinkFault> activeFaults = new ArrayList<>();
  private final LinkEmulator emulator;

  /**
   * The addresses of the nodes, by site.
   *
   * @param relay site number {@code s} reaches node number {@code n} of {@code peers} on this port
   *     plus {@code 100 * s + n}; both count from 0
   */
  public record Addresses(
      ListMultimap<String, Address> clients, ListMultimap<String, Address> peers, Address relay) {
    public Addresses {
      checkArgument(
          peers.keySet().equals(clients.keySet())
              && List.copyOf(peers.keySet()).equals(ClusterOptions.SITE_NAMES),
          "the client addresses name the sites %s and the peer addresses %s, expected %s in this order",
          clients.keySet(),
          peers.keySet(),
          ClusterOptions.SITE_NAMES);
      checkArgument(
          peers.size() <= PORTS_PER_SITE,
          "there are %s peer addresses, expected at most %s",
          peers.size(),
          PORTS_PER_SITE);
    }
  }

  private RemoteCluster(Addresses addresses, ClusterOptions options, Consumer<String> prompt) {
    this.routes = createRoutes(addresses);
    this.links = options.createSiteLinks();
    this.prompt = prompt;
    this.probesBySite =
        ImmutableListMultimap.copyOf(
            Multimaps.transformValues(
                addresses.clients(), address -> new HealthProbe(address.toString())));
    this.emulator = new LinkEmulator(RELAY_THREAD_COUNT);
  }

  /** Starts the relay, with the links of {@code options}. The nodes can start before or after. */
  public static RemoteCluster startRelay(
      Addresses addresses, ClusterOptions options, Consumer<String> prompt) throws IOException {
    RemoteCluster cluster = new RemoteCluster(addresses, options, prompt);
    try {
      cluster.applyFaults();
    } catch (IOException exception) {
      cluster.close();
      throw exception;
    }
    return cluster;
  }

  @Override
  public void addFaults(LinkFault... faults) throws IOException {
    activeFaults.addAll(List.of(faults));
    applyFaults();
  }

  @Override
  public void heal() throws IOException {
    activeFaults.clear();
    applyFaults();
  }

  @Override
  public Instant killSite(String site) throws IOException {
    AtomicReference<Instant> lastServingTime = new AtomicReference<>(Instant.now());
    if (!isServing(site)) {
      throw new IOException("a node of " + site + " has failed before the prompt to kill it");
    }
    prompt.accept("Send SIGKILL to all nodes of " + site + " now");
    Polling.waitUntil(
        "all nodes of " + site + " to be killed",
        OPERATOR_TIMEOUT,
        () -> {
          Instant probeTime = Instant.now();
          if (isServing(site)) {
            lastServingTime.set(probeTime);
          }
          return probesBySite.get(site).stream().noneMatch(HealthProbe::isServing);
        });
    return lastServingTime.get();
  }

  @Override
  public void restartSite(String site) throws IOException {
    prompt.accept("Start the nodes of " + site + " now");
    Polling.waitUntil(
        "all nodes of " + site + " to be ready", OPERATOR_TIMEOUT, () -> isServing(site));
  }

  @Override
  public void close() {
    probesBySite.values().forEach(HealthProbe::close);
    emulator.close();
  }

  private boolean isServing(String site) {
    return probesBySite.get(site).stream().allMatch(HealthProbe::isServing);
  }

  private void applyFaults() throws IOException {
    emulator.applyConfig(
        new NetworkConfig(
            routes, List.of(), links, List.copyOf(activeFaults), List.of(), List.of()));
  }

  private static List<Route> createRoutes(Addresses addresses) {
    List<Route> routes = new ArrayList<>();
    for (String source : ClusterOptions.SITE_NAMES) {
      int port =
          addresses.relay().port() + PORTS_PER_SITE * ClusterOptions.SITE_NAMES.indexOf(source);
      for (Map.Entry<String, Address> peer : addresses.peers().entries()) {
        Address listenAddress = new Address(addresses.relay().host(), port++);
        if (!peer.getKey().equals(source)) {
          routes.add(
              new Route(
                  listenAddress.resolveHost(),
                  peer.getValue().resolveHost(),
                  new Endpoint(source, null),
                  new Endpoint(peer.getKey(), null)));
        }
      }
    }
    return routes;
  }
}
