package dev.anabranch.testkit.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.collect.Lists;
import dev.anabranch.testkit.link.Endpoint;
import dev.anabranch.testkit.link.LinkFault;
import dev.anabranch.testkit.link.NetworkConfig;
import dev.anabranch.testkit.link.NetworkConfig.Balancer;
import dev.anabranch.testkit.link.NetworkConfig.Route;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntSupplier;

/**
 * The content of {@code cluster.json}: nodes, ports and current faults. The collections are
 * mutable, for {@link ClusterDirectory#updateState}.
 *
 * <p>The ports start with each site's client address and the emulator's control port.
 *
 * @param activePort follows the active site, and the ports of the initial nodes; 0 if there is none
 */
record ClusterState(
    ClusterOptions options,
    int basePort,
    int activePort,
    List<LocalNode> nodes,
    List<LinkFault> faults,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<Slowdown> slowdowns,
    Set<String> pausedNodes) {
  private static final int CONTROL_PORT_OFFSET = 3;

  static ClusterState create(ClusterOptions options) throws IOException {
    int basePort = options.basePort();
    if (basePort == 0) {
      basePort = Ports.findFreeRange(createAtPort(options, 0).getLastPort() + 1);
    }
    ClusterState state = createAtPort(options, basePort);
    checkArgument(state.getLastPort() < 65536, "the base port %s is too high", basePort);
    return state;
  }

  private static ClusterState createAtPort(ClusterOptions options, int basePort) {
    ClusterState state =
        new ClusterState(
            options,
            basePort,
            0,
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new TreeSet<>());
    int[] lastPort = {state.getControlPort()};
    for (String site : state.getSites()) {
      for (int index = 0; index < options.nodesPerSite(); index++) {
        state.addNode(site, () -> ++lastPort[0]);
      }
    }
    return new ClusterState(
        options,
        basePort,
        lastPort[0] + 1,
        state.nodes,
        state.faults,
        state.slowdowns,
        state.pausedNodes);
  }

  /** Adds a node, and the emulator ports for its connections in both directions. */
  LocalNode addNode(String site, IntSupplier ports) {
    String name = site + "-" + (getNodesOfSite(site).size() + 1);
    LocalNode added =
        new LocalNode(
            site, name, ports.getAsInt(), ports.getAsInt(), ports.getAsInt(), new TreeMap<>());
    if (options.relayNodeLinks()) {
      for (LocalNode node : nodes) {
        added.relayPorts().put(node.name(), ports.getAsInt());
        node.relayPorts().put(name, ports.getAsInt());
      }
    } else {
      for (String source : getSites()) {
        if (!source.equals(site)) {
          added.relayPorts().put(source, ports.getAsInt());
        }
      }
    }
    nodes.add(added);
    return added;
  }

  void removeSlowdowns(List<LocalNode> targets, Slowdown.Resource resource) {
    List<String> names = Lists.transform(targets, LocalNode::name);
    slowdowns.removeIf(
        slowdown -> slowdown.resource() == resource && names.contains(slowdown.node()));
  }

  List<String> getSites() {
    return ClusterOptions.SITE_NAMES.subList(0, options.siteCount());
  }

  List<LocalNode> getNodesOfSite(String site) {
    return nodes.stream().filter(node -> node.site().equals(site)).toList();
  }

  /** Returns the node named {@code target}, or the nodes of the site named {@code target}. */
  List<LocalNode> resolveTarget(String target) {
    List<LocalNode> selected =
        nodes.stream()
            .filter(node -> node.site().equals(target) || node.name().equals(target))
            .toList();
    checkArgument(
        !selected.isEmpty(),
        "'%s' is neither a site %s nor a node, such as %s",
        target,
        getSites(),
        nodes.getFirst().name());
    return selected;
  }

  /** Returns the cores to which {@code node} is confined, or none if it is not. */
  List<Integer> getCoresOfNode(LocalNode node) {
    int nodeIndex = nodes.indexOf(node);
    int coreCount = options.firstSiteCores().size() / options.nodesPerSite();
    return nodeIndex < options.nodesPerSite()
        ? options.firstSiteCores().subList(nodeIndex * coreCount, (nodeIndex + 1) * coreCount)
        : List.of();
  }

  int getSitePort(String site) {
    checkArgument(getSites().contains(site), "'%s' is not one of the sites %s", site, getSites());
    return basePort + getSites().indexOf(site);
  }

  int getControlPort() {
    return basePort + CONTROL_PORT_OFFSET;
  }

  int getLastPort() {
    int lastPort = Math.max(getControlPort(), activePort);
    for (LocalNode node : nodes) {
      lastPort = Math.max(lastPort, node.httpPort());
      lastPort = node.relayPorts().values().stream().reduce(lastPort, Math::max);
    }
    return lastPort;
  }

  NetworkConfig toNetworkConfig(List<Integer> activeClientPorts, List<Integer> readyClientPorts) {
    List<Route> routes = new ArrayList<>();
    for (LocalNode node : nodes) {
      Endpoint destination = new Endpoint(node.site(), node.name());
      for (Map.Entry<String, Integer> relay : node.relayPorts().entrySet()) {
        String sourceName = relay.getKey();
        String sourceSite = resolveTarget(sourceName).getFirst().site();
        Endpoint source = new Endpoint(sourceSite, options.relayNodeLinks() ? sourceName : null);
        routes.add(new Route(relay.getValue(), node.peerPort(), source, destination));
      }
    }
    List<Balancer> balancers = new ArrayList<>(Lists.transform(getSites(), this::createBalancer));
    if (activePort != 0) {
      balancers.add(new Balancer(activePort, activeClientPorts));
    }
    return new NetworkConfig(
        routes,
        balancers,
        options.createSiteLinks(),
        List.copyOf(faults),
        createSendDelays(),
        readyClientPorts);
  }

  private List<NetworkConfig.SendDelay> createSendDelays() {
    return slowdowns.stream()
        .filter(slowdown -> slowdown.resource() == Slowdown.Resource.NETWORK)
        .map(
            slowdown ->
                new NetworkConfig.SendDelay(
                    slowdown.node(),
                    resolveTarget(slowdown.node()).getFirst().clientPort(),
                    slowdown.delayMillis()))
        .toList();
  }

  /** Omits the nodes whose health check a real balancer would see fail. */
  private Balancer createBalancer(String site) {
    return new Balancer(
        getSitePort(site),
        getNodesOfSite(site).stream()
            .filter(node -> !pausedNodes.contains(node.name()) && !isIsolated(node))
            .map(LocalNode::clientPort)
            .toList());
  }

  private boolean isIsolated(LocalNode node) {
    return faults.contains(new LinkFault(LinkFault.Kind.CUT, node.name(), LinkFault.OTHERS));
  }
}
