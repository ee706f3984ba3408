package dev.anabranch.testkit.cluster;

import java.util.Map;

/**
 * The name and ports of a node of a local cluster.
 *
 * @param relayPorts the emulator ports that lead to {@code peerPort}, by the name of the site or
 *     node that connects through them
 */
record LocalNode(
    String site,
    String name,
    int clientPort,
    int peerPort,
    int httpPort,
    Map<String, Integer> relayPorts) {

  /** Returns the port at which {@code source} reaches this node. */
  int getPeerPortFrom(LocalNode source) {
    return relayPorts.getOrDefault(source.name(), relayPorts.getOrDefault(source.site(), peerPort));
  }
}
