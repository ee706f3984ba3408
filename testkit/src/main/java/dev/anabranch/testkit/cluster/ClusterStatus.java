package dev.anabranch.testkit.cluster;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.anabranch.testkit.link.LinkFault;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The addresses, processes and link faults of a local cluster.
 *
 * @param activeAddress leads to the site at which the default namespace is active; null in a
 *     directory that release 0.1.0 created
 */
public record ClusterStatus(
    List<Site> sites,
    List<LinkFault> faults,
    List<Slowdown> slowdowns,
    @Nullable String activeAddress) {
  /** A site. Its {@code address} balances over its nodes. */
  public record Site(String name, String address, List<Node> nodes) {
    @JsonIgnore
    public List<Node> getRunningNodes() {
      return nodes.stream().filter(node -> node.state() == NodeState.RUNNING).toList();
    }
  }

  /** A node. Its {@code pid} is null while it is stopped. */
  public record Node(
      String name, String address, @Nullable Long pid, NodeState state, String httpAddress) {}

  /** The state of a node's process. */
  public enum NodeState {
    RUNNING,
    PAUSED,
    STOPPED
  }
}
